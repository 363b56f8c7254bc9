#!/usr/bin/env bash
# Upgrades a new development network under the drop workload, prints each second of the load, and audits the ledger.
# Build NEXT_BINARY with `-tags nextrelease`, or take a later release.
#
# Usage: upgrade.sh REMINT_BINARY NEXT_BINARY RATE [DEVNET_FLAG...]
set -euo pipefail
remint=$1 next=$2 rate=$3
shift 3

source "$(dirname "$0")/start-devnet.sh"

nodes=("$network"/nodes/*)
approvers=("$network"/nodes/consensus-*)
"$next" stage --binary "$next" "${nodes[@]/#/--dir=}"
"$remint" load --dir "$network" --workload drop --rate "$rate" --duration 40s --timeline &
load_pid=$!
sleep 15
"$remint" status --dir "$network"
mapfile -t version_flags < <("$next" version --json | jq -r '"--peer-protocol=\(.peer_protocol)", "--rules-version=\(.rules_version)"')
proposal=$("$remint" membership propose --dir "${approvers[0]}" "${version_flags[@]}" | awk 'NR == 1 { print $2 }')
for node in "${approvers[@]:1}"; do
  "$remint" membership approve --dir "$node" --proposal "$proposal" >/dev/null
done
wait "$load_pid"
"$next" membership show --dir "$network" | grep -E '^(epoch|rules_version)'
"$next" audit --dir "$network"
