// Package node opens a data directory and wires its store, branches, SQL engine and peer network together.
//
// Invariants:
//   - One process at a time has a directory open.
//   - Only Init and Join create a directory, with mode 0700.
//   - A node that is not ready answers no SQL: its first copy is incomplete, or it is getting back commits
//     that its disk has lost.
package node

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"meshdb/internal/history"
	"meshdb/internal/history/branch"
	"meshdb/internal/history/feed"
	"meshdb/internal/model/causal"
	"meshdb/internal/sql/engine"
	"meshdb/internal/storage/damage"
	"meshdb/internal/storage/keyring"
	"meshdb/internal/storage/kv"
	"meshdb/internal/storage/store"
	"meshdb/internal/sync/membership"
	"meshdb/internal/sync/peer"
	"meshdb/internal/sync/readiness"
)

// DefaultDatabase is the database that Init creates.
const DefaultDatabase = history.DefaultDatabase

// Options configures a node. Only Directory is required.
type Options struct {
	Directory string
	Logger    *slog.Logger
	// ClockOffset shifts the wall clock.
	ClockOffset time.Duration
	// CacheBytes is the size of the store's block cache.
	CacheBytes int64
	// SyncListener, Peers and AdvertisedAddress are those of peer.Options.
	SyncListener      net.Listener
	Peers             []string
	AdvertisedAddress string
	// Credentials opens an encrypted directory.
	Credentials *keyring.Credentials
	// CreateSecret, if set, makes Init and Join encrypt the directory. Encrypt and ChangeKey require it.
	CreateSecret func() (*keyring.Secret, error)
	// ExpectedKeySource, if set, is the source of that secret. A directory that is encrypted with another is refused.
	ExpectedKeySource keyring.Source
}

// Node is an open data directory. Its parts are safe for concurrent use until Close.
type Node struct {
	Identity *membership.Identity
	// Token is the API token and the password of the SQL account root.
	Token    string
	Store    *store.Store
	Branches *branch.Manager
	Network  *peer.Network
	Engine   *engine.Engine

	options Options
	// keys is nil in a plain directory. All files but the token, the locks and the instance file are accessed through fileSystem.
	keys          *keyring.Keyring
	fileSystem    vfs.FS
	recoveryMutex sync.Mutex     // orders the calls of adoptRecoveryKey
	closers       []func() error // in order of opening
	// isNewMember is true if this process has created the identity.
	isNewMember bool
	// unreadable is set if Store is an empty substitute; see openSubstituteStore.
	unreadable     *damage.Finding
	repairFindings []damage.Finding
	// restoreProgress is what the mark held when a command opened a backup; see checkRestore.
	restoreProgress *readiness.RestoreProgress
	// isUnusedBackup is true if this process is the first to open a backup.
	isUnusedBackup bool
	// lastSalvageFailure is the text of the error that RevertSalvagedCopies logged last.
	lastSalvageFailure atomic.Value
}

// Open opens an existing node. It fails with ErrLocked if another process has it open.
func Open(options Options) (*Node, error) {
	if err := CheckDirectory(options.Directory); err != nil {
		return nil, err
	}
	return openAfter(options, func(vfs.FS) error { return nil })
}

// openAfter locks the directory, calls prepare, and opens the node.
func openAfter(options Options, prepare func(vfs.FS) error) (*Node, error) {
	keys, unlock, err := openDirectory(options)
	if err != nil {
		return nil, err
	}
	return openLocked(options, keys, unlock, prepare)
}

// openLocked is openAfter for the results of openDirectory.
func openLocked(options Options, keys *keyring.Keyring, unlock func() error, prepare func(vfs.FS) error) (_ *Node, err error) {
	options.Logger = cmp.Or(options.Logger, slog.Default())
	if keys == nil && (options.CreateSecret != nil || options.Credentials != nil && options.Credentials.KeyFile != "") {
		options.Logger.Warn("the data directory is not encrypted, so the key is unused; run `meshdb encrypt`", "directory", options.Directory)
	}
	node := &Node{options: options, keys: keys, fileSystem: getFileSystem(keys), closers: []func() error{unlock}, repairFindings: listRepairFindings(options.Directory)}
	node.isNewMember = !isPresent(options.Directory, membership.IdentityFileName)
	if err = prepare(node.fileSystem); err == nil {
		err = node.openParts()
	}
	if err != nil {
		return nil, errors.Join(err, node.Close())
	}
	return node, nil
}

func (n *Node) openParts() (err error) {
	directory := n.options.Directory
	if n.Identity, err = membership.LoadIdentity(n.fileSystem, directory); err != nil {
		return err
	}
	if n.Token, err = readOrCreateToken(directory); err != nil {
		return err
	}
	if err := errors.Join(markFormat1Backup(directory), n.recordMissingStore()); err != nil {
		return err
	}
	preparePruning := func(ctx context.Context, expired *causal.CommitSet) {
		// A peer that is a few commits behind would otherwise need a state sync, which scans the whole database.
		n.Network.WaitForDelivery(ctx, expired)
		n.Network.RecordRepeatedValues(ctx)
	}
	storeOptions := getStoreOptions(n.options, n.fileSystem, n.Identity)
	storeOptions.BeforePrune = preparePruning
	storeOptions.BeforeCollection = func() { n.Network.WithdrawEndedConfirmations() }
	storeOptions.RefusesLocalWritesAfterRollback = true
	storeOptions.GetFullNodeName = func() string { return n.Network.GetFullNodeName() }
	n.Store, err = openStore(n.options, storeOptions)
	if finding, isDamaged := errors.AsType[damage.Finding](err); isDamaged {
		err = n.openSubstituteStore(finding)
	}
	if err != nil {
		return err
	}
	n.closers = append(n.closers, n.Store.Close)
	storeCloserCount := len(n.closers)
	if err = n.startServices(); kv.IsDamage(err) {
		return n.restartServicesAfterDamage(storeCloserCount)
	}
	return err
}

// startServices opens the parts that use the store.
func (n *Node) startServices() (err error) {
	if n.Branches, err = branch.OpenManager(n.Store, filepath.Join(n.options.Directory, branchesDirectoryName)); err != nil {
		return err
	}
	n.closers = append(n.closers, n.Branches.Close)
	if err := n.recordLostCommits(); err != nil {
		return err
	}
	keys, err := n.openKeyGenerator()
	if err != nil {
		return err
	}
	if err := history.RecordFormat1KeyUpdates(context.Background(), n.Store); err != nil { // a node with a full disk must start
		n.options.Logger.Warn("recording the key updates of format 1 failed, and is repeated at the next start", "error", err)
	}
	rosterChanged := make(chan struct{}, 1)
	n.Network, err = peer.Start(peer.Options{
		Store:             n.Store,
		Identity:          n.Identity,
		Listener:          n.options.SyncListener,
		Peers:             n.options.Peers,
		AdvertisedAddress: n.options.AdvertisedAddress,
		Version:           GetVersion(),
		HandleLoss:        keys.AbandonRanges,
		RosterChanged:     rosterChanged,
		Restore:           n.restoreProgress,
	})
	if err != nil {
		return err
	}
	n.closers = append(n.closers, n.watchRecoveryKey(rosterChanged), n.Network.Close)
	n.Engine, err = engine.New(engine.Options{
		Store:               n.Store,
		Accounts:            n.Network.GetAccounts(),
		RootPassword:        n.Token,
		Branches:            n.Branches,
		Keys:                keys,
		WaitForReplicas:     n.Network.WaitForReplicas,
		WaitForValueHolders: n.Network.WaitForValueHolders,
		Scopes:              n.Network.GetScopes(),
		FetchRow:            n.Network.FetchRow,
		HasOtherMembers:     func() (bool, error) { return membership.HasOtherMembers(n.Store) },
		CheckReady:          n.CheckReady,
		Logger:              n.options.Logger,
	})
	if err != nil {
		return err
	}
	n.closers = append(n.closers, n.Engine.Close)
	return nil
}

func getStoreOptions(options Options, fileSystem vfs.FS, identity *membership.Identity) store.Options {
	return store.Options{
		Directory:            filepath.Join(options.Directory, storeDirectoryName),
		FileSystem:           fileSystem,
		Node:                 identity.GetName(),
		IsScoped:             identity.IsScoped(),
		Now:                  func() time.Time { return time.Now().Add(options.ClockOffset) },
		Logger:               options.Logger,
		CacheBytes:           options.CacheBytes,
		SaveChanges:          feed.SaveChanges,
		VerifyClusterVersion: identity.VerifyClusterVersion,
	}
}

func openStore(options Options, storeOptions store.Options) (*store.Store, error) {
	opened, err := store.Open(storeOptions)
	if err != nil {
		return nil, fmt.Errorf("open the store in %s: %w", options.Directory, err)
	}
	return opened, nil
}

// Close closes the parts in reverse order and unlocks the directory. The caller has ended its own use of them.
func (n *Node) Close() error { return closeParts(n.closers) }

func closeParts(closers []func() error) error {
	var errs []error
	for _, closePart := range slices.Backward(closers) {
		errs = append(errs, closePart())
	}
	return errors.Join(errs...)
}

// GetLogger returns the node's logger.
func (n *Node) GetLogger() *slog.Logger { return n.options.Logger }

// CheckReady returns nil if the node may answer SQL; see readiness.State.Check.
func (n *Node) CheckReady() error {
	return n.Network.CheckReady(readiness.StoreCondition{Damage: n.checkOwnCommits(), IsEmpty: n.Store.IsEmpty()})
}

// WaitUntilReady is CheckReady, except that it waits for the check that a starting node makes with its peers.
func (n *Node) WaitUntilReady(ctx context.Context) error {
	const startupTimeout = 3 * time.Second
	if n.CheckReady() != nil && !n.Store.IsEmpty() {
		ctx, cancel := context.WithTimeout(ctx, startupTimeout)
		defer cancel()
		n.Network.WaitUntilReady(ctx)
	}
	return n.CheckReady()
}
