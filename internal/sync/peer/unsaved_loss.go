package peer

import (
	"errors"
	"io/fs"

	"github.com/cockroachdb/pebble/v2/vfs"

	"meshdb/internal/base/atomicfile"
	"meshdb/internal/sync/readiness"
)

// unsavedLossFileName is an empty file in the store's directory. It stands for a Loss that the store had no room for.
const unsavedLossFileName = "lost-commits"

const unsavedLossReason = "it learned of that while its disk was full"

func (n *Network) getUnsavedLossPath() string {
	options := n.store.GetOptions()
	return options.FileSystem.PathJoin(options.Directory, unsavedLossFileName)
}

// setUnsavedLossMark durably creates or removes the file. It requires saveMutex.
func (n *Network) setUnsavedLossMark(isMarked bool) (err error) {
	if isMarked == n.hasUnsavedLossMark {
		return nil
	}
	options := n.store.GetOptions()
	if isMarked {
		var file vfs.File
		if file, err = options.FileSystem.Create(n.getUnsavedLossPath(), vfs.WriteCategoryUnspecified); err == nil {
			_ = file.Close() // an encrypting file system can fail to write its header, and only the name counts
		}
	} else {
		err = options.FileSystem.RemoveAll(n.getUnsavedLossPath())
	}
	if err == nil {
		n.hasUnsavedLossMark, err = isMarked, atomicfile.SyncDirectory(options.FileSystem, options.Directory)
	}
	return err
}

// loadUnsavedLoss returns the Loss that the file stands for, or nil. Like a backup, it cannot name the commits.
func (n *Network) loadUnsavedLoss() *readiness.Loss {
	_, err := n.store.GetOptions().FileSystem.Stat(n.getUnsavedLossPath())
	if n.hasUnsavedLossMark = !errors.Is(err, fs.ErrNotExist); !n.hasUnsavedLossMark {
		return nil
	}
	return &readiness.Loss{Reason: unsavedLossReason, NeedsSync: true, NeedsWitness: true, RecordedAt: n.getWallTime().Round(0)}
}
