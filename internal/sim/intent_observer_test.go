package sim

import (
	"context"
	"encoding/json"
	"maps"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"meshdb/internal/conflict"
	"meshdb/internal/sim/intent"
	"meshdb/internal/sim/reference"
	"meshdb/internal/store"
)

// observation is what the oracle sees of a store, with what a user needs to resolve its conflicts.
type observation struct {
	intent.Observation
	// listed is parallel to Conflicts.
	listed []conflict.Conflict
	// dosages holds the drug and dose of each patient.
	dosages [][2]int
}

func observeStore(t testing.TB, source *store.Store) *observation {
	snapshot, observed := readSnapshot(t, source), &observation{Observation: intent.Observation{Columns: map[intent.Column]bool{}}}
	for _, table := range snapshot.Catalog.Databases[0].Tables {
		observed.Columns[intent.Column{Table: table.Name}] = true
		for _, column := range table.Columns {
			observed.Columns[intent.Column{Table: table.Name, Name: column.Name}] = true
		}
	}
	patientTags := map[int]int{}
	for _, id := range slices.SortedFunc(maps.Keys(snapshot.Rows), reference.CompareRowIDs) {
		table, numbers := snapshot.Catalog.Tables[id.Table], map[string]int{}
		for position, shown := range snapshot.Rows[id] {
			if name := table.Columns[position].Name; !shown.IsNull() {
				if numbers[name] = int(shown.GetInteger()); position >= firstFollowedPosition {
					observed.Cells = append(observed.Cells, intent.Cell{Value: newValue(table.Name, name, numbers[name]), Key: numbers["id"], Tag: numbers["tag"]})
				}
			}
		}
		require.NotZero(t, numbers["tag"], "row %s has no tag", snapshot.DescribeRow(id))
		observed.dosages = append(observed.dosages, [2]int{numbers["drug"], numbers["dose"]})
		if table.Name == "visits" {
			child := intent.Cell{Value: newValue(table.Name, "tag", numbers["tag"]), Key: numbers["id"], Tag: numbers["tag"]}
			observed.References = append(observed.References, intent.Reference{Child: child, ParentKey: numbers["patient"]})
		} else {
			patientTags[numbers["id"]] = numbers["tag"]
		}
	}
	for index, visit := range observed.References {
		observed.References[index].ParentTag = patientTags[visit.ParentKey]
	}
	view := source.AcquireView()
	defer view.Release()
	for open, err := range conflict.Read(context.Background(), view, conflict.Filter{}) {
		require.NoError(t, err)
		observed.listed, observed.Conflicts = append(observed.listed, open), append(observed.Conflicts, observeConflict(t, open))
	}
	return observed
}

func newValue(table, column string, number int) intent.Value {
	return intent.Value{Column: intent.Column{Table: table, Name: column}, Number: number}
}

func observeConflict(t testing.TB, open conflict.Conflict) intent.Conflict {
	var key []int
	var detail struct {
		Versions []struct {
			Column      string
			Value       int
			GroupValues map[string]int `json:"group_values"`
		}
	}
	require.NoError(t, json.Unmarshal(open.Key, &key))
	require.NoError(t, json.Unmarshal(open.Detail, &detail))
	observed := intent.Conflict{Kind: open.Kind, Table: open.Table, Key: append(key, 0)[0]}
	for _, version := range detail.Versions {
		observed.Values = append(observed.Values, newValue(open.Table, version.Column, version.Value))
		for column, number := range version.GroupValues {
			observed.Values = append(observed.Values, newValue(open.Table, column, number))
		}
	}
	return observed
}

// listKeptRows returns a cell of each row that is shown in after, and whose unique or foreign_key conflict has closed.
func listKeptRows(before, after *observation, kind string) (kept []intent.Cell) {
	for index, open := range before.Conflicts {
		isOpen := slices.ContainsFunc(after.listed, func(other conflict.Conflict) bool { return other.ID == before.listed[index].ID })
		cell := slices.IndexFunc(after.Cells, func(cell intent.Cell) bool { return cell.Table == open.Table && cell.Key == open.Key })
		if open.Kind == kind && (kind == reference.KindUnique || kind == reference.KindForeignKey) && !isOpen && cell >= 0 {
			kept = append(kept, after.Cells[cell])
		}
	}
	return kept
}
