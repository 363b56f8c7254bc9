#!/usr/bin/env bash
# Usage: bench/executor.sh REMINT RATE WORK EXECUTOR_CORES WORKER_CORES VERIFIER_CORES OTHER_CORES
# Offers RATE drop transactions per second to one executor with one worker, each on its own cores, such as 0-7.
# It prints the rates and the busy cores of 6 s under that load. It needs curl and jq.
set -euo pipefail
remint=$1 rate=$2 work=$3
declare -A cores=([executor]=$4 [worker]=$5 [verifier]=$6)

taskset -cp "$7" $$ >/dev/null
source "$(dirname "$0")/start-devnet.sh" --accounts 1000000 --work "$work" --clusters 2 --cluster-size 1 --consensus 1 \
  --executors 1 --workers 1 --verifiers 1 --gateways 1 --emulate-round-trip 80ms --pprof "${@:8}"

get_field() { jq -r --arg role "$1" ".nodes[] | select(.role == \$role) | .$2" "$network/cluster.json"; }

# A node counts its cores at its start.
for role in "${!cores[@]}"; do
  pid=$(get_field "$role" pid)
  kill "$pid"
  tail --pid "$pid" -s 0.1 -f /dev/null
  environment=()
  [[ $role != verifier ]] || environment=(GOMAXPROCS="$(taskset -c "$6" nproc)" GOMEMLIMIT=2GiB)
  env "${environment[@]}" taskset -c "${cores[$role]}" "$remint" node --pprof --dir "$(get_field "$role" dir)" 2>"$directory/$role.log" &
done
for role in "${!cores[@]}"; do
  until curl -sf "$(get_field "$role" monitor)/readyz" >/dev/null; do sleep 0.2; done
done

read_counters() {
  for role in executor worker verifier; do
    curl -s "$(get_field $role monitor)/metrics" | awk -v role=$role -v time="$EPOCHREALTIME" '
      $1 == "process_cpu_seconds_total" { print role "_cores", $2, time }
      $1 ~ /^remint_(executor_transactions|execution_runs|execution_retried_jobs)_total$/ { print $1, $2, time }'
  done
}

"$remint" load --dir "$network" --workload drop --warmup 1s --warmup-rate 2000 --rate "$rate" --duration 9s >"$directory/summary" &
sleep 4
read_counters >"$directory/counters"
sleep 6
read_counters | paste "$directory/counters" - | awk '{ gsub(/remint_[a-z]*_|_total/, "", $1); printf "%s=%.2f ", $1, ($5 - $2) / ($6 - $3) } END { print "" }'
wait $!
