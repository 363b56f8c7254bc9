#!/usr/bin/env bash
# Runs the market workload with reads at 3,000 tx/s on a new `small` network with an external archive, from a new
# client every minute, and audits it. The state is three times the cache from the start, and nodes retain about
# 2 minutes of blocks. OUTPUT_DIRECTORY receives samples.tsv, with each node's memory and store sizes every minute,
# the raw metrics, load.jsonl, events.log, warnings.log and audit.txt. The network's data is deleted at the end.
#
# Usage: soak.sh REMINT_BINARY OUTPUT_DIRECTORY [MINUTES [BASE_PORT]]
# WORKLOAD selects another workload. DISRUPTIONS=1 adds bursts, epoch changes and a rolling restart.
set -meuo pipefail # -m gives each background job a process group, for stop_network.

sleep_until() { sleep $((start_time + $1 > EPOCHSECONDS ? start_time + $1 - EPOCHSECONDS : 0)); }
log_event() { echo "$((EPOCHSECONDS - start_time)) s: $*" >>events.log; }
get_monitor_url() { echo "http://$(jq -r .monitor_listen "net/nodes/$1/config.json")"; }
has_epoch() { curl -sfm 5 "$(get_monitor_url "$1")/metrics" | grep -x "remint_epoch $2" >/dev/null; }
is_ready() { curl -sfm 5 -o /dev/null "$(get_monitor_url "$1")/readyz"; }
has_exited() { ! kill -0 "$1" 2>/dev/null; }
list_nodes() { for path in pids/"${1:-}"*; do echo "${path#pids/}"; done; }
run_load() { "$remint" load --dir net --workload "${WORKLOAD:-market}" --json "${@:2}" >>"$1.jsonl" || log_event "$1 failed"; }

wait_until() {
  local deadline=$((EPOCHSECONDS + 120))
  until "$@"; do
    ((EPOCHSECONDS < deadline)) || { log_event "timeout after 120 s: $*" && return 1; }
    sleep 0.2
  done
}

configure_storage() {
  local config=net/nodes/$1/config.json
  jq --arg directory "$PWD/net/archive" '. + if .role | IN("executor", "gateway")
    then {archive: {directory: $directory}, retained_heights: 3000, state_cache_mib: 128} else {} end' "$config" >"$config.new"
  mv "$config.new" "$config"
}

start_network() {
  : >devnet.log
  "$remint" devnet --dir net --profile small --work 20 --entries 3000000 --block-interval-ms 40 \
    --base-port "$base_port" --pprof >>devnet.log 2>&1 &
  wait_until grep -q ^ready devnet.log
}

start_node() {
  "$remint" node --dir "net/nodes/$1" --pprof >>"net/nodes/$1/node.log" 2>&1 &
  echo $! >"pids/$1"
}

stop_node() {
  local pid
  pid=$(<"pids/$1")
  rm "pids/$1"
  kill "$pid"
  wait_until has_exited "$pid"
}

# change_epoch EPOCH [ROLE] replaces the first node of ROLE. Without ROLE, the change is empty.
change_epoch() {
  local epoch=$1 role=${2:-} joining=${2:-}-epoch$1 port=$((base_port + 100 + 2 * $1))
  local proposal leaving member name approvers
  mapfile -t approvers < <(list_nodes consensus)
  if [[ $role ]]; then
    leaving=$role-0
    # Collector indexes change with each epoch, so the address identifies the member.
    member=$("$remint" membership show --dir net | grep -F "$(jq .listen "net/nodes/$leaving/config.json")" | cut -d' ' -f1)
    "$remint" keygen --dir "net/nodes/$joining" --network devnet --role "$role" --address "127.0.0.1:$port" --monitor-listen "127.0.0.1:$((port + 1))"
  fi
  proposal=$("$remint" membership propose --dir "net/nodes/${approvers[0]}" \
    ${role:+--leave "$member" --registration "net/nodes/$joining/registration.json"} | awk 'NR == 1 { print $2 }')
  if [[ $role ]]; then
    "$remint" membership join --dir "net/nodes/$joining" --genesis net/genesis.json --gateway "$(jq -r '.gateways | join(",")' net/cluster.json)"
    configure_storage "$joining"
    start_node "$joining"
  fi
  log_event "approving epoch $epoch ${role:+with $joining}"
  for name in "${approvers[@]:1}"; do
    "$remint" membership approve --dir "net/nodes/$name" --proposal "$proposal"
  done
  for name in $(list_nodes); do wait_until has_epoch "$name" "$epoch"; done
  if [[ $role ]]; then
    wait_until is_ready "$joining"
    stop_node "$leaving"
    rm -r "net/nodes/$leaving/data"
  fi
  log_event "all nodes are in epoch $epoch"
}

restart_nodes() {
  for name in $(list_nodes); do
    log_event "restarting $name"
    stop_node "$name"
    start_node "$name"
    wait_until is_ready "$name"
    log_event "$name is ready"
    sleep 5
  done
}

disrupt_network() {
  local epoch=0 role
  for role in verifier collector executor consensus ""; do
    sleep_until $((++epoch * duration_seconds / 7))
    change_epoch $epoch "$role"
  done
  # The restart comes late, because it resets the memory of every process.
  sleep_until $((6 * duration_seconds / 7))
  restart_nodes
}

# print_sample MINUTE NODE prints a row of samples.tsv. The live heap is derived from the garbage collector's goal,
# because a forced collection would lower the resident memory.
print_sample() {
  awk -v minute="$1" -v node="$2" -v stores="$stores" '
    function format_mib(bytes) { return bytes == "" ? "-" : sprintf("%.0f", bytes / 2^20) }
    { value[$1] = $2 }
    END {
      printf "%s\t%s\t%s\t%s\t%d\t%d\t%d\t%d", minute, node, format_mib(value["process_resident_memory_bytes"]),
        format_mib(value["go_memstats_next_gc_bytes"] / (1 + value["go_gc_gogc_percent"] / 100)),
        value["go_goroutines"], value["process_open_fds"], value["remint_replica_sealed_height"], value["remint_state_entries"]
      store_count = split(stores, store)
      for (i = 1; i <= store_count; i++) printf "\t%s", format_mib(value["remint_store_bytes{store=\"" store[i] "\"}"])
      print ""
    }' "metrics/$1.$2"
}

sample_nodes() {
  local stores="archive checkpoint index batches signatures answers chain sealing"
  echo "minute node resident_mib live_heap_mib goroutines descriptors height entries ${stores// /_mib }_mib" | tr ' ' '\t'
  for minute in $(seq 0 "$minute_count"); do
    sleep_until $((60 * minute))
    for name in $(list_nodes); do
      if curl -sfm 5 -o "metrics/$minute.$name" "$(get_monitor_url "$name")/metrics"; then print_sample "$minute" "$name"; fi
    done
  done
}

stop_network() {
  for group in $(jobs -p); do kill -- "-$group" 2>/dev/null || true; done
  wait
  grep -E 'WARN|ERROR' net/nodes/*/node.log >warnings.log || true
  rm -rf net pids
}

remint=$(realpath "$1") minute_count=${3:-60} base_port=${4:-30000}
export GOMAXPROCS=${GOMAXPROCS:-4} # The nodes share one machine.
duration_seconds=$((60 * minute_count))
mkdir "$2" && cd "$2" && mkdir pids metrics
trap stop_network EXIT
start_time=$EPOCHSECONDS
# The first start generates the configurations.
start_network
kill $!
wait $!
mkdir net/archive
for path in net/nodes/*; do configure_storage "${path##*/}"; done
start_network
jq -r '.nodes[] | "\(.name) \(.pid)"' net/cluster.json | while read -r name pid; do echo "$pid" >"pids/$name"; done

start_time=$EPOCHSECONDS
sample_nodes >samples.tsv &
job_pids=($!)
if [[ ${DISRUPTIONS:-} ]]; then
  for second in $(seq 150 300 $duration_seconds); do sleep_until "$second" && run_load burst --rate 6000 --duration 10s; done &
  disrupt_network &
  job_pids+=($!)
fi
for second in $(seq 0 60 $((duration_seconds - 1))); do
  sleep_until "$second"
  run_load load --rate 3000 --read-rate 300 --duration 60s &
  job_pids+=($!)
done
for pid in "${job_pids[@]}"; do wait "$pid"; done
log_event "the external archive holds $(du -sm net/archive | cut -f1) MiB"
"$remint" audit --dir net --sample 0.01 --temp-dir net | tee audit.txt
log_event "audit passed"
