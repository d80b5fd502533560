package branch

import (
	"cmp"
	"errors"
	"io/fs"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// getWriterName returns the name in the epochs of the branch, by which its own commits are told from those of its base.
func (m manifest) getWriterName(nodeName string) string {
	return cmp.Or(m.FormerNodeName, nodeName) + "@" + m.Name
}

// RecordFormerNodeName precedes the renaming of a stopped node whose branch directory is path. Its branches keep nodeName until their next refresh.
func RecordFormerNodeName(fileSystem vfs.FS, path, nodeName string) error {
	branches := directory{fileSystem, path}
	if _, err := fileSystem.Stat(path); errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	manifests, err := branches.load()
	for _, described := range manifests {
		described.FormerNodeName = cmp.Or(described.FormerNodeName, nodeName)
		err = errors.Join(err, branches.removeManifest(described), branches.writeManifest(described))
	}
	return err
}
