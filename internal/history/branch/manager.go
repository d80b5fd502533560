// Package branch manages a node's branches: private, durable, writable copies of its store. Its errors
// have the classes of package history.
//
// Invariants:
//   - A branch is a store of its own, which is never synced or garbage collected. It shares immutable files
//     with the node, and depends on none of the node's history.
//   - What has been merged is recorded only on the node, in the merge's own commit (merge.go).
//   - A branch is refreshed, deleted or closed only while it has no Handle.
package branch

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"meshdb/internal/history"
	"meshdb/internal/model/causal"
	"meshdb/internal/storage/commitlog"
	"meshdb/internal/storage/damage"
	"meshdb/internal/storage/store"
)

// Manager owns the branches in one directory. It is safe for concurrent use.
type Manager struct {
	node      *store.Store
	directory directory
	// handleTimeout bounds the wait of Refresh and Delete for a branch's handles.
	handleTimeout time.Duration
	// findingsByID maps the ID of each store to its listFindings.
	findingsByID sync.Map
	// guardsByID maps the ID of each store that has been opened to its last *disk.Guard.
	guardsByID sync.Map
	generation atomic.Uint64

	mutex sync.Mutex
	// changed is signalled when a branch stops being reserved or loses a handle.
	changed  sync.Cond
	branches map[string]*branch // by lower-case name
	// idle lists the open branches without handles, least recently used first.
	idle     []*branch
	isClosed bool
}

// branch is guarded by Manager.mutex. While it is reserved, its store belongs to the reserver.
type branch struct {
	manifest manifest
	// exists is false until the branch is created, and after it is deleted.
	exists      bool
	store       *store.Store // nil unless open
	handleCount int
	isReserved  bool
	// These are set by abandonManifestChange, and belong to the reserver.
	needsManifestRevert bool
	abandoned           *manifest
}

// Info describes a branch.
type Info struct {
	Name string `json:"name"`
	// Creator is the user name of the account that created the branch, if one did.
	Creator string `json:"creator,omitempty"`
	// BaseTime and Base are the time and the node's heads when the branch was created or last refreshed.
	BaseTime time.Time    `json:"base_time"`
	Base     []causal.Dot `json:"base"`
	// UnmergedCommitCount counts the branch's commits since its last merge.
	UnmergedCommitCount int `json:"unmerged_commit_count"`
}

// CreatorSeparator ends the user name in the creator of CreateAs. The rest tells apart the accounts that have had that name.
const CreatorSeparator = "\x00"

func newInfo(described manifest, unmergedCommitCount int) Info {
	creator, _, _ := strings.Cut(described.Creator, CreatorSeparator)
	return Info{described.Name, creator, described.BaseTime, described.Base, unmergedCommitCount}
}

// OpenManager opens or creates path, on the file system of node, and removes what a crash left in it.
func OpenManager(node *store.Store, path string) (*Manager, error) {
	m := &Manager{
		node: node, directory: directory{node.GetOptions().FileSystem, path}, handleTimeout: defaultHandleTimeout, branches: map[string]*branch{},
	}
	m.node.SetBranchVisitor(func(visit func(*store.Store) error) error {
		return m.visitBranches(func(handle *Handle) error { return visit(handle.GetStore()) })
	})
	m.changed.L = &m.mutex
	if err := m.directory.create(); err != nil {
		return nil, fmt.Errorf("opening branches: %w", err)
	}
	manifests, err := m.directory.load()
	if err != nil {
		return nil, fmt.Errorf("opening branches: %w", err)
	}
	for _, described := range manifests {
		m.branches[strings.ToLower(described.Name)] = &branch{manifest: described, exists: true}
		findings, err := m.loadFindings(described)
		if err != nil {
			return nil, fmt.Errorf("opening branches: %w", err)
		}
		m.findingsByID.Store(described.ID, func() []damage.Finding { return findings })
	}
	return m, nil
}

// Close closes the open branches. It waits for every Handle to be released, and precedes closing the node.
func (m *Manager) Close() (err error) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.isClosed = true
	m.changed.Broadcast()
	for _, closed := range slices.Collect(maps.Values(m.branches)) {
		for closed.isReserved || closed.handleCount > 0 {
			m.changed.Wait()
		}
		err = errors.Join(err, closed.closeStore())
	}
	return err
}

// Create creates a branch of the node's current state. Names are compared without case.
func (m *Manager) Create(ctx context.Context, name string) (Info, error) {
	return m.CreateAs(ctx, name, "")
}

// CreateAs is Create on behalf of the account named creator; see ListCreatedBy.
func (m *Manager) CreateAs(ctx context.Context, name, creator string) (Info, error) {
	if err := m.node.CheckFullNode("a branch"); err != nil {
		return Info{}, err
	}
	view := m.node.AcquireView()
	err := view.CheckLocalTables() // the branch would copy their outdated rows
	if view.Release(); err != nil {
		return Info{}, err
	}
	created, err := m.reserveName(name)
	if err != nil {
		return Info{}, err
	}
	defer m.endReservation(created)
	defer m.node.GetValues().SuspendRemovals()()
	described, err := m.createStore(ctx, name, creator)
	if err != nil {
		return Info{}, err
	}
	// After an error the manifest may exist, so the store stays until OpenManager decides.
	if err := m.directory.writeManifest(described); err != nil {
		return Info{}, fmt.Errorf("creating branch %s: %w", name, err)
	}
	m.setManifest(created, described, true)
	return newInfo(described, 0), nil
}

func (m *Manager) createStore(ctx context.Context, name, creator string) (described manifest, err error) {
	described = newManifest(name, m.node.GetOptions().Now())
	described.Creator = creator
	// A branch has no peer that could fill a gap of its log.
	hadGaps := len(m.node.GetGaps()) > 0
	if described.Base, err = m.node.Checkpoint(ctx, m.directory.getStorePath(described)); hadGaps || len(m.node.GetGaps()) > 0 {
		err = commitlog.ErrHistoryPending
	}
	if err != nil {
		return described, errors.Join(fmt.Errorf("copying the node for branch %s: %w", name, err), m.directory.removeStore(described))
	}
	return described, nil
}

// listNames returns the sorted names of the branches without opening any.
func (m *Manager) listNames() []string {
	names := []string{}
	for _, described := range m.listManifests() {
		names = append(names, described.Name)
	}
	return names
}

// ListCreatedBy returns the names of the branches that an account created.
func (m *Manager) ListCreatedBy(account string) (names []string) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	for name, listed := range m.branches {
		if listed.exists && listed.manifest.Creator == account {
			names = append(names, name)
		}
	}
	return names
}

// GetGeneration returns a number that changes whenever a branch is created, refreshed or deleted.
func (m *Manager) GetGeneration() uint64 { return m.generation.Load() }

// List describes the branches, sorted by name.
func (m *Manager) List() ([]Info, error) {
	infos := []Info{}
	err := m.visitBranches(func(handle *Handle) error {
		work, err := handle.source.findUnmergedWorkOn(m.node)
		if err == nil {
			infos = append(infos, newInfo(handle.source.manifest, int(causal.CountCommits(work.ranges))))
			work.view.Release()
		}
		return err
	})
	return infos, err
}

// Backup copies every branch to a new directory, which OpenManager accepts. Back up the node afterwards, so
// that its copy holds the base of each branch.
func (m *Manager) Backup(ctx context.Context, path string) error {
	destination := directory{m.directory.fileSystem, path}
	if err := destination.create(); err != nil {
		return err
	}
	return m.visitBranches(func(handle *Handle) error {
		if err := handle.GetStore().Backup(ctx, destination.getStorePath(handle.source.manifest)); err != nil {
			return err
		}
		return destination.writeManifest(handle.source.manifest)
	})
}

func (m *Manager) visitBranches(visit func(*Handle) error) error {
	for _, name := range m.listNames() {
		handle, err := m.Acquire(name)
		if errors.Is(err, history.ErrNotFound) {
			continue
		} else if err != nil {
			return err
		}
		err = visit(handle)
		if handle.Release(); err != nil {
			return err
		}
	}
	return nil
}

// Refresh gives a branch the node's current state as its base. Its unmerged changes are applied on top by
// the rules of a merge, as one unmerged commit, and its earlier commits are discarded.
func (m *Manager) Refresh(ctx context.Context, name string) (Info, error) {
	return m.refreshBranch(ctx, name, false)
}

// refreshBranch is Refresh with source.keepsLocalRows.
func (m *Manager) refreshBranch(ctx context.Context, name string, keepsLocalRows bool) (Info, error) {
	refreshed, err := m.reserve(ctx, name)
	if err != nil {
		return Info{}, err
	}
	defer m.endReservation(refreshed)
	defer m.node.GetValues().SuspendRemovals()()
	if err := m.ensureOpen(refreshed); err != nil {
		return Info{}, err
	}
	previous := refreshed.getSource()
	previous.keepsLocalRows = keepsLocalRows
	described, carrier, err := m.createRefreshedStore(ctx, previous)
	if err != nil {
		return Info{}, err
	}
	if err := m.directory.writeManifest(described); err != nil {
		return Info{}, errors.Join(fmt.Errorf("refreshing branch %s: %w", name, err), m.abandonManifestChange(refreshed, &described))
	}
	m.setManifest(refreshed, described, true)
	commitCount := 0
	if !carrier.IsZero() {
		commitCount = 1
	}
	return newInfo(described, commitCount), errors.Join(refreshed.closeStore(), m.directory.removeStore(previous.manifest))
}

// createRefreshedStore returns the manifest of a copy of the node with the unmerged work of previous, and the commit
// that holds that work, if there is any.
func (m *Manager) createRefreshedStore(ctx context.Context, previous source) (described manifest, carrier causal.Dot, _ error) {
	work, err := previous.findUnmergedWorkOn(m.node)
	if err != nil {
		return described, causal.Dot{}, err
	}
	work.view.Release()
	if described, err = m.createStore(ctx, previous.manifest.Name, previous.manifest.Creator); err != nil {
		return described, causal.Dot{}, err
	}
	described.FirstID, described.CarriedTips = previous.manifest.getFirstID(), work.tips
	if carrier, err = m.copyUnmergedWork(ctx, previous, described); err != nil {
		return described, causal.Dot{}, errors.Join(err, m.directory.removeStore(described))
	}
	if described.Carrier = carrier; !previous.manifest.Carrier.IsZero() && work.state.IsUnmerged(previous.manifest.Carrier) {
		described.FirstCarrier = cmp.Or(previous.manifest.FirstCarrier, previous.manifest.Carrier)
	}
	return described, carrier, nil
}

// copyUnmergedWork applies the unmerged work of previous to the new store of next, and returns the commit it made.
func (m *Manager) copyUnmergedWork(ctx context.Context, previous source, next manifest) (causal.Dot, error) {
	options := m.getStoreOptions(next)
	options.TableLocks = nil // the holder of one can be waiting for the reserved branch
	target, err := m.openStore(next, options)
	if err != nil {
		return causal.Dot{}, err
	}
	result, err := previous.mergeInto(ctx, target, history.CommitOptions{Message: "Unmerged changes from before the refresh", AllowsMissingValues: true}, true)
	if err == nil && previous.keepsLocalRows {
		err = target.CopyLocalTables(ctx, previous.store)
	}
	return result.Commit, errors.Join(err, target.RestartArrivalLog(ctx), target.Close())
}

// Delete deletes a branch. Unless discardsUnmerged is set, it refuses one that has unmerged changes.
func (m *Manager) Delete(ctx context.Context, name string, discardsUnmerged bool) error {
	deleted, err := m.reserve(ctx, name)
	if err != nil {
		return err
	}
	defer m.endReservation(deleted)
	// A forced deletion does not open the store, so it also removes a damaged branch.
	if !discardsUnmerged {
		if err := m.checkMerged(ctx, deleted); err != nil {
			return err
		}
	}
	if deleted.abandoned != nil {
		if err := m.revertManifest(deleted); err != nil {
			return fmt.Errorf("deleting branch %s: %w", name, err)
		}
	}
	if err := m.directory.removeManifest(deleted.manifest); err != nil {
		return errors.Join(fmt.Errorf("deleting branch %s: %w", name, err), m.abandonManifestChange(deleted, nil))
	}
	m.setManifest(deleted, deleted.manifest, false)
	return errors.Join(deleted.closeStore(), m.directory.removeStore(deleted.manifest))
}

func (m *Manager) checkMerged(ctx context.Context, reserved *branch) error {
	if err := m.ensureOpen(reserved); err != nil {
		return err
	}
	transaction := m.node.Begin()
	defer transaction.Rollback()
	// Like a refresh, the deletion has no use for the names of scratch objects.
	record, err := reserved.getSource().addUnmergedWork(ctx, transaction, true)
	if err == nil && record != nil {
		return history.NewError(history.ErrRefused,
			"branch %s has unmerged changes; merge it first, or force the deletion to discard them", reserved.manifest.Name)
	}
	return err
}
