#!/usr/bin/env bash
# Shows that the checker of "meshbench fleet" catches a build that breaks each promise.
#
# Each file PROMISE-NAME.sed edits the source file that its first line names. The edit goes into a
# "go build -overlay", so the working tree does not change. Arguments are passed to "meshbench fleet run".
set -euo pipefail
cd "$(dirname "$0")/../.."
export GOFLAGS=-tags=gms_pure_go
scratch=$(mktemp -d)
trap 'rm -rf "$scratch"' EXIT
go build -o "$scratch/meshbench" ./cmd/meshbench

status=0
for script in experiments/broken-builds/*.sed; do
  name=$(basename "$script" .sed)
  source_file=$(sed -n '1s/^# //p' "$script")
  sed -f "$script" "$source_file" >"$scratch/broken.go"
  if cmp -s "$source_file" "$scratch/broken.go"; then
    echo "$script no longer matches $source_file" >&2
    exit 1
  fi
  printf '{"Replace": {"%s": "%s"}}' "$source_file" "$scratch/broken.go" >"$scratch/overlay.json"
  go build -overlay "$scratch/overlay.json" -o "$scratch/meshdb" ./cmd/meshdb
  "$scratch/meshbench" fleet run --meshdb "$scratch/meshdb" --directory "$scratch/$name" --servers 4 --laptops 4 \
    --steady 0 --idle 0 --burst 0 --mixed 30s --convergence-timeout 15s "$@" >"$scratch/output" 2>&1 || true
  if grep -q "^promise ${name%%-*} BROKEN" "$scratch/output"; then
    echo "$name: caught"
    grep -A1 BROKEN "$scratch/output" | cut -c1-200
  else
    echo "$name: NOT caught"
    tail -n 8 "$scratch/output"
    status=1
  fi
done
exit $status
