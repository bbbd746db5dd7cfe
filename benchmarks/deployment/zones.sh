# Sourced by node: the zones. The brokers, coordinators and workers use them in turn; the store and the load are outside all of them.

has_zones() { ((option[zones] > 0)); }

# Prints the zone of this host, if it has one.
find_zone() {
  local role index
  has_zones || return 0
  for role in brokers coordinators workers; do
    if index=$(find_index "$role"); then echo "zone-$((index % option[zones] + 1))" && return; fi
  done
}

# Prints each line of the grid scenarios' properties file $2 as the option $1.
list_failover_options() { ! has_zones || sed -n "/^[^#]/s/^/$1=/p" "$weir_root/benchmarks/workloads/grid/$2"; }

list_broker_zone_options() {
  has_zones || return 0
  echo "--setting=broker.rack=$zone --setting=replica.selector.class=org.apache.kafka.common.replica.RackAwareReplicaSelector"
  list_failover_options --setting broker-failover.properties
}

# Prints the local address, the peer's address and the received bytes of each TCP connection.
sample_connections() { ss -HtinO state established | sed -nE 's/^\S+\s+\S+\s+(\S+)\s+(\S+).* bytes_received:([0-9]+).*/\1 \2 \3/p'; }

# Prints the bytes of the measured interval by the peer's IP address. It omits the connections that end earlier.
measure_peers() {
  sleep_until_offset "${option[warmup]}"
  sample_connections >"$directory/connections"
  sleep_until_offset "${option[duration]}"
  sample_connections | awk 'FILENAME == ARGV[1] { start[$1, $2] = $3; next }
    { peer = $2; gsub(/^\[::ffff:|\]?:[0-9]+$/, "", peer); bytes[peer] += $3 - start[$1, $2] }
    END { for (peer in bytes) printf "%s %.0f\n", peer, bytes[peer] }' "$directory/connections" -
}

# Starts this machine's processes again after a loss of power, from what its disk has kept, and ends the engine's with the run.
rejoin_run() {
  logs=$logs/$run_name
  rm -f "$directory"/pids/*
  mkdir "$logs/before-rejoin" && mv "$logs"/{worker,coordinator}-*.log "$logs/before-rejoin" 2>/dev/null || true
  trap handle_exit EXIT
  write_secret
  start_services
  start_weir
  wait_for_barrier idle
}
