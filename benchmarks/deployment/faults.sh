# Faults by region, sourced by node. The caller defines weir, cluster and restart_node.

# Prints the id of a worker of region $2 of job $1, if possible one that no other region uses.
find_region_worker() {
  nice "$weir" job status "${cluster[@]}" "$1" --json | python3 -c '
import json, sys
workers = {region["name"]: region["workers"] for region in json.load(sys.stdin)["regions"]}
members = workers.pop(sys.argv[1])
candidates = [worker for worker in members if not any(worker in others for others in workers.values())] or members
print(candidates[len(candidates) // 2])' "$2"
}

# Applies fault $1 to node $2, whose process is $3. The remaining arguments are all engine processes of its machine.
apply_fault() {
  local end_seconds=$((SECONDS + 20))
  case $1 in
    kill) kill -KILL "$3" && sleep 20 && restart_node "$2" ;;
    pause) kill -STOP "$3" && sleep 1 && kill -CONT "$3" ;;
    silence) kill -STOP "${@:4}" && sleep 20 && kill -CONT "${@:4}" ;;
    slow) while ((SECONDS < end_seconds)); do kill -STOP "${@:4}"; sleep 0.09; kill -CONT "${@:4}"; sleep 0.009; done ;;
    *) echo "fault $1 is not kill, pause, silence or slow" >&2 && return 2 ;;
  esac
}
