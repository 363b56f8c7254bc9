#!/bin/bash
# Runs the promise check of test/README.md. The arguments go to `go test`, as in `-first-seed 7` or
# `-run TestPromiseUpgrade`. It needs root, iproute2, util-linux, e2fsprogs, Node.js and PostgreSQL.
set -euo pipefail
cd "$(dirname "$0")/.."

released_commit=198a0f1
released_directory=$PWD/bin/released-$released_commit
# The last of these is the previous release.
staging_commits=(ccfd265 d3b75baa)
postgres_directories=(/usr/lib/postgresql/*/bin)

build_sdk() {
  (cd "$1/sdk" && { [[ -d node_modules ]] || npm ci --silent; } && npm run --silent build)
}

if [[ ! -x $released_directory/remint ]]; then
  mkdir -p "$released_directory"
  git archive "$released_commit" | tar --extract --directory "$released_directory"
  build_sdk "$released_directory"
  # Earlier checkpoints save minutes of load. -released-binary selects an unchanged binary instead.
  sed -i -e 's/defaultCheckpointBytes = 256/defaultCheckpointBytes = 8/' -e 's/checkpointBytesPerEntry = 96/checkpointBytesPerEntry = 8/' \
    "$released_directory/internal/replica/checkpoint.go"
  go build -C "$released_directory" -buildvcs=false -o remint ./cmd/remint
fi
for commit in "${staging_commits[@]}"; do
  previous_directory=$PWD/bin/released-$commit
  if [[ ! -x $previous_directory/remint ]]; then
    mkdir -p "$previous_directory"
    git archive "$commit" | tar --extract --directory "$previous_directory"
    go build -C "$previous_directory" -buildvcs=false -o remint ./cmd/remint
  fi
  if (($# == 0)); then
    go test -count 1 -v -run TestUpgradeFromThePreviousRelease ./test -previous-binary "$previous_directory/remint"
  fi
done
build_sdk .

# The private namespaces contain every address, route and mount, and end with the test process.
exec go test -tags byzantine,promises -exec "unshare --net --mount" -count 1 -timeout 30m -v -run TestPromise ./test \
  -seed-count 1 -released-binary "$released_directory/remint" -released-sdk "$released_directory/sdk/dist/index.js" \
  -previous-binary "$previous_directory/remint" -postgres "${postgres_directories[-1]}" "$@"
