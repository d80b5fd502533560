package historytest

import (
	"bytes"
	"encoding/json"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"meshdb/internal/history/conflict"
	"meshdb/internal/model/merge"
	"meshdb/internal/storage/store"
)

// ConflictState is what an open conflict is about. Its ID says less: that of a constraint depends on the row's key and not on the row,
// and none depends on the cause.
type ConflictState struct {
	ID, Kind      string
	Row           merge.RowID
	Reason, Cause string
	ParentMovedTo json.RawMessage `json:"parent_moved_to"`
	SeparatedTo   json.RawMessage `json:"separated_to"`
	Versions      []struct{ ID string }
}

// ReadConflictState returns the state of open, which is a conflict of source.
func ReadConflictState(t testing.TB, source *store.Store, open conflict.Conflict) ConflictState {
	state := ConflictState{ID: open.ID, Kind: open.Kind}
	require.NoError(t, json.Unmarshal(open.Detail, &state))
	if id, err := store.ParseConflictID(open.ID); err == nil {
		view := source.AcquireView()
		defer view.Release()
		stored, _, err := view.GetConflict(id)
		require.NoError(t, err)
		state.Row = stored.GetRowID()
	}
	return state
}

// IsUnresolved reports whether s is the conflict resolved, which request should have closed.
func (s ConflictState) IsUnresolved(resolved ConflictState, request conflict.Request) bool {
	switch {
	case s.ID != resolved.ID:
		return false
	case s.Row != resolved.Row: // a hidden duplicate takes the key of a row that is deleted or separated
		return s.Kind != "foreign_key" && s.Kind != "unique" || request.Action != conflict.ActionDelete && request.Action != conflict.ActionSeparate
	case s.Kind == "foreign_key" && request.Action == conflict.ActionSeparate: // an equal reference can mean another insert
		return slices.Equal(s.ParentMovedTo, resolved.ParentMovedTo)
	case request.Action == conflict.ActionSeparate: // the other inserts, or a deletion, can still conflict
		remaining := s.Versions
		if s.Kind == "update" && s.SeparatedTo != nil && resolved.SeparatedTo == nil { // it now also lists each difference whose author saw both inserts
			remaining = slices.DeleteFunc(slices.Clone(remaining), func(version struct{ ID string }) bool { return !slices.Contains(resolved.Versions, version) })
		}
		return len(remaining) >= len(resolved.Versions) || s.Kind == "update" && slices.Contains(s.Versions, struct{ ID string }{request.Version})
	case request.Action == conflict.ActionRestore && s.Kind == "foreign_key": // the parent can return with a collision
		return s.Cause != "concurrent_inserts" || resolved.Cause == s.Cause
	case request.Action == conflict.ActionRestore && s.Kind == "schema": // a column can return with a value that does not fit its type
		return s.Reason == resolved.Reason
	}
	return true
}

// ListCandidateActions returns the actions of open, and ActionSeparate where they omit it, so that a random history also tests that refusal.
func ListCandidateActions(open conflict.Conflict) []conflict.Action {
	if slices.Contains(open.Actions, conflict.ActionSeparate) ||
		!bytes.Contains(open.Detail, []byte(`"parent_moved_to":`)) && !bytes.Contains(open.Detail, []byte(`"inseparable_column":`)) {
		return open.Actions
	}
	return slices.Insert(slices.Clone(open.Actions), len(open.Actions)-1, conflict.ActionSeparate)
}
