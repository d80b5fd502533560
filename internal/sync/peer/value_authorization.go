package peer

import (
	"context"
	"fmt"
	"slices"

	"meshdb/internal/model/causal"
	"meshdb/internal/model/merge"
	"meshdb/internal/model/scope"
	"meshdb/internal/storage/derive"
	"meshdb/internal/storage/kv"
	"meshdb/internal/storage/scoping"
	"meshdb/internal/storage/store"
	"meshdb/internal/storage/valuestore"
	"meshdb/internal/sync/membership"
	"meshdb/internal/sync/valuesync"
)

// AuthorizeRead requires a version of the value that the member's scope can read. Anybody who knows a hash can write a
// reference, so a scoped writer's version counts only if that writer has supplied the bytes, or the row had the value before.
func (r valueReplica) AuthorizeRead(member string, reference valuesync.Reference) error {
	roster, err := r.members.GetRoster()
	if err != nil {
		return err
	}
	scopeName, err := r.GetScopes().FindAssignment(roster, member)
	if err != nil {
		return err
	}
	refusal := fmt.Errorf("it has no such value in the scope %s", scopeName)
	if r.identity.IsScoped() && r.scopeReplica.GetStatus().Name == scopeName {
		return nil
	} else if r.identity.IsScoped() {
		return refusal
	}
	view, definitions, err := scoping.AcquireDefinitions(r.store, r.GetScopes().GetScopeDefinitions)
	if err != nil {
		return err
	}
	defer view.Release()
	shown, earlier, err := listReadableVersions(view, definitions, scopeName, reference)
	if err != nil {
		return err
	}
	writers := listWriters(shown, reference.Key)
	if len(writers) == 0 {
		return refusal
	}
	for _, dot := range append(writers, listWriters(earlier, reference.Key)...) {
		if isProved, err := isProvedWriter(view, roster, dot, reference.Key); isProved || err != nil {
			return err
		}
	}
	return valuesync.ErrUnprovedWriter
}

// listWriters returns the commits of the versions that reference key.
func listWriters(versions []merge.Version, key valuestore.Key) (writers []causal.Dot) {
	derive.LazyValueVisitor(func(lazy store.LazyValue) {
		if lazy.GetKey() == key {
			writers = append(writers, lazy.Commit)
		}
	}).VisitVersions(0, nil, versions)
	return writers
}

// isProvedWriter reports whether a full node wrote the commit dot, or a supplier of key.
func isProvedWriter(view *store.View, roster *membership.Roster, dot causal.Dot, key valuestore.Key) (bool, error) {
	writer := view.GetNodeName(dot)
	if !roster.IsScoped(writer) || slices.Contains(view.Store.GetValues().ListSuppliers(key), writer) {
		return true, nil
	} else if !roster.HasFullEnrolment(writer) {
		return false, nil
	}
	scopeName, err := view.FindAuthorScope(dot)
	return scopeName == "" && err == nil, err
}

// listReadableVersions returns what a scope may read of the record of reference. It returns the record's history only if no version is withheld.
func listReadableVersions(view *store.View, definitions *scope.Definitions, scopeName string, reference valuesync.Reference) (shown, earlier []merge.Version, _ error) {
	members, err := scoping.NewMembership(view, definitions, scopeName)
	if err != nil || members.Rules.ByTable[reference.Table] == nil {
		return nil, nil, err
	}
	state := view.GetState()
	stored, err := state.Get(kv.GetRowSpace(reference.Table), reference.RowKey)
	if err != nil {
		return nil, nil, err
	}
	selection, err := members.NewSelector().SelectRecord(reference.Table, reference.RowKey, stored)
	if selection.Record == nil || err != nil {
		return nil, nil, err
	}
	rows := view.NewRowReader(reference.Table)
	defer rows.Close()
	record, err := rows.GetRow(reference.RowKey)
	if err != nil || len(record.Versions) > len(selection.Record.Versions) {
		return selection.Record.Versions, nil, err
	}
	history, err := derive.LoadHistory(state, reference.Table, reference.RowKey, record)
	for _, superseded := range history {
		for _, version := range superseded.Versions {
			if version.Value.IsReference() {
				version.Value = slices.Clone(version.Value) // rows owns it
				earlier = append(earlier, version)
			}
		}
	}
	return selection.Record.Versions, earlier, err
}

// RecordRepeatedValues makes each scoped writer that has repeated a value of its row a supplier of that value. It precedes a collection,
// which removes the earlier version that AuthorizeRead relies on. A failure is logged.
func (n *Network) RecordRepeatedValues(ctx context.Context) {
	if n.identity.IsScoped() || !n.usesLazyValues() {
		return
	}
	roster, err := n.members.GetRoster()
	if err == nil && slices.ContainsFunc(roster.ListNames(), roster.IsScoped) {
		err = n.values.AddAuthorizedWriters(ctx, roster.IsScoped)
	}
	if err != nil && ctx.Err() == nil {
		n.logger.Warn("recording the suppliers of repeated lazy values failed", "error", err)
	}
}
