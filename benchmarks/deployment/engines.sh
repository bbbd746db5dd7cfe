# Sourced by node: starts Weir or Jet, and injects faults into Weir.

# Prints the ids of this machine's workers.
list_workers() {
  local index
  ! index=$(find_index workers) || seq -f 'worker-%g' $((index * ${option[worker-count]} + 1)) $(((index + 1) * ${option[worker-count]}))
}

list_coordinators() {
  local index
  ! index=$(find_index coordinators) || echo "coordinator-$((index + 1))"
}

start_node() {
  local role_options=(${option[coordinator]})
  [[ $1 != worker-* ]] || role_options=(--listen "$host:$((7411 + (${1#worker-} - 1) % ${option[worker-count]}))" ${option[worker]})
  start_process "$1$group_suffix" "$weir" "${1%-*}" run "${cluster[@]}" --allow-plaintext --store "$(format_store_uri "$host")" --id "$1" \
    --data-directory "$directory/engine/$1$group_suffix" ${zone:+--zone "$zone"} "${role_options[@]}"
}

restart_node() {
  mv "$logs/$1.log" "$logs/$1.killed-$EPOCHSECONDS.log"
  start_node "$1"
}

start_weir() {
  local id
  export WEIR_LOG_LEVEL=${WEIR_LOG_LEVEL:-debug} WEIR_JAVA_OPTIONS="${WEIR_JAVA_OPTIONS:-} -Xlog:async -Xlog:safepoint:file=$logs/pauses-%p.log:timemillis"
  for id in $(list_coordinators) $(list_workers); do start_node "$id" && disown; done
}

have_workers_joined() { (($("$weir" worker list "${cluster[@]}" | grep -c '^worker-') == $(count_hosts workers) * ${option[worker-count]})); }

is_leader() { [[ $(curl -s --noproxy '*' --max-time 3 "http://$1:7401/ready") == *'"leader":true'* ]]; }

find_leader_host() {
  local name
  for name in ${option[coordinators]//,/ }; do
    if is_leader "$name"; then echo "$name" && return; fi
  done
  return 1
}

submit_job() {
  local leader_host history_options=()
  if has_history; then
    # The leader requires the endpoint of its own store URI.
    leader_host=$(wait_until find_leader_host)
    history_options=(--savepoint "$(format_store_uri "$leader_host" /history)" --link-savepoint)
  fi
  run_logged "submit$group_suffix" "$weir" job submit "${cluster[@]}" "$grid_jar" --name "$run_name" --param "bootstrap-servers=$bootstrap_servers" \
    --param "topic-prefix=$run_name." --param "window-ms=${option[window-ms]}" --param lateness-ms=5000 --param "season-windows=$season_windows" \
    --param "history-depth=${option[history-depth]}" --param "weir.checkpoint-log=${option[checkpoint-log]}" "${history_options[@]}" ${option[submit]}
}

record_status() {
  sleep_until_offset $((option[duration] - 5))
  "$weir" job status "${cluster[@]}" "$run_name" >>"$logs/submit.log"
  "$weir" job status "${cluster[@]}" "$run_name" --json >"$logs/status.json"
}

# Prints the epoch millisecond, the bytes and the requests of the workers' store reads, for each 10 ms.
summarize_store_reads() {
  sed -nE 's/.*reading byteCount=([0-9]+) .* epochMillis=([0-9]+)[0-9].*/\20 \1/p' "$logs"/worker-*.log |
    awk '{ bytes[$1] += $2; requests[$1]++ } END { for (time in bytes) printf "%s %.0f %d\n", time, bytes[time], requests[time] }'
}

# Prints the id of the node that fault target $1 names, if it runs on this machine.
find_local_target() {
  case $1 in
    workers) has_role workers && echo all ;;
    leader) has_role coordinators && is_leader "$host" && list_coordinators ;;
    [0-9]*) is_first coordinators && echo "$1" ;;
    *) has_role workers && list_workers | grep -x "$(find_region_worker "$run_name" "$1")" ;;
  esac
}

restart_workers() {
  local id
  kill_processes worker
  rm -rf "$directory"/engine/worker-*
  for id in $(list_workers); do restart_node "$id"; done
}

# Leaves this machine's workers half of the time of one core, for 90 s.
overload_workers() {
  local pid pids=$(cat "$directory"/pids/worker-*) end_seconds=$((SECONDS + 90)) cores=$(awk '/^Cpus_allowed_list/ { print $2 }' /proc/self/status)
  for pid in $pids; do taskset -a -c -p "${cores##*[-,]}" "$pid" >/dev/null || true; done
  while ((SECONDS < end_seconds)); do kill -STOP $pids || true; sleep 0.05; kill -CONT $pids || true; sleep 0.05; done
  for pid in $pids; do taskset -a -c -p "$cores" "$pid" >/dev/null || true; done
}

# Takes KIND:TARGET@SECONDS.
inject_fault() {
  local name=${1%@*} id
  sleep_until_offset $((${1#*@} - 8))
  id=$(find_local_target "${name#*:}") || return 0
  sleep_until_offset "${1#*@}"
  if [[ $id != all ]] || is_first workers; then echo "$name($id) $(get_epoch_millis)" >>"$logs/faults.txt"; fi
  case $name in
    restart:workers) restart_workers ;;
    overload:workers) overload_workers ;;
    rescale:*) run_logged "rescale-${1#*@}" "$weir" job rescale "${cluster[@]}" "$run_name" --parallelism "$id" ;;
    *) apply_fault "${name%:*}" "$id" $(cd "$directory/pids" && cat "$id" $(list_coordinators) $(list_workers)) ;;
  esac
}

# Two jobs, with the settings of its lowest delay on one machine and Weir's output compression. Returns on the first member when they run.
start_jet() {
  [[ ! -d $weir_root/jet-build ]] || export JET_CACHE_DIRECTORY=$weir_root/jet-build
  start_process launcher "$weir_root/benchmarks/peers/jet/run" "${kafka[@]}" "${job_options[@]}" --hosts "${option[workers]}" \
    --members "$(count_hosts workers)" --member-index "$(find_index workers)" --base-port 7500 --log-directory "$logs" \
    --pid-file "$directory/pids/jet" --heap 12g --gc z --source-threads 2 --cooperative-threads 2 --sink-threads 2 \
    --alert-snapshot-interval-ms 10 --compression zstd ${option[submit]}
  wait_until search_member_log "is STARTED"
  if is_first workers; then wait_until search_member_log "all jobs running: members=$(count_hosts workers)"; fi
}

search_member_log() {
  local log_file=$logs/member-$(find_index workers).log
  is_running "$(<"$directory/pids/launcher")" || exit_with_error "Jet's member has exited: $(tail -q -n 10 "$logs/launcher.log" "$log_file")"
  check_other_machines
  grep -qs "$1" "$log_file"
}
