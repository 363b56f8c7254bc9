#!/usr/bin/env bash
# Compares a new and an aged ledger on several machines. DIRECTORY holds two networks, new and old, that were generated
# from one hosts file with different base ports. Both run throughout, and one has load at a time.
#
# Usage: aged-hosts.sh REMINT_BINARY DIRECTORY RESULT_DIRECTORY ADDRESS COMMAND [ARGUMENT...]
# On each machine with nodes:
#   import                       writes the aged state of its executors and gateways
#   start                        starts its nodes, and evicts their states from the page cache every second
#   restart LEDGER               kills its executors and gateways, and times their restart and catch-up
#   report                       prints the peak memory, disk reads and state metrics of those nodes
#   stop                         ends the processes that start and restart began
# On the load generator:
#   load LEDGER,RATE,SECONDS...  offers a step to each RATE, and prints its summary
#   audit LEDGER HEIGHT_COUNT    audits the latest heights from state proofs
#   check LEDGER                 compares all receipts with an independent replay, which needs only the gateways
# It needs curl and python3. STATE_CACHE_MIB defaults to the cache of a machine with 8 GiB.
set -euo pipefail
remint=$1 directory=$2 results=$3 address=$4 command=$5
shift 5
ledgers=(new old)
node_flags=(--state-cache-mib "${STATE_CACHE_MIB:-3072}")
mkdir -p "$results"

get_time_ms() { date +%s%3N; }
wait_for_url() { timeout 60 sh -c "until curl -sf -o /dev/null $1; do sleep 0.05; done"; }

# list_state_nodes LEDGER prints the name, monitor URL and first PID of each executor and gateway of this machine.
list_state_nodes() {
  python3 - "$directory/$1/cluster.json" "$address" <<'PYTHON'
import json, sys
for node in json.load(open(sys.argv[1]))["nodes"]:
    if node["host"] == sys.argv[2] and node["role"] in ("executor", "gateway"):
        print(node["name"], node["monitor"], node["pid"])
PYTHON
}

# start_eviction makes each miss of a node's own cache a disk read, however much memory the machine has.
start_eviction() {
  python3 - "$directory" >"$results/eviction.log" 2>&1 <<'PYTHON' &
import contextlib, glob, os, sys, time
while True:
    for path in glob.glob(sys.argv[1] + "/*/nodes/*/data/checkpoint/*/*.sst"):
        # A compaction may have deleted the table.
        with contextlib.suppress(FileNotFoundError), open(path, "rb") as table:
            os.posix_fadvise(table.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)
    time.sleep(1)
PYTHON
  echo $! >>"$directory/pids"
}

run_import() {
  for ledger in "${ledgers[@]}"; do
    SECONDS=0
    "$remint" network import --dir "$directory/$ledger" --host "$address"
    echo "$ledger: $(du -sm "$directory/$ledger/nodes" | cut -f1) MiB of state after $SECONDS s"
  done
  sync -f "$directory"
}

run_start() {
  local -A start_pids
  for ledger in "${ledgers[@]}"; do
    "$remint" network start --dir "$directory/$ledger" --host "$address" "${node_flags[@]}" \
      >"$results/$ledger-start.log" 2>&1 &
    start_pids[$ledger]=$!
    echo $! >>"$directory/pids"
  done
  for ledger in "${ledgers[@]}"; do
    until grep -qs ^ready "$results/$ledger-start.log"; do
      kill -0 "${start_pids[$ledger]}"
      sleep 0.2
    done
    while read -r name _ pid; do echo "$pid" >"$directory/$ledger/$name.pid"; done < <(list_state_nodes "$ledger")
  done
  [[ -z $(list_state_nodes old) ]] || start_eviction
}

run_restart() {
  local network=$directory/$1 pid start_ms restored_ms
  while read -r name monitor_url _; do
    pid=$(<"$network/$name.pid")
    kill -KILL "$pid"
    # A process holds its ports and locks until it is gone, or is a zombie with one thread.
    while grep -qsE '^(State:\s[^Z]|Threads:\s([2-9]|1[0-9]))' "/proc/$pid/status"; do sleep 0.02; done
    start_ms=$(get_time_ms)
    "$remint" node --dir "$network/nodes/$name" "${node_flags[@]}" >>"$network/nodes/$name/node.log" 2>&1 </dev/null &
    echo $! | tee "$network/$name.pid" >>"$directory/pids"
    wait_for_url "$monitor_url/startupz"
    restored_ms=$(get_time_ms)
    echo "$1 $name: started in $((restored_ms - start_ms)) ms"
    wait_for_url "$monitor_url/servingz"
    echo "$1 $name: serving $(($(get_time_ms) - restored_ms)) ms later"
  done < <(list_state_nodes "$1")
}

run_report() {
  for ledger in "${ledgers[@]}"; do
    while read -r name monitor_url _; do
      pid=$(<"$directory/$ledger/$name.pid")
      printf '%s %s: ' "$ledger" "$name"
      awk '/^VmHWM/ { printf "peak_mib=%d ", $2 / 1024 }' "/proc/$pid/status"
      awk '/^read_bytes/ { printf "disk_read_mib=%d ", $2 / 2^20 }' "/proc/$pid/io"
      curl -s "$monitor_url/metrics" | awk '/^remint_state_/ { printf "%s=%.4g ", substr($1, 14), $2 } END { print "" }'
    done < <(list_state_nodes "$ledger")
  done
}

run_stop() {
  xargs kill <"$directory/pids" 2>/dev/null || true
  rm "$directory/pids"
}

run_load() {
  local ledger rate seconds name
  for period in "$@"; do
    IFS=, read -r ledger rate seconds <<<"$period"
    name=$(date +%H%M%S)-$ledger-$rate
    (sleep 7 && "$remint" stats --dir "$directory/$ledger" --interval $((seconds - 4))s >"$results/$name-stats.txt") &
    "$remint" load --dir "$directory/$ledger" --workload drop --warmup 4s --warmup-rate "${WARMUP_RATE:-3000}" \
      --rate "$rate" --duration "$seconds"s --timeline --history "$directory/$ledger/history-$name.jsonl" \
      >"$results/$name.txt" || echo "remint load failed with status $?"
    wait
    echo "== $period"
    grep -E '^(transactions|throughput|wait)' "$results/$name.txt" || true
  done
}

run_audit() { "$remint" audit --dir "$directory/$1" --recent "$2"; }

run_check() {
  local network=$directory/$1
  "$remint" export --dir "$network" --trust-clock --max-staleness 1h >"$network/export.jsonl"
  "$remint" check --dir "$network" --export "$network/export.jsonl" "$network"/history-*.jsonl
}

"run_$command" "$@" | tee -a "$results/$command.txt"
