package conflict_test

import (
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"meshdb/internal/history"
	"meshdb/internal/history/conflict"
	ht "meshdb/internal/history/historytest"
	"meshdb/internal/storage/store"
	"meshdb/internal/storage/store/storetest"
)

// openMixedConflicts gives each even patient two update conflicts, and its visit one.
// Each odd one is deleted against edits of it and of a visit, and a new visit.
func openMixedConflicts(t *testing.T, patientCount, maxRequestBytes int) *storetest.Node {
	clinic, laptop := ht.NewClinic(t, func(options *store.Options) { options.MaxRequestBytes = maxRequestBytes })
	for id := 100; id < 100+patientCount; id++ {
		ht.Insert(clinic, "patients", id, "Ida", nil, nil)
		ht.Insert(clinic, "visits", 1000+id, id, nil)
	}
	ht.Sync(t, clinic, laptop)
	for id := 100; id < 100+patientCount; id++ {
		for _, column := range []string{"name", "phone"} {
			ht.Update(laptop, "patients", id, column, "laptop")
			ht.Update(clinic, "patients", id, column, "clinic")
		}
		if id%2 == 0 {
			ht.Update(laptop, "visits", 1000+id, "note", "laptop")
			ht.Update(clinic, "visits", 1000+id, "note", "clinic")
		} else {
			clinic.Write(func(w *storetest.Writer) { w.Remove("visits", 1000+id); w.Remove("patients", id) })
			ht.Update(laptop, "visits", 1000+id, "note", "laptop")
			ht.Insert(laptop, "visits", 2000+id, id, nil)
		}
	}
	ht.Sync(t, clinic, laptop)
	return clinic
}

func TestBatchesMakeTheCommitOfOneBatch(t *testing.T) {
	t.Parallel()
	for _, test := range []struct {
		kind         string
		action       conflict.Action
		patientCount int
	}{
		{"update", conflict.ActionKeep, 200}, // the drafts exceed the limit together
		{"delete", conflict.ActionKeep, 200},
		{"delete", conflict.ActionRestore, 12},
		{"", conflict.ActionDelete, 12}, // cascades join batches
	} {
		var previews []*history.Preview
		for _, maxRequestBytes := range []int{0, 256 << 10} {
			clinic := openMixedConflicts(t, test.patientCount, maxRequestBytes)
			filter, request := conflict.Filter{Kind: test.kind}, conflict.Request{Action: test.action, CommitOptions: history.CommitOptions{DryRun: true}}
			result, err := conflict.ResolveAll(ctx, clinic.Store, filter, request)
			require.NoError(t, err, test)
			request.CommitOptions = history.CommitOptions{PreviewToken: result.Preview.Token}
			committed, err := conflict.ResolveAll(ctx, clinic.Store, filter, request)
			require.NoError(t, err, test)
			result.Preview.Token = fmt.Sprint(committed.RowCount, committed.ConflictCount, committed.ResolvedCount, len(ht.ListConflicts(t, clinic)))
			result.Preview.ClosedConflicts, previews = nil, append(previews, result.Preview) // IDs differ between clusters
		}
		require.Equal(t, previews[0], previews[1], test)
	}
}

func TestPagesAndRowsAreSlicesOfTheWholeListing(t *testing.T) {
	t.Parallel()
	clinic := openMixedConflicts(t, 6, 0)
	view := clinic.AcquireView()
	defer view.Release()
	all, err := conflict.List(ctx, view, conflict.Filter{}, history.Page{})
	require.NoError(t, err)
	require.Len(t, all.Conflicts, 18)
	filters := []conflict.Filter{{}, {Kind: "check"}, {Table: "patients", RowKey: "[1]"}}
	for _, open := range all.Conflicts {
		filters = append(filters, conflict.Filter{Kind: open.Kind}, conflict.Filter{Table: open.Table}, conflict.Filter{Table: open.Table, RowKey: string(open.Key)})
	}
	for _, filter := range filters {
		expected := slices.DeleteFunc(slices.Clone(all.Conflicts), func(open conflict.Conflict) bool {
			return filter.Kind != "" && filter.Kind != open.Kind || filter.Table != "" && filter.Table != open.Table || filter.RowKey != "" && filter.RowKey != string(open.Key)
		})
		for offset := range len(expected) + 2 {
			page, err := conflict.List(ctx, view, filter, history.Page{Offset: offset, Limit: 4})
			require.NoError(t, err)
			require.Equal(t, len(expected), page.ConflictCount, filter)
			require.Equal(t, expected[min(offset, len(expected)):min(offset+4, len(expected))], page.Conflicts, filter)
		}
	}
}

func TestPagesOfManyConflictsAreConsecutive(t *testing.T) {
	t.Parallel()
	const rowCount, offsetStep = 40_000, 1999
	clinic, laptop := ht.NewClinic(t)
	for _, node := range []*storetest.Node{clinic, laptop} {
		node.Write(func(w *storetest.Writer) {
			for index := range rowCount {
				w.Insert("patients", 100+index*index, node.GetOptions().Node, nil, nil)
			}
		})
	}
	ht.Sync(t, clinic, laptop)
	expected, view := ht.ListConflicts(t, clinic), clinic.AcquireView()
	defer view.Release()
	for _, filter := range []conflict.Filter{{}, {Kind: "update"}} {
		for offset := 0; offset < rowCount; offset += offsetStep {
			page, err := conflict.List(ctx, view, filter, history.Page{Offset: offset, Limit: 2})
			require.NoError(t, err)
			require.Equal(t, rowCount, page.ConflictCount)
			require.Len(t, page.Conflicts, 2)
			require.Equal(t, expected[offset].ID, page.Conflicts[0].ID)
		}
	}
}

func TestLaterBatchCanResolveAnotherDrop(t *testing.T) {
	t.Parallel()
	for _, action := range []conflict.Action{conflict.ActionKeep, conflict.ActionRestore} {
		clinic, laptop := ht.NewClinic(t, func(options *store.Options) { options.MaxRequestBytes = 256 << 10 })
		clinic.ChangeSchema("CREATE TABLE sizes (id INT PRIMARY KEY, weight INT, height INT)")
		for id := range 20 {
			ht.Insert(clinic, "sizes", id, nil, nil)
		}
		ht.Sync(t, clinic, laptop)
		for id := range 20 {
			ht.Update(laptop, "sizes", id, "weight", 70)
		}
		ht.Update(laptop, "sizes", 19, "height", 170)
		clinic.ChangeSchema("ALTER TABLE sizes DROP weight; ALTER TABLE sizes DROP height")
		ht.Sync(t, clinic, laptop)
		result, err := conflict.ResolveAll(ctx, clinic.Store, conflict.Filter{}, conflict.Request{Action: action})
		require.NoError(t, err, action)
		require.Equal(t, 21, result.ResolvedCount)
		require.Empty(t, ht.ListConflicts(t, clinic))
	}
}
