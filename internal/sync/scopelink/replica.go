// Package scopelink is what a store needs to sync with a scoped node, or as one: the signed definitions of the scopes, the
// allow-list of settings, the files of resumable transfers, and sealed copies. Package scopesync selects and installs the rows,
// and a replication.Machine or a bundle carries the transfers.
//
// Invariants:
//   - Each commit of a scoped node's base was confirmed to its sender by another server, or is in a sealed copy that the node stored
//     in the same atomic write as the base. A cluster with one server seals nothing.
//   - A scoped node receives the commits of other scopes only encrypted to a key that it cannot unwrap.
//   - Transfer files are never synced. A checksum decides whether one is used.
package scopelink

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"

	"meshdb/internal/model/causal"
	"meshdb/internal/storage/store"
	"meshdb/internal/sync/accounts"
	"meshdb/internal/sync/localstate"
	"meshdb/internal/sync/membership"
	"meshdb/internal/sync/replication"
	"meshdb/internal/sync/scopesync"
	"meshdb/internal/sync/statesync"
	"meshdb/internal/sync/transferfile"
)

// Options has the parts of a node that a Replica uses.
type Options struct {
	Store     *store.Store
	Snapshots *statesync.Replica
	Members   *membership.Registry
	Accounts  *accounts.Registry
	Authority *Authority
	Servers   Servers
}

// Servers is a full node's access to the other servers.
type Servers interface {
	// GetReplicated returns the commits that another server has confirmed, or nil if the cluster has none.
	GetReplicated() (*causal.CommitSet, error)
	// IsIsolated reports whether there are other servers, and no link to any.
	IsIsolated() bool
	// RequestKey asks the connected full nodes for Replica.UnwrapKey.
	RequestKey(ctx context.Context, envelope []byte) ([]byte, error)
}

// Replica implements replication.ScopeReplica. It is safe for concurrent use.
type Replica struct {
	Options
	exporter   *scopesync.Exporter
	files      transferfile.Directory
	settings   settingsCache
	sealer     sealer
	staging    staging
	rowForms   rowFormCache
	fetchMutex sync.Mutex

	// installMutex makes the base of a scoped node and its receipt appear to change together.
	installMutex   sync.RWMutex
	receipt        atomic.Pointer[receipt]
	base           atomic.Pointer[replication.ScopeBase]
	needsWholeCopy atomic.Bool
}

// OpenReplica returns the replica of a full or scoped node. It must be closed before the store.
func OpenReplica(options Options) (*Replica, error) {
	stored := new(receipt)
	if err := localstate.Load(options.Store, receiptKey, stored); err != nil {
		return nil, err
	}
	r := &Replica{Options: options, files: transferfile.Directory{Store: options.Store}}
	r.receipt.Store(stored)
	r.exporter = scopesync.OpenExporter(options.Store, options.Authority.GetScopeDefinitions)
	return r, nil
}

// Close releases the replica.
func (r *Replica) Close() {
	r.staging.stopEarlyInstall()
	r.exporter.Close()
}

// IsScoped reports whether this node is scoped.
func (r *Replica) IsScoped() bool { return r.Members.GetIdentity().IsScoped() }

// GetScopeBase returns the base of a scoped node. The pointer is the same until that changes.
func (r *Replica) GetScopeBase() *replication.ScopeBase {
	last, view := r.receipt.Load(), r.Store.AcquireView() // the receipt must not be of a later base
	defer view.Release()
	base := &replication.ScopeBase{HasSealedCopies: last.hasCopies(), Source: last.Source, EarlierCursors: last.EarlierCursors, HasTailOfFormerScope: view.HasTailOfFormerScope()}
	if state := view.GetScope(); state != nil {
		base.Scope, base.Heads, base.CommitCount, base.Digest, base.Cursor = state.Name, state.Heads, state.CommitCount, state.Digest, state.Cursor
	}
	previous := r.base.Load()
	if previous != nil && previous.Digest == base.Digest && previous.Cursor == base.Cursor && slices.Equal(previous.EarlierCursors, base.EarlierCursors) &&
		previous.HasSealedCopies == base.HasSealedCopies && previous.Source == base.Source && previous.HasTailOfFormerScope == base.HasTailOfFormerScope {
		return previous
	}
	r.base.Store(base)
	return base
}

// GetBaseVector returns the part of the graph that is in the base of a scoped node, which has one.
func (r *Replica) GetBaseVector() causal.Vector {
	view := r.Store.AcquireView()
	defer view.Release()
	return view.GetScope().Vector
}

// ListTail returns the commits of a scoped node that its base lacks.
func (r *Replica) ListTail() []causal.Range {
	view := r.Store.AcquireView()
	defer view.Release()
	return view.ListTail()
}
