package node

import (
	"context"
	"errors"
	"fmt"

	"github.com/cockroachdb/pebble/v2/vfs"

	"meshdb/internal/model/commit"
	"meshdb/internal/model/schema"
	"meshdb/internal/sql/engine"
	"meshdb/internal/storage/store"
	"meshdb/internal/sync/membership"
	"meshdb/internal/sync/peer"
)

// Init creates a cluster, its first administrator and an empty default database in a new or empty directory,
// and returns the open node.
func Init(ctx context.Context, options Options, name string) (_ *Node, err error) {
	if err := membership.ValidateNewName(name); err != nil {
		return nil, err
	}
	removeIfEmpty, err := createEmptyDirectory(options.Directory)
	if err != nil {
		return nil, err
	}
	defer func() {
		if !errors.Is(err, ErrLocked) {
			removeIfEmpty()
		}
	}()
	return openAfter(options, func(fileSystem vfs.FS) error {
		// Another Init may have finished before this one got the lock.
		if err := checkEmpty(options.Directory); err != nil {
			return err
		}
		// The database precedes the identity, or a crash would leave a node that waits for a first copy.
		founder := membership.NewFounder(name)
		if err := createDefaultDatabase(ctx, options, fileSystem, founder); err != nil {
			return err
		}
		return founder.Save(fileSystem, options.Directory)
	})
}

func createDefaultDatabase(ctx context.Context, options Options, fileSystem vfs.FS, founder *membership.Identity) (err error) {
	created, err := openStore(options, getStoreOptions(options, fileSystem, founder))
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, created.Close()) }()
	transaction := created.Begin()
	defer transaction.Rollback()
	if err := transaction.ChangeSchema(schema.CreateDatabase(DefaultDatabase, schema.NewDatabaseCollation)); err != nil {
		return err
	}
	_, err = transaction.Commit(ctx, store.CommitOptions{
		Author: engine.RootAccount, Message: "Create the cluster", Settings: []commit.Setting{founder.SignClusterVersion(commit.LatestClusterVersion)},
	})
	return err
}

// Join redeems an invitation through the member at address, and returns the open node, whose Network.Sync then
// copies the data. The directory is new or empty, or holds the same member: one whose first copy was
// interrupted, or one that was revoked, which keeps its data.
func Join(ctx context.Context, options Options, invitation, address string) (*Node, error) {
	if CheckDirectory(options.Directory) != nil {
		removeIfEmpty, err := createEmptyDirectory(options.Directory)
		if err != nil {
			return nil, err
		}
		defer removeIfEmpty()
	}
	return openAfter(options, func(fileSystem vfs.FS) error {
		if options.CreateSecret != nil && fileSystem == getFileSystem(nil) {
			return fmt.Errorf("%s already holds a node that is not encrypted; run `meshdb encrypt` first", options.Directory)
		}
		_, err := peer.Enrol(ctx, fileSystem, options.Directory, invitation, address)
		return err
	})
}
