package branch

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"time"

	"meshdb/internal/history"
	"meshdb/internal/storage/damage"
	"meshdb/internal/storage/store"
)

const (
	// maxIdleBranchCount bounds the stores that stay open without a handle, each with a memtable and a cache.
	maxIdleBranchCount = 4
	// maxCacheBytes bounds the block cache of each open branch.
	maxCacheBytes = 16 << 20
	// From minSharedCacheBytes on, branches use the node's cache instead. Their memtables could fill a smaller one.
	minSharedCacheBytes = 256 << 20
	// defaultHandleTimeout outlasts ordinary statements. A transaction left open must not block a request permanently.
	defaultHandleTimeout = 5 * time.Second
)

// Handle keeps a branch's store open. Hold one for a statement or a transaction, not for a connection.
type Handle struct {
	source  source
	release func()
}

// GetStore returns the branch's store, which is valid until Release. The caller must not close it.
func (h *Handle) GetStore() *store.Store { return h.source.store }

// WasRefreshed reports whether the branch has received commits of the node since its creation.
func (h *Handle) WasRefreshed() bool { return h.source.manifest.FirstID != "" }

// Release ends the use of the branch. The caller has released the store's views and transactions. Later
// calls do nothing.
func (h *Handle) Release() { h.release() }

// Acquire opens a branch, or returns history.ErrNotFound. The handle must be released.
func (m *Manager) Acquire(name string) (*Handle, error) {
	m.refreshIfBaseReturned(name)
	m.mutex.Lock()
	defer m.mutex.Unlock()
	acquired, err := m.waitForBranchLocked(context.Background(), name, func(*branch) bool { return true })
	if err != nil {
		return nil, err
	}
	if acquired.store == nil {
		acquired.isReserved = true
		m.mutex.Unlock()
		err = m.ensureOpen(acquired)
		m.mutex.Lock()
		acquired.isReserved = false
		m.changed.Broadcast()
		if err != nil {
			return nil, err
		}
	}
	acquired.handleCount++
	return &Handle{acquired.getSource(), sync.OnceFunc(func() { m.releaseHandle(acquired) })}, nil
}

// waitForBranchLocked waits until the named branch is not reserved and isReady is true for it. It takes the
// branch off the idle list.
func (m *Manager) waitForBranchLocked(ctx context.Context, name string, isReady func(*branch) bool) (*branch, error) {
	defer context.AfterFunc(ctx, func() {
		m.mutex.Lock()
		defer m.mutex.Unlock()
		m.changed.Broadcast()
	})()
	for ; ctx.Err() == nil; m.changed.Wait() {
		switch found := m.branches[strings.ToLower(name)]; {
		case m.isClosed:
			return nil, store.ErrClosed
		case found == nil:
			return nil, history.NewError(history.ErrNotFound, "unknown branch %.80q", name)
		case !found.isReserved && isReady(found):
			m.idle = slices.DeleteFunc(m.idle, func(idle *branch) bool { return idle == found })
			return found, nil
		}
	}
	return nil, context.Cause(ctx)
}

func (m *Manager) releaseHandle(released *branch) {
	m.mutex.Lock()
	released.handleCount--
	m.updateIdleAndUnlock(released)
}

// updateIdleAndUnlock accounts for a branch that has lost a user, and closes the store of the least recently
// used one if too many are idle.
func (m *Manager) updateIdleAndUnlock(released *branch) {
	m.changed.Broadcast()
	if released.handleCount == 0 && released.store != nil {
		m.idle = append(m.idle, released)
	}
	if len(m.idle) <= maxIdleBranchCount || m.isClosed {
		m.mutex.Unlock()
		return
	}
	evicted := m.idle[0]
	m.idle, evicted.isReserved = m.idle[1:], true
	m.mutex.Unlock()
	if err := evicted.closeStore(); err != nil {
		m.node.GetOptions().Logger.Error("closing a branch failed", "branch", evicted.manifest.Name, "error", err)
	}
	m.endReservation(evicted)
}

// reserve returns the named branch for exclusive use, until endReservation. New handles are not held back
// while it waits, because a session that has one may need another.
func (m *Manager) reserve(ctx context.Context, name string) (*branch, error) {
	ctx, cancel := context.WithTimeoutCause(ctx, m.handleTimeout,
		history.NewError(history.ErrRefused, "branch %s is in use by a running statement or an open transaction; end it and try again", name))
	defer cancel()
	m.mutex.Lock()
	defer m.mutex.Unlock()
	reserved, err := m.waitForBranchLocked(ctx, name, func(found *branch) bool { return found.handleCount == 0 })
	if err == nil {
		reserved.isReserved = true
	}
	return reserved, err
}

// reserveName reserves a branch that does not exist yet.
func (m *Manager) reserveName(name string) (*branch, error) {
	if err := validateName(name); err != nil {
		return nil, err
	}
	m.mutex.Lock()
	defer m.mutex.Unlock()
	key := strings.ToLower(name)
	if m.isClosed {
		return nil, store.ErrClosed
	} else if existing := m.branches[key]; existing != nil {
		return nil, history.NewError(history.ErrRefused, "branch %s already exists", existing.manifest.Name)
	}
	m.branches[key] = &branch{manifest: manifest{Name: name}, isReserved: true}
	return m.branches[key], nil
}

func (m *Manager) setManifest(reserved *branch, described manifest, exists bool) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.guardsByID.Delete(reserved.manifest.ID)
	reserved.manifest, reserved.exists = described, exists
	m.generation.Add(1)
}

func (m *Manager) endReservation(reserved *branch) {
	m.mutex.Lock()
	if reserved.isReserved = false; !reserved.exists {
		delete(m.branches, strings.ToLower(reserved.manifest.Name))
	}
	m.updateIdleAndUnlock(reserved)
}

func (m *Manager) ensureOpen(reserved *branch) (err error) {
	if err := m.revertManifest(reserved); err != nil {
		return fmt.Errorf("branch %s is closed until its manifest can be written: %w", reserved.manifest.Name, err)
	}
	if reserved.store == nil {
		reserved.store, err = m.openStore(reserved.manifest, m.getStoreOptions(reserved.manifest))
	}
	return err
}

// abandonManifestChange follows a failed replacement or removal of a branch's manifest, which can have taken effect. A start would then remove
// the branch's store, so that stays closed until revertManifest has succeeded. replacement is nil after a removal.
func (m *Manager) abandonManifestChange(reserved *branch, replacement *manifest) error {
	reserved.needsManifestRevert, reserved.abandoned = true, replacement
	return errors.Join(reserved.closeStore(), m.revertManifest(reserved))
}

// revertManifest durably undoes the change of abandonManifestChange, if there is one.
func (m *Manager) revertManifest(reserved *branch) error {
	if !reserved.needsManifestRevert || reserved.manifest.isUnreadable {
		return nil
	}
	if err := m.directory.writeManifest(reserved.manifest); err != nil {
		return err
	}
	// Its copy of the manifest would restore the branch after a deletion.
	if reserved.abandoned != nil {
		if err := m.directory.removeStore(*reserved.abandoned); err != nil {
			return err
		}
	}
	reserved.needsManifestRevert, reserved.abandoned = false, nil
	return nil
}

// getStoreOptions gives a branch's store the node name "NODE@BRANCH". No member's name has that form, so it
// tells the branch's own commits from those of its base.
func (m *Manager) getStoreOptions(described manifest) store.Options {
	options := m.node.GetOptions()
	options.Directory, options.Node = m.directory.getStorePath(described), described.getWriterName(options.Node)
	options.TimelineOwner = m.node
	if options.CacheBytes >= minSharedCacheBytes {
		options.CacheOwner = m.node
	}
	options.BranchName, options.CacheBytes, options.BeforeInstall = described.Name, min(options.CacheBytes, maxCacheBytes), nil
	return options
}

// openStore refuses a store that has lost commits, which no peer can give back to a branch.
func (m *Manager) openStore(described manifest, options store.Options) (opened *store.Store, err error) {
	// Open would create an empty store in place of a missing one.
	if finding, isMissing := m.directory.findMissingStore(described); isMissing {
		err = finding
	} else if opened, err = store.Open(options); err == nil {
		opened.GetDisk().ForwardStalls(m.node.GetDisk())
		m.findingsByID.Store(described.ID, opened.GetDamage().ListFindings)
		m.guardsByID.Store(described.ID, opened.GetDisk())
		finding, isRolledBack := opened.GetDamage().Find(damage.EffectRolledBack)
		if !isRolledBack {
			m.saveOpenFailure(described, nil)
			return opened, nil
		}
		err = errors.Join(finding, opened.Close())
	}
	if finding, isDamaged := errors.AsType[damage.Finding](err); isDamaged {
		m.findingsByID.Store(described.ID, func() []damage.Finding { return []damage.Finding{finding} })
		m.saveOpenFailure(described, history.EncodeJSON(finding))
	}
	return nil, fmt.Errorf("opening branch %s: %w", described.Name, err)
}

func (b *branch) getSource() source { return source{manifest: b.manifest, store: b.store} }

func (b *branch) closeStore() (err error) {
	if b.store != nil {
		err, b.store = b.store.Close(), nil
	}
	return err
}
