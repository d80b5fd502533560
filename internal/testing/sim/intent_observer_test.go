package sim

import (
	"context"
	"encoding/json"
	"maps"
	"slices"
	"testing"
	"unicode"

	"github.com/stretchr/testify/require"

	"meshdb/internal/history/conflict"
	"meshdb/internal/storage/store"
	"meshdb/internal/testing/sim/intent"
	"meshdb/internal/testing/sim/reference"
)

// observation is what the oracle sees of a store, with what a user needs to resolve its conflicts.
type observation struct {
	intent.Observation
	// listed is parallel to Conflicts.
	listed []conflict.Conflict
	// dosages holds the drug and dose of each patient.
	dosages [][2]int
}

// keyColumns are the columns that keys and constraints are about. Their values repeat, so the oracle does not follow them.
var keyColumns = []string{"id", "ward", "code", "patient", "visit"}

// referencedKey is a value that a foreign key can refer to. A ward is its tens digit.
type referencedKey struct {
	childTable string
	number     int
}

func (h *intentHistory) observeStore(source *store.Store) *observation {
	t := h.t
	snapshot, observed := readSnapshot(t, source), &observation{Observation: intent.Observation{Columns: map[intent.Column]bool{}}}
	for _, table := range snapshot.Catalog.Databases[0].Tables {
		observed.Columns[intent.Column{Table: table.Name}] = true
		for _, column := range table.Columns {
			observed.Columns[intent.Column{Table: table.Name, Name: column.Name}] = true
		}
	}
	parentTags := map[referencedKey][]int{}
	for _, id := range slices.SortedFunc(maps.Keys(snapshot.Rows), reference.CompareRowIDs) {
		table, numbers := snapshot.Catalog.Tables[id.Table], map[string]int{}
		for position, shown := range snapshot.Rows[id] {
			if name := table.Columns[position].Name; !shown.IsNull() {
				if numbers[name] = parseDigits(shown.String()); !slices.Contains(keyColumns, name) {
					observed.Cells = append(observed.Cells, intent.Cell{Value: newValue(table.Name, name, numbers[name]), Key: numbers["id"], Tag: numbers["tag"]})
				}
			}
		}
		require.NotZero(t, numbers["tag"], "row %s has no tag", snapshot.DescribeRow(id))
		observed.dosages = append(observed.dosages, [2]int{numbers["drug"], numbers["dose"]})
		if table.Name != "patients" {
			child := intent.Cell{Value: newValue(table.Name, "tag", numbers["tag"]), Key: numbers["id"], Tag: numbers["tag"]}
			observed.References = append(observed.References, intent.Reference{Child: child, ParentKey: 10*numbers["ward"] + numbers["patient"] + numbers["visit"]})
		}
		key := map[string]referencedKey{
			"patients": {"visits", 10*numbers["ward"] + numbers[h.workload.getReferencedColumn()]}, "visits": {"samples", numbers["id"]},
		}[table.Name]
		parentTags[key] = append(parentTags[key], numbers["tag"])
	}
	for index, child := range observed.References {
		if tags := parentTags[referencedKey{child.Child.Table, child.ParentKey}]; len(tags) == 1 {
			observed.References[index].ParentTag = tags[0]
		}
	}
	view := source.AcquireView()
	defer view.Release()
	for open, err := range conflict.Read(context.Background(), view, conflict.Filter{}) {
		require.NoError(t, err)
		observed.listed, observed.Conflicts = append(observed.listed, open), append(observed.Conflicts, observeConflict(t, open))
	}
	return observed
}

// parseDigits returns the number that the digits in text form, so that a value is recognized under any column type.
func parseDigits(text string) (number int) {
	for _, character := range text {
		if unicode.IsDigit(character) {
			number = 10*number + int(character-'0')
		}
	}
	return number
}

func newValue(table, column string, number int) intent.Value {
	return intent.Value{Column: intent.Column{Table: table, Name: column}, Number: number}
}

func observeConflict(t testing.TB, open conflict.Conflict) intent.Conflict {
	var key []int
	var detail struct {
		Versions []struct {
			Column      string
			Value       json.RawMessage
			GroupValues map[string]int `json:"group_values"`
		}
	}
	require.NoError(t, json.Unmarshal(open.Key, &key))
	require.NoError(t, json.Unmarshal(open.Detail, &detail))
	observed := intent.Conflict{Kind: open.Kind, Table: open.Table, Key: append(key, 0)[0]}
	for _, version := range detail.Versions {
		observed.Values = append(observed.Values, newValue(open.Table, version.Column, parseDigits(string(version.Value))))
		for column, number := range version.GroupValues {
			observed.Values = append(observed.Values, newValue(open.Table, column, number))
		}
	}
	observed.Values = slices.DeleteFunc(observed.Values, func(held intent.Value) bool { return slices.Contains(keyColumns, held.Name) })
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
