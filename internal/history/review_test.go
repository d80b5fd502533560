package history_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"meshdb/internal/history"
	ht "meshdb/internal/history/historytest"
	"meshdb/internal/model/causal"
	"meshdb/internal/model/value"
	"meshdb/internal/storage/store"
	"meshdb/internal/storage/store/storetest"
)

func describeReviewList(list history.ReviewList) (rows []string) {
	for _, row := range list.DependentRows {
		rows = append(rows, row.String()+" of "+row.Parent.String())
	}
	return rows
}

func getReview(t *testing.T, node *storetest.Node, id causal.Dot, page history.Page) history.Review {
	review, err := history.GetReview(ctx, ht.AcquireView(t, node), id.String(), page)
	require.NoError(t, err)
	return review
}

func TestReviewListFollowsWhatAuthorsHadSeen(t *testing.T) {
	// With many later commits the rows are found through the index, and otherwise through the log.
	for _, laterCommitCount := range []int{0, 100} {
		t.Run(fmt.Sprint(laterCommitCount), func(t *testing.T) {
			clinic, laptop := ht.NewClinic(t)
			mistake := clinic.Write(func(w *storetest.Writer) {
				w.Update("visits", 20, "patient", 1)
				w.Remove("patients", 2)
			})
			ht.Insert(laptop, "visits", 29, 1, "concurrent with the mistake")
			ht.Sync(t, clinic, laptop)
			ht.Insert(clinic, "visits", 30, 1, "before the revert")
			ht.Insert(laptop, "visits", 31, 1, "offline")
			for index := range laterCommitCount {
				ht.Update(clinic, "visits", 10, "note", fmt.Sprint(index))
			}
			revert := ht.Revert(t, clinic, mistake)
			require.Equal(t, []string{"visits [30] of patients [1]"}, describeReviewList(revert.ReviewList))

			ht.Insert(laptop, "prescriptions", 200, 20, "codeine", 30)
			ht.Insert(clinic, "visits", 32, 1, "after the revert")
			ht.Sync(t, clinic, laptop)
			ht.Insert(laptop, "visits", 33, 2, "after the sync")
			expected := []string{"prescriptions [200] of visits [20]", "visits [30] of patients [1]", "visits [31] of patients [1]"}
			require.Equal(t, expected, describeReviewList(getReview(t, laptop, revert.Commit, history.Page{}).ReviewList))
			page := getReview(t, clinic, mistake, history.Page{Offset: 1, Limit: 1})
			require.Equal(t, expected[1:2], describeReviewList(page.ReviewList))
			require.Equal(t, []any{revert.Commit, 3}, []any{page.Commit, page.DependentRowCount})

			ht.Update(clinic, "visits", 31, "patient", 2)
			require.Equal(t, expected[:2], describeReviewList(getReview(t, clinic, mistake, history.Page{}).ReviewList))
		})
	}
}

func TestReviewListCoversReferencesInKeysAndToUniqueColumns(t *testing.T) {
	clinic, _ := ht.NewClinic(t)
	unreverted := ht.Insert(clinic, "invoices", 1, "B", 10, 0)
	mistake := clinic.Write(func(w *storetest.Writer) {
		w.Remove("tags", []any{1, "Asthma"})
		w.Insert("tags", 2, "Asthma")
		w.Update("invoices", 1, "record", "A")
	})
	ht.Insert(clinic, "visits", 30, 2, "newer")
	ht.Insert(clinic, "invoices", 2, "A", 10, 0)
	require.Equal(t, []string{"invoices [2] of patients [1]", "visits [30] of patients [2]"},
		describeReviewList(ht.Revert(t, clinic, mistake).ReviewList))
	_, err := history.GetReview(ctx, ht.AcquireView(t, clinic), unreverted.String(), history.Page{})
	require.ErrorIs(t, err, history.ErrNotFound)
}

func mergePatients(node *storetest.Node) causal.Dot {
	return node.Write(func(w *storetest.Writer) {
		w.Update("visits", 20, "patient", 1)
		w.Remove("patients", 2)
	})
}

func TestReviewListCoversTransactionsThatWereOpenDuringTheRevert(t *testing.T) {
	for _, maxGroupedRowCount := range []int{0, 1} {
		clinic, _ := ht.NewClinic(t, func(options *store.Options) { options.MaxGroupedRowCount = maxGroupedRowCount })
		mistake, writer := mergePatients(clinic), clinic.BeginWriter()
		writer.Insert("visits", 30, 1, "open")
		writer.Insert("visits", 31, 1, "open")
		ht.Revert(t, clinic, mistake)
		_, err := writer.Commit(ctx, store.CommitOptions{})
		require.NoError(t, err)
		ht.Insert(clinic, "visits", 32, 1, "after the revert")
		require.Equal(t, []string{"visits [30] of patients [1]", "visits [31] of patients [1]"},
			describeReviewList(getReview(t, clinic, mistake, history.Page{}).ReviewList))
	}
}

func TestReviewListCoversRowsAfterAStateSync(t *testing.T) {
	clinic, laptop := ht.NewClinic(t)
	mistake := mergePatients(laptop)
	ht.Sync(t, clinic, laptop)
	ht.Insert(clinic, "visits", 30, 1, "pruned")
	require.NoError(t, clinic.Confirm(clinic.GetCoverage()))
	clinic.CollectAll()
	ht.Insert(clinic, "visits", 31, 1, "retained")
	laptop.PullSnapshot(clinic)
	expected := []string{"visits [30] of patients [1]", "visits [31] of patients [1]"}
	require.Equal(t, expected, describeReviewList(ht.Revert(t, laptop, mistake).ReviewList))
	require.Equal(t, expected, describeReviewList(getReview(t, laptop, mistake, history.Page{}).ReviewList))
}

func TestRevertResultListsTheDependentsThatItRestores(t *testing.T) {
	clinic, _ := ht.NewClinic(t)
	mistake := mergePatients(clinic)
	ht.Insert(clinic, "visits", 30, 1, "deleted later")
	ht.Insert(clinic, "tags", 1, "Gout")
	deletion := clinic.Write(func(w *storetest.Writer) {
		w.Remove("visits", 30)
		w.Remove("tags", []any{1, "Gout"})
		w.Remove("tags", []any{1, "Asthma"})
	})
	revert := ht.Revert(t, clinic, mistake, deletion)
	require.Equal(t, []string{`tags [1,"Gout"] of patients [1]`, "visits [30] of patients [1]"}, describeReviewList(revert.ReviewList))
	require.Equal(t, revert.ReviewList, getReview(t, clinic, revert.Commit, history.Page{}).ReviewList)
}

func TestReviewListKeepsARowWhoseKeyChanges(t *testing.T) {
	clinic, _ := ht.NewClinic(t)
	mistake := mergePatients(clinic)
	author := ht.Insert(clinic, "referrals", 2, 1)
	ht.Revert(t, clinic, mistake)
	for _, keys := range [][2]int{{2, 3}, {3, 4}, {1, 5}} {
		clinic.Write(func(w *storetest.Writer) {
			table, key := w.GetTable("referrals"), w.EncodeKey("referrals", keys[0])
			values, err := w.Get(table, key)
			require.NoError(t, err)
			require.NoError(t, w.Move(table, key, []value.Value{value.FromInteger(int64(keys[1])), values[1]}))
		})
	}
	list := getReview(t, clinic, mistake, history.Page{}).ReviewList
	require.Equal(t, []string{"referrals [4] of patients [1]"}, describeReviewList(list))
	require.Equal(t, author, list.DependentRows[0].Commit)
}

func TestMarkReviewedRemovesOnlyTheListedReference(t *testing.T) {
	clinic, laptop := ht.NewClinic(t)
	mistake := mergePatients(clinic)
	insertion := clinic.Write(func(w *storetest.Writer) {
		w.Insert("visits", 30, 1, "checked")
		w.Insert("visits", 31, 1, "unchecked")
	})
	laptop.Pull(clinic)
	ht.Revert(t, clinic, mistake)
	requireListed := func(node *storetest.Node, expected ...string) {
		t.Helper()
		require.Equal(t, expected, describeReviewList(getReview(t, node, mistake, history.Page{}).ReviewList))
	}
	mark := history.ReviewMark{Table: "visits", RowKey: "30", Commit: insertion.String()}
	for _, unlisted := range []history.ReviewMark{
		{Table: "visits", RowKey: "10", Commit: mark.Commit}, {Table: "visits", RowKey: "30", Commit: mistake.String()},
		{Table: "patients", RowKey: "30", Commit: mark.Commit}, {Table: "visits", RowKey: "30", Commit: mark.Commit, ForeignKey: "other"},
	} {
		_, err := history.MarkReviewed(ctx, clinic.Store, mistake.String(), unlisted, history.CommitOptions{})
		require.ErrorIs(t, err, history.ErrNotFound, "%+v", unlisted)
	}
	result, err := history.MarkReviewed(ctx, clinic.Store, mistake.String(), mark, history.CommitOptions{})
	require.NoError(t, err)
	ht.Update(clinic, "visits", 30, "note", "edited")
	requireListed(clinic, "visits [31] of patients [1]")
	undo := ht.Revert(t, clinic, result.Commit)
	requireListed(clinic, "visits [30] of patients [1]", "visits [31] of patients [1]")
	ht.Revert(t, clinic, undo.Commit)
	requireListed(clinic, "visits [31] of patients [1]")

	ht.Insert(laptop, "patients", 3, "Cy", "333", "C")
	ht.Update(laptop, "visits", 30, "patient", 3)
	ht.Update(laptop, "visits", 30, "patient", 1)
	ht.Sync(t, clinic, laptop)
	requireListed(laptop, "visits [30] of patients [1]", "visits [31] of patients [1]")
}
