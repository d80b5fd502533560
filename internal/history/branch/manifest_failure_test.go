package branch

import (
	"fmt"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"meshdb/internal/history"
	ht "meshdb/internal/history/historytest"
)

// TestFailedManifestChangeLosesNoLaterEdit fills the disk before each write of a refresh or deletion to the branch directory.
func TestFailedManifestChangeLosesNoLaterEdit(t *testing.T) {
	for name, change := range map[string]func(testManager) error{
		"refresh": func(m testManager) error { _, err := m.Refresh(ctx, "trial"); return err },
		"delete":  func(m testManager) error { return m.Delete(ctx, "trial", true) },
	} {
		for allowedCount, isComplete := int64(0), false; !isComplete; allowedCount++ {
			isComplete = true
			t.Run(fmt.Sprint(name, allowedCount), func(t *testing.T) {
				node, _ := ht.NewClinic(t)
				manager := openTestManager(t, node)
				manager.create("trial")
				manager.setPhone("trial", 1, "before")
				var writeCount atomic.Int64
				working := manager.directory.fileSystem
				manager.directory.fileSystem = errorfs.Wrap(working, errorfs.InjectorFunc(func(operation errorfs.Op) error {
					if operation.Kind.ReadOrWrite() == errorfs.OpIsWrite && writeCount.Add(1) > allowedCount {
						return syscall.ENOSPC
					}
					return nil
				}))
				isComplete = change(manager) == nil
				manager.directory.fileSystem = working
				if len(manager.listNames()) == 0 {
					return
				}
				manager.setPhone("trial", 2, "after")
				require.NoError(t, manager.Close())
				node.CutPower()
				manager = openTestManager(t, node)
				rows := strings.Join(manager.listRows("trial", "patients"), ";")
				require.Contains(t, rows, "before")
				require.Contains(t, rows, "after")

				require.NoError(t, manager.Delete(ctx, "trial", true))
				require.NoError(t, manager.Close())
				_, err := openTestManager(t, node).Acquire("trial")
				require.ErrorIs(t, err, history.ErrNotFound)
			})
		}
	}
}
