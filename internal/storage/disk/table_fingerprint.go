package disk

import "meshdb/internal/storage/damage"

// fingerprintedTable is a sorted table that is being written. It reports its fingerprint to the tracker.
type fingerprintedTable struct {
	*guardedFile
	fingerprint damage.Fingerprint
}

// Write implements vfs.File, which may modify data.
func (f *fingerprintedTable) Write(data []byte) (int, error) {
	f.fingerprint = f.fingerprint.Extend(data)
	return f.guardedFile.Write(data)
}

// Close implements vfs.File.
func (f *fingerprintedTable) Close() error {
	f.guard.Tracker.RecordTable(f.fingerprint)
	return f.guardedFile.Close()
}
