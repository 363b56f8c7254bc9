#!/usr/bin/env bash
# Runs the drop workload on a network on this machine, usually with --entries. Executors and gateways start with
# empty caches, and with MEMORY_MIB each if that is set. Each phase prints its results, and the CPU and memory by role.
#
# Usage: aged-ledger.sh REMINT_BINARY 'PHASE...' [DEVNET_FLAG...]
#   load,RATE,SECONDS      a step to RATE
#   restart,RATE,SECONDS   kills an executor, runs the load, and times the executor's restart and catch-up
#   snapshot,RATE,SECONDS  restarts that executor with an empty disk during the load, and times its snapshot
#   disk,IOPS,MIB_S        limits the reads and writes of the executors and gateways together, from here on
# Nodes get the flags that are written as --NAME=VALUE.
set -euo pipefail
remint=$1 phases=$2
shift 2
mapfile -t node_flags < <(printf '%s\n' "$@" | grep =)
declare -A pids
disk_limits=()

get_monitor_url() { echo "http://$(jq -r .monitor_listen "$network/nodes/$1/config.json")"; }
get_time_ms() { date +%s%3N; }
wait_for_page() { timeout 900 sh -c "until curl -sf -o /dev/null $(get_monitor_url "$1")/$2; do sleep 0.05; done"; }

run_load() {
  "$remint" load --dir "$network" --workload "${WORKLOAD:-drop}" --json --rate "$1" --duration "$2"s "${@:3}" | tail -1 |
    grep -oE '"(refused_count|timeout_count|sealed_per_second|p50_ms|p99_ms)":[a-z0-9]*' | xargs
}

# The nodes share the imported tables through hard links, so together they could cache more than one may.
drop_page_cache() {
  find "$network/nodes/executor-0/data/checkpoint" -name '*.sst' -links +1 -exec dd if={} iflag=nocache count=0 \; 2>/dev/null || true
}

start_node() {
  (
    [[ -z ${MEMORY_MIB:-} ]] || limit_memory "$1" $BASHPID "$MEMORY_MIB"
    [[ ${#disk_limits[@]} == 0 ]] || limit_disk $BASHPID "${disk_limits[@]}"
    exec "$remint" node --dir "$network/nodes/$1" "${node_flags[@]}" >>"$network/nodes/$1/node.log" 2>&1
  ) &
  pids[$1]=$!
}

kill_node() {
  kill -KILL "${pids[$1]}"
  tail --pid "${pids[$1]}" --sleep-interval 0.1 -f /dev/null
} 2>/dev/null

run_load_phase() {
  drop_page_cache
  (sleep 7 && "$remint" stats --dir "$network" --interval $(($2 - 4))s | sed '/^$/,$d' | grep -E '^ *(executor|gateway) ') &
  run_load "$1" "$2" --warmup 5s --warmup-rate 3000
  wait $!
  curl -s "$(get_monitor_url executor-1)/metrics" | awk '/^remint_state_/ { sub("remint_state_", ""); printf "%s=%.4g ", $1, $2 } END { print "" }'
}

# restart_executor starts executor-1, and prints the time until it has restored its state and from then until it is ready.
restart_executor() {
  local start_ms restored_ms
  drop_page_cache
  start_ms=$(get_time_ms)
  start_node executor-1
  wait_for_page executor-1 startupz
  restored_ms=$(get_time_ms)
  wait_for_page executor-1 readyz
  echo "started in $((restored_ms - start_ms)) ms, and ready $(($(get_time_ms) - restored_ms)) ms later"
}

run_restart_phase() {
  kill_node executor-1
  run_load "$1" "$2"
  restart_executor
}

run_snapshot_phase() {
  local node=$network/nodes/executor-1 load_pid
  kill_node executor-1
  rm -r "$node/data"
  sed -i 's/^{/{"prefer_snapshot": true,/' "$node/config.json"
  run_load "$1" "$2" &
  load_pid=$!
  restart_executor
  grep snapshot "$node/node.log"
  grep VmHWM "/proc/${pids[executor-1]}/status"
  wait $load_pid
}

run_disk_phase() {
  disk_limits=("$@")
  for pid in "${pids[@]}"; do limit_disk "$pid" "$@"; done
}

source "$(dirname "$0")/limit-resources.sh"
source "$(dirname "$0")/start-devnet.sh"
trap 'stop_devnet; remove_cgroups' EXIT
echo "ready after $SECONDS s, with a state of $(du -sm "$network/nodes/executor-1/data/checkpoint" | cut -f1) MiB"

while read -r name pid; do
  pids[$name]=$pid
  kill_node "$name"
done < <(jq -r '.nodes[] | select(.role | IN("executor", "gateway")) | "\(.name) \(.pid)"' "$network/cluster.json")
drop_page_cache
for name in "${!pids[@]}"; do start_node "$name"; done
for name in "${!pids[@]}"; do wait_for_page "$name" readyz; done
sleep "${PRELOAD_SECONDS:-15}"

for phase in $phases; do
  echo "== $phase"
  IFS=, read -ra fields <<<"$phase"
  "run_${fields[0]}_phase" "${fields[@]:1}"
done
