package store_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"meshdb/internal/commit"
	"meshdb/internal/store"
	"meshdb/internal/store/storetest"
)

func TestCommitThatCouldNotBeDecodedIsRefused(t *testing.T) {
	node := newClinic(t, "clinic")
	oversized := commit.Setting{Key: "large", Value: make([]byte, commit.MaxHeaderBytes)}
	_, err := node.Begin().Commit(t.Context(), store.CommitOptions{Settings: []commit.Setting{oversized}})
	require.ErrorContains(t, err, "above the limit")
	require.NotZero(t, node.Write(func(w *storetest.Writer) { w.Insert("patients", 9, 109, "nine") }))
}
