# Sourced by node: a backlog run. Each group of machines has its own cluster, topics and job, and all jobs start together.

# Keeps the hosts and the share of the load of group $1. A role with fewer hosts than there are groups shares them.
select_group() {
  local role divisor
  for role in coordinators workers writers; do
    divisor=$(($(count_hosts "$role") < option[groups] ? $(count_hosts "$role") : option[groups]))
    option[$role]=$(tr , '\n' <<<"${option[$role]}" | awk "(NR - 1) % $divisor == $1 % $divisor" | paste -s -d ,)
  done
  ((option[groups] == 1)) || option[coordinators]=${option[coordinators]%%,*}
  option[verifiers]=${option[writers]}
  option[rate]=$((option[rate] / option[groups]))
  configure_run "$1"
}

# The time ends with the last commit of output, so no consumer limits it.
measure_drain() {
  local index submit_millis running_millis
  for ((index = 0; index < $(count_hosts writers); index++)); do wait_for_barrier "written-$index$group_suffix"; done
  wait_until have_workers_joined
  open_barrier "ready$group_suffix"
  for ((index = 0; index < option[groups]; index++)); do wait_for_barrier "ready-group-$index"; done
  submit_millis=$(get_epoch_millis)
  submit_job
  running_millis=$(get_epoch_millis)
  run_logged "idle$group_suffix" wait_for_idle_output 600
  echo "{\"readings\":$((option[rate] * option[duration])),\"submit_ms\":$submit_millis,\"running_ms\":$running_millis,\
\"idle\":$(grep '^{' "$logs/idle$group_suffix.log")}" >"$logs/drain$group_suffix.json"
  # The verification then proves that the output was complete.
  run_logged "cancel$group_suffix" "$weir" job cancel "${cluster[@]}" "$run_name"
  open_barrier "idle$group_suffix"
}

drain_group() {
  trap 'report_failure $?' EXIT
  select_group "$1"
  start_weir
  has_role writers || return 0
  run_logged "backlog$group_suffix" "$gridcheck" backlog "${load_options[@]}" --readings $((option[rate] * option[duration])) --no-count \
    --part "$(find_index writers)" --parts "$(count_hosts writers)" ${option[load]}
  open_barrier "written-$(find_index writers)$group_suffix"
  if is_first writers; then measure_drain; fi
}

verify_group() {
  select_group "$1"
  verify_output
}

# Runs the function $1 concurrently for each group index.
run_for_groups() {
  local index pids=()
  for ((index = 0; index < option[groups]; index++)); do
    "$1" "$index" &
    pids+=($!)
  done
  wait_for_processes "${pids[@]}"
}

drain_backlog() {
  local index
  prepare_run $(seq -f "$run_name-group-%g" 0 $((option[groups] - 1)))
  start_process machine sample_machine
  run_for_groups drain_group
  # A longer interval leaves the cores to the workers.
  for ((index = 0; index < option[groups]; index++)); do poll_seconds=5 wait_for_barrier "idle-group-$index"; done
  stop_run
  if is_first volumes; then clear_store; fi
  run_for_groups verify_group
}
