// Package valuestore keeps the bytes of lazy values as immutable files that are named by their content.
//
// Invariants:
//   - A file gets its final name only once it is complete, verified and durable. Every read verifies it again.
//   - A value that this node wrote is pinned before its commit. Nothing removes it while its pin is unconfirmed.
//   - Only a complete read with a wrong hash renames a file. An I/O error leaves it in place.
//   - Opening reads only the pins, and creates nothing.
package valuestore

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"sync"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"

	"meshdb/internal/base/atomicfile"
)

// DirectoryName is the store's entry in a data directory.
const DirectoryName = "values"

// The suffixes of a Key.String in the names of files other than complete values.
const (
	partialSuffix   = ".partial"
	damagedSuffix   = ".damaged"
	suppliersSuffix = ".suppliers"
	// temporarySuffix is followed by a number.
	temporarySuffix = ".new"
)

var (
	// ErrMissing reports a value that the store lacks.
	ErrMissing = errors.New("this node does not hold the value")
	// ErrHashMismatch reports bytes that do not match their key. For a stored file, the error is an ErrMissing too.
	ErrHashMismatch = errors.New("the bytes do not match their SHA-256")
	// ErrUnreadable reports a file whose read has failed. The error is an ErrMissing too, so that a peer's copy is used.
	ErrUnreadable = errors.New("its file is unreadable")
)

// Options configures a Store.
type Options struct {
	FileSystem vfs.FS
	Directory  string
	// CheckSpace, if set, returns an error if the disk has no room for byteCount more bytes.
	CheckSpace func(byteCount int) error
	// CheckReserve, if set, is CheckSpace with a part of the disk's reserve; see OpenPartial.
	CheckReserve func(byteCount int) error
}

// Store is a directory of values. It is safe for concurrent use, and has nothing to close.
type Store struct {
	fileSystem               vfs.FS
	directory                string
	checkSpace, checkReserve func(byteCount int) error

	// removalMutex is locked exclusively by whatever removes intact values, and shared by SuspendRemovals.
	removalMutex   sync.RWMutex
	suppliersMutex sync.Mutex
	creationMutex  sync.Mutex
	isCreated      bool // guarded by creationMutex
	// unreadable has the key of each file whose last read gave ErrUnreadable.
	unreadable sync.Map

	mutex       sync.Mutex
	pins        map[Key]Pin
	unconfirmed Totals
	lastNumber  uint64 // of pins and temporary files
	pinsChanged chan struct{}
	// pinsErr is set if the pins are unreadable, in which case no value is removed.
	pinsErr error
	// leaseCounts has the values of open leases, and writerCounts those of the leases that have pinned them.
	leaseCounts, writerCounts map[Key]int
	// unsyncedCounts has the values whose final name may not be durable yet.
	unsyncedCounts map[Key]int
	openPartials   map[Key]bool
	lost           map[Key]bool // see ListLost
	sweeps         map[*Sweep]bool
	cache          cache
}

// Open opens the store in options.Directory, which need not exist.
func Open(options Options) *Store {
	s := &Store{
		fileSystem: options.FileSystem, directory: options.Directory, checkSpace: options.CheckSpace, checkReserve: options.CheckReserve,
		pins: map[Key]Pin{}, pinsChanged: make(chan struct{}), leaseCounts: map[Key]int{}, writerCounts: map[Key]int{},
		unsyncedCounts: map[Key]int{}, openPartials: map[Key]bool{}, sweeps: map[*Sweep]bool{}, lost: map[Key]bool{},
	}
	s.pinsErr = s.loadPins()
	return s
}

func (s *Store) getPath(key Key, suffix string) string {
	return s.fileSystem.PathJoin(s.directory, key.String()+suffix)
}

// prepareWrite checks that byteCount bytes fit on the disk, and creates the directories durably.
func (s *Store) prepareWrite(byteCount int64) error {
	if s.checkSpace != nil {
		if err := s.checkSpace(int(byteCount)); err != nil {
			return err
		}
	}
	return s.createDirectories()
}

func (s *Store) createDirectories() error {
	s.creationMutex.Lock()
	defer s.creationMutex.Unlock()
	if s.isCreated {
		return nil
	}
	err := s.fileSystem.MkdirAll(s.getPinDirectory(), 0o700)
	if err == nil {
		err = errors.Join(s.syncDirectory(), atomicfile.SyncDirectory(s.fileSystem, s.fileSystem.PathDir(s.directory)))
	}
	s.isCreated = err == nil
	return err
}

func (s *Store) syncDirectory() error { return atomicfile.SyncDirectory(s.fileSystem, s.directory) }

// Has reports whether the value has a durable file of its length, whose last read has not failed. It does not read the file.
func (s *Store) Has(key Key) bool {
	if !s.hasFile(key) {
		return false
	}
	s.mutex.Lock()
	isUnsynced := s.unsyncedCounts[key] > 0
	s.mutex.Unlock()
	return !isUnsynced || s.syncDirectory() == nil
}

func (s *Store) hasFile(key Key) bool {
	info, err := s.fileSystem.Stat(s.getPath(key, ""))
	_, isUnreadable := s.unreadable.Load(key)
	return err == nil && info.Size() == key.Length && !isUnreadable
}

// Read returns the verified bytes of a value, or ErrMissing. A file with a wrong hash is renamed, so that the value counts as missing.
func (s *Store) Read(key Key) ([]byte, error) {
	content, err := s.readFile(s.getPath(key, ""))
	switch {
	case errors.Is(err, fs.ErrNotExist):
		s.recordMissing(key)
		return nil, ErrMissing
	case isTransient(err):
		return nil, err
	case err != nil:
		s.unreadable.Store(key, true)
		return nil, fmt.Errorf("%w: %w: %w", ErrMissing, ErrUnreadable, err)
	case ComputeKey(content) == key:
		s.unreadable.Delete(key)
		s.mutex.Lock()
		defer s.mutex.Unlock()
		s.cache.recordUse(key)
		return content, nil
	}
	renameErr := s.fileSystem.Rename(s.getPath(key, ""), s.getPath(key, damagedSuffix))
	s.recordMissing(key)
	return nil, errors.Join(fmt.Errorf("%w: %w", ErrMissing, ErrHashMismatch), ignoreMissing(renameErr))
}

// isTransient reports whether err is the process's lack of a permission, memory or file descriptors, and so says nothing about a file's content.
func isTransient(err error) bool {
	var temporary interface{ Temporary() bool }
	return errors.Is(err, fs.ErrPermission) || errors.Is(err, syscall.ENOMEM) || errors.As(err, &temporary) && temporary.Temporary()
}

func (s *Store) readFile(path string) ([]byte, error) {
	file, err := s.fileSystem.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	info, err := file.Stat()
	if err != nil {
		return nil, err
	}
	content := make([]byte, info.Size())
	_, err = io.ReadFull(file, content)
	return content, err
}

// writeValue makes content, whose key is key, durable. It replaces an existing file only if that is damaged.
func (s *Store) writeValue(key Key, content []byte) error {
	if _, err := s.Read(key); err == nil {
		return s.syncDirectory() // an earlier process can have ended before it did this
	}
	if err := s.prepareWrite(key.Length); err != nil {
		return err
	}
	s.mutex.Lock()
	s.lastNumber++
	path := s.getPath(key, fmt.Sprint(temporarySuffix, s.lastNumber))
	s.mutex.Unlock()
	file, err := s.fileSystem.Create(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	// vfs.File.Write may modify its argument.
	const chunkBytes = 256 << 10
	buffer := make([]byte, min(len(content), chunkBytes))
	for offset := 0; offset < len(content) && err == nil; offset += len(buffer) {
		_, err = file.Write(buffer[:copy(buffer, content[offset:])])
	}
	if err = errors.Join(err, file.Sync(), file.Close()); err == nil {
		err = s.installFile(path, key)
	}
	if err != nil {
		_ = s.fileSystem.Remove(path) // a sweep removes what remains
	}
	return err
}

// installFile durably gives the synced file at path the final name of key.
func (s *Store) installFile(path string, key Key) error {
	s.mutex.Lock()
	s.unsyncedCounts[key]++
	s.markInSweepsLocked(key)
	s.mutex.Unlock()
	err := s.fileSystem.Rename(path, s.getPath(key, ""))
	if err == nil {
		s.unreadable.Delete(key)
		if err := s.syncDirectory(); err != nil {
			return err // the count stays, so Has syncs the directory first
		}
		err = ignoreMissing(s.fileSystem.Remove(s.getPath(key, damagedSuffix)))
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	decrementCount(s.unsyncedCounts, key)
	if _, isPinned := s.pins[key]; err == nil && !isPinned {
		s.cache.add(key)
	}
	return err
}

// List returns the keys of the complete values, in no order.
func (s *Store) List() ([]Key, error) { return s.listKeys("") }

func (s *Store) listKeys(expectedSuffix string) (keys []Key, _ error) {
	names, err := s.fileSystem.List(s.directory)
	for _, name := range names {
		if key, suffix, isValid := parseFileName(name); isValid && suffix == expectedSuffix {
			keys = append(keys, key)
		}
	}
	return keys, ignoreMissing(err)
}

func ignoreMissing(err error) error {
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	return err
}

func decrementCount(counts map[Key]int, key Key) {
	if counts[key]--; counts[key] == 0 {
		delete(counts, key)
	}
}
