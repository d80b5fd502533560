// Package damage tells damage to the files of a Pebble database from the torn write that a crash leaves, and
// reads what is intact in damaged files. It does not interpret keys or values.
//
// Pebble reads its write-ahead log and its manifest up to the first invalid record, and then deletes the files
// that seem unused. Recover therefore runs before Pebble opens a directory.
//
// Invariants:
//   - The watermark and the manifest's mirror describe only bytes whose fsync has returned, or of which they hold
//     a copy. A crash never makes them report damage.
//   - A bit is corrected only if a Fingerprint confirms the result.
//   - A file loses content only after PreserveFiles has kept it.
package damage

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"slices"
	"strconv"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"

	"meshdb/internal/base/atomicfile"
	"meshdb/internal/base/oserror"
)

const (
	logSuffix      = ".log"
	tableSuffix    = ".sst"
	manifestPrefix = "MANIFEST-"
	mirrorPrefix   = "mirror."
	// preservedDirectoryName holds the damaged files that the database no longer uses.
	preservedDirectoryName = "damaged"

	sectorBytes = 512
)

// Directory is the directory of a Pebble database.
type Directory struct {
	FileSystem vfs.FS
	Path       string
}

// GetPath returns the path of an entry of the directory.
func (d Directory) GetPath(name string) string { return d.FileSystem.PathJoin(d.Path, name) }

func (d Directory) getPreserved() Directory {
	return Directory{d.FileSystem, d.GetPath(preservedDirectoryName)}
}

// IsTable reports whether path names a sorted table.
func IsTable(path string) bool { return strings.HasSuffix(path, tableSuffix) }

// IsLog reports whether path names a file of the write-ahead log.
func IsLog(path string) bool { return strings.HasSuffix(path, logSuffix) }

// listFiles returns the sorted names of the files. A directory that does not exist has none.
func (d Directory) listFiles() ([]string, error) {
	names, err := d.FileSystem.List(d.Path)
	names = slices.DeleteFunc(names, func(name string) bool {
		info, err := d.FileSystem.Stat(d.GetPath(name))
		return err == nil && info.IsDir()
	})
	slices.Sort(names)
	return names, ignoreMissing(err)
}

// readFile returns the content of a file, with zeros for unreadable sectors, or nil if the file does not exist.
func (d Directory) readFile(name string) ([]byte, error) {
	file, err := d.FileSystem.Open(d.GetPath(name))
	if err != nil {
		return nil, ignoreMissing(err)
	}
	defer file.Close()
	info, err := file.Stat()
	if err != nil {
		return nil, err
	}
	content := make([]byte, info.Size())
	return content, readSectors(file, content, 0)
}

// SectorReader reads zeros for the sectors of File that the device cannot read.
type SectorReader struct{ File io.ReaderAt }

// ReadAt implements io.ReaderAt, for a range that starts at a sector and ends within the file.
func (r SectorReader) ReadAt(buffer []byte, offset int64) (int, error) {
	if err := readSectors(r.File, buffer, int(offset)); err != nil {
		return 0, err
	}
	return len(buffer), nil
}

// readSectors bisects buffer to isolate the sectors that the device cannot read.
func readSectors(file io.ReaderAt, buffer []byte, offset int) error {
	count, err := file.ReadAt(buffer, int64(offset))
	switch {
	case count == len(buffer):
		return nil
	case !oserror.IsMediaError(err):
		return err
	case len(buffer) <= sectorBytes:
		clear(buffer)
		return nil
	}
	half := max(1, len(buffer)/sectorBytes/2) * sectorBytes
	return errors.Join(readSectors(file, buffer[:half], offset), readSectors(file, buffer[half:], offset+half))
}

func (d Directory) writeFile(name string, content []byte) error {
	return atomicfile.Replace(d.FileSystem, d.GetPath(name), content)
}

// PreserveFiles keeps the named files, if they exist, where Pebble does not delete them and ScanEntries reads them.
func (d Directory) PreserveFiles(names ...string) error { return d.linkFiles(d.getPreserved(), names) }

// CloneTo gives destination the files of a closed database. They are hard links where possible: opening a
// database modifies no existing file, except to correct a bit.
func (d Directory) CloneTo(destination Directory) error {
	names, err := d.listFiles()
	return errors.Join(err, d.linkFiles(destination, slices.DeleteFunc(names, func(name string) bool { return name == "LOCK" })))
}

func (d Directory) linkFiles(destination Directory, names []string) error {
	if err := d.FileSystem.MkdirAll(destination.Path, 0o700); err != nil {
		return err
	}
	for _, name := range names {
		err := vfs.LinkOrCopy(d.FileSystem, d.GetPath(name), destination.GetPath(name))
		if ignoreMissing(err) != nil && !errors.Is(err, fs.ErrExist) {
			return err
		}
	}
	return errors.Join(atomicfile.SyncDirectory(d.FileSystem, destination.Path),
		atomicfile.SyncDirectory(d.FileSystem, d.FileSystem.PathDir(destination.Path)))
}

func ignoreMissing(err error) error {
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	return err
}

// fileID names a write-ahead log file or a manifest: its file number, doubled, plus 1 for a manifest.
type fileID uint64

func parseFileID(name string) (fileID, bool) {
	if digits, isLog := strings.CutSuffix(name, logSuffix); isLog {
		number, err := strconv.ParseUint(digits, 10, 63)
		return fileID(2 * number), err == nil
	}
	digits, isManifest := strings.CutPrefix(name, manifestPrefix)
	number, err := strconv.ParseUint(digits, 10, 63)
	return fileID(2*number + 1), isManifest && err == nil
}

func (id fileID) isManifest() bool  { return id%2 == 1 }
func (id fileID) getNumber() uint64 { return uint64(id / 2) }

func (id fileID) getName() string {
	if id.isManifest() {
		return fmt.Sprintf("%s%06d", manifestPrefix, id.getNumber())
	}
	return fmt.Sprintf("%06d%s", id.getNumber(), logSuffix)
}
