package sim

import (
	"cmp"
	"context"
	"encoding/json"
	"slices"
	"strings"
	"testing"
	"unicode"

	"github.com/dolthub/vitess/go/sqltypes"
	"github.com/stretchr/testify/require"

	"meshdb/internal/history/conflict"
	"meshdb/internal/history/historytest"
	"meshdb/internal/sql/engine"
	"meshdb/internal/storage/store"
	"meshdb/internal/testing/sim/intent"
)

// listing is all that a user can read of a node or branch. Saved histories hold it as JSON.
type listing struct {
	Tables    []listedTable
	Conflicts []listedConflict
	// observed caches the result of observeListing.
	observed *intent.Observation
}

type listedTable struct {
	Name    string
	Columns []string
	// Rows holds the text of each value, which is empty for NULL.
	Rows [][]string
}

type listedConflict struct {
	ID, Kind, Table, Column string
	Key, Detail             json.RawMessage
	Actions                 []conflict.Action
}

// listedDetail is the part of a conflict's detail that the oracle and its users read.
type listedDetail struct {
	Constraint, Cause string
	ParentTable       string `json:"parent_table"`
	Versions          []struct {
		ID, Column  string
		Value       json.RawMessage
		GroupValues map[string]json.RawMessage `json:"group_values"`
	}
	Insertions, Deletions []struct {
		MovedTo json.RawMessage `json:"moved_to"`
	}
}

func (c listedConflict) decodeDetail(t testing.TB) (detail listedDetail) {
	require.NoError(t, json.Unmarshal(c.Detail, &detail))
	return detail
}

// The values of followedColumns do not repeat. Those of constrainedColumns, which are keys and references, do.
var (
	followedColumns    = []string{"tag", "note", "stock", "drug", "dose"}
	constrainedColumns = []string{"id", "ward", "code", "patient", "visit", "nurse", "allergen"}
)

func listKeyColumns(table string) []string {
	if column, isLink := linkColumns[table]; isLink {
		return []string{"patient", column}
	}
	return []string{"id"}
}

// listKeyParentTables returns the tables to which the primary key of table refers.
func (h *intentHistory) listKeyParentTables(table string) (parentTables []string) {
	for _, declared := range h.workload.listForeignKeys() {
		if declared.childTable == table && slices.Contains(listKeyColumns(table), declared.childColumns[0]) {
			parentTables = append(parentTables, declared.parentTable)
		}
	}
	return parentTables
}

func queryTable(t testing.TB, reader *engine.Session, query string) (result listedTable) {
	_, err := reader.Execute(context.Background(), query, engine.RowHandler{
		HandleColumns: func(columns []engine.Column) error {
			for _, column := range columns {
				result.Columns = append(result.Columns, column.Name)
			}
			return nil
		},
		HandleRow: func(row []sqltypes.Value) error {
			texts := make([]string, len(row))
			for position, shown := range row {
				texts[position] = string(shown.Raw())
			}
			result.Rows = append(result.Rows, texts)
			return nil
		},
	})
	require.NoError(t, err, query)
	slices.SortFunc(result.Rows, slices.Compare)
	return result
}

// readListing reads the tables of reader's database, and the conflicts of its store, source.
func readListing(t testing.TB, reader *engine.Session, source *store.Store) *listing {
	listed := &listing{}
	for _, name := range queryTable(t, reader, "SHOW TABLES").Rows {
		table := queryTable(t, reader, "SELECT * FROM "+name[0])
		table.Name = name[0]
		listed.Tables = append(listed.Tables, table)
	}
	view := source.AcquireView()
	defer view.Release()
	for open, err := range conflict.Read(context.Background(), view, conflict.Filter{}) {
		require.NoError(t, err)
		listed.Conflicts = append(listed.Conflicts, listedConflict{open.ID, open.Kind, open.Table, open.Column, open.Key, open.Detail, historytest.ListCandidateActions(open)})
	}
	return listed
}

// sortConflicts orders the conflicts by what users see of them, so that a seed selects the same one on builds with different IDs.
func (l *listing) sortConflicts() {
	slices.SortStableFunc(l.Conflicts, func(first, second listedConflict) int {
		return cmp.Or(cmp.Compare(first.Table, second.Table), slices.Compare(first.Key, second.Key),
			cmp.Compare(first.Kind, second.Kind), cmp.Compare(first.Column, second.Column))
	})
}

func (l *listing) hasConflict(id string) bool {
	return slices.ContainsFunc(l.Conflicts, func(open listedConflict) bool { return open.ID == id })
}

func (l *listing) findTable(name string) listedTable {
	if index := slices.IndexFunc(l.Tables, func(table listedTable) bool { return table.Name == name }); index >= 0 {
		return l.Tables[index]
	}
	return listedTable{}
}

// getNumber returns the digits of some columns of row as one number, so that the key (2, 1) is 21.
func (t listedTable) getNumber(row []string, columns ...string) int {
	text := ""
	for _, column := range columns {
		text += row[slices.Index(t.Columns, column)]
	}
	return parseDigits(text)
}

// listDosages returns the drug and dose of each patient.
func (l *listing) listDosages() (dosages [][2]int) {
	if patients := l.findTable("patients"); slices.Contains(patients.Columns, "drug") {
		for _, row := range patients.Rows {
			dosages = append(dosages, [2]int{patients.getNumber(row, "drug"), patients.getNumber(row, "dose")})
		}
	}
	return dosages
}

// observeListing returns listed in the oracle's terms.
func (h *intentHistory) observeListing(listed *listing) *intent.Observation {
	if listed.observed != nil {
		return listed.observed
	}
	observed := &intent.Observation{Columns: map[intent.Column]bool{}, Rows: map[intent.Cell]string{}}
	for _, table := range listed.Tables {
		for _, name := range append([]string{""}, table.Columns...) {
			observed.Columns[intent.Column{Table: table.Name, Name: name}] = true
		}
		keyColumns, isShown := listKeyColumns(table.Name), map[int]bool{}
		for _, row := range table.Rows {
			key, tag := table.getNumber(row, keyColumns...), table.getNumber(row, "tag")
			require.NotZero(h.t, tag, "%s row %d has no tag", table.Name, key)
			require.False(h.t, isShown[key], "%s shows two rows with key %d", table.Name, key)
			isShown[key] = true
			for position, name := range table.Columns {
				if row[position] != "" && slices.Contains(followedColumns, name) {
					observed.Cells = append(observed.Cells, intent.Cell{Value: newValue(table.Name, name, parseDigits(row[position])), Key: key, Tag: tag})
				}
			}
			child := intent.Cell{Value: newValue(table.Name, "tag", tag), Key: key, Tag: tag}
			observed.Rows[child] = strings.Join(row, ", ")
			for _, declared := range h.workload.listForeignKeys() {
				if declared.childTable == table.Name {
					observed.References = append(observed.References, listed.findParent(child, declared, table.getNumber(row, declared.childColumns...)))
				}
			}
		}
	}
	for _, open := range listed.Conflicts {
		observed.Conflicts = append(observed.Conflicts, observeConflict(h.t, open))
	}
	listed.observed = observed
	return observed
}

func (l *listing) findParent(child intent.Cell, declared foreignKey, parentKey int) intent.Reference {
	found, parents := intent.Reference{Child: child, ParentTable: declared.parentTable, ParentKey: parentKey}, l.findTable(declared.parentTable)
	matches := slices.DeleteFunc(slices.Clone(parents.Rows), func(row []string) bool { return parents.getNumber(row, declared.parentColumns...) != parentKey })
	if len(matches) == 1 {
		found.ParentTag = parents.getNumber(matches[0], "tag")
	}
	return found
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

func observeConflict(t testing.TB, open listedConflict) intent.Conflict {
	detail := open.decodeDetail(t)
	observed := intent.Conflict{
		Kind: open.Kind, Table: open.Table, Key: parseDigits(string(open.Key)), IsDuplicateKey: open.Kind == "unique" && detail.Constraint == "PRIMARY",
		ParentTable: detail.ParentTable,
	}
	observed.IsAboutKey = open.Kind == "update" &&
		(slices.Contains(listKeyColumns(open.Table), open.Column) || !slices.Contains(slices.Concat(followedColumns, constrainedColumns), open.Column))
	for _, version := range detail.Versions {
		if observed.IsAboutKey {
			observed.KeyValues = append(observed.KeyValues, parseDigits(string(version.Value)))
		}
		for _, column := range followedColumns {
			if version.Column == column {
				observed.Values = append(observed.Values, newValue(open.Table, column, parseDigits(string(version.Value))))
			}
			if grouped, isGrouped := version.GroupValues[column]; isGrouped {
				observed.Values = append(observed.Values, newValue(open.Table, column, parseDigits(string(grouped))))
			}
		}
	}
	for _, presence := range slices.Concat(detail.Insertions, detail.Deletions) {
		if key := parseDigits(string(presence.MovedTo)); key != 0 && !slices.Contains(observed.Destinations, key) {
			observed.Destinations = append(observed.Destinations, key)
		}
	}
	return observed
}

// listKeptRows returns a cell of each row that is shown in after, and whose conflict of kind, over a broken constraint, has closed.
func (h *intentHistory) listKeptRows(before, after *listing, kind string) (kept []intent.Cell) {
	cells := h.observeListing(after).Cells
	for index, open := range h.observeListing(before).Conflicts {
		listed := before.Conflicts[index]
		if open.Kind != kind || kind != "unique" && kind != "foreign_key" || open.IsDuplicateKey || listed.decodeDetail(h.t).Cause == "concurrent_inserts" {
			continue
		}
		isOpen := after.hasConflict(listed.ID)
		if cell := slices.IndexFunc(cells, func(cell intent.Cell) bool { return cell.Table == open.Table && cell.Key == open.Key }); !isOpen && cell >= 0 {
			kept = append(kept, cells[cell])
		}
	}
	return kept
}
