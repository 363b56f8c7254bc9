#!/usr/bin/env bash
# Usage: sweep.sh FIRST_SEED SEED_COUNT [PROCESS_COUNT [TEST]]
# Simulates a range of seeds with Byzantine nodes and the signature double, one process per core.
set -euo pipefail
first_seed=${1:?expected FIRST_SEED} seed_count=${2:?expected SEED_COUNT} process_count=${3:-$(nproc)} test=${4:-TestSeeds}
shard_size=250
end_seed=$((first_seed + seed_count))

directory=$(mktemp -d)
trap 'rm -r "$directory"' EXIT
cd "$(dirname "$0")"
go test -c -tags byzantine,fakecrypto -o "$directory/system.test"

for ((seed = first_seed; seed < end_seed; seed += shard_size)); do
  echo "-first-seed=$seed -seed-count=$((end_seed - seed < shard_size ? end_seed - seed : shard_size))"
done | xargs -L 1 -P "$process_count" "$directory/system.test" -test.run "^$test\$" -test.v -stop-at '^$'
