export GOFLAGS := -tags=gms_pure_go

VERSION ?= $(shell git describe --tags --always --dirty)
# Debian orders packages by version, so theirs starts with the time of the commit.
PACKAGE_VERSION ?= 0.$(shell git log -1 --format=%ct)+$(subst -,.,$(VERSION))
PLATFORMS := linux-amd64 linux-arm64 darwin-amd64 darwin-arm64 windows-amd64 windows-arm64

.PHONY: build install demo test test-short known-bugs known-bug-scripts known-bug-histories node-modules lint lint-go lint-scripts release
.PHONY: $(addprefix test-,packages simulator histories race-sample scoped-simulator processes serial-processes encrypted encrypted-packages encrypted-simulator encrypted-processes)

# Go uses cgo if it finds a C compiler, and Pebble's block cache is faster with C's allocator.
build:
	go build -o bin/ ./cmd/...

install:
	go install ./cmd/meshdb

demo: build
	bin/meshdb demo

# By default the race detector calls mmap for each large allocation, which serializes parallel tests, and sleeps 1 s on exit.
test: export GORACE += clear_shadow_mmap_threshold=1073741824 atexit_sleep_ms=0

test: bin/shard
	$(MAKE) -j 7 -k test-processes test-serial-processes test-scoped-simulator test-simulator test-histories test-packages \
		$(if $(filter -race,$(TESTFLAGS)),test-race-sample)

# The timeout of a package is for a machine with two cores.
GO_TEST := go test -timeout 3h
# Each test that starts nodes uses several cores.
HALF_CORE_COUNT = $(shell echo $$(( $$(nproc 2>/dev/null || sysctl -n hw.ncpu) / 2 + 1 )))

# $(call run-sharded,N) is go test with at most N tests in each process, and one process for each core. It appends the
# time of each process to bin/shards/times.log. Their priority is low, because the tests of nodes take longest.
run-sharded = nice -n 5 $(GO_TEST) -exec '"$(CURDIR)/bin/shard" -slot-directory "$(CURDIR)/bin/shards" -tests-per-process $(1)'

bin/shard: test/shard/main.go
	go build -o $@ ./test/shard

SIMULATOR := ./internal/testing/sim
# One goroutine drives each history of these tests, so they run without the race detector, which makes them ten times slower.
SEQUENTIAL_HISTORIES := Intent|SavedStore|CopyMigrationOrders|(Policy|Sum|SumRevert|Constraint)(Histor|Regressions)|SurveyRegressions
SEQUENTIAL_HISTORIES := $(SEQUENTIAL_HISTORIES)|TestHistories|Scenarios|GeneratedKeyHistories|ReferenceRegressions

test-packages: bin/shard
	$(call run-sharded,10) $(TESTFLAGS) $$(go list ./... | grep -v -e '^meshdb/test/' -e '/testing/sim$$' -e '/testing/sim/scoped$$' -e '/testing/sim/mesh$$')

test-simulator: bin/shard
	$(call run-sharded,1) -skip '$(SEQUENTIAL_HISTORIES)' $(TESTFLAGS) $(SIMULATOR)

test-histories: bin/shard
	$(call run-sharded,1) -run '$(SEQUENTIAL_HISTORIES)' $(filter-out -race,$(TESTFLAGS)) $(SIMULATOR)
	$(call run-sharded,10) $(filter-out -race,$(TESTFLAGS)) $(SIMULATOR)/mesh

# These histories are sequential too.
test-scoped-simulator: bin/shard
	$(call run-sharded,1) -skip OpenScopedHistories $(filter-out -race,$(TESTFLAGS)) $(SIMULATOR)/scoped

# The stores of a sequential history still have workers, so the first seeds of the widest tests also run under the race detector.
test-race-sample: bin/shard
	$(call run-sharded,1) -race -run '^TestHistories$$' $(SIMULATOR) -histories 4
	$(call run-sharded,1) -race -run '^Test(PromisesHoldUnderFaults|ScopedAndFullLaptopsGiveEqualResults)$$' $(SIMULATOR)/scoped -seed 1 -histories 2

# A package's parallel tests start only after its serial ones, so this long one has its own process.
SERIAL_PROCESS_TESTS := NoFileOfAnEncryptedNode

test-processes:
	$(GO_TEST) -parallel $(HALF_CORE_COUNT) -skip $(SERIAL_PROCESS_TESTS) $(TESTFLAGS) ./test/...

test-serial-processes:
	$(GO_TEST) -run $(SERIAL_PROCESS_TESTS) $(TESTFLAGS) ./test/e2e

# The tests of damage, power loss and full disks again, with every node encrypted.
test-encrypted: export MESHDB_TEST_ENCRYPTED := 1
test-encrypted: test-encrypted-processes test-encrypted-simulator test-encrypted-packages

test-encrypted-packages: bin/shard
	$(call run-sharded,10) $(TESTFLAGS) ./internal/storage/... ./internal/recovery/... ./internal/history/branch ./internal/sync/statesync ./internal/sync/scopelink

test-encrypted-simulator: bin/shard
	$(call run-sharded,1) $(TESTFLAGS) -run 'PowerLoss|IOErrors' $(SIMULATOR)

test-encrypted-processes:
	$(GO_TEST) -parallel $(HALF_CORE_COUNT) $(TESTFLAGS) -run 'Damage|Repair|Kill|Crash|Backup|Restor|FullDisk|FileSize|Lost|Secrets|Directory' -skip Console ./test/e2e

# For use while editing. It omits the tests that start processes, and by their names those that try many seeds or every crash point.
test-short:
	go test -skip 'Histories|Random|PowerLoss|AtAny|DeliveryOrder|IOErrors|FlippedBit|FromItsSeed|Regressions|IntentCases|NeverChangeTheResult|WhatMergeDelivers|LossOfAnyServer' $(TESTFLAGS) ./cmd/... ./internal/...

known-bugs: known-bug-scripts known-bug-histories

# The scripts measure memory and time, so they run without the race detector.
known-bug-scripts:
	$(GO_TEST) -count 1 -parallel $(HALF_CORE_COUNT) ./test/knownbugs -scripts

known-bug-histories:
	go test -run OpenScopedHistories ./internal/testing/sim/scoped

NODE_MODULES := internal/app/console/node_modules test/mysql/testdata/node/node_modules

# The linters of JavaScript, and the Node client that test/mysql runs.
node-modules: $(NODE_MODULES)

%/node_modules: %/package-lock.json
	cd $* && npm ci --ignore-scripts --no-audit --no-fund

lint: lint-go lint-scripts

lint-go:
	test -z "$$(gofmt -l . | tee /dev/stderr)"
	go vet ./...
	GOOS=darwin go vet ./cmd/...
	golangci-lint run

lint-scripts: node-modules
	cd internal/app/console && npm run lint
	cd test/mysql/testdata/node && npm run lint
	cd test/mysql/testdata/python && flake8
	cd test/knownbugs/testdata && flake8
	flake8 --max-line-length 140 experiments
	mypy --strict --cache-dir /dev/null experiments/fleet experiments/applications experiments/promise-audit experiments/undo-records
	shellcheck .ci/run deploy/debian/*.sh experiments/*/*.sh

# Writes an archive for each platform, a Debian package for each Linux one, and their checksums, to dist/. Without cgo, they need no C library.
release: $(addprefix release-,$(PLATFORMS))
	cd dist && shasum -a 256 meshdb-$(VERSION)-* > SHA256SUMS

release-%:
	rm -rf dist/meshdb-$(VERSION)-$*
	CGO_ENABLED=0 GOOS=$(word 1,$(subst -, ,$*)) GOARCH=$(word 2,$(subst -, ,$*)) \
		go build -trimpath -ldflags=-s -o dist/meshdb-$(VERSION)-$*/ ./cmd/meshdb
	cp -R $(wildcard README.md CHANGELOG.md LICENSE*) docs deploy dist/meshdb-$(VERSION)-$*/
	tar -C dist -czf dist/meshdb-$(VERSION)-$*.tar.gz meshdb-$(VERSION)-$*
	$(if $(filter linux-%,$*),cd dist/meshdb-$(VERSION)-$* && PACKAGE_VERSION=$(PACKAGE_VERSION) PACKAGE_ARCHITECTURE=$(*:linux-%=%) \
		go run github.com/goreleaser/nfpm/v2/cmd/nfpm@v2.45.2 package --config deploy/debian/nfpm.yaml --target ../meshdb-$(VERSION)-$*.deb)
	rm -r dist/meshdb-$(VERSION)-$*
