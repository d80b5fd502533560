package node

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"path/filepath"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"

	"meshdb/internal/base/atomicfile"
	"meshdb/internal/history/branch"
	"meshdb/internal/storage/store"
	"meshdb/internal/sync/membership"
	"meshdb/internal/sync/peer"
)

// sourceDirectoryName is the entry of Detach's directory that holds the copy of a stopped source, until its backup is written.
const sourceDirectoryName = "source.tmp"

// OpenDetachSource is OpenCopy with the copy in the new or empty directory destination, so that options.Directory can be read-only.
func OpenDetachSource(options Options, destination string) (*Node, error) {
	if err := checkDestination(destination); err != nil {
		return nil, err
	}
	removeIfEmpty, err := createEmptyDirectory(destination)
	if err != nil {
		return nil, err
	}
	opened, err := OpenCopy(options, filepath.Join(destination, sourceDirectoryName))
	if err != nil {
		removeIfEmpty()
		return nil, err
	}
	opened.closers = slices.Insert(opened.closers, 0, func() error { removeIfEmpty(); return nil })
	return opened, nil
}

// Detach turns the backup of a full node, which has just been written to options.Directory, into the founder of a new cluster, and returns
// the open node. After a failure it removes the backup's files.
func Detach(ctx context.Context, options Options, name string) (_ *Node, err error) {
	defer func() {
		if err != nil && !errors.Is(err, ErrLocked) {
			err = errors.Join(err, removeIncompleteBackup(options.Directory))
		}
	}()
	return openAfter(options, func(fileSystem vfs.FS) error {
		previous, err := membership.LoadIdentity(fileSystem, options.Directory)
		if err != nil {
			return err
		}
		// From here until the new identity is saved, the directory is no node, so a crash leaves nothing that could join the old cluster.
		identityPath := filepath.Join(options.Directory, membership.IdentityFileName)
		if err := errors.Join(fileSystem.Remove(identityPath), atomicfile.SyncParent(identityPath)); err != nil {
			return err
		}
		if err := branch.RecordFormerNodeName(fileSystem, filepath.Join(options.Directory, branchesDirectoryName), previous.GetName()); err != nil {
			return err
		}
		founder := membership.NewFounder(name)
		if err := refoundStore(ctx, getStoreOptions(options, fileSystem, founder), previous, founder); err != nil {
			return fmt.Errorf("founding the new cluster: %w", err)
		}
		if err := errors.Join(fileSystem.RemoveAll(filepath.Join(options.Directory, backupFileName)), writeToken(options.Directory, rand.Text())); err != nil {
			return err
		}
		return founder.Save(fileSystem, options.Directory)
	})
}

func refoundStore(ctx context.Context, options store.Options, previous, founder *membership.Identity) error {
	options.VerifyClusterVersion = previous.VerifyClusterVersion
	opened, err := store.Open(options)
	if err != nil {
		return err
	}
	return errors.Join(peer.Refound(ctx, opened, previous, founder), opened.Close())
}
