# Sourced by workloads/nexmark/compare: a Flink session cluster of two TaskManagers with four slots each, on 127.0.0.1.

flink_directory=$work_directory/flink
flink_url=http://127.0.0.1:$((base_port + 41))
flink_pids=()
flink_java=("$JAVA_HOME/bin/java" -XX:+UseCompactObjectHeaders -Djava.net.preferIPv4Stack=true "-Djava.io.tmpdir=$flink_directory"
  --enable-native-access=ALL-UNNAMED --sun-misc-unsafe-memory-access=allow --add-exports=java.base/sun.net.util=ALL-UNNAMED
  --add-opens=java.base/{java.lang,java.lang.reflect,java.net,java.io,java.nio,sun.nio.ch,java.time,java.util,java.util.concurrent,java.util.concurrent.atomic}=ALL-UNNAMED
  -cp "$flink_module_directory/target/nexmark-flink.jar:$flink_module_directory/target/lib/*")

write_flink_configuration() {
  cat >"$flink_directory/config.yaml" <<EOF
jobmanager.rpc.address: 127.0.0.1
jobmanager.bind-host: 127.0.0.1
jobmanager.rpc.port: $((base_port + 40))
rest.address: 127.0.0.1
rest.bind-address: 127.0.0.1
rest.port: $((base_port + 41))
blob.server.port: $((base_port + 42))
metrics.internal.query-service.port: $((base_port + 43))
web.submit.enable: false
taskmanager.host: 127.0.0.1
taskmanager.bind-host: 127.0.0.1
io.tmp.dirs: $flink_directory
execution.target: remote
parallelism.default: 8
pipeline.object-reuse: true
pipeline.generic-types: false
taskmanager.numberOfTaskSlots: 4
taskmanager.cpu.cores: 4
taskmanager.memory.framework.heap.size: 128m
taskmanager.memory.task.heap.size: $((memory_mib - 128))m
taskmanager.memory.framework.off-heap.size: 128m
taskmanager.memory.task.off-heap.size: 256m
taskmanager.memory.network.min: 256m
taskmanager.memory.network.max: 256m
taskmanager.memory.managed.size: 0m
taskmanager.memory.jvm-metaspace.size: 256m
taskmanager.memory.jvm-overhead.min: 1g
taskmanager.memory.jvm-overhead.max: 1g
state.backend.type: hashmap
execution.checkpointing.interval: 5s
execution.checkpointing.mode: EXACTLY_ONCE
execution.checkpointing.dir: file://$flink_directory/checkpoints
execution.checkpointing.write-buffer-size: 262144
restart-strategy.type: none
cluster.registration.error-delay: 200ms
slot.request.max-interval: 5ms
slotmanager.requirement-check.delay: 5ms
EOF
}

# Each process gets a session of its own, as Weir's nodes do, since Linux divides a busy machine among sessions.
start_flink() {
  local index port deadline=$((SECONDS + 60))
  mkdir -p "$flink_directory"
  write_flink_configuration
  setsid "${engine_affinity[@]}" "${flink_java[@]}" -Xmx512m -XX:+UseSerialGC -XX:TieredStopAtLevel=1 \
    org.apache.flink.runtime.entrypoint.StandaloneSessionClusterEntrypoint --configDir "$flink_directory" >"$work_directory/jobmanager.log" 2>&1 &
  flink_pids=($!)
  for index in 0 1; do
    port=$((base_port + 44 + 3 * index))
    setsid "${engine_affinity[@]}" "${flink_java[@]}" "-Xms${memory_mib}m" "-Xmx${memory_mib}m" -XX:MaxDirectMemorySize=640m \
      -XX:+UseParallelGC -XX:ParallelGCThreads=4 -XX:+UseTransparentHugePages -XX:+AlwaysPreTouch \
      org.apache.flink.runtime.taskexecutor.TaskManagerRunner --configDir "$flink_directory" "-Dtaskmanager.rpc.port=$port" \
      "-Dtaskmanager.data.port=$((port + 1))" "-Dmetrics.internal.query-service.port=$((port + 2))" >"$work_directory/taskmanager-$index.log" 2>&1 &
    flink_pids+=($!)
  done
  child_pids+=("${flink_pids[@]}")
  until [[ $(curl -s "$flink_url/overview") == *'"slots-total":8'* ]]; do
    ((SECONDS < deadline)) || { tail "$work_directory"/{jobmanager,taskmanager-0}.log >&2 && return 1; }
    sleep 0.2
  done
}

list_flink_pids() { echo "${flink_pids[@]}"; }

# Takes the job's name, and its parameters as NAME=VALUE.
submit_flink_job() {
  local parameter arguments=(--config-directory "$flink_directory" --name "$1")
  for parameter in "${@:2}"; do arguments+=("--${parameter%%=*}" "${parameter#*=}"); done
  "${load_affinity[@]}" "${flink_java[@]}" -XX:+UseSerialGC -XX:TieredStopAtLevel=1 io.weir.nexmark.flink.NexmarkJob "${arguments[@]}"
}

fetch_flink_status() { curl -s "$flink_url/jobs/overview" | grep -o "\"name\":\"$1\"[^}]*}" || true; }
