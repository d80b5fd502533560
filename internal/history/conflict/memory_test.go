package conflict_test

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"meshdb/internal/history"
	"meshdb/internal/history/conflict"
	ht "meshdb/internal/history/historytest"
	"meshdb/internal/storage/store"
	"meshdb/internal/storage/store/storetest"
)

func TestRequestsBeyondTheirMemoryAreRefused(t *testing.T) {
	t.Parallel()
	const firstID, rowCount = 1000, 200
	clinic, laptop := ht.NewClinic(t, func(options *store.Options) { options.MaxRequestBytes = 64 << 10 })
	clinic.ChangeSchema("CREATE TABLE documents (id INT PRIMARY KEY, content TEXT)")
	for id := firstID; id < firstID+rowCount; id++ {
		ht.Insert(clinic, "documents", id, strings.Repeat("x", 1000))
	}
	ht.Sync(t, clinic, laptop)
	var edit string
	for _, node := range []*storetest.Node{laptop, clinic} {
		edit = node.Write(func(w *storetest.Writer) {
			for id := firstID; id < firstID+rowCount; id++ {
				w.Update("documents", id, "content", node.GetOptions().Node)
			}
		}).String()
	}
	ht.Sync(t, clinic, laptop)
	before, view := clinic.GetDigest(), clinic.AcquireView()
	defer view.Release()

	for name, request := range map[string]func(history.Page) error{
		"conflicts": func(page history.Page) error {
			_, err := conflict.List(ctx, view, conflict.Filter{}, page)
			return err
		},
		"show": func(page history.Page) error {
			_, err := history.ShowCommit(ctx, view, edit, history.ChangeFilter{Page: page})
			return err
		},
		"log": func(page history.Page) error {
			_, err := history.ListCommits(ctx, view, history.LogFilter{Limit: page.Limit})
			return err
		},
	} {
		require.ErrorContains(t, request(history.Page{}), "memory limit", name)
		require.NoError(t, request(history.Page{Limit: 5}), name)
	}
	_, err := conflict.ResolveAll(ctx, clinic.Store, conflict.Filter{}, conflict.Request{Action: conflict.ActionKeep})
	require.ErrorIs(t, err, history.ErrRefused)
	require.ErrorContains(t, err, "memory limit")
	_, err = history.Revert(ctx, clinic.Store, []string{edit}, history.CommitOptions{DryRun: true})
	require.ErrorIs(t, err, store.ErrTransactionTooLarge)
	require.Equal(t, before, clinic.GetDigest())
}
