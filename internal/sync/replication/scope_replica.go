package replication

import (
	"context"

	"meshdb/internal/model/causal"
)

// ScopeReplica is what a machine needs for links with a scoped node at either end; scopelink.Replica documents the methods.
// The machine itself calls only IsScoped, GetScopeBase and ListTail.
type ScopeReplica interface {
	IsScoped() bool
	GetScopeBase() *ScopeBase
	ListTail() []causal.Range

	BuildQuery(member string) (ScopeQuery, error)
	StageChunk(member string, chunk []byte) (isComplete bool, err error)
	InstallStaged(ctx context.Context, member string) (ScopeResult, error)

	OpenExport(ctx context.Context, options ScopeExportOptions) (ScopeExport, error)
	RemoveInstalledTransfer(member string, digest causal.Hash)
}

// ScopeResult describes the end of a transfer that has arrived whole.
type ScopeResult struct {
	TransferID uint64
	// Deferral, unless nil, is why the transfer was not wholly installed. A later one can succeed.
	Deferral    error
	CommitCount int64
}

// ScopeExportOptions describes the answer to a ScopeRequest.
type ScopeExportOptions struct {
	Member string
	Query  ScopeQuery
	// Held is the commits that the member has announced and this node holds. It can be newer than Query.
	Held causal.Vector
	// MinCommitCount is the size of the oldest commit set of this node that answers the request.
	MinCommitCount uint64
	// NeedsChanges makes the export nil unless it changes what the member holds.
	NeedsChanges bool
	// AcceptsParts means that the member can install a download of several parts.
	AcceptsParts bool
}

// ScopeExport yields the chunks of one transfer: the rows, and after Seal the sealed copy. One task at a time uses it.
type ScopeExport interface {
	// GetAwaitedCommits returns the commits whose confirmation by another server is worth waiting for before Seal, or nil.
	GetAwaitedCommits() *causal.CommitSet
	// IsEncoding reports whether the rows are incomplete. CountUnreadBytes is then an estimate, and Seal and ReadChunk can wait for them.
	IsEncoding() bool
	// Seal takes the link's rate, which decides the form of the copy.
	Seal(ctx context.Context, bytesPerSecond float64) error
	CountUnreadBytes() int64
	ReadChunk(ctx context.Context) (chunk []byte, isLast bool, err error)
	Close()
}

// EnableScopes lets the machine have links with a scoped node at either end. It precedes the first Connect.
func (m *Machine) EnableScopes(replica ScopeReplica) {
	m.scopes.replica, m.scopes.isScoped = replica, replica.IsScoped()
	m.refresh()
}
