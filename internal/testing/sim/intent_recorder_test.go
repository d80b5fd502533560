package sim

import (
	"fmt"
	"runtime"
	"slices"
	"strings"
	"testing"
)

// kindError is the kind of each failure that is no finding of the oracle: an unexpected error, a panic, or nodes that do not converge.
const kindError = "error"

// historyResult is the outcome of one history. FailureKinds is empty if it passed.
type historyResult struct {
	Seed         uint64
	FailureKinds []string
	Paths        PathCounts
	// output holds the failures and the steps.
	output      string
	stepIndexes []int
}

// failureRecorder is a testing.TB whose failures end one history, and do not fail the test.
type failureRecorder struct {
	testing.TB
	kinds    []string
	output   strings.Builder
	cleanups []func()
}

// recordHistory calls run and then its cleanup functions.
func recordHistory(t testing.TB, seed uint64, run func(h *intentHistory)) historyResult {
	recorder := &failureRecorder{TB: t}
	h := newIntentHistory(recorder, seed)
	h.skipsReference = true
	recorder.runWithCleanups(func() { run(h) })
	return historyResult{seed, recorder.kinds, h.paths, recorder.output.String(), h.stepIndexes}
}

// reportFailure is t.Error with a kind, by which a survey counts.
func reportFailure(t testing.TB, kind, message string) {
	recorder, isRecorded := t.(*failureRecorder)
	if !isRecorded {
		t.Error(message)
		return
	}
	if !slices.Contains(recorder.kinds, kind) {
		recorder.kinds = append(recorder.kinds, kind)
	}
	recorder.Logf("%s", message)
}

func (r *failureRecorder) runWithCleanups(run func()) {
	r.runUntilFailure(run)
	for _, cleanup := range slices.Backward(r.cleanups) {
		r.runUntilFailure(cleanup)
	}
}

func (r *failureRecorder) runUntilFailure(run func()) {
	done := make(chan struct{})
	go func() {
		defer close(done)
		defer reportPanic(r)
		run()
	}()
	<-done
}

func (r *failureRecorder) Cleanup(cleanup func()) { r.cleanups = append(r.cleanups, cleanup) }
func (r *failureRecorder) Failed() bool           { return len(r.kinds) > 0 }
func (r *failureRecorder) FailNow()               { runtime.Goexit() }

func (r *failureRecorder) Logf(format string, arguments ...any) {
	fmt.Fprintf(&r.output, format+"\n", arguments...)
}

func (r *failureRecorder) Errorf(format string, arguments ...any) {
	reportFailure(r, kindError, fmt.Sprintf(format, arguments...))
}

func (r *failureRecorder) Fatalf(format string, arguments ...any) {
	r.Errorf(format, arguments...)
	r.FailNow()
}
