#!/usr/bin/env bash
# Usage: save.sh OUTPUT_DIRECTORY [HISTORY_COUNT]
# Saves unfinished histories in format 3, for TestSavedStores of internal/testing/sim.
set -euo pipefail

# product_commit is release ec7ec5d8 with its packages moved to their present paths. tool_commit has TestSaveStores.
product_commit=61e3de13
tool_commit=HEAD

output_directory=$(realpath -m "${1:?usage: save.sh OUTPUT_DIRECTORY [HISTORY_COUNT]}")
build_directory=$(mktemp -d)
trap 'rm -rf "$build_directory"' EXIT
cd "$(dirname "$0")/../.."
git archive "$product_commit" go.mod go.sum internal | tar -x -C "$build_directory"
git archive "$tool_commit" 'internal/testing/sim/intent*' internal/testing/sim/{cluster,replica}.go | tar -x -C "$build_directory"
cd "$build_directory/internal/testing/sim"
go test -tags gms_pure_go -run '^TestSaveStores$' -timeout 0 -save-stores "$output_directory" -histories "${2:-2000}"
