package keyring

import (
	"errors"
	"io"
	"io/fs"
	"os"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"

	"meshdb/internal/base/atomicfile"
	"meshdb/internal/storage/damage"
	"meshdb/internal/storage/encryption"
)

// temporaryFileName is that of a converted file until it is complete.
const temporaryFileName = ".converting"

// conversion replaces each file of source by one of target. A file's header says whether that is done, so it can be repeated after a crash.
type conversion struct {
	base, source vfs.FS
	// previous is source, or nil if that is plain.
	previous, target *encryption.FileSystem
	directories      []string
	// files holds the unconverted files. A file is the paths of its hard links, by which branches share tables.
	files map[linkKey][][]string
}

// linkKey is what the hard links to a file have in common.
type linkKey struct {
	name string
	size int64
}

func convertFiles(directory Directory, wrappedPrevious []byte, key encryption.Key) error {
	base := directory.FileSystem
	c := &conversion{base: base, source: base, target: encryption.NewFileSystem(base, key)}
	if wrappedPrevious != nil {
		previousKey, err := key.UnwrapKey(wrappedPrevious)
		if err != nil {
			return err
		}
		c.previous = encryption.NewFileSystem(base, previousKey)
		c.source = c.previous
	}
	// An earlier release would treat converted files as damaged, so RequiredFile makes it refuse the directory.
	if directory.RequiredFile != "" {
		if err := c.convertEntries(directory.Path, []string{directory.RequiredFile}); err != nil {
			return err
		}
	}
	return c.convertEntries(directory.Path, directory.Entries)
}

// convertEntries converts the named entries of directory durably.
func (c *conversion) convertEntries(directory string, names []string) error {
	c.directories, c.files = nil, map[linkKey][][]string{}
	if err := c.addEntries(directory, names); err != nil {
		return err
	}
	for common, files := range c.files {
		for _, paths := range files {
			if err := c.convertFile(paths, common.size); err != nil {
				return err
			}
		}
	}
	for _, path := range c.directories {
		if err := atomicfile.SyncDirectory(c.base, path); err != nil {
			return err
		}
	}
	return nil
}

func (c *conversion) addEntries(directory string, names []string) error {
	c.directories = append(c.directories, directory)
	if err := c.base.RemoveAll(c.base.PathJoin(directory, temporaryFileName)); err != nil {
		return err
	}
	for _, name := range names {
		if err := c.addPath(c.base.PathJoin(directory, name)); err != nil {
			return err
		}
	}
	return nil
}

func (c *conversion) addPath(path string) error {
	info, err := c.source.Stat(path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	if info.IsDir() {
		names, err := c.source.List(path)
		return errors.Join(err, c.addEntries(path, names))
	}
	if isPending, err := c.isPending(path, info.Size()); !isPending || err != nil {
		return err
	}
	common := linkKey{c.base.PathBase(path), info.Size()}
	files := c.files[common]
	if index := slices.IndexFunc(files, func(paths []string) bool { return c.isSameFile(paths[0], path) }); index >= 0 {
		files[index] = append(files[index], path)
	} else {
		c.files[common] = append(files, []string{path})
	}
	return nil
}

// isSameFile reports whether two paths are hard links to one file. A vfs.FS cannot tell that.
func (c *conversion) isSameFile(left, right string) bool {
	leftInfo, leftErr := os.Stat(c.getSourcePath(left))
	rightInfo, rightErr := os.Stat(c.getSourcePath(right))
	return leftErr == nil && rightErr == nil && os.SameFile(leftInfo, rightInfo)
}

// getSourcePath returns the path of an unconverted file in base.
func (c *conversion) getSourcePath(path string) string {
	if c.previous != nil {
		return c.previous.GetStoredPath(path)
	}
	return path
}

func (c *conversion) isRenamed(path string) bool {
	return c.getSourcePath(path) != c.target.GetStoredPath(path)
}

func (c *conversion) isPending(path string, size int64) (bool, error) {
	switch {
	case c.isRenamed(path):
		return true, nil
	case c.previous != nil:
		return c.previous.HasHeader(path)
	}
	isConverted, err := c.target.HasHeader(path)
	return !isConverted && size > 0, err
}

func (c *conversion) convertFile(paths []string, size int64) error {
	for index, path := range paths {
		directory := c.base.PathDir(path)
		temporary := c.base.PathJoin(directory, temporaryFileName)
		var err error
		if index == 0 {
			err = c.copyContent(path, temporary, size)
		} else {
			err = c.base.Link(c.target.GetStoredPath(paths[0]), temporary)
		}
		if err != nil {
			return errors.Join(err, c.base.RemoveAll(temporary))
		}
		if err := c.target.Rename(temporary, path); err != nil {
			return err
		}
		if c.isRenamed(path) {
			if err := atomicfile.SyncDirectory(c.base, directory); err != nil {
				return err
			} else if err := c.source.Remove(path); err != nil {
				return err
			}
		}
	}
	return nil
}

// copyContent writes zeros for unreadable sectors, so that a damaged directory can be converted, and then repaired.
func (c *conversion) copyContent(sourcePath, targetPath string, size int64) error {
	input, err := c.source.Open(sourcePath)
	if err != nil {
		return err
	}
	defer input.Close()
	output, err := c.target.Create(targetPath, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	_, err = io.Copy(output, io.NewSectionReader(damage.SectorReader{File: input}, 0, size))
	return errors.Join(err, output.Sync(), output.Close())
}
