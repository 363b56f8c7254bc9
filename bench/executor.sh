#!/usr/bin/env bash
# Usage: bench/executor.sh REMINT FEEDER RATE WORK OTHER_CORES EXECUTOR_CORES WORKER_CORES...
# Offers RATE drop transactions per second to one executor with a worker for each WORKER_CORES, such as 0-7.
# FEEDER is a build of bench/feeder. It prints the rates, busy cores and stage times of 6 s under that load.
# FAULT=stop pauses the first worker after 1 s of those, and FAULT=slow gives it a quarter of its speed.
# PROFILE=PREFIX writes a CPU profile of each role to PREFIX.ROLE.
# The sample of verifiers is as small as possible, so that the executor is the limit. It needs curl and jq.
set -euo pipefail
remint=$1 feeder=$2 rate=$3 work=$4
declare -A cores=([executor-0]=$6) pids
for index in $(seq 0 $(($# - 7))); do cores[worker-$index]=${*:7+index:1}; done

taskset -cp "$5" $$ >/dev/null
source "$(dirname "$0")/start-devnet.sh" --accounts "${ACCOUNTS:-6000000}" --work "$work" --clusters 8 --cluster-size 1 \
  --consensus 1 --executors 1 --workers $(($# - 6)) --verifiers "${VERIFIERS:-3}" --security-bits 1 --gateways 1 \
  --pprof --emulate-round-trip 80ms --base-port "${BASE_PORT:-9000}"

get_field() { jq -r --arg name "$1" ".nodes[] | select(.name == \$name) | .$2" "$network/cluster.json"; }

# A node counts its cores at its start.
for name in "${!cores[@]}"; do
  pid=$(get_field "$name" pid)
  kill "$pid"
  tail --pid "$pid" -s 0.1 -f /dev/null
  taskset -c "${cores[$name]}" "$remint" node --pprof --dir "$(get_field "$name" dir)" 2>"$directory/$name.log" &
  pids[$name]=$!
done
for name in "${!cores[@]}"; do
  until curl -sf "$(get_field "$name" monitor)/readyz" >/dev/null; do sleep 0.2; done
done
# The executor loads its state in the background.
get_cache_bytes() { curl -s "$(get_field executor-0 monitor)/metrics" | grep ^remint_state_cache_bytes; }
until [[ $(get_cache_bytes) == "$(sleep 1.5 && get_cache_bytes)" ]]; do :; done

inject_fault() {
  local pid=${pids[worker-0]} end=$((SECONDS + 7)) idle
  exec {idle}<> <(:)
  sleep 1
  while ((SECONDS < end)); do
    kill -STOP "$pid"
    read -rt 0.006 -u "$idle" || true
    [[ $FAULT == stop ]] || kill -CONT "$pid"
    read -rt 0.002 -u "$idle" || true
  done
}

"$feeder" -genesis "$network/genesis.json" -rate "$rate" -duration 9s >"$directory/feeder" &
feeder_pid=$!
until grep -q started "$directory/feeder"; do
  kill -0 "$feeder_pid"
  sleep 0.1
done
sleep 6
[[ -z ${FAULT:-} ]] || inject_fault &
for role in ${PROFILE:+executor worker gateway verifier}; do
  curl -so "$PROFILE.$role" "$(get_field "$role-0" monitor)/debug/pprof/profile?seconds=6" &
done
"$remint" stats --dir "$network" --interval 6s --verbose |
  grep -E -e '^(role|\w+ +[0-9])|^executor +(execution_|finalization_to)|_(transactions|runs|retried_jobs)_total' \
    -e '^(executor|gateway) .*(loop_busy|replica_|sealed_height)' | tr -s ' '
wait "$feeder_pid"
tail -1 "$directory/feeder"
