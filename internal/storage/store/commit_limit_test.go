package store_test

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"

	"meshdb/internal/model/causal"
	"meshdb/internal/model/commit"
	"meshdb/internal/storage/derive"
	"meshdb/internal/storage/store"
	"meshdb/internal/storage/store/storetest"
)

func TestCommitThatCouldNotBeDecodedIsRefused(t *testing.T) {
	node := newClinic(t, "clinic")
	oversized := commit.Setting{Key: "large", Value: make([]byte, commit.MaxHeaderBytes)}
	_, err := node.Begin().Commit(t.Context(), store.CommitOptions{Settings: []commit.Setting{oversized}})
	require.ErrorContains(t, err, "above the limit")
	require.NotZero(t, node.Write(func(w *storetest.Writer) { w.Insert("patients", 9, 109, "nine") }))
}

func TestCanceledCommitCommitsNothing(t *testing.T) {
	node := newClinic(t, "clinic")
	before := node.GetCoverage()
	canceled, cancel := context.WithCancel(t.Context())
	cancel()
	_, err := node.Begin().Commit(canceled, store.CommitOptions{Settings: []commit.Setting{{Key: "key", Value: []byte{1}}}})
	require.ErrorIs(t, err, context.Canceled)
	require.Equal(t, before, node.GetCoverage())
}

func TestPeerCannotExhaustTheClock(t *testing.T) {
	node := newClinic(t, "clinic")
	applyClock := func(epoch causal.Epoch, clock causal.Clock) error {
		offered := commit.Commit{Header: commit.Header{
			Dot: causal.Dot{Epoch: epoch, Sequence: 1}, Node: "peer", Clock: clock, Settings: []commit.Setting{{Key: "key", Value: []byte{1}}},
		}}
		offered.Seal(causal.Hash{}, commit.HashBody(nil))
		_, err := node.Apply(t.Context(), []commit.Batch{{Commits: []commit.Commit{offered}}})
		return err
	}
	require.ErrorIs(t, applyClock(1, causal.MaxClock), derive.ErrInvalidCommit)

	view := node.AcquireView()
	highest := causal.GetClockLimit(view.GetCommitCount() + 1)
	view.Release()
	require.NoError(t, applyClock(2, highest))
	for id := 10; id < 13; id++ {
		node.Write(func(w *storetest.Writer) { w.Insert("patients", id, 100+id, "later") })
	}
	storetest.Sync(node, storetest.NewNode(t, "laptop"))
}
