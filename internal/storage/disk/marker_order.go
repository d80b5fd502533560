package disk

import (
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"

	"meshdb/internal/base/atomicfile"
)

// markerOrderFS makes Pebble's switch to a new manifest, which every Open does, safe against power loss.
//
// Pebble creates the manifest, creates a marker file that names it, removes the old marker, and syncs the
// directory only then. A file system may persist those entries in any order, and a marker without its
// manifest makes the store unopenable. The directory is therefore synced before each change of a marker.
type markerOrderFS struct{ vfs.FS }

// Unwrap implements vfs.FS.
func (m markerOrderFS) Unwrap() vfs.FS { return m.FS }

// Create implements vfs.FS.
func (m markerOrderFS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	if err := m.syncBeforeMarkerChange(name); err != nil {
		return nil, err
	}
	return m.FS.Create(name, category)
}

// Remove implements vfs.FS.
func (m markerOrderFS) Remove(name string) error {
	if err := m.syncBeforeMarkerChange(name); err != nil {
		return err
	}
	return m.FS.Remove(name)
}

func (m markerOrderFS) syncBeforeMarkerChange(name string) error {
	if !strings.HasPrefix(m.PathBase(name), "marker.manifest.") {
		return nil
	}
	return atomicfile.SyncDirectory(m.FS, m.PathDir(name))
}
