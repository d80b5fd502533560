// Package derive computes rows, index entries and conflicts from operations. One pipeline serves local commits, remote
// commits and rebuilds (pipeline.go). It takes no lock and writes nothing to Pebble: its result is a Delta.
//
// A large change folds in steps, through files, and holds only those steps' rows (stepped_fold.go).
package derive

import (
	"cmp"
	"errors"
	"maps"
	"slices"

	"meshdb/internal/model/commit"
	"meshdb/internal/model/schema"
	"meshdb/internal/storage/kv"
)

// State is the keys of a consistent database, with the catalog and the table sizes that belong to them. It is immutable.
type State struct {
	kv.State
	Catalog *schema.Catalog
	Counts  map[commit.TableID]TableCounts
}

// withLayer returns the state after the writes of added.
func (s State) withLayer(added kv.Layer) State {
	s.State = s.WithLayer(added)
	return s
}

// ListTables returns every table of catalog, dropped ones included, ordered by ID.
func ListTables(catalog *schema.Catalog) []*schema.Table {
	return slices.SortedFunc(maps.Values(catalog.Tables), func(left, right *schema.Table) int { return cmp.Compare(left.ID, right.ID) })
}

// ErrInvalidCommit reports a commit from a peer that no correct node writes. Nothing was applied.
var ErrInvalidCommit = errors.New("invalid commit")

// RowID identifies a row among those of all tables.
type RowID struct {
	Table commit.TableID
	Key   string
}
