# Sourced by benchmarks/grid after common.sh: three replicated brokers and an S3 store, on the cores of the load.

# Prints each line of the properties file $2 of this directory as the option $1.
list_setting_options() { sed -n "/^[^#]/s/^/$1=/p" "$weir_root/benchmarks/workloads/grid/$2"; }

# Each broker is also a KRaft controller. Its node.id is the number in the names of its files.
start_replicated_brokers() {
  local node_id ports=("$base_port" $((base_port + 40)) $((base_port + 42))) members
  members=$(printf '127.0.0.1:%d\n' "${ports[@]}" | paste -sd ,)
  kafka=(--bootstrap-servers "$members" $(list_setting_options --client-setting client-failover.properties))
  for node_id in 1 2 3; do
    "${load_affinity[@]}" "$gridcheck" broker --directory "$broker_directory/$node_id" --port "${ports[node_id - 1]}" --members "$members" \
      $(list_setting_options --setting broker-failover.properties) >"$work_directory/broker-$node_id.log" 2>&1 &
    child_pids+=($!)
    echo $! >"$work_directory/broker-$node_id.pid"
  done
  for node_id in 1 2 3; do
    until grep -qs '"ready"' "$work_directory/broker-$node_id.log"; do
      kill -0 "$(<"$work_directory/broker-$node_id.pid")" || { tail "$work_directory/broker-$node_id.log" >&2 && return 2; }
      sleep 0.2
    done
  done
  create_topics
}

# Starts SeaweedFS on 8 ports, and adds its bucket to cluster_arguments.
start_s3_store() {
  local service port=$((base_port + 48)) endpoint=http://127.0.0.1:$((base_port + 48)) port_options=() directory=$work_directory/seaweedfs
  command -v weed >/dev/null || { echo "--store s3 needs SeaweedFS's weed on PATH, from conda-forge's package seaweedfs" >&2 && return 2; }
  export AWS_ACCESS_KEY_ID=weir AWS_SECRET_ACCESS_KEY=weir-benchmark AWS_EC2_METADATA_DISABLED=true
  unset AWS_SESSION_TOKEN AWS_PROFILE
  for service in s3 master volume filer; do
    port_options+=("-$service.port=$port" "-$service.port.grpc=$((port + 4))")
    port=$((port + 1))
  done
  mkdir "$directory"
  "${load_affinity[@]}" weed server -dir="$directory" -ip=127.0.0.1 -ip.bind=127.0.0.1 -s3 -s3.ip.bind=127.0.0.1 -s3.port.iceberg=0 \
    -master.telemetry=false -volume.max=200 -master.volumeSizeLimitMB=4096 -filer.localSocket="$directory/filer.sock" \
    -s3.localSocket="$directory/s3.sock" "${port_options[@]}" >"$work_directory/store.log" 2>&1 &
  child_pids+=($!)
  echo $! >"$work_directory/store.pid"
  curl -fs --noproxy '*' --retry 90 --retry-delay 1 --retry-all-errors --aws-sigv4 aws:amz:us-east-1:s3 \
    -u "$AWS_ACCESS_KEY_ID:$AWS_SECRET_ACCESS_KEY" -X PUT "$endpoint/weir" || { tail "$work_directory/store.log" >&2 && return 2; }
  cluster_arguments+=(--store "s3://weir/cluster?endpoint=$endpoint&region=us-east-1")
}
