# Sourced after common.sh: samples all threads of the cluster's processes with async-profiler.

profiler_version=4.2
profiler_library=$weir_root/target/async-profiler-$profiler_version.so

# Downloads the profiler. Call it before the cluster starts.
prepare_profiler() {
  export WEIR_JAVA_OPTIONS="${WEIR_JAVA_OPTIONS:-} -XX:+UnlockDiagnosticVMOptions -XX:+DebugNonSafepoints -XX:+EnableDynamicAgentLoading"
  [[ ! -e $profiler_library ]] || return 0
  run_maven -q -N dependency:copy "-Dartifact=tools.profiler:async-profiler:$profiler_version" "-DoutputDirectory=$work_directory" >&2
  (cd "$work_directory" && "$JAVA_HOME/bin/jar" --extract --file "async-profiler-$profiler_version.jar" linux-x64)
  mv "$work_directory/linux-x64/libasyncProfiler.so" "$profiler_library"
}

# Sends the command $1 to each process, with its node's id in place of NODE.
command_profilers() {
  local pid_file pids=()
  for pid_file in "$work_directory"/cluster/pids/*.pid; do
    "$JAVA_HOME/bin/jcmd" "$(<"$pid_file")" JVMTI.agent_load "$profiler_library" "\"${1//NODE/$(basename "$pid_file" .pid)}\"" >/dev/null &
    pids+=($!)
  done
  wait "${pids[@]}"
}

# A sample includes its system call. With event=cpu, each context switch would cost much more.
start_profilers() { command_profilers start,event=ctimer,interval=4ms,threads,features=comptask; }

# Writes NODE.collapsed, whose counts are nanoseconds, into the directory $1.
stop_profilers() {
  mkdir -p "$1"
  command_profilers "stop,collapsed,total,threads,ann,file=$(readlink -f "$1")/NODE.collapsed"
}
