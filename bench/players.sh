#!/usr/bin/env bash
# Usage: bench/players.sh REMINT RATE DURATION [LOAD_FLAG...]
# Offers RATE new TLS connections per second to one gateway on 8 cores, and prints the load's summary and the
# gateway's cost. It needs 32 cores, curl and jq. The small network and the generator get 12 cores each.
set -euo pipefail
remint=$1 rate=$2 duration=$3
directory=$(mktemp -d)
trap 'kill $(jobs -p); wait; rm -rf "$directory"' EXIT

GOMAXPROCS=8 taskset -c 8-19 "$remint" devnet --dir "$directory/net" --tls --gateways 1 --accounts 1000000 --work 0 \
  --emulate-round-trip 80ms --pprof >"$directory/devnet.log" &
until grep -q '^ready' "$directory/devnet.log"; do
  kill -0 $!
  sleep 0.2
done
read -r gateway_pid monitor_url < <(jq -r '.nodes[0] | "\(.pid) \(.monitor)"' "$directory/net/cluster.json")
taskset -apc 0-7 "$gateway_pid" >/dev/null

read_metric() { curl -s "$monitor_url/metrics" | awk -v name="$1" '$1 == name { print $2 }'; }

initial_seconds=$(read_metric process_cpu_seconds_total)
taskset -c 20-31 "$remint" load --dir "$directory/net" --players --workload drop --warmup 2s --warmup-rate 500 \
  --rate "$rate" --duration "$duration" "${@:4}"
awk "BEGIN { printf \"gateway           %.0f us per transaction, %.0f MiB\n\", \
  1e6 * ($(read_metric process_cpu_seconds_total) - $initial_seconds) / $(read_metric remint_gateway_submitted_total), \
  $(read_metric process_resident_memory_bytes) / 2^20 }"
