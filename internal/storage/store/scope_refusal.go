package store

import (
	"errors"
	"fmt"
	"slices"

	"meshdb/internal/base/wire"
	"meshdb/internal/model/cascade"
	"meshdb/internal/model/causal"
	"meshdb/internal/model/commit"
	"meshdb/internal/model/merge"
	"meshdb/internal/model/schema"
	"meshdb/internal/storage/derive"
)

// ErrNeedsFullNode reports a request that a scoped node refuses, because it lacks rows or history that the request can need.
var ErrNeedsFullNode = errors.New("needs a full node")

// CheckFullNode returns nil on a full node. On a scoped one it returns ErrNeedsFullNode for request, a noun phrase, and names a node where that works.
func (v *View) CheckFullNode(request string) error {
	if !v.state.IsScoped {
		return nil
	}
	held, target := "one scope", "a server"
	if state := v.GetScope(); state != nil {
		held = "the scope " + state.Name
	}
	if getName := v.Store.options.GetFullNodeName; getName != nil {
		if name := getName(); name != "" {
			target += ", such as " + name
		}
	}
	return fmt.Errorf("%s %w, and %s holds only %s; run it on %s", request, ErrNeedsFullNode, v.Store.options.Node, held, target)
}

// CheckFullNode is View.CheckFullNode for the latest view.
func (s *Store) CheckFullNode(request string) error {
	view := s.AcquireView()
	defer view.Release()
	return view.CheckFullNode(request)
}

// IsInTail reports whether a scoped node has the history of dot. It is true on a full node.
func (v *View) IsInTail(dot causal.Dot) bool {
	return !v.state.IsScoped || v.SelectCommits().Covers(dot) && !v.SelectBase().Covers(dot)
}

// checkScope refuses a commit that a scoped node has planned without the rows or history that it needs.
func (c *localCommit) checkScope() error {
	view, kind := c.base, c.commit.Kind
	if !view.state.IsScoped {
		return nil
	} else if kind == commit.KindAccount && !slices.ContainsFunc(c.commit.Settings, commit.Setting.IsPasswordChange) {
		return view.CheckFullNode("a change of accounts")
	} else if slices.ContainsFunc(c.changes, changesDefinition) {
		return view.CheckFullNode("a schema change")
	} else if kind != commit.KindRevert && kind != commit.KindResolution || c.options.IsMarked {
		return nil // a repair repeats what was planned with those rows
	}
	var operation commit.Operation
	for reader := wire.NewReader(c.commit.Body); len(reader.Remaining()) > 0; {
		var before, after merge.Record
		if err := operation.Read(&reader); err != nil {
			return err
		} else if err := view.state.ReadPresence(&before, operation.Table, operation.Key); err != nil {
			return err
		}
		after.Versions = slices.Clone(before.Versions)
		after.Apply(&operation, merge.Stamp{Clock: causal.MaxClock, Kind: kind})
		for _, write := range operation.Writes {
			if reason := view.explainUnknownRow(before.SelectRow(write.Generation), after.SelectRow(write.Generation)); reason != "" {
				return view.CheckFullNode(fmt.Sprintf("a %s that %s", kind, fmt.Sprintf(reason, view.GetCatalog().Tables[operation.Table].Name)))
			}
		}
	}
	return nil
}

// changesDefinition is false for the change that a repair makes for its values of other types, which no row has to satisfy.
func changesDefinition(change schema.Change) bool { return change.Kind != schema.KindAllowOtherTypes }

// explainUnknownRow returns a format for the table's name, or "" if the node can turn the row before into after.
func (v *View) explainUnknownRow(before, after *merge.Row) string {
	switch {
	case slices.ContainsFunc([]merge.VerdictKind{merge.VerdictOutside, merge.VerdictDisplaced, merge.VerdictPartial, merge.VerdictSuppressed}, before.HasVerdict),
		len(after.GetPresence()) == 0:
		return "involves a row of table %s outside the scope"
	case !before.IsShown() && after.IsShown() && (!before.IsDeleted() || slices.ContainsFunc(before.ListDeletions(), func(dot causal.Dot) bool { return !v.IsInTail(dot) })):
		return "returns a row of table %s that was deleted before the last sync"
	}
	return ""
}

// IsKnownOrphan takes a child that is in a conflict for reference, its value of key. It is false on a scoped node that has only missed the parent,
// and has no record or verdict that says why.
func (r *RowReaders) IsKnownOrphan(key *schema.ForeignKey, child *merge.Row, reference []byte) (bool, error) {
	if !r.state.IsScoped || key == nil || key.Parent == nil || key.Child.IsLocal || child.FindConflictVerdict(derive.GetForeignKeyConflict(key), reference) != nil {
		return true, nil
	} else if !cascade.RefersToPrimaryKey(key) {
		return false, nil
	}
	parent, err := r.GetRow(key.Parent.ID, reference)
	return err == nil && len(parent.GetPresence()) > 0 && parent.ListVerdictGenerations(merge.VerdictOutside) == nil, err
}
