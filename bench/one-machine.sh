#!/usr/bin/env bash
# Runs the drop workload on a new network on this machine, and prints its start-up time, its CPU and
# memory by role, the load summary and an audit.
#
# Usage: one-machine.sh REMINT_BINARY RATE SECONDS [DEVNET_FLAG...]
set -euo pipefail
remint=$1 rate=$2 duration_seconds=$3
shift 3

directory=$(mktemp -d)
"$remint" devnet --dir "$directory/network" "$@" >"$directory/output" &
devnet_pid=$!
trap 'kill $devnet_pid; wait; rm -rf "$directory"' EXIT
until grep -q ^ready "$directory/output"; do
  kill -0 $devnet_pid
  sleep 0.2
done
echo "ready after $SECONDS s"

(sleep 7 && "$remint" stats --dir "$directory/network" --interval $((duration_seconds - 4))s | sed '/^$/,$d') &
stats_pid=$!
"$remint" load --dir "$directory/network" --workload drop --warmup 5s --rate "$rate" --duration "$duration_seconds"s
wait $stats_pid
"$remint" audit --dir "$directory/network" --sample 0.05
