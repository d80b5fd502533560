#!/usr/bin/env bash
# Usage: run.sh [NAME...]
#
# Shows that the checker of "meshbench fleet" catches each broken build, or the named ones. Each file PROMISE-NAME.sed is
# an input of build.sh. So that the run reaches the broken code, its "# Flags:" line goes to "meshbench fleet run", and
# each "# With:" line names a further input.
set -euo pipefail
cd "$(dirname "$0")/../.."
directory=experiments/broken-builds
scratch=$(mktemp -d)
trap 'rm -rf "$scratch"' EXIT
go build -tags gms_pure_go -o "$scratch/meshbench" ./cmd/meshbench
(($#)) || set -- "$directory"/*.sed

status=0
for argument; do
  name=$(basename "$argument" .sed)
  mapfile -t further_scripts < <(sed -n "s|^# With: |$directory/|p" "$directory/$name.sed")
  "$directory/build.sh" "$scratch/meshdb" "$directory/$name.sed" "${further_scripts[@]}"
  read -ra flags <<<"$(sed -n 's/^# Flags: //p' "$directory/$name.sed")"
  # A repeated --faults appends.
  [[ ${flags[*]} == *--faults* ]] || flags+=(--faults "kill,pause,restore,clock,partition")
  "$scratch/meshbench" fleet run --meshdb "$scratch/meshdb" --directory "$scratch/$name" --servers 4 --laptops 4 --steady 0 --idle 0 \
    --burst 0 --mixed 30s --convergence-timeout 30s "${flags[@]}" >"$scratch/output" 2>&1 || true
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
