package snapshot

import (
	"context"
	"errors"

	"meshdb/internal/model/causal"
	"meshdb/internal/model/commit"
)

// ErrInvalid reports a snapshot chunk that is damaged or out of order, or a snapshot that no
// correct node exports for this one. Nothing was joined.
var ErrInvalid = errors.New("invalid snapshot")

// Progress describes a staged snapshot.
type Progress struct {
	ID ID
	// ChunkCount is the number of durable chunks, and so the index at which the transfer resumes.
	ChunkCount uint64
	IsComplete bool
}

// JoinResult describes a joined snapshot.
type JoinResult struct {
	CommitCount uint64 // commits added to the commit set, retained or not
	RowCount    int64  // rows and deletion markers received
}

// Request describes the snapshot that a receiver needs.
type Request struct {
	// Base is commits that the receiver holds. A nil Base requests everything.
	Base causal.Set
	// CanBackfill means that the receiver can request commits after the join, as it can over a link.
	CanBackfill bool
	// WaitsForHistory keeps the history records in the rows, if the sender has them.
	WaitsForHistory bool
	// NeedsFullKeys is set after ErrKeyMismatch. Without CanBackfill it is implied.
	NeedsFullKeys bool
	// OmitsCommits sends the commits outside Base as pruned. The receiver gets the rows that IsRowOmitted, if not nil, selects by another way.
	OmitsCommits bool
	IsRowOmitted func(table commit.TableID, key []byte) bool
	// Parts lists parts of an interrupted transfer, oldest first, each a direct or indirect continuation of the one before.
	// They need CanBackfill.
	Parts []Part
}

// Exporter yields the chunks of one snapshot; statesync.Exporter documents its methods.
type Exporter interface {
	GetID() ID
	GetCoverage() *causal.CommitSet
	ChunkSource
}

// ChunkSource is the part of an Exporter that reads the chunks.
type ChunkSource interface {
	ReadChunk(ctx context.Context, index uint64) (chunk []byte, isLast bool, err error)
	Close()
}
