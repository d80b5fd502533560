package store_test

import (
	"context"
	"crypto/rand"
	"testing"

	"github.com/stretchr/testify/require"

	"meshdb/internal/model/causal"
	"meshdb/internal/model/commit"
	"meshdb/internal/storage/store/storetest"
)

// Three entries exceed the cache of decoded entries, so the reads hit it, miss it and evict from it.
func TestPartsOfEntriesAreReadRepeatedly(t *testing.T) {
	const entryCount, commitsPerEntry = 3, 10
	clinic, laptop := newClinicAndLaptop(t)
	var written []causal.Dot
	for range entryCount {
		for range commitsPerEntry {
			written = append(written, writePatients(laptop, 50))
		}
		clinic.Pull(laptop)
	}
	view := clinic.AcquireView()
	defer view.Release()
	for _, bounds := range [][2]int{{1, 8}, {3, 5}, {0, 12}, {9, 21}, {15, 29}, {2, 2}, {22, 23}} {
		ranges := []causal.Range{{Epoch: written[0].Epoch, First: written[bounds[0]].Sequence, Last: written[bounds[1]].Sequence}}
		var actual []commit.Commit
		require.NoError(t, view.ReadSegments(ranges, func(segment *commit.Segment) error {
			commits, err := segment.Decode()
			actual = append(actual, commits...)
			return err
		}))
		expected, err := view.ReadCommits(context.Background(), ranges)
		require.NoError(t, err)
		require.Len(t, actual, bounds[1]-bounds[0]+1)
		require.Equal(t, expected, actual)
	}
}

func TestRequestsForTheSameCommitsShareOneEncoding(t *testing.T) {
	clinic, _ := newClinicAndLaptop(t)
	var written []causal.Dot
	for range 4 {
		written = append(written, writePatients(clinic, 300))
	}
	view := clinic.AcquireView()
	defer view.Release()
	readSegment := func(first, last int) (read *commit.Segment) {
		expected := []causal.Range{{Epoch: written[0].Epoch, First: written[first].Sequence, Last: written[last].Sequence}}
		require.NoError(t, view.ReadSegments(expected, func(segment *commit.Segment) error { read = segment; return nil }))
		actual, err := commit.DecodeRanges(read.Headers)
		require.NoError(t, err)
		require.Equal(t, expected, actual)
		return read
	}
	for _, bounds := range [][2]int{{0, 3}, {1, 3}, {0, 2}} {
		require.Same(t, readSegment(bounds[0], bounds[1]), readSegment(bounds[0], bounds[1]))
	}
}

// The log is one entry of 20 commits, and then 22 entries of one.
func TestRequestsThatDifferAtTheirEndsShareTheRest(t *testing.T) {
	t.Parallel()
	clinic, laptop := newClinicAndLaptop(t)
	var written []causal.Dot
	for index := range 42 {
		written = append(written, writePatients(laptop, 256))
		if index >= 19 {
			clinic.Pull(laptop)
		}
	}
	view := clinic.AcquireView()
	defer view.Release()
	readSegments := func(first, last int) (segments []*commit.Segment) {
		var actual []causal.Dot
		ranges := []causal.Range{{Epoch: written[0].Epoch, First: written[first].Sequence, Last: written[last].Sequence}}
		require.NoError(t, view.ReadSegments(ranges, func(segment *commit.Segment) error {
			commits, err := segment.Decode()
			for _, decoded := range commits {
				actual = append(actual, decoded.Dot)
			}
			segments = append(segments, segment)
			return err
		}))
		require.Equal(t, written[first:last+1], actual)
		require.Len(t, segments, 4)
		return segments
	}
	longer, shorter := readSegments(1, 41), readSegments(2, 40)
	require.Same(t, longer[1], shorter[1])
	require.Same(t, longer[2], shorter[2])
}

func TestSegmentsEndWherePeersDeparted(t *testing.T) {
	t.Parallel()
	clinic, _ := newClinicAndLaptop(t)
	var written []causal.Dot
	for range 40 {
		written = append(written, writePatients(clinic, 500))
	}
	for member, index := range map[string]int{"first": 1, "last": 3} {
		clinic.RecordPeerDisconnect(member, causal.Vector{written[index]})
	}
	require.NoError(t, clinic.SealLog(t.Context(), 0))
	view := clinic.AcquireView()
	defer view.Release()
	block, err := view.FindLogBlock(written[4])
	require.NoError(t, err)
	ranges, err := block.GetRanges()
	require.NoError(t, err)
	require.Equal(t, []causal.Range{{Epoch: written[4].Epoch, First: written[4].Sequence, Last: written[36].Sequence}}, ranges)
	commits, err := view.ReadCommits(t.Context(), []causal.Range{{Epoch: written[0].Epoch, First: written[0].Sequence, Last: written[39].Sequence}})
	require.NoError(t, err)
	require.Len(t, commits, len(written))
}

func writePatients(node *storetest.Node, rowCount int) causal.Dot {
	return node.Write(func(w *storetest.Writer) {
		for row := range rowCount {
			w.Insert("patients", 10+row, nil, rand.Text())
		}
	})
}
