#!/usr/bin/env bash
# Prints the committed rate in saturation of 1 to 4 validators with 6 cores each, on a machine with 32 cores.
# One validator shows what such a machine executes alone. It needs jq.
#
# Usage: pinned.sh COMETBENCH_BINARY VALIDATOR_COUNT RATE
set -euo pipefail
cometbench=$1 validator_count=$2 rate=$3
directory=$(mktemp -d)
trap 'kill $(jobs -p); wait; rm -rf "$directory"' EXIT

validators=$(seq -s, -f '127.0.0.1:%g' 9000 2 $((8999 + 2 * validator_count)))
"$cometbench" generate --validators "$validators" --output "$directory" --accounts 1000000 >/dev/null
for ((index = 0; index < validator_count; index++)); do
  taskset -c $((6 * index))-$((6 * index + 5)) "$cometbench" node --data "$directory/node$index" >"$directory/$index.log" 2>&1 &
done
taskset -c 24-31 "$cometbench" load --validators "$validators" --rate "$rate" --warmup 2s --duration "${DURATION:-20s}" |
  jq -r --arg count "$validator_count" '"validators=\($count) sealed_per_second=\(.sealed_per_second | round)" +
    " p99_ms=\(.p99_ms // infinite | round) execution_share=\(.execution_share * 100 | round / 100)"'
