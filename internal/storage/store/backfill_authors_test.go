package store_test

import (
	"errors"
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"meshdb/internal/history"
	"meshdb/internal/history/conflict"
	"meshdb/internal/storage/store/storetest"
)

func TestBackfillDoesNotWidenAResolutionByAuthor(t *testing.T) {
	clinic, laptop := newWard(t, "clinic", 4, deferEveryLog), storetest.NewNode(t, "laptop")
	laptop.Pull(clinic)
	laptop.Write(func(w *storetest.Writer) { w.Update("patients", 0, "name", "unsent") })
	for index := range 36 {
		clinic.Write(func(w *storetest.Writer) { w.Update("patients", 0, "name", fmt.Sprint("name ", index)) })
	}
	pullRows(t, laptop, clinic)
	filter := conflict.Filter{AuthorFilter: history.AuthorFilter{Account: "clinic"}}
	listConflicts := func() conflict.Listing {
		view := laptop.AcquireView()
		defer view.Release()
		listing, err := conflict.List(t.Context(), view, filter, history.Page{})
		require.NoError(t, err)
		require.NoError(t, conflict.Viewer{}.RecordListing(view, listing.GetReceipt(view)))
		return listing
	}
	require.Equal(t, 1, listConflicts().UnattributedCount)
	require.NoError(t, laptop.Backfill(t.Context(), readGap(t, laptop, clinic)))
	_, err := conflict.ResolveAll(t.Context(), laptop.Store, filter, conflict.Request{Action: conflict.ActionKeep})
	require.ErrorContains(t, err, "1 match, expected 0")
	require.Equal(t, 1, listConflicts().ConflictCount)
	result, err := conflict.ResolveAll(t.Context(), laptop.Store, filter, conflict.Request{Action: conflict.ActionKeep})
	require.NoError(t, err)
	require.Equal(t, 1, result.ResolvedCount)
}

func TestPendingHistoryDoesNotRefuseAResolutionOfKnownAuthors(t *testing.T) {
	clinic, laptop := newWard(t, "clinic", 4, deferEveryLog), storetest.NewNode(t, "laptop")
	laptop.Pull(clinic)
	laptop.Write(func(w *storetest.Writer) { w.Update("patients", 0, "name", "unsent") })
	for index := range 36 {
		clinic.Write(func(w *storetest.Writer) { w.Update("patients", 0, "name", fmt.Sprint("name ", index)) })
	}
	pullRows(t, laptop, clinic)
	filter, view := conflict.Filter{AuthorFilter: history.AuthorFilter{Account: "laptop"}}, laptop.AcquireView()
	listing, err := conflict.List(t.Context(), view, filter, history.Page{})
	require.NoError(t, errors.Join(err, conflict.Viewer{}.RecordListing(view, listing.GetReceipt(view))))
	view.Release()
	require.NoError(t, laptop.Backfill(t.Context(), readGap(t, laptop, clinic)[:10]))
	result, err := conflict.ResolveAll(t.Context(), laptop.Store, filter, conflict.Request{Action: conflict.ActionKeep})
	require.NoError(t, err)
	require.Equal(t, 1, result.ResolvedCount)
}
