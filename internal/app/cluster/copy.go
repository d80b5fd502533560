package cluster

import (
	"errors"
	"io"
	"io/fs"
	"os"
	"path/filepath"
)

// CopyDirectory copies the data directory of a stopped node to destination, which must be absent and on the
// same file system. Sorted tables are immutable, so they are hard-linked.
func CopyDirectory(source, destination string) error {
	return fs.WalkDir(os.DirFS(source), ".", func(name string, entry fs.DirEntry, err error) error {
		sourcePath, destinationPath := filepath.Join(source, name), filepath.Join(destination, name)
		switch {
		case err != nil:
			return err
		case entry.IsDir():
			return os.Mkdir(destinationPath, 0o700)
		case filepath.Ext(name) == ".sst":
			return os.Link(sourcePath, destinationPath)
		case entry.Type().IsRegular():
			return copyFile(sourcePath, destinationPath)
		}
		return nil
	})
}

// copyFile syncs the copy, so that the node's first fsync does not pay for it.
func copyFile(sourcePath, destinationPath string) error {
	source, err := os.Open(sourcePath)
	if err != nil {
		return err
	}
	defer source.Close()
	destination, err := os.OpenFile(destinationPath, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o600)
	if err != nil {
		return err
	}
	_, err = io.Copy(destination, source)
	return errors.Join(err, destination.Sync(), destination.Close())
}
