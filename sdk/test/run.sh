#!/bin/sh
# Runs the test files with one build of remint, and with one network at a time for every four cores, up to four.
set -eu
if [ -z "${REMINT_BINARY:-}" ]; then
  export REMINT_BINARY="$PWD/node_modules/.cache/remint"
  go build -C .. -tags byzantine -o "$REMINT_BINARY" ./cmd/remint
fi
concurrency=$(node --print 'String(Math.min(4, Math.ceil(os.availableParallelism() / 4)))')
exec tsx --test --test-concurrency="$concurrency" test/*.test.ts
