// Package branch manages a node's branches: private, durable, writable copies of its store. Its errors
// have the classes of package history.
package branch

import (
	"context"
	"time"

	"meshdb/internal/causal"
	"meshdb/internal/history"
	"meshdb/internal/store"
)

// Manager owns the branches in one directory. It is safe for concurrent use.
type Manager struct{}

// Info describes a branch.
type Info struct {
	Name string `json:"name"`
	// BaseTime and Base are the time and the node's heads when the branch was created or last refreshed.
	BaseTime time.Time    `json:"base_time"`
	Base     []causal.Dot `json:"base"`
	// UnmergedCommitCount counts the branch's commits since its last merge.
	UnmergedCommitCount int `json:"unmerged_commit_count"`
}

// OpenManager opens or creates directory, on the file system of node, and removes what a crash left in it.
func OpenManager(node *store.Store, directory string) (*Manager, error) { panic("unimplemented") }

// Close closes the open branches. It waits for every Handle to be released, and precedes closing the node.
func (m *Manager) Close() error { panic("unimplemented") }

// Create creates a branch of the node's current state. Names are compared without case.
func (m *Manager) Create(ctx context.Context, name string) (Info, error) { panic("unimplemented") }

// ListNames returns the sorted names of the branches without opening any.
func (m *Manager) ListNames() []string { panic("unimplemented") }

// List describes the branches, sorted by name.
func (m *Manager) List() ([]Info, error) { panic("unimplemented") }

// Handle keeps a branch's store open. Hold one for a statement or a transaction, not for a connection.
type Handle struct{}

// Acquire opens a branch, or returns history.ErrNotFound. The handle must be released.
func (m *Manager) Acquire(name string) (*Handle, error) { panic("unimplemented") }

// GetStore returns the branch's store, which is valid until Release. The caller must not close it.
func (h *Handle) GetStore() *store.Store { panic("unimplemented") }

// Release ends the use of the branch. The caller has released the store's views and transactions.
func (h *Handle) Release() { panic("unimplemented") }

// Refresh brings the node's current state to a branch.
func (m *Manager) Refresh(ctx context.Context, name string) (Info, error) { panic("unimplemented") }

// Diff returns the branch's net changes since its last merge.
func (m *Manager) Diff(ctx context.Context, name string, filter history.ChangeFilter) (history.Changes, error) {
	panic("unimplemented")
}

// Merge applies the branch's net changes since its last merge to the node, as one commit. If there are
// none, the result has no Commit.
func (m *Manager) Merge(ctx context.Context, name string, options history.CommitOptions) (history.CommitResult, error) {
	panic("unimplemented")
}

// Delete deletes a branch. Unless discardsUnmerged is set, it refuses one that has unmerged changes.
func (m *Manager) Delete(ctx context.Context, name string, discardsUnmerged bool) error {
	panic("unimplemented")
}
