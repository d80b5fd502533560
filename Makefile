export GOFLAGS := -tags=gms_pure_go

VERSION ?= $(shell git describe --tags --always --dirty)
# Debian orders packages by version, so theirs starts with the time of the commit.
PACKAGE_VERSION ?= 0.$(shell git log -1 --format=%ct)+$(subst -,.,$(VERSION))
PLATFORMS := linux-amd64 linux-arm64 darwin-amd64 darwin-arm64 windows-amd64 windows-arm64

.PHONY: build install demo test test-packages test-simulator test-processes test-encrypted test-short known-bugs lint release

# Go uses cgo if it finds a C compiler, and Pebble's block cache is faster with C's allocator.
build:
	go build -o bin/ ./cmd/...

install:
	go install ./cmd/meshdb

demo: build
	bin/meshdb demo

# By default the race detector calls mmap for each large allocation, which serializes parallel tests.
test: export GORACE += clear_shadow_mmap_threshold=1073741824

test:
	$(MAKE) -j 3 -k test-packages test-simulator test-processes

# The timeout is for each process, on a machine with two cores. Under the race detector, many parallel tests in one
# process slow each other down by over ten times, so each of the simulator's tests has its own.
test-packages:
	go test -timeout 30m -parallel 4 -skip OpenScopedHistories $(TESTFLAGS) $$(go list ./... | grep -v -e '^meshdb/test/' -e '/testing/sim$$')

test-simulator:
	go test -c -o bin/sim.test $(TESTFLAGS) ./internal/testing/sim
	cd internal/testing/sim && names=$$(../../../bin/sim.test -test.list '^(Test|Fuzz)') && \
		echo "$$names" | xargs -P 8 -I NAME ../../../bin/sim.test -test.timeout 30m -test.parallel 3 -test.run '^NAME$$'

test-processes:
	go test -timeout 30m $(TESTFLAGS) ./test/...

# The tests of damage, power loss and full disks again, with every node encrypted.
test-encrypted: export MESHDB_TEST_ENCRYPTED := 1
test-encrypted:
	go test -timeout 30m -parallel 4 $(TESTFLAGS) ./internal/storage/... ./internal/recovery/... ./internal/history/branch ./internal/sync/statesync ./internal/sync/scopelink
	go test -timeout 30m -parallel 4 $(TESTFLAGS) -run 'PowerLoss|IOErrors' ./internal/testing/sim
	go test -timeout 30m $(TESTFLAGS) -run 'Damage|Repair|Kill|Crash|Backup|Restor|FullDisk|FileSize|Lost|Secrets|Directory' -skip Console ./test/e2e

# For use while editing. It omits the tests that start processes, and by their names those that try many seeds or every crash point.
test-short:
	go test -skip 'Histories|Random|PowerLoss|AtAny|DeliveryOrder|IOErrors|FlippedBit|FromItsSeed|Regressions|IntentCases|NeverChangeTheResult|WhatMergeDelivers|LossOfAnyServer' $(TESTFLAGS) ./cmd/... ./internal/...

# The scripts measure memory and time, so they run without the race detector and apart from the other tests.
known-bugs:
	go test -timeout 60m -count 1 ./test/knownbugs -scripts
	go test -run OpenScopedHistories ./internal/testing/sim/scoped

lint:
	test -z "$$(gofmt -l . | tee /dev/stderr)"
	go vet ./...
	GOOS=darwin go vet ./cmd/...
	golangci-lint run
	cd internal/app/console && npm ci --ignore-scripts --no-audit --no-fund && npm run lint
	cd test/mysql/testdata/node && npm ci --ignore-scripts --no-audit --no-fund && npm run lint
	cd test/mysql/testdata/python && flake8
	cd test/knownbugs/testdata && flake8
	flake8 --max-line-length 140 experiments
	mypy --strict --cache-dir /dev/null experiments/fleet experiments/applications experiments/promise-audit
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
