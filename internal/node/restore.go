package node

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"

	"meshdb/internal/atomicfile"
	"meshdb/internal/peer"
)

// backupFileName marks a directory that Backup wrote, and that has been neither served nor synced.
const backupFileName = "backup"

func markAsBackup(directory string) error {
	return atomicfile.Write(filepath.Join(directory, backupFileName), nil)
}

// checkRestore records that a backup which is served has lost commits. A command can still read the backup as it is.
func (n *Node) checkRestore() error {
	path := filepath.Join(n.options.Directory, backupFileName)
	if _, err := os.Stat(path); errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	removeMark := func() error { return errors.Join(os.Remove(path), atomicfile.SyncParent(path)) }
	if n.options.SyncListener == nil {
		n.closers = append(n.closers, func() error {
			if n.Network == nil || !n.Network.HasSynced() {
				return nil
			}
			return removeMark()
		})
		return nil
	}
	hasOtherMembers, err := peer.HasOtherMembers(n.Store)
	if hasOtherMembers {
		err = peer.RecordLostCommits(n.Store, "it started from a backup")
	}
	if err != nil {
		return err
	}
	return removeMark()
}
