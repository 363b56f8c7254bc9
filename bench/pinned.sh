#!/usr/bin/env bash
# Runs scenarios of `remint bench` on network P, which needs 32 cores. Each member is pinned to one core, which it
# shares only with its own role. The last lines have the summary of each scenario.
#
# Usage: pinned.sh REMINT_BINARY [BENCH_FLAG...] SCENARIO...
#   SEED     selects the machines that fail, and when (default: random)
#   SITES    a sites file with 2, 3, 6 or 12 sites (default: three, 80 ms apart, with all gateways in the first)
#   HARNESS  the binary that runs `bench`. An earlier release as REMINT_BINARY needs it
#   WORK     the contract's iterations
#   RESULTS  a directory in which to keep the raw results
set -euo pipefail
remint=$(realpath "$1")
shift
(($(nproc) >= 32)) || { echo "pinned.sh: found $(nproc) cores, expected 32" >&2 && exit 2; }
directory=$(mktemp -d)
trap 'rm -rf "$directory"' EXIT
network=$directory/network results=${RESULTS:-$directory/results} seed=${SEED:-$RANDOM}

printf '127.0.1.%d\n' {1..51} | "$(dirname "$0")/hosts.sh" P >"$directory/hosts"
if [[ -n ${SITES:-} ]]; then
  emulation=--emulate-sites=$SITES
else
  emulation=--emulate-round-trip=80ms
  sed -i -E '/gateway=/s/site=[a-z]+/site=east/' "$directory/hosts"
fi
"$remint" network generate --hosts "$directory/hosts" --dir "$network" --accounts 200000 --work "${WORK:-2500}" >/dev/null

# The executable pins each node to its cores. Gateways share theirs with the generators.
cat >"$directory/remint" <<EOF
#!/usr/bin/env bash
name=\${3:-}
case \$1/\${name##*/} in
node/verifier-*) cores=\$((\${name##*-} % 12)) ;;
node/executor-*) cores=\$((12 + \${name##*-})) ;;
node/consensus-*) cores=\$((20 + \${name##*-} % 6)) ;;
node/collector-*) cores=\$((26 + \${name##*-} % 3)) ;;
audit/* | check/*) cores=0-31 ;;
*) cores=29-31 ;;
esac
unset GOMAXPROCS
exec taskset -c "\$cores" "$remint" "\$@"
EOF
chmod +x "$directory/remint"

"${HARNESS:-$remint}" bench --hosts "$directory/hosts" --dir "$network" --results "$results" --executable "$directory/remint" \
  "$emulation" --seed "$seed" --rate 800 --warmup-rate 100 --warmup 4s --duration 30s --audit-sample 0.05 "$@"

cat "$results/audit.txt" "$results/check-0.txt"
for stats in "$results"/*-stats.json; do
  prefix=${stats%-stats.json}
  cores=$(jq -r '[to_entries[] | "\(.key)_cores=\(.value.cores * 10 | round / 10)"] | join(" ")' "$stats")
  jq -r --arg name "${prefix##*/}" '"\($name) mean/max percent stolen: " + (group_by(.role) |
    map("\(.[0].role)=\(map(.stolen_percent) | "\(add / length | round)/\(max | round)")") | join(" "))' "$prefix-cores.json"
  "$remint" load merge --json "$prefix"-report-*.json | jq -r --arg name "${prefix##*/} seed=$seed" --arg cores "$cores" '
    def format: if . == null then "inf" else round end;
    "\($name) \($cores)",
    "\($name) p99 of each second: \([.timeline[].p99_ms | format | tostring] | join(" "))",
    "\($name) p50_ms=\(.p50_ms | format) p99_ms=\(.p99_ms | format) worst_window_ms=\(.worst_window_p99_ms | format)" +
    " max_ms=\(.max_ms | format) seal_gap_ms=\(.max_seal_gap_ms | format) refused=\(.refused_count) timeouts=\(.timeout_count)"'
done
