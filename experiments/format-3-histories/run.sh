#!/usr/bin/env bash
# Usage: run.sh GO_TEST_FLAG...
# Runs TestSaveStores or TestIntentSurvey of internal/testing/sim on format 3. Paths in the flags must be absolute.
set -euo pipefail

# product_commit is release ec7ec5d8 with its packages moved to their present paths. oracle_commit supplies the tests.
product_commit=61e3de13
oracle_commit=${ORACLE_COMMIT:-a6b1d04e}

build_directory=$(mktemp -d)
trap 'rm -rf "$build_directory"' EXIT
cd "$(dirname "$0")/../.."
git archive "$product_commit" go.mod go.sum internal | tar -x -C "$build_directory"
git archive "$oracle_commit" 'internal/testing/sim/intent*' internal/testing/sim/{cluster,replica}.go | tar -x -C "$build_directory"
cd "$build_directory/internal/testing/sim"
go test -tags gms_pure_go -timeout 0 "$@"
