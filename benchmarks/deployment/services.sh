# Sourced by node: Kafka, and SeaweedFS with its master and filer on the first volume host and volume servers on the others. Each weed process also uses its port + 10000.

master=${option[volumes]%%,*}:5333
filer=${option[volumes]%%,*}:5888
volume_server_count=$(($(count_hosts volumes) > 1 ? $(count_hosts volumes) - 1 : 1))
gateway=http://$host:5433
history_store=history/slots-${option[history-slots]}-depth-${option[history-depth]}

send_request() { curl -fs --noproxy '*' --retry 90 --retry-delay 1 --retry-all-errors "$@"; }

# Prints the names in the filer's directories that the arguments name. A missing directory is empty.
list_filer_directory() {
  local path
  for path; do
    curl -fs --noproxy '*' --max-time 20 -H 'Accept: application/json' "http://$filer/$path/?limit=100000" |
      grep -o '"FullPath":"[^"]*' | sed 's|.*/||' || true
  done
}

# Prints the store URI that the nodes on host $1 use, with the optional subpath $2.
format_store_uri() {
  local uri=${option[store]:-s3://weir/RUN?endpoint=http://$1:5433}
  if has_history; then echo "${uri/weir\/RUN/$history_store${2:-}}"; else echo "${uri/RUN/runs/$run_name}"; fi
}

# Gives the bucket $1 equally many volumes on each server. SeaweedFS would keep only 7 writable, and create them during the first writes.
grow_volumes() {
  local name
  for name in $(tr , '\n' <<<"${option[volumes]}" | tail -n "$volume_server_count"); do
    send_request "http://$master/vol/grow?collection=$1&count=8&dataNode=$name:5080" >/dev/null
  done
}

have_volume_servers_joined() { (($(send_request "http://$master/dir/status" | grep -o '"Url"' | wc -l) == volume_server_count)); }

start_store() {
  local bucket address=(-ip="$host" -ip.bind="$host")
  mkdir -p "$directory"/{master,filer,volume}
  if is_first volumes; then
    start_process master weed master "${address[@]}" -port=5333 -mdir="$directory/master" -peers=none -telemetry=false -volumeSizeLimitMB=4096
    start_process filer weed filer "${address[@]}" -port=5888 -master="$master" -defaultStoreDir="$directory/filer" -localSocket="$directory/filer.sock"
  fi
  if has_role volumes && { ! is_first volumes || (($(count_hosts volumes) == 1)); }; then
    start_process volume weed volume "${address[@]}" -port=5080 -master="$master" -dir="$directory/volume" -max=64 -concurrentUploadLimitMB=256
  fi
  if is_first volumes || { [[ -z ${option[store]} ]] && { has_role workers || has_role coordinators; }; }; then
    start_process gateway weed s3 -ip.bind="$host" -port=5433 -filer="$filer" -port.iceberg=0 -iam=false -localSocket="$directory/gateway.sock"
    send_request "$gateway" >/dev/null
  fi
  if is_first volumes; then
    wait_until have_volume_servers_joined
    for bucket in weir "${history_store%/*}"; do
      send_request -X PUT "$gateway/$bucket"
      grow_volumes "$bucket"
    done
  fi
}

# Frees the disk space of the run's objects.
clear_store() {
  send_request -X DELETE "http://$filer/buckets/weir/runs?recursive=true"
  send_request "http://$master/col/delete?collection=weir"
  grow_volumes weir
}

start_services() {
  start_store
  # Kafka frees disk space by segment.
  [[ -z ${option[retention]} ]] || option[kafka]+=" --setting log.segment.bytes=33554432"
  if has_role brokers; then
    # Kafka's operations guide runs brokers with a fixed heap of 6 GB.
    GRIDCHECK_JAVA_OPTS=${GRIDCHECK_JAVA_OPTS:--Xms6g -Xmx6g -XX:+AlwaysPreTouch} \
      start_process broker "$gridcheck" broker --directory "$directory/kafka" --host "$host" --port 9092 --members "$bootstrap_servers" \
      $(list_broker_zone_options) ${option[kafka]}
    until grep -qs '"ready"' "$logs/broker.log"; do kill -0 "$(<"$directory/pids/broker")" && sleep 0.5 || exit 1; done
  fi
}
