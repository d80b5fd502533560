package store

import (
	"context"
	"errors"
	"fmt"
	"io/fs"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"meshdb/internal/base/atomicfile"
	"meshdb/internal/base/concurrent"
	"meshdb/internal/model/causal"
	"meshdb/internal/storage/disk"
)

// Backup writes a copy of the store to a new directory, which Open accepts. Unlike a checkpoint, the copy
// shares no file with the store, and writers do not wait while it is written. The directory appears only
// when the copy is complete and durable. A damaged store fails with damage.ErrDamaged.
func (s *Store) Backup(ctx context.Context, directory string) (err error) {
	fileSystem := s.options.FileSystem
	directory = fileSystem.PathJoin(directory)
	if _, err := fileSystem.Stat(directory); !errors.Is(err, fs.ErrNotExist) {
		return errors.Join(fmt.Errorf("backup directory %s must not exist", directory), err)
	}
	if err := s.CheckFiles(ctx); err != nil {
		return err
	}
	if findings := s.GetDamage().ListFindings(); len(findings) > 0 {
		return findings[0]
	}
	// The checkpoint links the store's files, so compactions cannot delete them during the copy.
	checkpoint := s.database.NewStagingPath("checkpoint")
	partial := fmt.Sprintf("%s.partial-%d", directory, s.options.Now().UnixNano())
	defer func() {
		if err = errors.Join(err, fileSystem.RemoveAll(checkpoint), fileSystem.RemoveAll(partial)); err != nil {
			err = fmt.Errorf("backing up to %s: %w", directory, disk.MarkFull(err))
		}
	}()
	if _, err := s.Checkpoint(ctx, checkpoint); err != nil {
		return err
	}
	if err := copyDirectory(ctx, fileSystem, checkpoint, partial); err != nil {
		return err
	}
	if err := fileSystem.Rename(partial, directory); err != nil {
		return err
	}
	return atomicfile.SyncDirectory(fileSystem, fileSystem.PathDir(directory))
}

// Checkpoint writes an independent copy of the store to a new directory, which Open accepts, and returns the
// heads of the copy. On one file system the copy shares the immutable files, so it takes milliseconds.
func (s *Store) Checkpoint(ctx context.Context, directory string) (heads []causal.Dot, err error) {
	// The log is copied under the write lock.
	if err := s.database.FlushLongLog(ctx); err != nil {
		return nil, err
	}
	if err := s.database.PrepareCheckpoint(ctx); err != nil {
		return nil, err
	}
	err = s.database.Disk.Tracker.WriteCheckpoint(directory, func() (err error) {
		var syncFiles func() error
		if heads, syncFiles, err = s.writeUnsyncedCheckpoint(ctx, directory); err != nil {
			return err
		}
		return syncFiles()
	})
	return heads, err
}

func (s *Store) writeUnsyncedCheckpoint(ctx context.Context, directory string) (heads []causal.Dot, syncFiles func() error, err error) {
	if err := s.writeLock.acquire(ctx); err != nil {
		return nil, nil, err
	}
	defer s.unlockAndPublish()
	syncFiles, err = s.database.Disk.WriteUnsynced(directory, func() error { return s.database.Checkpoint(directory, pebble.WithFlushedWAL()) })
	return s.written.GetHeads(), syncFiles, err
}

// copyDirectory durably copies the files in source, which has no subdirectories.
func copyDirectory(ctx context.Context, fileSystem vfs.FS, source, destination string) error {
	names, err := fileSystem.List(source)
	if err := errors.Join(err, fileSystem.MkdirAll(destination, 0o700)); err != nil {
		return err
	}
	err = concurrent.Pool{Context: ctx, Size: 1}.Run(len(names), func(index int) error {
		return vfs.Copy(fileSystem, fileSystem.PathJoin(source, names[index]), fileSystem.PathJoin(destination, names[index]))
	})
	if err != nil {
		return err
	}
	return atomicfile.SyncDirectory(fileSystem, destination)
}
