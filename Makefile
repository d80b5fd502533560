export GOFLAGS := -tags=gms_pure_go

.PHONY: build demo test lint

build:
	CGO_ENABLED=0 go build -o bin/ ./cmd/...

demo: build
	bin/meshdb demo

test:
	go test $(TESTFLAGS) ./...

lint:
	test -z "$$(gofmt -l . | tee /dev/stderr)"
	go vet ./...
	golangci-lint run
