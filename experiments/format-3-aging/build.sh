#!/usr/bin/env bash
# Usage: build.sh OUTPUT_FILE
# Builds the program that `meshbench --aging-program` needs to create an aged fixture with a meshdb of format 3.
set -euo pipefail

# product_commit is release ec7ec5d8 with its packages moved to their present paths.
product_commit=61e3de13

output_file=$(realpath "${1:?usage: build.sh OUTPUT_FILE}")
build_directory=$(mktemp -d)
trap 'rm -rf "$build_directory"' EXIT
cd "$(dirname "$0")/../.."
git archive "$product_commit" go.mod go.sum internal | tar -x -C "$build_directory"
cp internal/sync/peer/absent_member.go "$build_directory/internal/sync/peer"
cp experiments/format-3-aging/main.go "$build_directory"
go -C "$build_directory" build -tags gms_pure_go -o "$output_file" main.go
