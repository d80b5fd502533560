package store

import (
	"context"
	"errors"
	"time"

	"meshdb/internal/causal"
)

var (
	// ErrDiskFull reports a write that would use the disk space reserved for the storage engine. Nothing
	// was written, and a retry succeeds once there is room.
	ErrDiskFull = errors.New("not enough free disk space")
	// ErrInvalidSnapshot reports a snapshot chunk that is damaged or out of order, or a snapshot that no
	// correct node exports for this one. Nothing was joined.
	ErrInvalidSnapshot = errors.New("invalid snapshot")
)

// MaxSnapshotChunkBytes bounds the length of a chunk.
const MaxSnapshotChunkBytes = 1 << 20

// SnapshotID identifies the chunks of one SnapshotExporter.
type SnapshotID [16]byte

// NeedsStateSync reports whether a peer that holds the commits in peer needs a snapshot: it is empty, or
// it lacks a commit that this node has pruned.
func (s *Store) NeedsStateSync(peer causal.Coverage) bool { panic("unimplemented") }

// SnapshotExporter yields what a peer lacks of one view, as opaque chunks numbered from zero. It holds the
// view until it is closed, and is not safe for concurrent use.
type SnapshotExporter struct{}

// NewSnapshotExporter returns an exporter of the latest view, for any store that holds at least the
// commits in peer. A nil peer exports everything.
func (s *Store) NewSnapshotExporter(peer causal.Coverage) (*SnapshotExporter, error) {
	panic("unimplemented")
}

// GetID returns the ID in every chunk.
func (e *SnapshotExporter) GetID() SnapshotID { panic("unimplemented") }

// GetCoverage returns the commits that the receiver holds after the join, at least.
func (e *SnapshotExporter) GetCoverage() causal.Coverage { panic("unimplemented") }

// ReadChunk returns a chunk, and encodes the following ones in parallel. Reading an index again, as a
// resumed transfer does, returns the same bytes.
func (e *SnapshotExporter) ReadChunk(ctx context.Context, index uint64) (chunk []byte, isLast bool, err error) {
	panic("unimplemented")
}

// Close releases the view.
func (e *SnapshotExporter) Close() { panic("unimplemented") }

// SnapshotProgress describes a staged snapshot.
type SnapshotProgress struct {
	ID SnapshotID
	// ChunkCount is the number of durable chunks, and so the index at which the transfer resumes.
	ChunkCount uint64
	IsComplete bool
}

// StageSnapshotChunk verifies a chunk and stores it durably. The chunks of a snapshot arrive in order; one
// that is already staged is ignored. Staging changes nothing that a view shows.
func (s *Store) StageSnapshotChunk(chunk []byte) (SnapshotProgress, error) { panic("unimplemented") }

// GetSnapshotProgress returns where the transfer of a snapshot resumes, also after a crash.
func (s *Store) GetSnapshotProgress(id SnapshotID) SnapshotProgress { panic("unimplemented") }

// ListStagedSnapshots returns the snapshots that have chunks staged, most recently used first.
func (s *Store) ListStagedSnapshots() []SnapshotProgress { panic("unimplemented") }

// DiscardSnapshot deletes the staged chunks of a snapshot.
func (s *Store) DiscardSnapshot(id SnapshotID) error { panic("unimplemented") }

// JoinResult describes a joined snapshot.
type JoinResult struct {
	CommitCount uint64 // commits added to the commit set, retained or not
	RowCount    int64  // rows and deletion markers received
}

// JoinSnapshot joins a completely staged snapshot into the store and discards its chunks. When it returns
// nil, the result is durable and visible; otherwise, and after a crash, nothing of it is. An empty store
// thus has a commit count of zero until its first copy is complete. Memory is bounded, and small local
// commits do not wait for it.
func (s *Store) JoinSnapshot(ctx context.Context, id SnapshotID) (JoinResult, error) {
	panic("unimplemented")
}

// CollectionResult counts what CollectGarbage removed.
type CollectionResult struct {
	TombstonesCollected int64 `json:"tombstones_collected"`
	CommitsPruned       int64 `json:"commits_pruned"`
}

// CollectGarbage prunes the confirmed commits that arrived at least olderThan ago, drops the history that
// they superseded, turns their tombstones into deletion markers, and returns the disk space. Tables and
// conflicts do not change.
func (s *Store) CollectGarbage(ctx context.Context, olderThan time.Duration) (CollectionResult, error) {
	panic("unimplemented")
}

// RunCollector calls CollectGarbage periodically, and logs its errors, until ctx ends. It must return
// before the store is closed.
func (s *Store) RunCollector(ctx context.Context, retention time.Duration) { panic("unimplemented") }

// Backup writes a copy of the store to a new directory, which Open accepts. Unlike a checkpoint, the copy
// shares no file with the store, and writers do not wait while it is written.
func (s *Store) Backup(ctx context.Context, directory string) error { panic("unimplemented") }
