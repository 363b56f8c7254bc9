#!/usr/bin/env bash
# Prints the sealed rate in saturation while verifiers and workers have 6, 12 and 24 of 32 cores. Each of them is
# pinned to one core, and the other roles and the generator always share the last 8. It needs jq.
#
# Usage: scaling.sh REMINT_BINARY [CORE_COUNT...]
#   RATE_PER_CORE  offered transactions per second for each of those cores, which must exceed the capacity
#   DURATION       the length of each measurement, after a warm-up of 5 s at the same rate
set -euo pipefail
remint=$1 core_counts=${*:2}
(($(nproc) >= 32)) || { echo "scaling.sh: found $(nproc) cores, expected 32" >&2 && exit 2; }

taskset -cp 24-31 $$ >/dev/null
source "$(dirname "$0")/start-devnet.sh" --accounts 1000000 --work 5000 --clusters 2 --cluster-size 7 --consensus 7 \
  --executors 4 --workers 1 --verifiers 80 --gateways 1 --block-interval-ms 100 --emulate-round-trip 80ms

# Usage: pin_role ROLE FIRST_CORE CORE_COUNT
pin_role() {
  local index=0 pid
  for pid in $(jq -r --arg prefix "$1-" '.nodes[] | select(.name | startswith($prefix)).pid' "$network/cluster.json"); do
    taskset -apc $(($2 + index++ % $3)) "$pid" >/dev/null
  done
}

for core_count in ${core_counts:-6 12 24}; do
  pin_role verifier 0 $((core_count * 5 / 6))
  pin_role worker 20 $((core_count / 6))
  (sleep 6 && "$remint" stats --dir "$network" --json --interval "${DURATION:-20s}" >"$directory/stats") &
  "$remint" load --dir "$network" --workload drop --json --warmup 5s --duration "${DURATION:-20s}" \
    --rate $((core_count * ${RATE_PER_CORE:-110})) >"$directory/load"
  wait $!
  tail -1 "$directory/load" | jq -r --arg cores "$core_count" --slurpfile stats "$directory/stats" '
    def format: . * 10 | round / 10;
    $stats[0] as $roles | "cores=\($cores) sealed_per_second=\(.sealed_per_second | round)" +
    " admitted_p99_ms=\(.admitted_p99_ms // .p99_ms // infinite | round) refused=\(.refused_count) timeouts=\(.timeout_count)" +
    " checks=\($roles.verifier.rates.remint_verifier_transactions_total / .sealed_per_second | format)" +
    " verifier_cores=\($roles.verifier.cores | format) worker_cores=\($roles.worker.cores | format)" +
    " other_cores=\($roles | del(.verifier, .worker) | map(.cores) | add | format)"'
done
taskset -c 0-31 "$remint" audit --dir "$network" --sample 0.05
