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

	"meshdb/internal/model/causal"
	"meshdb/internal/model/commit"
	"meshdb/internal/model/schema"
	"meshdb/internal/storage/kv"
)

// State is the keys of a consistent database, with the catalog and the table sizes that belong to them. It is immutable.
type State struct {
	kv.State
	Catalog *schema.Catalog
	Counts  map[commit.TableID]TableCounts
	// IsScoped is true if the database has only the rows of a scope.
	IsScoped bool
	// IsInTail is nil unless IsScoped is true. It reports whether the base lacks a commit.
	IsInTail func(causal.Dot) bool
	// Observer, if not nil, learns of each change that is computed on the state.
	Observer Observer
	// SideEffects, if not nil, collects those of each such change.
	SideEffects *SideEffects
	// ReportLazyValue, if not nil, receives the references of each record that such a change edits. It is called concurrently.
	ReportLazyValue LazyValueVisitor
	// BeforeJoin, if not nil, is the state on which the commits to apply were made, before a state sync changed its rows.
	BeforeJoin *State
}

// Observer receives the parts of a change while it is computed. Its methods are called concurrently, and must not keep their arguments.
type Observer interface {
	// StartTask returns the observer of one FoldTask of a replicated table.
	StartTask(table *schema.Table) TaskObserver
	// ObserveConflict receives a result of DecodeConflict that was opened or closed.
	ObserveConflict(conflict Conflict)
}

// TaskObserver receives the writes of one FoldTask, in ascending key order. It must not keep its arguments.
type TaskObserver interface {
	// ObserveOperation receives each operation that is applied to the record of the next ObserveRecord, and its commit.
	ObserveOperation(dot causal.Dot, operation *commit.Operation)
	// ObserveRecord receives the stored values of key before and after an edit. Both are nil if only its merge.Forwarding has changed.
	// isPlain is merge.Record.IsPlain after the edit.
	ObserveRecord(key, before, after []byte, isPlain bool)
	// FinishTask is called unless the task fails.
	FinishTask()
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
