#!/usr/bin/env bash
# Usage: run.sh [FLAG...]
# Runs one drop day in the model and prints its waits by stage. -help lists the flags.
# "-network W" also selects its sites and rate.
set -euo pipefail
directory=$(mktemp -d)
trap 'rm -r "$directory"' EXIT
go test -C "$(dirname "$0")" -c -tags byzantine,fakecrypto -o "$directory/dropday.test"
if [[ " $* " == *" -network W "* ]]; then
  set -- -sites "$(dirname "$0")/../../../../bench/sites/six-regions.json" -rate 2000 "$@"
fi
GOMAXPROCS=2 GOGC=300 "$directory/dropday.test" -test.run '^TestModel$' -test.timeout 0 -network A "$@"
