package node

import (
	"path/filepath"
)

// markFormat1Backup marks a backup of format 1 that nothing has opened. That format wrote no mark, but only a checkpoint
// has the first iteration of Pebble's format marker, and opening it creates the lock file.
func markFormat1Backup(directory string) error {
	store := filepath.Join(directory, storeDirectoryName)
	if isPresent(store, "marker.format-version.000001.024") && !isPresent(store, "LOCK") && !isPresent(store, "watermark") {
		return markAsBackup(directory)
	}
	return nil
}
