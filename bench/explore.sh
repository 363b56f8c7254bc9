#!/usr/bin/env bash
# Usage: explore.sh "CHECKOUT [VARIABLE=VALUE...]" ARGUMENT...
read -r checkout variables <<<"$1"; echo "== $1"; shift
out=$(mktemp -d)
env SEED=1 $variables RESULTS=$out/r ../candidate/bench/pinned.sh ../$checkout/remint --audit-sample 0.01 "$@" >$out/log 2>&1 || tail -3 $out/log | cut -c1-200
for s in $out/r/*-stats.json; do
  n=$(basename $s -stats.json)
  echo "$n $(grep "^$n .*p50_ms" $out/log | cut -d' ' -f3,4,5,7,8 | sed 's/_ms//g;s/worst_window/w/;s/seal_gap/gap/;s/refused/ref/') $(jq -r 'def round: (.//0)+0.5|floor; .executor as $e | .verifier as $v | "d2a=\($e.stages.draw_to_approved | "\(.p50_ms|round)/\(.p99_ms|round)") run=\($v.stages.verifier_verify | "\(.p50_ms|round)/\(.p99_ms|round)") push=\($v.stages.block_to_push | "\(.p50_ms|round)/\(.p99_ms|round)") n=\(($v.rates.remint_verifier_transactions_total//0)*80/($e.rates.remint_executor_transactions_total//1)|round/10) h=\(($e.rates.remint_executor_hedged_checks_total//0)/8|round) ej=\($e.rates.remint_executor_verifier_ejections_total|round) fl=\($e.gauges.remint_executor_flagged_verifiers) rest=\($e.gauges.remint_executor_resting_verifiers//0) c=\($v.cores*10|round/10)"' $s)"
done
rm -rf $out
