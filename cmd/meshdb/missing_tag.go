//go:build !gms_pure_go

package main

import (
	"fmt"
	"os"
)

// Without the tag, go-mysql-server evaluates REGEXP with ICU. This node could then judge a CHECK or compute a
// generated column differently from its peers.
func init() {
	fmt.Fprintln(os.Stderr, "meshdb: this build lacks a required tag; run `make install`, or `go install -tags gms_pure_go ./cmd/meshdb`")
	os.Exit(1)
}
