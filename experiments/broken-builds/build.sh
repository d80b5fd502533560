#!/usr/bin/env bash
# Usage: build.sh OUTPUT SCRIPT...
#
# Builds meshdb with each sed script applied to the source file that its first line names. The edits go into a
# "go build -overlay", so the working tree does not change. Run it in the repository's root.
set -euo pipefail
scratch=$(mktemp -d)
trap 'rm -rf "$scratch"' EXIT
replacements=
for script in "${@:2}"; do
  source_file=$(sed -n '1s/^# //p' "$script")
  edited_file=$scratch/$(basename "$script" .sed).go
  sed -f "$script" "$source_file" >"$edited_file"
  if cmp -s "$source_file" "$edited_file"; then
    echo "$script no longer matches $source_file" >&2
    exit 1
  fi
  replacements+="${replacements:+,}\"$source_file\": \"$edited_file\""
done
echo "{\"Replace\": {$replacements}}" >"$scratch/overlay.json"
go build -tags gms_pure_go -overlay "$scratch/overlay.json" -o "$1" ./cmd/meshdb
