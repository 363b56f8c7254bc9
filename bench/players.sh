#!/usr/bin/env bash
# Usage: bench/players.sh REMINT RATE DURATION [LOAD_FLAG...]
# Offers RATE new TLS connections per second to one gateway, and prints the load's summary and the gateway's cost.
# Meanwhile a client with lasting connections sends 100 tx/s, whose waits show whether the players delay the gateway.
# It needs curl, jq and 12 or more consecutive cores. The small network and the generators get 3/8 of those each, rounded down.
#   GATEWAY_CORES  from 1 to the remaining cores (default)
#   PAUSE_SECONDS  a pause of the gateway, 2 s after the step
set -euo pipefail
remint=$1 rate=$2 duration=$3
IFS=- read -r first_core last_core < <(awk '$1 == "Cpus_allowed_list:" { print $2 }' /proc/self/status)
group_size=$(((last_core - first_core + 1) * 3 / 8))
network_core=$((last_core + 1 - 2 * group_size)) generator_core=$((last_core + 1 - group_size))
gateway_cores=${GATEWAY_CORES:-$((network_core - first_core))}
directory=$(mktemp -d)
trap 'kill $(jobs -p) || true; kill -CONT $(jobs -p) 2>/dev/null || true; wait; rm -rf "$directory"' EXIT

taskset -c "$network_core-$((generator_core - 1))" "$remint" devnet --dir "$directory/net" --tls --gateways 1 --accounts 200000 --work 0 \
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
taskset -c "$first_core-$((first_core + gateway_cores - 1))" "${gateway_command[@]}" 2>"$directory/gateway.log" &
gateway_pid=$!
until curl -sf "$monitor_url/readyz" >/dev/null; do
  kill -0 $!
  sleep 0.2
done

read_metric() { curl -s "$monitor_url/metrics" | awk -v name="$1" '$1 == name { print $2 }'; }
run_load() { taskset -c "$generator_core-$last_core" "$remint" load --dir "$directory/net" --warmup 2s --duration "$duration" "$@"; }

initial_seconds=$(read_metric process_cpu_seconds_total)
if [[ ${PAUSE_SECONDS:-} ]]; then
  (sleep 4 && kill -STOP "$gateway_pid" && sleep "$PAUSE_SECONDS" && kill -CONT "$gateway_pid") &
fi
run_load --workload uniform --rate 100 >"$directory/pooled.txt" &
run_load --players --workload drop --warmup-rate 500 --rate "$rate" "${@:4}"
wait $!
sed -n 's/^wait  /pooled/p' "$directory/pooled.txt"
awk "BEGIN { printf \"gateway           %.0f us per transaction, %.0f MiB, %d refused connections\n\", \
  1e6 * ($(read_metric process_cpu_seconds_total) - $initial_seconds) / $(read_metric remint_gateway_submitted_total), \
  $(read_metric process_resident_memory_bytes) / 2^20, $(read_metric remint_api_refused_connections_total) }"
