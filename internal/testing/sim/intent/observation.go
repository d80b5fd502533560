// Package intent checks that every acknowledged write is shown on the row that its author meant, or is in an open
// conflict, or was replaced by somebody who saw it.
//
// The oracle knows no merge rule. It sees only what users see: tables and conflict details, before and after each
// request. Every written value is unique, and every row has a tag that never changes, so both are recognized under any key.
package intent

import (
	"fmt"
	"slices"
)

// tagColumn holds a row's identity.
const tagColumn = "tag"

// KeyColumn stands for the primary key, as the column that a transaction computes from its previous value.
const KeyColumn = "id"

// Column names a column, or with an empty Name its table.
type Column struct{ Table, Name string }

// Value is a value that somebody wrote to a column.
type Value struct {
	Column
	Number int
}

func (v Value) String() string { return fmt.Sprintf("%s.%s=%d", v.Table, v.Name, v.Number) }

// Cell is a value that the row with Key and Tag shows.
type Cell struct {
	Value
	Key, Tag int
}

// Conflict is an open conflict. Key is zero for one between schema changes.
type Conflict struct {
	Kind, Table string
	Key         int
	Values      []Value
	// ParentTable is set for a foreign_key conflict.
	ParentTable string
	// IsDuplicateKey is true for a unique conflict on the primary key, which hides all but one of the rows with Key.
	IsDuplicateKey bool
	// IsAboutKey is true for an update conflict between primary keys of one row.
	IsAboutKey bool
	// KeyValues holds the competing values of the key column, if IsAboutKey is true.
	KeyValues []int
	// Destinations lists the distinct keys to which the conflict says that rows moved from Key.
	Destinations []int
}

// isAboutPresence reports whether the conflict decides if a row is shown, or under which key.
func (c Conflict) isAboutPresence() bool {
	return c.Kind == "delete" || c.Kind == "schema" || c.IsDuplicateKey || c.IsAboutKey
}

// Observation is all that a node or branch shows.
type Observation struct {
	// Columns holds the tables and columns that are not dropped.
	Columns    map[Column]bool
	Cells      []Cell
	Conflicts  []Conflict
	References []Reference
	// Rows holds the text of all columns of each row, by its tag cell.
	Rows map[Cell]string
}

func (o *Observation) countShown(written Value) (count int) {
	for _, cell := range o.Cells {
		if cell.Value == written {
			count++
		}
	}
	return count
}

// ShowsValue reports whether a cell has written.
func (o *Observation) ShowsValue(written Value) bool { return o.countShown(written) > 0 }

// HoldsValue reports whether a conflict lists written.
func (o *Observation) HoldsValue(written Value) bool { return o.countHeld(written) > 0 }

// countHeld returns how often conflicts list a value.
func (o *Observation) countHeld(written Value) (count int) {
	for _, open := range o.Conflicts {
		for _, held := range open.Values {
			if held == written {
				count++
			}
		}
	}
	return count
}

// hasDuplicateKey reports whether one of keys hides a row of table.
func (o *Observation) hasDuplicateKey(table string, keys []int) bool {
	return slices.ContainsFunc(o.Conflicts, func(open Conflict) bool {
		return open.IsDuplicateKey && open.Table == table && slices.Contains(keys, open.Key)
	})
}

func (o *Observation) isInHiddenDuplicate(written Value) bool {
	return slices.ContainsFunc(o.Conflicts, func(open Conflict) bool { return open.IsDuplicateKey && slices.Contains(open.Values, written) })
}

// listKeys returns the keys under which the row with tag is shown.
func (o *Observation) listKeys(tag int) (keys []int) {
	for _, cell := range o.Cells {
		if cell.Name == tagColumn && cell.Tag == tag {
			keys = append(keys, cell.Key)
		}
	}
	return keys
}
