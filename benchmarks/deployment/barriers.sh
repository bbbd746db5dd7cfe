# Sourced by node: the barriers that order the phases of a run across machines. Each is an empty directory NAME=VALUE in SeaweedFS's filer.

barrier_path=barriers/${option[start-time]}

# Opens the barrier $1 with the optional value $2.
open_barrier() { send_request -X POST "http://$filer/$barrier_path/$1=${2:-}/" >/dev/null; }

# Prints the value of the barrier $1, and fails if it is closed.
read_barrier() { [[ " $(list_filer_directory "$barrier_path" | paste -s -d ' ')" =~ " $1="([^ ]*) ]] && printf %s "${BASH_REMATCH[1]}"; }

# Ends the other machines' waits if the exit status $1 is not 0. They name the first host that has failed.
report_failure() { (($1 == 0)) || read_barrier failed >/dev/null || open_barrier failed "$host" || true; }

check_other_machines() {
  local failed_host
  if failed_host=$(read_barrier failed); then exit_with_error "host=$failed_host has failed"; fi
}

poll_barrier() { check_other_machines && read_barrier "$1"; }

# Prints the value of the barrier $1 once it is open.
wait_for_barrier() { timeout_seconds=1200 wait_until poll_barrier "$1"; }
