#!/usr/bin/env bash
# Usage: bench/players.sh REMINT RATE DURATION [LOAD_FLAG...]
# Offers RATE new TLS connections per second to one gateway, and prints the load's summary and the gateway's cost.
# Meanwhile a client with lasting connections sends 100 tx/s, whose waits show whether the players delay the gateway.
# It needs 32 cores, curl and jq. The small network and the generators get 12 cores each.
#   GATEWAY_CORES  from 1 to 8 (default)
set -euo pipefail
remint=$1 rate=$2 duration=$3 gateway_cores=${GATEWAY_CORES:-8}
directory=$(mktemp -d)
trap 'kill $(jobs -p); wait; rm -rf "$directory"' EXIT

taskset -c 8-19 "$remint" devnet --dir "$directory/net" --tls --gateways 1 --accounts 200000 --work 0 \
  --emulate-round-trip 80ms --pprof >"$directory/devnet.log" &
until grep -q '^ready' "$directory/devnet.log"; do
  kill -0 $!
  sleep 0.2
done
read -r gateway_pid monitor_url < <(jq -r '.nodes[0] | "\(.pid) \(.monitor)"' "$directory/net/cluster.json")
# A node counts its cores at its start.
mapfile -d '' gateway_command <"/proc/$gateway_pid/cmdline"
kill "$gateway_pid"
tail --pid "$gateway_pid" -s 0.1 -f /dev/null
taskset -c "0-$((gateway_cores - 1))" "${gateway_command[@]}" 2>"$directory/gateway.log" &
until curl -sf "$monitor_url/readyz" >/dev/null; do
  kill -0 $!
  sleep 0.2
done

read_metric() { curl -s "$monitor_url/metrics" | awk -v name="$1" '$1 == name { print $2 }'; }
run_load() { taskset -c 20-31 "$remint" load --dir "$directory/net" --warmup 2s --duration "$duration" "$@"; }

initial_seconds=$(read_metric process_cpu_seconds_total)
run_load --workload uniform --rate 100 >"$directory/pooled.txt" &
run_load --players --workload drop --warmup-rate 500 --rate "$rate" "${@:4}"
wait $!
sed -n 's/^wait  /pooled/p' "$directory/pooled.txt"
awk "BEGIN { printf \"gateway           %.0f us per transaction, %.0f MiB, %d refused connections\n\", \
  1e6 * ($(read_metric process_cpu_seconds_total) - $initial_seconds) / $(read_metric remint_gateway_submitted_total), \
  $(read_metric process_resident_memory_bytes) / 2^20, $(read_metric remint_api_refused_connections_total) }"
