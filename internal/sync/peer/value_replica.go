package peer

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"meshdb/internal/model/causal"
	"meshdb/internal/model/commit"
	"meshdb/internal/model/merge"
	"meshdb/internal/model/scope"
	"meshdb/internal/storage/commitlog"
	"meshdb/internal/storage/derive"
	"meshdb/internal/storage/kv"
	"meshdb/internal/storage/scoping"
	"meshdb/internal/storage/store"
	"meshdb/internal/storage/valuestore"
	"meshdb/internal/sync/localstate"
	"meshdb/internal/sync/valuesync"
)

// valueCacheBytesKey is the local key of the limit of the last prefetch.
const valueCacheBytesKey = "values/cache-bytes"

// valueReplica implements valuesync.Replica.
type valueReplica struct{ *Network }

func convertLazyValue(lazy store.LazyValue) valuesync.Reference {
	return valuesync.Reference{Key: lazy.GetKey(), Table: lazy.Table, RowKey: lazy.RowKey, Clock: lazy.Clock, Commit: lazy.Commit}
}

func (n *Network) usesLazyValues() bool {
	view := n.store.AcquireView()
	defer view.Release()
	for _, table := range view.GetCatalog().Tables {
		if table.MayHoldReferences {
			return true
		}
	}
	return n.store.GetValues().GetUnconfirmed().Count > 0
}

func (r valueReplica) ScanReferences(ctx context.Context, includesHistory bool, visit func(valuesync.Reference)) error {
	view := r.store.AcquireView()
	defer view.Release()
	var readErr error
	err := view.ScanLazyValues(ctx, func(lazy store.LazyValue) {
		isSelected := includesHistory
		if !isSelected && readErr == nil {
			isSelected, readErr = isSurvivingVersion(view, lazy)
		}
		if isSelected {
			visit(convertLazyValue(lazy))
		}
	})
	return errors.Join(err, readErr)
}

func isSurvivingVersion(view *store.View, lazy store.LazyValue) (bool, error) {
	state := view.GetState()
	var record merge.Record
	stored, err := state.Get(kv.GetRowSpace(lazy.Table), lazy.RowKey)
	if stored != nil {
		err = derive.DecodeRow(&record, &state, lazy.Table, lazy.RowKey, stored, derive.SelectNoValues)
	}
	return slices.ContainsFunc(record.Versions, func(version merge.Version) bool { return version.Dot == lazy.Commit && version.Column == lazy.Column }), err
}

func (r valueReplica) ListOwnTips() []causal.Dot { return r.listOwnTips() }

func (r valueReplica) FindWriter(dot causal.Dot) (member string, isApplied bool) {
	record, _ := r.store.GetGraph().GetRecord(dot.Epoch)
	return record.Node, record.Last >= dot.Sequence
}

func (r valueReplica) WaitForCommits(ctx context.Context, dots []causal.Dot) error {
	return r.waitUntil(ctx, func() bool { return r.holdsAll(dots) })
}

func (r valueReplica) GetCacheBytes() int64 {
	var limit int64
	_ = localstate.Load(r.store, valueCacheBytesKey, &limit) // an unreadable limit counts as the default
	return max(limit, valuestore.DefaultCacheBytes)
}

// AuthorizeRead requires a version of the value that the member's scope can read. Anybody who knows a hash can write a
// reference, so a scoped writer's version counts only if that writer has supplied the bytes.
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
	versions, err := listReadableVersions(view, definitions, scopeName, reference)
	if err != nil {
		return err
	}
	derive.LazyValueVisitor(func(lazy store.LazyValue) {
		if lazy.GetKey() != reference.Key || refusal == nil {
			return
		}
		refusal = valuesync.ErrUnprovedWriter
		if writer := view.GetNodeName(lazy.Commit); !roster.IsScoped(writer) || slices.Contains(r.store.GetValues().ListSuppliers(reference.Key), writer) {
			refusal = nil
		}
	}).VisitVersions(reference.Table, reference.RowKey, versions)
	return refusal
}

func listReadableVersions(view *store.View, definitions *scope.Definitions, scopeName string, reference valuesync.Reference) ([]merge.Version, error) {
	members, err := scoping.NewMembership(view, definitions, scopeName)
	if err != nil || members.Rules.ByTable[reference.Table] == nil {
		return nil, err
	}
	stored, err := view.GetState().Get(kv.GetRowSpace(reference.Table), reference.RowKey)
	if err != nil {
		return nil, err
	}
	selection, err := members.NewSelector().SelectRecord(reference.Table, reference.RowKey, stored)
	if selection.Record == nil {
		return nil, err
	}
	return selection.Record.Versions, err
}

// waitForValueHolders returns once serverCount other servers hold the lazy values that the commit dot writes.
func (n *Network) waitForValueHolders(ctx context.Context, dot causal.Dot, serverCount int) error {
	if !n.usesLazyValues() {
		return nil
	}
	keys, err := n.listWrittenValues(dot)
	if err != nil {
		return err
	}
	if len(keys) > 0 {
		defer n.demandServer()()
	}
	return n.values.WaitForHolders(ctx, keys, serverCount)
}

// listWrittenValues returns all unconfirmed values if the log lacks the commit.
func (n *Network) listWrittenValues(dot causal.Dot) (keys []valuestore.Key, _ error) {
	view := n.store.AcquireView()
	defer view.Release()
	written, err := view.GetCommit(dot)
	if errors.Is(err, commitlog.ErrPruned) || errors.Is(err, commitlog.ErrHistoryPending) || errors.Is(err, commitlog.ErrCommitNotFound) {
		pins, _ := n.store.GetValues().ListPins(0)
		for _, pin := range pins {
			if !pin.IsConfirmed {
				keys = append(keys, pin.Key)
			}
		}
		return keys, nil
	} else if err != nil {
		return nil, err
	}
	for operation, err := range commit.ReadOperations(written.Body) {
		if err != nil {
			return nil, err
		}
		for _, write := range operation.Writes {
			if write.Value.IsReference() {
				keys = append(keys, store.LazyValue{Reference: write.Value.GetReference()}.GetKey())
			}
		}
	}
	return keys, nil
}
