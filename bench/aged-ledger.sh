#!/usr/bin/env bash
# Runs the drop workload on a network on this machine, usually with --entries. It prints the load summary and
# the CPU and memory by role, an executor's restart and catch-up after a kill, and the saturated rate.
#
# Usage: aged-ledger.sh REMINT_BINARY RATE SECONDS SATURATING_RATE [DEVNET_FLAG...]
# With DROP_PAGE_CACHE=1, the kernel's cached copy of the state's files is dropped every second.
set -euo pipefail
remint=$1 rate=$2 duration_seconds=$3 saturating_rate=$4
shift 4

source "$(dirname "$0")/start-devnet.sh"
node=$network/nodes/executor-1
monitor=http://$(sed -n 's/.*"monitor_listen": "\([^"]*\)".*/\1/p' "$node/config.json")
echo "ready after $SECONDS s, with a state of $(du -sm "$node/data/checkpoint" | cut -f1) MiB"

while [ -n "${DROP_PAGE_CACHE:-}" ] && sleep 1; do
  # Nodes share tables through hard links, and compactions delete some meanwhile.
  find "$network"/nodes/*/data/checkpoint -name '*.sst' -printf '%i %p\n' 2>/dev/null | sort -uk1,1 | cut -d' ' -f2- |
    xargs -I{} dd if={} iflag=nocache count=0 2>/dev/null || true
done &

run_load() { "$remint" load --dir "$network" --workload "${WORKLOAD:-drop}" --json "$@" | tail -1 | grep -oE '"(failed_count|refused_count|timeout_count|sealed_per_second|p50_ms|p99_ms)":[a-z0-9]*' | xargs; }
print_stats() { "$remint" stats --dir "$network" --interval "$1"s | sed '/^$/,$d' | grep -E '^ *(executor|gateway) '; }
wait_for_page() { timeout 120 sh -c "until curl -sf -o /dev/null $monitor/$1; do sleep 0.02; done"; }

(sleep 7 && print_stats $((duration_seconds - 4))) &
run_load --warmup 5s --warmup-rate $((rate / 8)) --rate "$rate" --duration "$duration_seconds"s
wait $!
curl -s "$monitor/metrics" | awk '/^remint_state_/ { sub("remint_state_", ""); printf "%s=%.4g ", $1, $2 } END { print "" }'

kill -KILL "$(tr -d ' \n' <"$network/cluster.json" | sed -E 's/.*"name":"executor-1"[^}]*"pid":([0-9]+).*/\1/')"
run_load --rate "$rate" --duration 10s >/dev/null
start_ms=$(date +%s%3N)
"$remint" node --dir "$node" $(printf '%s\n' "$@" | grep -e '^--state-cache-mib=') >>"$node/node.log" 2>&1 &
wait_for_page startupz
started_ms=$(date +%s%3N)
wait_for_page readyz
echo "restart in $((started_ms - start_ms)) ms, then catch-up of $((10 * rate)) transactions in $(($(date +%s%3N) - started_ms)) ms"

if [ "$saturating_rate" -gt 0 ]; then
  (sleep 7 && print_stats 12) &
  run_load --warmup 5s --rate "$saturating_rate" --duration 15s
  wait $!
fi
