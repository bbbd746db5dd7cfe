# Sourced by the benchmarks and the demo: a temporary broker and cluster that end with the script.

source "$(dirname "$(readlink -f "${BASH_SOURCE[0]}")")/../bin/common.sh"
build_if_changed

weir=$weir_root/bin/weir
gridcheck=$weir_root/benchmarks/gridcheck/gridcheck
work_directory=$(mktemp -d "${TMPDIR:-/tmp}/weir.XXXXXX")
broker_directory=$work_directory/kafka
cluster=(--directory "$work_directory/cluster")
child_pids=()
engine_affinity=()
load_affinity=()

clean_up() {
  trap '' INT TERM
  if ((${#child_pids[@]})); then
    kill -KILL "${child_pids[@]}" 2>/dev/null || true
    wait "${child_pids[@]}" 2>/dev/null || true
  fi
  if [[ -e $work_directory/cluster/cluster.json ]]; then
    "$weir" cluster stop "${cluster[@]}" >/dev/null || true
  fi
  if [[ -n ${WEIR_LOG_DIRECTORY:-} ]]; then
    mkdir -p "$WEIR_LOG_DIRECTORY" && cp -r "$work_directory"/*.* "$work_directory"/cluster/logs/* "$WEIR_LOG_DIRECTORY" 2>/dev/null || true
  fi
  rm -rf "$work_directory" "$broker_directory"
}
trap clean_up EXIT
trap 'exit 130' INT TERM

# Prints the first of 64 consecutive ports below the ephemeral range on which nothing listens.
find_free_ports() {
  local base port
  while :; do
    base=$((20000 + RANDOM % 180 * 64))
    for ((port = base; port < base + 64; port++)); do
      if (: <"/dev/tcp/127.0.0.1/$port") 2>/dev/null; then continue 2; fi
    done
    echo "$base"
    return
  done
}

base_port=${WEIR_BASE_PORT:-$(find_free_ports)}
kafka=(--bootstrap-servers "127.0.0.1:$base_port")

# Gives the engine the first $1 cores, by default half, and the broker and the load the others.
split_cores() {
  core_count=$(nproc)
  first_core=$(awk -F '[\t,-]' '/^Cpus_allowed_list/ { print $2 }' /proc/self/status)
  local first_load_core=$((first_core + ${1:-core_count / 2}))
  ((first_load_core > first_core && first_load_core < first_core + core_count)) ||
    { echo "core_count=$core_count cannot be split into $((first_load_core - first_core)) cores for the engine and at least one for the load" >&2 && return 2; }
  engine_affinity=(taskset -c "$first_core-$((first_load_core - 1))")
  load_affinity=(taskset -c "$first_load_core-$((first_core + core_count - 1))")
}

start_broker() {
  "${load_affinity[@]}" "$gridcheck" broker --directory "$broker_directory" --port "$base_port" >"$work_directory/broker.log" 2>&1 &
  child_pids+=($!)
  create_topics
}

create_topics() {
  "$gridcheck" topics "${kafka[@]}" "$@" >"$work_directory/topics.log" 2>&1 || { cat "$work_directory/topics.log" >&2 && return 1; }
}

# Writes job.jar in the work directory from the source file $1, whose class has no package.
compile_job() {
  "$JAVA_HOME/bin/javac" -cp "$weir_root/weir-cli/target/lib/*" -d "$work_directory/classes" "$1"
  "$JAVA_HOME/bin/jar" --create --file "$work_directory/job.jar" --manifest <(echo "Weir-Job: $(basename "$1" .java)") -C "$work_directory/classes" .
}

start_cluster() {
  "${engine_affinity[@]}" "$weir" cluster start "${cluster[@]}" --base-port $((base_port + 2)) "$@" >&2
}

# Submits the grid job with the gridcheck options in job_options. The arguments go to the command.
submit_job() {
  local index parameters=(--param "bootstrap-servers=${kafka[1]}")
  for ((index = 0; index < ${#job_options[@]}; index += 2)); do
    parameters+=(--param "${job_options[index]#--}=${job_options[index + 1]}")
  done
  "$weir" job submit "${cluster[@]}" "$weir_root/examples/grid/target/grid.jar" --name grid "${parameters[@]}" "$@" >&2
}
