package kv

import (
	"github.com/cockroachdb/pebble/v2/vfs"

	"meshdb/internal/storage/disk"
	"meshdb/internal/storage/extsort"
)

// CreateTemporaryFile implements extsort.Directory, with the staging directory.
func (d *DB) CreateTemporaryFile() (_ vfs.File, path string, _ error) {
	path = d.NewStagingPath("blocks")
	file, err := d.Disk.Create(path, disk.StagedWriteCategory)
	return file, path, err
}

// RemoveTemporaryFile implements extsort.Directory.
func (d *DB) RemoveTemporaryFile(path string) {
	_ = d.Options.FileSystem.Remove(path) // Open empties the staging directory
}

// AddBufferedBytes implements extsort.Directory.
func (d *DB) AddBufferedBytes(change int64) (totalBytes int64) {
	if change == 0 { // as at the end of every small transaction
		return d.writeSetBytes.Load()
	}
	return d.writeSetBytes.Add(change)
}

// NewRecordSorter returns a sorter that holds about maxBytes of records in memory.
func (d *DB) NewRecordSorter(maxBytes int) *extsort.Sorter { return extsort.NewSorter(d, maxBytes) }
