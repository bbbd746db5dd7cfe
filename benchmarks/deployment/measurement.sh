# Sourced by node: one live run, and the phases that it shares with a backlog run.

# Derives the commands' arguments from the options. $1 is the index of the group of machines in a backlog run.
configure_run() {
  group_suffix=${1:+-group-$1}
  run_name=run-${option[start-time]}$group_suffix
  kafka=(--bootstrap-servers "$bootstrap_servers" --topic-prefix "$run_name.")
  job_options=(--window-ms "${option[window-ms]}" --lateness-ms 5000 --season-windows "$season_windows" --history-depth "${option[history-depth]}")
  load_options=("${kafka[@]}" "${job_options[@]}" --rate "${option[rate]}" --seed "${option[start-time]}${1:-}" --partitions "${option[partitions]}")
  cluster=(--secret-file "$directory/secret" --coordinators "$(tr , '\n' <<<"${option[coordinators]}" |
    awk -v port=$((7400 - 2 * ${1:-0})) '{ printf "%scoordinator-%d=%s:%d", (NR > 1 ? "," : ""), NR, $0, port }')")
}

sleep_until_offset() { while ((EPOCHSECONDS < load_start_time + $1)); do sleep 0.1; done; }

# Deletes the topics of the previous run, and creates those of the run names in the arguments.
replace_topics() {
  if [[ -e $directory/previous-run ]]; then
    xargs -P 4 -I NAME "$gridcheck" topics "${kafka[@]}" --topic-prefix NAME. --delete <"$directory/previous-run" || true
  fi
  printf '%s\n' "$@" >"$directory/previous-run"
  xargs -P 4 -I NAME "$gridcheck" topics "${kafka[@]}" --topic-prefix NAME. --replication-factor "${option[replicas]}" \
    --partitions "${option[partitions]}" --window-partitions "${option[window-partitions]}" <"$directory/previous-run"
}

trim_readings() {
  while :; do
    "$gridcheck" trim "${kafka[@]}" --retention "${option[retention]}" --parts "${option[key-parts]}" --kept-parts "${option[verify]}" &
    echo $! >"$directory/pids/trim-command"
    wait $!
  done
}

list_engine_directories() { cat "$directory"/pids/{worker,coordinator,floor,jet}* 2>/dev/null | sed 's|^|/proc/|' || true; }

# Prints the id, the CPU ticks and the name without numbers of each thread of the engine.
sample_threads() {
  { cat /dev/null $(list_engine_directories | sed 's|$|/task/*/stat|') 2>/dev/null || true; } | awk '
    match($0, /\(.*\)/) {
      name = substr($0, RSTART + 1, RLENGTH - 2); split(substr($0, RSTART + RLENGTH), fields)
      gsub(/[-#]?[0-9]+$|[-#][0-9]+/, "", name); gsub(/ /, "_", name)
      print $1, fields[12] + fields[13], name }'
}

# Prints the CPU ticks of the measured interval by thread name. Pool threads end when idle, so it samples every 5 s.
measure_threads() {
  sleep_until_offset "${option[warmup]}"
  sample_threads >"$directory/threads"
  while ((EPOCHSECONDS < load_start_time + option[duration])); do
    sleep 5
    sample_threads
  done | awk 'FILENAME == ARGV[1] { last[$1] = $2; next } { ticks[$3] += $2 - last[$1]; last[$1] = $2 }
    END { for (name in ticks) print ticks[name], name }' "$directory/threads" -
}

sample_machine() { exec python3 "$script_directory/sample_machine.py" "$directory/pids"; }

# The first writer's clock is the reference.
serve_clock() { exec python3 "$script_directory/sample_clock.py" serve "$host"; }
sample_clock() { exec python3 "$script_directory/sample_clock.py" query "${option[writers]%%,*}"; }

# Puts this writer's samples into the filer, for the machine of the alert region.
upload_alert_samples() {
  cat "$logs/clock.log" "$directory/alert-samples.csv" | send_request -F file=@- "http://$filer/alert-samples/$run_name/$host.csv" >/dev/null
}

# Writes alert-path.csv if the alert region has run on this machine.
reduce_alert_path() {
  local name
  grep -qs 'LogTimeTrace' "$logs"/worker-*.log || return 0
  mkdir -p "$directory/engine"
  for name in ${option[writers]//,/ }; do
    send_request --retry 30 -o "$directory/engine/$name.csv" "http://$filer/alert-samples/$run_name/$name.csv" || true
  done
  "$script_directory/alert-path" reduce "$logs" "$directory"/engine/*.csv >"$logs/alert-path.csv"
}

# Starts the process $1 with this machine's part, as a host of role $2, of the gridcheck command in the other arguments.
start_live_part() {
  start_process "$1" "$gridcheck" "$3" "${load_options[@]}" --start-ms "${load_start_time}000" --duration "${option[duration]}" \
    --timeout "${option[timeout]}" --part "$(find_index "$2")" --parts "$(count_hosts "$2")" \
    $(list_failover_options --client-setting client-failover.properties) "${@:4}"
}

# Waits for at most $1 seconds.
wait_for_idle_output() {
  local group_options=()
  [[ ${option[engine]} != weir ]] || group_options=(--group "weir-$run_name")
  "$gridcheck" offsets "${kafka[@]}" "${group_options[@]}" --until-idle "${option[timeout]}" --timeout "$1"
}

# Verifies this machine's parts of the keys. The first writer waits for all parts, because its next run deletes the topics.
verify_output() {
  local part status=0 preloaded_meter_count=0
  if has_history; then preloaded_meter_count=$meter_count; fi
  if has_role verifiers; then
    for ((part = $(find_index verifiers); part < ${option[verify]}; part += $(count_hosts verifiers))); do
      "$gridcheck" verify "${kafka[@]}" "${job_options[@]}" --preloaded-meters "$preloaded_meter_count" --part "$part" --parts "${option[key-parts]}" \
        --timeout 20 >"$logs/verify-$part$group_suffix.log" 2>&1 || status=1
      open_barrier "verified-$part$group_suffix"
    done
  fi
  if is_first writers; then
    for ((part = 0; part < ${option[verify]}; part++)); do wait_for_barrier "verified-$part$group_suffix"; done
  fi
  return "$status"
}

stop_run() {
  local name
  for name in fault trim status pin machine clock threads peers worker coordinator floor jet launcher writer reader; do kill_processes "$name"; done
  rm -rf "$directory/engine"
}

handle_exit() {
  local status=$?
  report_failure "$status"
  stop_run
  echo "$status" >"$logs/exit-status.txt"
}

# Not a secret: the deployment is for a private network, like its Kafka and its store.
write_secret() { (umask 077 && printf '%032d' "${option[start-time]}" >"$directory/secret"); }

# Returns when the store and the topics of the run names in the arguments are ready.
prepare_run() {
  local role
  logs=$logs/$run_name
  mkdir "$logs" || exit_with_error "start-time=${option[start-time]} names an earlier run"
  trap handle_exit EXIT
  trap 'exit 130' INT TERM
  stop_run
  for role in brokers volumes coordinators workers writers readers; do ! has_role "$role" || echo "$role"; done >"$logs/roles.txt"
  echo "$(($# * ${option[verify]})) $(($# * ${option[key-parts]}))" >"$logs/key-parts.txt"
  [[ -z $zone ]] || echo "$(getent ahostsv4 "$host" | awk '{ print $1; exit }') $zone" >"$logs/zone.txt"
  write_secret
  if is_first writers; then
    if has_history; then clear_history_store; fi
    run_logged topics replace_topics "$@"
    open_barrier topics
  fi
  wait_for_barrier topics
}

# Sets load_start_time once the engine's jobs run.
start_engine() {
  local submitter_role=workers earliest_time
  if [[ ${option[engine]} == weir ]]; then
    submitter_role=coordinators
    start_weir
    if is_first coordinators; then
      if has_history; then run_logged merge merge_history; fi
      wait_until have_workers_joined
      submit_job
    fi
  elif [[ ${option[engine]} == jet ]] && has_role workers; then
    start_jet
  fi
  if is_first "$submitter_role"; then
    earliest_time=$((EPOCHSECONDS + option[lead]))
    open_barrier load $((earliest_time > ${option[start-time]} ? earliest_time : ${option[start-time]}))
  fi
  load_start_time=$(wait_for_barrier load)
}

start_load() {
  local fault
  echo "$((load_start_time + option[warmup])) $((load_start_time + option[duration])) ${option[rate]}" >"$logs/interval.txt"
  if is_first writers; then echo "the load starts at epoch second $load_start_time"; fi
  start_process machine sample_machine
  if is_first writers; then start_process clock-server serve_clock; fi
  if has_role workers || has_role writers; then start_process clock sample_clock; fi
  if has_role workers; then start_process threads measure_threads; fi
  if has_role workers && has_zones; then start_process peers measure_peers; fi
  if [[ ${option[engine]} == floor ]] && has_role workers; then start_live_part floor workers floor; fi
  if has_role writers; then
    start_live_part writer writers live-part --warmup "${option[warmup]}" --timeline "$logs/timeline.csv" \
      --alert-samples "$directory/alert-samples.csv" ${option[load]}
  fi
  if has_role readers; then start_live_part reader readers live-part --warmup "${option[warmup]}" --windows ${option[load]}; fi
  if [[ -n ${option[retention]} ]] && is_first readers; then start_process trim trim_readings; fi
  for fault in ${option[faults]}; do start_process "fault-$fault" inject_fault "$fault"; done
  if [[ ${option[engine]} == weir ]] && is_first coordinators; then
    start_process status record_status
    [[ -z ${option[pin]} ]] || start_process pin measure_pinned_savepoint
  fi
}

run_measurement() {
  local role
  : "${option[verifiers]:=$(tr , '\n' <<<"${option[writers]},${option[workers]}" | awk '!seen[$0]++' | paste -s -d ,)}"
  prepare_run "$run_name"
  start_engine
  start_load
  sleep_until_offset "${option[duration]}"
  if is_first writers; then
    [[ ${option[engine]} == floor ]] || wait_for_idle_output 120 >"$logs/idle.log" 2>&1 || true
    open_barrier idle
  fi
  sleep_until_offset $((option[duration] + option[timeout]))
  # The report lists their errors.
  for role in writer reader; do [[ ! -e $directory/pids/$role ]] || wait "$(<"$directory/pids/$role")" || true; done
  if has_role writers; then upload_alert_samples || true; fi
  wait_for_barrier idle
  stop_run
  if [[ ${option[engine]} == weir ]]; then
    if has_role workers; then summarize_store_reads >"$logs/store-reads.txt"; fi
    if has_role workers; then reduce_alert_path 2>"$logs/alert-path.log" || true; fi
    if is_first volumes; then clear_store; fi
  fi
  if [[ ${option[engine]} != floor ]]; then verify_output; fi
}
