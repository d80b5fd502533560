package sim

import (
	"context"
	"fmt"
	"os"
	"os/exec"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"meshdb/internal/model/commit"
	"meshdb/internal/storage/encryption/encryptiontest"
	"meshdb/internal/storage/store"
)

// stepBreaker fails one file operation.
type stepBreaker struct {
	// remainingCount is the number of operations through the failing one. Nothing fails while it is not positive.
	remainingCount atomic.Int64
}

// failStep counts the operations on sorted tables and staged files. Pebble ends the process if it cannot
// write its log or manifest, which to the disk is a power loss.
func (b *stepBreaker) failStep(step errorfs.Op) error {
	isRecoverable := strings.HasSuffix(step.Path, ".sst") || strings.Count(step.Path, "/") > 1
	if isRecoverable && step.Kind != errorfs.OpFileClose && b.remainingCount.Add(-1) == 0 {
		return errorfs.ErrInjected
	}
	return nil
}

// TestIOErrors fails one read or write of each operation at a time: a sample, or all in a long run. The
// operation may fail with that error, but the store must keep the promises, also after a power loss.
func TestIOErrors(t *testing.T) {
	t.Parallel()
	var errorCount atomic.Int64
	t.Cleanup(func() { require.Positive(t, errorCount.Load(), "no injected error reached an operation") })
	for _, operation := range storageOperations {
		t.Run(operation.name, func(t *testing.T) {
			t.Parallel()
			for stepIndex, isInjected := 0, true; isInjected && !t.Failed(); stepIndex++ {
				t.Run(fmt.Sprint("step=", stepIndex), func(t *testing.T) {
					defer reportPanic(t)
					var err error
					if isInjected, err = runWithFailingStep(t, operation, stepIndex); err != nil {
						errorCount.Add(1)
						require.ErrorIs(t, err, errorfs.ErrInjected)
					}
				})
				if *seedCount == 0 {
					stepIndex += stepIndex / 4
				}
			}
		})
	}
}

func runWithFailingStep(t *testing.T, operation storageOperation, stepIndex int) (isInjected bool, operationErr error) {
	var breaker stepBreaker
	f := newStorageFixture(t, operation, func(disk *vfs.MemFS) vfs.FS { return errorfs.Wrap(disk, errorfs.InjectorFunc(breaker.failStep)) })
	durable := f.server.GetCoverage()
	breaker.remainingCount.Store(int64(stepIndex) + 1)
	operationErr = operation.run(f)
	isInjected = breaker.remainingCount.Swap(0) <= 0
	// A background task of Pebble can still be failing to open a table, and shares that error with the table's other
	// readers. This read waits for it, so the checks below start after the fault.
	view := f.server.AcquireView()
	_, err := view.Verify(t.Context(), func(int64, int64) {})
	if view.Release(); err != nil {
		require.ErrorIs(t, err, errorfs.ErrInjected)
	}

	require.NoError(t, f.insertPatients(1000, 1), "a commit after the failure")
	f.recordCommits(f.server.Store)
	durable = f.checkStore(f.server.Store, durable)
	f.server.CutPower()
	f.checkStore(f.server.Store, durable)
	f.server.CatchUp(f.laptop)
	f.checkStore(f.server.Store, f.laptop.GetCoverage())
	verifyStore(t, f.server.Store)
	return isInjected, operationErr
}

// TestFailedLogSyncIsNotAcknowledged requires that a commit whose fsync fails stops the process before any
// client or peer learns of it, even in a goroutine that recovers panics as the SQL and HTTP servers do.
func TestFailedLogSyncIsNotAcknowledged(t *testing.T) {
	const childVariable, survivalText = "MESHDB_TEST_FAILED_LOG_SYNC", "the process outlived the commit"
	if os.Getenv(childVariable) == "" {
		child := exec.CommandContext(t.Context(), os.Args[0], "-test.run=^"+t.Name()+"$")
		child.Env = append(os.Environ(), childVariable+"=1")
		output, err := child.CombinedOutput()
		require.NotContains(t, string(output), survivalText)
		require.Error(t, err)
		require.Contains(t, string(output), "unrecoverable storage error")
		return
	}
	var isBroken atomic.Bool
	disk := errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(step errorfs.Op) error {
		if isBroken.Load() && step.Kind == errorfs.OpFileSyncData && strings.HasSuffix(step.Path, ".log") {
			return errorfs.ErrInjected
		}
		return nil
	}))
	// The store cannot be closed after its panic.
	abandoned, err := store.Open(store.Options{Directory: "store", Node: "server", FileSystem: encryptiontest.EncryptIfEnabled(disk), DisableBackgroundWork: true})
	require.NoError(t, err)
	isBroken.Store(true)
	defer func() { fmt.Println(survivalText, recover()) }()
	_, _ = abandoned.Begin().Commit(context.Background(), store.CommitOptions{Settings: []commit.Setting{{Key: "key", Value: []byte("value")}}})
}
