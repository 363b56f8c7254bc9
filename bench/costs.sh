#!/usr/bin/env bash
# Prints what a transaction of the drop workload costs each role, on a network of 32 cores whose chunks have about
# the size and the number of checks of the reference network's.
#
# Usage: costs.sh REMINT_BINARY [BENCH_FLAG...]
#   RATE     transactions per second
#   WORK     the contract's iterations
#   RESULTS  a directory in which to keep the raw results
set -euo pipefail
remint=$(realpath "$1")
shift
directory=$(mktemp -d)
trap 'rm -rf "$directory"' EXIT
rate=${RATE:-2400} results=${RESULTS:-$directory/results}

echo '127.0.0.1 collector=14 consensus=7 executor=4 verifier=76 gateway=2' >"$directory/hosts"
"$remint" bench --hosts "$directory/hosts" --dir "$directory/network" --results "$results" --accounts 1000000 --work "${WORK:-1000}" \
  --block-interval-ms 100 --rate "$rate" --warmup-rate "$rate" --warmup 3s --duration 20s --audit-sample 0.05 "$@" step

cat "$results/audit.txt" "$results/check-0.txt"
grep -E '^(transactions|wait)' "$results/1-step-summary.txt"
jq -r --argjson rate "$rate" '
  def sum_sent(name): [.rates | to_entries[] | select(.key | startswith("remint_transport_\(name)_total sent")).value] | add;
  def format: "cpu_us=\(.cores * 1e6 / $rate | round) bytes=\(.bytes / $rate | round) messages_per_second=\(.messages | round)";
  .verifier as $verifier | $verifier.rates.remint_verifier_transactions_total as $checks |
  "check: count=\($checks / $rate * 10 | round / 10) cpu_us=\($verifier.cores * 1e6 / $checks | round)" +
    " bytes=\(.executor.rates.remint_executor_pushed_bytes_total / $checks | round)" +
    " chunk_transactions=\($checks / $verifier.rates.remint_verifier_chunks_total | round)",
  (map_values({cores, bytes: sum_sent("bytes"), messages: sum_sent("messages")}) |
    (to_entries[] | "\(.key): \(.value | format)"),
    "total: \({cores: (map(.cores) | add), bytes: (map(.bytes) | add), messages: (map(.messages) | add)} | format)")
' "$results/1-step-stats.json"
