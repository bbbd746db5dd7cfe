# Sourced by node: the preloaded history. It has a bucket of its own, so that it outlasts the runs.

# Builds this machine's share of the slots, each as one part of the savepoint. A repetition skips the finished parts.
preload_history() {
  local builder_index pids=()
  has_role workers || return 0
  mkdir -p "$directory/preload"
  for ((builder_index = 0; builder_index < ${option[builder-count]}; builder_index++)); do
    build_slots $((builder_index * $(count_hosts workers) + $(find_index workers))) &
    pids+=($!)
  done
  wait_for_processes "${pids[@]}" || exit_with_error "the preload failed: $(tail -q -n 3 "$logs"/preload-*.log)"
  echo "preloaded in $SECONDS s" >"$logs/preloaded.txt"
}

build_slots() {
  local slot
  for ((slot = $1; slot < ${option[history-slots]}; slot += ${option[builder-count]} * $(count_hosts workers))); do
    if grep -qxE "$slot|savepoint" <<<"$(list_filer_directory "buckets/$history_store/history"{,/parts})"; then continue; fi
    JAVA_TOOL_OPTIONS="-Xmx1g -Djava.io.tmpdir=$directory/preload" start_process "preload-$slot" "$weir" savepoint build "$grid_jar" \
      --to "$(format_store_uri "$host" /history)" --part "$slot" --param "bootstrap-servers=$bootstrap_servers" --param "season-windows=$season_windows" \
      --param "history-depth=${option[history-depth]}" ${option[build]} --param history-file=<(write_slot "$slot")
    wait $!
    rm "$directory/pids/preload-$slot"
    # A truncated input can be valid CSV.
    if ! (timeout_seconds=10 wait_until grep -q '"ok":true' "$logs/preload-$slot.input.log"); then
      send_request -X DELETE "http://$filer/buckets/$history_store/history/parts/$slot"
      return 1
    fi
  done
}

write_slot() {
  GRIDCHECK_JAVA_OPTS="-Xmx256m -XX:MaxNewSize=128m -XX:ActiveProcessorCount=2" \
    "$gridcheck" history --preloaded-meters "$meter_count" --history-depth "${option[history-depth]}" --slot "$1" --output /dev/fd/3 3>&1 >"$logs/preload-$1.input.log" 2>&1
}

# Completes the savepoint before its first run.
merge_history() {
  grep -qx savepoint <<<"$(list_filer_directory "buckets/$history_store/history")" ||
    "$weir" savepoint merge "$(format_store_uri "$host" /history)" --part-count "${option[history-slots]}"
}

# Deletes everything that an earlier cluster has stored beside the savepoint.
clear_history_store() {
  local name
  for name in $(list_filer_directory "buckets/$history_store"); do
    [[ $name == history ]] || send_request -X DELETE "http://$filer/buckets/$history_store/$name?recursive=true"
  done
}

measure_pinned_savepoint() {
  sleep_until_offset "${option[pin]}"
  local start_millis=$(get_epoch_millis) is_created=true
  "$weir" savepoint create "${cluster[@]}" "$run_name" --pin || is_created=false
  echo "{\"ok\":$is_created,\"duration_ms\":$(($(get_epoch_millis) - start_millis))}"
}
