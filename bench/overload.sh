#!/usr/bin/env bash
# Offers each of several rates to a new network on this machine, for SECONDS between two periods of a light
# load. For each, it prints the sealed rate after the first 3 s, the admitted p99, the time to the first
# refusal, the p99 from 3 s after the overload, and the CPU and memory of the gateways. It needs jq.
#
# Usage: overload.sh REMINT_BINARY RATE[,RATE...] SECONDS ROLE CORES [DEVNET_FLAG...]
# All nodes of ROLE share CORES, such as 0-3, which makes them the bottleneck. Run it under taskset with other cores.
set -euo pipefail
remint=$1 rates=$2 duration_seconds=$3 role=$4 cores=$5
shift 5

directory=$(mktemp -d)
"$remint" devnet --dir "$directory/network" "$@" >"$directory/output" &
devnet_pid=$!
trap 'kill $devnet_pid; wait; rm -rf "$directory"' EXIT
until grep -q ^ready "$directory/output"; do kill -0 $devnet_pid && sleep 0.2 || exit; done

list_pids() { jq --arg role "$1" '.nodes[] | select(.role == $role) | .pid' "$directory/network/cluster.json"; }

# measure_gateways prints the CPU seconds of all gateways, and the resident MiB of the largest.
measure_gateways() {
  for pid in $(list_pids gateway); do cat "/proc/$pid/stat"; done |
    awk '{ ticks += $14 + $15; if ($24 > pages) pages = $24 } END { print "[" ticks / 100 "," int(pages / 256) "]" }'
}

for pid in $(list_pids "$role"); do taskset -acp "$cores" "$pid" >/dev/null; done

start_ms=2000 end_ms=$((2000 + 1000 * duration_seconds))
for rate in ${rates//,/ }; do
  awk -v rate="$rate" -v start=$start_ms -v end=$end_ms 'BEGIN {
    for (ms = 0; ms < end + 4000; ms += 1000 / (ms >= start && ms < end ? rate : 100))
      printf "{\"at_ms\":%.3f,\"account\":%d,\"op\":\"transfer\",\"to\":%d,\"amount\":1}\n", ms, rand() * 1e5, rand() * 1e5
  }' >"$directory/trace"
  before=$(measure_gateways)
  "$remint" load --dir "$directory/network" --trace "$directory/trace" --history "$directory/history" --json >"$directory/summary"
  jq -nc --argjson rate "$rate" --argjson start_ms $start_ms --argjson end_ms $end_ms --argjson before "$before" \
    --argjson after "$(measure_gateways)" --slurpfile summary "$directory/summary" '
    def compute_p99: map(if .[2] == "ok" then .[1] - .[0] | round else "inf" end) | sort | .[length * 0.99 | floor];
    [inputs | [.at_ms, .completed_ms, .status]] | {
      rate: $rate,
      sealed: (map(select(.[2] == "ok" and .[1] >= $start_ms + 3000 and .[1] < $end_ms)) | length * 1000 / ($end_ms - $start_ms - 3000) | round),
      p99_ms: (map(select(.[2] != "refused" and .[0] >= $start_ms and .[0] < $end_ms)) | compute_p99),
      first_refusal_ms: (map(select(.[2] == "refused") | .[1] - $start_ms | round) | min),
      p99_after_ms: (map(select(.[0] >= $end_ms + 3000)) | compute_p99),
      gateway_cpu_s: (10 * ($after[0] - $before[0]) | round / 10), gateway_mib: $after[1], client_cores: $summary[-1].generator_cpu_cores
    }' "$directory/history"
done
