package replication

import (
	"testing"

	"github.com/stretchr/testify/require"

	"meshdb/internal/model/causal"
	"meshdb/internal/sync/snapshot"
)

// A clone made during a state sync has the member name and the staged chunks of the original, which still waits.
func TestStateSyncStartsOverWhenACloneResumesItsExport(t *testing.T) {
	machine, empty := &Machine{}, peerSet{common: causal.NewMemoryGraph().NewSet(nil)}
	originalLink := &Link{machine: machine, peerSet: empty, options: LinkOptions{Member: "laptop"}}
	cloneLink := &Link{machine: machine, peerSet: empty, options: LinkOptions{Member: "laptop"}}
	original := &snapshotSource{request: &SnapshotRequest{ID: 1}}
	require.True(t, original.prepare(originalLink))
	original.nextIndex = 3
	original.finishReading()

	staged := []snapshot.Progress{{ID: original.export.id, ChunkCount: 2}}
	clone := &snapshotSource{request: &SnapshotRequest{ID: 1, Staged: staged}}
	require.True(t, clone.prepare(cloneLink))
	require.Same(t, original.export, clone.export)
	clone.finishReading()

	require.True(t, original.prepare(originalLink))
	require.NotSame(t, original.export, clone.export)
	require.Zero(t, original.nextIndex)
	require.True(t, clone.prepare(cloneLink))
	require.EqualValues(t, 2, clone.nextIndex)
}
