#!/usr/bin/env bash
# Usage: deploy/build-release.sh [OUTPUT_PATH]
# Builds a remint that runs on every processor of this machine's architecture. blst then selects its code at
# run time, whereas a plain `go build` for x86-64 needs the ADX instructions.
set -euo pipefail
output_path=$(realpath -m "${1:-remint}")
cd "$(dirname "$0")/.."
GOAMD64=v1 CGO_ENABLED=1 CGO_CFLAGS="-O2 -D__BLST_PORTABLE__" go build -trimpath -o "$output_path" ./cmd/remint
