#!/usr/bin/env bash
# Runs the drop workload on a new network on this machine, and prints its start-up time, its CPU and
# memory by role, the load summary and an audit.
#
# Usage: one-machine.sh REMINT_BINARY RATE SECONDS [DEVNET_FLAG...]
set -euo pipefail
remint=$1 rate=$2 duration_seconds=$3
shift 3

source "$(dirname "$0")/start-devnet.sh"
echo "ready after $SECONDS s"

(sleep 7 && "$remint" stats --dir "$directory/network" --interval $((duration_seconds - 4))s | sed '/^$/,$d') &
stats_pid=$!
"$remint" load --dir "$directory/network" --workload drop --warmup 5s --rate "$rate" --duration "$duration_seconds"s
wait $stats_pid
"$remint" audit --dir "$directory/network" --sample 0.05
