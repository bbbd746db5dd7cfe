# Sourced by node: one run. The machines exchange no commands; each acts at fixed offsets from the start time.

run_name=run-${option[start-time]}
kafka=(--bootstrap-servers "$bootstrap_servers" --topic-prefix "$run_name.")
job_options=(--window-ms "${option[window-ms]}" --lateness-ms 5000)
load_options=("${kafka[@]}" "${job_options[@]}" --rate "${option[rate]}" --seed "${option[start-time]}" --start-ms "${option[start-time]}000"
  --duration "${option[duration]}" --timeout "${option[timeout]}")
coordinators=$(tr , '\n' <<<"${option[coordinators]}" | awk '{ printf "%scoordinator-%d=%s:7400", (NR > 1 ? "," : ""), NR, $0 }')
cluster=(--coordinators "$coordinators" --secret-file "$directory/secret")

sleep_until_offset() { while (($(date +%s) < ${option[start-time]} + $1)); do sleep 0.1; done; }

replace_topics() {
  if [[ -e $directory/previous-run ]]; then
    "$gridcheck" topics "${kafka[@]}" --topic-prefix "$(<"$directory/previous-run")." --delete || true
  fi
  echo "$run_name" >"$directory/previous-run"
  "$gridcheck" topics "${kafka[@]}" --replication-factor 3
}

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
  local store=${option[store]:-s3://weir/RUN?endpoint=$gateway} role_options=()
  [[ $1 != worker-* ]] || role_options=(--listen "$host:$((7411 + (${1#worker-} - 1) % ${option[worker-count]}))" ${option[worker]})
  start_process "$1" "$weir" "${1%-*}" run "${cluster[@]}" --allow-plaintext --store "${store/RUN/$run_name}" --id "$1" \
    --data-directory "$directory/engine/$1" "${role_options[@]}"
}

restart_node() {
  mv "$logs/$1.log" "$logs/$1.killed-$EPOCHSECONDS.log"
  start_node "$1"
}

start_weir() {
  local id
  # Not a secret: the deployment is for a private network, like its Kafka and its store.
  (umask 077 && printf '%032d' "${option[start-time]}" >"$directory/secret")
  export WEIR_LOG_LEVEL=${WEIR_LOG_LEVEL:-debug} WEIR_JAVA_OPTIONS="${WEIR_JAVA_OPTIONS:-} -Xlog:async -Xlog:safepoint:file=$logs/pauses-%p.log:timemillis"
  for id in $(list_coordinators) $(list_workers); do start_node "$id"; done
}

# Prints the id of the node that fault target $1 names, if it runs on this machine.
find_local_target() {
  if [[ $1 != leader ]]; then
    has_role workers && list_workers | grep -x "$(find_region_worker "$run_name" "$1")"
  else
    has_role coordinators && [[ $(curl -s --noproxy '*' "http://$host:7401/ready") == *'"leader":true'* ]] && list_coordinators
  fi
}

# Takes KIND:TARGET@SECONDS.
inject_fault() {
  local name=${1%@*} id
  sleep_until_offset $((${1#*@} - 8))
  id=$(find_local_target "${name#*:}") || return 0
  sleep_until_offset "${1#*@}"
  echo "$name($id) $(date +%s%3N)" >>"$logs/faults.txt"
  apply_fault "${name%:*}" "$id" $(cd "$directory/pids" && cat "$id" $(list_coordinators) $(list_workers))
}

# Two jobs, with the settings of its lowest delay on one machine and Weir's output compression.
start_jet() {
  [[ ! -d $weir_root/jet-build ]] || export JET_CACHE_DIRECTORY=$weir_root/jet-build
  start_process launcher "$weir_root/benchmarks/peers/jet/run" "${kafka[@]}" "${job_options[@]}" --hosts "${option[workers]}" \
    --members "$(count_hosts workers)" --member-index "$(find_index workers)" --base-port 7500 --log-directory "$logs" \
    --pid-file "$directory/pids/jet" --heap 12g --gc z --source-threads 2 --cooperative-threads 2 --sink-threads 2 \
    --alert-snapshot-interval-ms 10 --compression zstd ${option[submit]}
  until [[ -e $directory/pids/jet ]]; do kill -0 "$(<"$directory/pids/launcher")" && sleep 0.1 || exit 1; done
}

submit_job() {
  until (($("$weir" worker list "${cluster[@]}" | grep -c '^worker-') == $(count_hosts workers) * ${option[worker-count]})); do sleep 1; done
  "$weir" job submit "${cluster[@]}" "$weir_root/examples/grid/target/grid.jar" --name "$run_name" --param "bootstrap-servers=$bootstrap_servers" \
    --param "topic-prefix=$run_name." --param "window-ms=${option[window-ms]}" --param lateness-ms=5000 ${option[submit]}
  echo "submitted $((${option[start-time]} - $(date +%s))) s before the load"
  sleep_until_offset $((option[duration] - 5))
  "$weir" job status "${cluster[@]}" "$run_name"
  "$weir" job status "${cluster[@]}" "$run_name" --json >"$logs/status.json"
}

# Prints each second: the time, the machine's busy and stolen CPU ticks, its bytes received and sent, and the engine's CPU ticks.
sample_machine() {
  while sleep 1; do
    local stat_files=$(cat "$directory"/pids/{worker,coordinator,floor,jet}* 2>/dev/null | sed 's|.*|/proc/&/stat|')
    { cat /proc/stat /proc/net/dev $stat_files 2>/dev/null || true; } | awk -v time="$EPOCHREALTIME" '
      $1 == "cpu" { busy = $2 + $3 + $4 + $7 + $8; steal = $9 }
      $1 ~ /:$/ && $1 != "lo:" { if ($2 > received) received = $2; if ($10 > sent) sent = $10 }
      $2 ~ /^\(/ { engine += $14 + $15 }
      END { printf "%s %.0f %.0f %.0f %.0f %.0f\n", time, busy, steal, received, sent, engine }'
  done
}

start_load_part() {
  start_process "$1" "$gridcheck" live-part "${load_options[@]}" --warmup "${option[warmup]}" \
    --part "$(find_index "$1s")" --parts "$(count_hosts "$1s")" "${@:2}" ${option[load]}
}

# The writer and worker machines divide the 8 output partitions among them.
verify_output() {
  local part status=0
  option[verifiers]=$(tr , '\n' <<<"${option[writers]},${option[workers]}" | awk '!seen[$0]++' | paste -s -d ,)
  has_role verifiers || return 0
  for ((part = $(find_index verifiers); part < 8; part += $(count_hosts verifiers))); do
    "$gridcheck" verify "${kafka[@]}" "${job_options[@]}" --part "$part" --timeout 20 >"$logs/verify-$part.log" 2>&1 || status=1
  done
  return "$status"
}

stop_run() {
  local name
  for name in fault worker coordinator floor jet launcher writer reader machine submit; do kill_processes "$name"; done
  rm -rf "$directory/engine"
}

run_measurement() {
  local role fault
  trap stop_run EXIT
  logs=$logs/$run_name
  mkdir -p "$logs"
  for role in brokers volumes coordinators workers writers readers; do ! has_role "$role" || echo "$role"; done >"$logs/roles.txt"
  echo "$((${option[start-time]} + option[warmup])) $((${option[start-time]} + option[duration])) ${option[rate]}" >"$logs/interval.txt"
  sleep_until_offset "-${option[lead]}"
  if is_first writers; then replace_topics >"$logs/topics.log" 2>&1; fi
  sleep_until_offset $((5 - option[lead]))
  if [[ ${option[engine]} == weir ]]; then
    start_weir
    if is_first coordinators; then start_process submit submit_job; fi
  elif [[ ${option[engine]} == jet ]] && has_role workers; then
    start_jet
  elif has_role workers; then
    start_process floor "$gridcheck" floor "${load_options[@]}" --part "$(find_index workers)" --parts "$(count_hosts workers)"
  fi
  start_process machine sample_machine
  for fault in ${option[faults]}; do start_process "fault-$fault" inject_fault "$fault"; done
  if has_role writers; then start_load_part writer --timeline "$logs/timeline.csv"; fi
  if has_role readers; then start_load_part reader --windows; fi
  sleep_until_offset $((option[duration] + option[timeout]))
  for role in writer reader; do [[ ! -e $directory/pids/$role ]] || wait "$(<"$directory/pids/$role")"; done
  stop_run
  if [[ ${option[engine]} == weir ]] && is_first volumes; then clear_store; fi
  if [[ ${option[engine]} != floor ]]; then verify_output; fi
}
