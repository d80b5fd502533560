package storetest

import (
	"context"

	"github.com/stretchr/testify/require"

	"meshdb/internal/model/causal"
	"meshdb/internal/storage/store"
	"meshdb/internal/sync/snapshot"
)

// CollectAll collects all garbage that is eligible, whatever its age.
func (n *Node) CollectAll() store.CollectionResult {
	n.t.Helper()
	result, err := n.CollectGarbage(context.Background(), 0)
	require.NoError(n.t, err)
	return result
}

// GetTotalCounts returns the sizes of all tables together.
func (n *Node) GetTotalCounts() store.TableCounts {
	view := n.AcquireView()
	defer view.Release()
	return view.GetTotalCounts()
}

// ExportSnapshot returns the chunks of a snapshot for a peer that holds coverage.
func (n *Node) ExportSnapshot(coverage causal.Coverage) [][]byte {
	n.t.Helper()
	return n.ExportRequested(snapshot.Request{Base: coverage})
}

// ExportRequested returns the chunks of the snapshot that answers request.
func (n *Node) ExportRequested(request snapshot.Request) [][]byte {
	n.t.Helper()
	exporter, err := n.NewSnapshotExporter(request)
	require.NoError(n.t, err)
	defer exporter.Close()
	return n.ReadChunks(exporter)
}

// ReadChunks returns all chunks of one of the node's exporters.
func (n *Node) ReadChunks(exporter snapshot.Exporter) (chunks [][]byte) {
	n.t.Helper()
	for isLast := false; !isLast; {
		var chunk []byte
		var err error
		chunk, isLast, err = exporter.ReadChunk(context.Background(), uint64(len(chunks)))
		require.NoError(n.t, err)
		chunks = append(chunks, chunk)
	}
	return chunks
}

// StageSnapshot stages chunks, and returns their snapshot's ID.
func (n *Node) StageSnapshot(chunks [][]byte) (id snapshot.ID) {
	n.t.Helper()
	for _, chunk := range chunks {
		progress, err := n.StageSnapshotChunk(chunk)
		require.NoError(n.t, err)
		id = progress.ID
	}
	return id
}

// PullSnapshot is Pull by state sync.
func (n *Node) PullSnapshot(source *Node) snapshot.JoinResult {
	n.t.Helper()
	result, err := n.ApplySnapshot(context.Background(), n.StageSnapshot(source.ExportSnapshot(n.GetCoverage())))
	require.NoError(n.t, err)
	require.NoError(n.t, n.Confirm(source.GetCoverage()))
	require.NoError(n.t, source.Confirm(n.GetCoverage()))
	return result
}

// CatchUp is Pull or PullSnapshot, whichever source would choose.
func (n *Node) CatchUp(source *Node) {
	n.t.Helper()
	if source.NeedsStateSync(n.GetCoverage()) {
		n.PullSnapshot(source)
	} else {
		n.Pull(source)
	}
}
