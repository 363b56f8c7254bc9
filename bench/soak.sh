#!/usr/bin/env bash
# Runs the drop workload for one hour at 3,000 tx/s on a new `small` network, with bursts, epoch changes
# and a rolling restart, and audits it. OUTPUT_DIRECTORY receives the load summaries, events.log, audit.txt
# and, every 30 s, each node's metrics and data size. The network's data is deleted at the end.
#
# Usage: soak.sh REMINT_BINARY OUTPUT_DIRECTORY [BASE_PORT]
set -meuo pipefail # -m gives each background job a process group, for stop_network.

sleep_until() { sleep $((start_time + $1 > EPOCHSECONDS ? start_time + $1 - EPOCHSECONDS : 0)); }
log_event() { echo "$((EPOCHSECONDS - start_time)) s: $*" >>events.log; }
get_monitor_url() { echo "http://$(jq -r .monitor_listen "net/nodes/$1/config.json")"; }
has_epoch() { curl -sfm 5 "$(get_monitor_url "$1")/metrics" | grep -x "remint_epoch $2" >/dev/null; }
is_ready() { curl -sfm 5 -o /dev/null "$(get_monitor_url "$1")/readyz"; }
has_exited() { ! kill -0 "$1" 2>/dev/null; }
list_nodes() { for path in pids/"${1:-}"*; do echo "${path#pids/}"; done; }
run_load() { "$remint" load --dir net --workload drop --rate "$2" --duration "$3" --json >"$1.json" || log_event "$1 failed"; }

wait_until() {
  local deadline=$((EPOCHSECONDS + 120))
  until "$@"; do
    ((EPOCHSECONDS < deadline)) || { log_event "timeout after 120 s: $*" && return 1; }
    sleep 0.2
  done
}

start_node() {
  "$remint" node --dir "net/nodes/$1" --pprof >>"net/nodes/$1/node.log" 2>&1 &
  echo $! >"pids/$1"
}

stop_node() {
  local pid
  pid=$(<"pids/$1")
  rm "pids/$1"
  kill "$pid"
  wait_until has_exited "$pid"
}

run_operator_step() {
  for name in "${@:2}"; do
    "$remint" membership "$1" --shared "$shared" --proposal "$proposal" --dir "net/nodes/$name"
  done
}

# change_epoch EPOCH [ROLE] replaces the first node of ROLE. Without ROLE, the change is empty.
change_epoch() {
  local epoch=$1 role=${2:-} shared=net/change-$1 joining=${2:-}-epoch$1 port=$((base_port + 100 + 2 * $1))
  local proposal leaving member name approvers
  mapfile -t approvers < <(list_nodes consensus)
  mkdir -p "$shared/registrations"
  if [[ $role ]]; then
    leaving=$role-0
    # Collector indexes change with each epoch, so the address identifies the member.
    member=$("$remint" membership show --dir net | grep -F "$(jq .listen "net/nodes/$leaving/config.json")" | cut -d' ' -f1)
    "$remint" keygen --dir "net/nodes/$joining" --network devnet --role "$role" --address "127.0.0.1:$port" --monitor-listen "127.0.0.1:$((port + 1))"
    cp "net/nodes/$joining/registration.json" "$shared/registrations/$joining.json"
  fi
  if [[ $role == consensus ]]; then
    for name in "${approvers[@]:1}"; do
      "$remint" membership register --dir "net/nodes/$name"
      cp "net/nodes/$name/registration.json" "$shared/registrations/$name.json"
    done
  fi
  proposal=$("$remint" membership propose --dir net --shared "$shared" ${role:+--leave "$member"} | awk 'NR == 1 { print $2 }')
  if [[ $role == consensus ]]; then
    for _ in 1 2 3 4; do
      run_operator_step contribute "${approvers[@]}" "$joining"
      "$remint" membership close --shared "$shared"
    done
    run_operator_step join "${approvers[@]:1}"
  fi
  if [[ $role ]]; then
    "$remint" membership join --shared "$shared" --proposal "$proposal" --dir "net/nodes/$joining" --accounts net/accounts.bin
    start_node "$joining"
  fi
  log_event "approving epoch $epoch ${role:+with $joining}"
  run_operator_step approve "${approvers[@]}"
  for name in $(list_nodes); do wait_until has_epoch "$name" "$epoch"; done
  if [[ $role ]]; then
    wait_until is_ready "$joining"
    stop_node "$leaving"
    rm -r "net/nodes/$leaving/data"
  fi
  log_event "all nodes are in epoch $epoch"
}

restart_nodes() {
  for name in $(list_nodes); do
    log_event "restarting $name"
    stop_node "$name"
    start_node "$name"
    wait_until is_ready "$name"
    log_event "$name is ready"
    sleep 5
  done
}

sample_nodes() {
  for second in $(seq 0 30 3600); do
    sleep_until "$second"
    for name in $(list_nodes); do
      { curl -sfm 5 "$(get_monitor_url "$name")/metrics" && echo "data_bytes $(du -sB1 "net/nodes/$name/data" | cut -f1)"; } \
        >"metrics/$second.$name" 2>/dev/null || true
    done
  done
}

stop_network() {
  for group in $(jobs -p); do kill -- "-$group" 2>/dev/null || true; done
  wait
  rm -rf net pids
}

remint=$(realpath "$1") base_port=${3:-30000}
mkdir "$2" && cd "$2" && mkdir pids metrics
trap stop_network EXIT
start_time=$EPOCHSECONDS
"$remint" devnet --dir net --profile small --work 20 --base-port "$base_port" --pprof >devnet.log 2>&1 &
wait_until grep -q ^ready devnet.log
jq -r '.nodes[] | "\(.name) \(.pid)"' net/cluster.json | while read -r name pid; do echo "$pid" >"pids/$name"; done

start_time=$EPOCHSECONDS
sample_nodes &
for second in $(seq 150 300 3600); do sleep_until "$second" && run_load "burst-$second" 6000 10s; done &
for index in 0 1 2 3 4 5; do run_load "base-$index" 3000 600s; done &
load_pid=$!
epoch=0
for role in verifier collector executor consensus "" ""; do
  sleep_until $((++epoch * 480))
  change_epoch $epoch "$role"
done
# The restart comes late, because it resets the memory of every process.
sleep_until 3060
restart_nodes
sleep_until 3360
change_epoch 7
wait $load_pid
"$remint" audit --dir net | tee audit.txt
