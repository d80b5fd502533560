package sim

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"

	"github.com/stretchr/testify/require"

	"meshdb/internal/model/schema"
	"meshdb/internal/storage/arrivallog"
	"meshdb/internal/storage/derive"
	"meshdb/internal/storage/past"
	"meshdb/internal/storage/store"
)

// shownState is what a disk showed at one ordinal of its arrival log.
type shownState struct {
	ordinal uint64
	rows    map[string]string
}

func nameRow(table *schema.Table, key []byte) string {
	return fmt.Sprintf("%s.%s %x", table.DatabaseName, table.Name, key)
}

func listShownTables(catalog *schema.Catalog) []*schema.Table {
	return slices.DeleteFunc(derive.ListReplicatedTables(catalog), func(table *schema.Table) bool { return table.Drop != nil })
}

// checkPast records the present tables, and compares AS OF and the change feed with earlier records. It draws no random number.
func (r *replica) checkPast() {
	transaction := r.Begin()
	defer transaction.Rollback()
	view := transaction.GetView()
	present := shownState{view.GetOrdinal(), map[string]string{}}
	for _, table := range listShownTables(view.GetCatalog()) {
		rows, err := transaction.Scan(table, table.Primary, store.KeyRange{})
		require.NoError(r.t, err)
		for rows.Next() {
			present.rows[nameRow(table, rows.GetKey())] = fmt.Sprint(rows.GetValues())
		}
		require.NoError(r.t, rows.Close())
	}
	for len(r.shown) > 0 && errors.Is(view.NewArrivalReader().CheckRetained(r.shown[0].ordinal), arrivallog.ErrNotRetained) {
		r.shown = r.shown[1:]
	}
	if len(r.shown) == 0 || r.shown[len(r.shown)-1].ordinal != present.ordinal {
		r.shown = append(slices.Clip(r.shown), present)
	}
	earlier := r.shown[len(r.trace)%len(r.shown)]
	r.checkPastState(view, earlier)
	replayed := maps.Clone(earlier.rows)
	require.NoError(r.t, past.ScanChanges(context.Background(), view, past.Position{Ordinal: earlier.ordinal}, func(*schema.Table) bool { return true },
		func(change *past.Change) error {
			if change.Before.Values != nil {
				name := nameRow(change.Before.Table, change.Key)
				require.Equal(r.t, replayed[name], fmt.Sprint(change.Before.Values), "change feed: %s before write %d", name, change.Write.Ordinal)
				delete(replayed, name)
			}
			if change.After.Values != nil {
				name := nameRow(change.After.Table, change.Key)
				require.Empty(r.t, replayed[name], "change feed: %s before write %d", name, change.Write.Ordinal)
				replayed[name] = fmt.Sprint(change.After.Values)
			}
			r.paths["change in the feed"]++
			return nil
		}))
	require.Equal(r.t, present.rows, replayed, "change feed from state %d", earlier.ordinal)
}

// checkRetainedStates follows checkPast, and compares AS OF with every record.
func (r *replica) checkRetainedStates() {
	view := r.AcquireView()
	defer view.Release()
	for _, earlier := range r.shown {
		r.checkPastState(view, earlier)
	}
}

func (r *replica) checkPastState(view *store.View, expected shownState) {
	state, err := past.NewState(view, expected.ordinal)
	require.NoError(r.t, err)
	readRows := func(table *schema.Table, index *schema.Index) map[string]string {
		rows, err := state.NewIterator(context.Background(), table, index, nil)
		require.NoError(r.t, err)
		found := map[string]string{}
		for rows.SetRange(store.KeyRange{Reverse: len(r.trace)%3 == 0}); rows.Next(); {
			require.Empty(r.t, found[nameRow(table, rows.GetKey())], "AS OF repeats a row")
			found[nameRow(table, rows.GetKey())] = fmt.Sprint(rows.GetValues())
		}
		require.NoError(r.t, rows.Close())
		return found
	}
	actual := map[string]string{}
	for _, table := range listShownTables(state.Catalog) {
		rows := readRows(table, table.Primary)
		maps.Copy(actual, rows)
		for _, index := range table.Indexes {
			if past.HasIndex(view, table, index) {
				require.Equal(r.t, rows, readRows(table, index), "AS OF state %d through index %s", expected.ordinal, index.Name)
			}
		}
	}
	require.Equal(r.t, expected.rows, actual, "AS OF state %d", expected.ordinal)
	r.paths["earlier state"] += int(min(1, view.GetOrdinal()-expected.ordinal))
}
