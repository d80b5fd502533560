package peer

import (
	"context"
	"errors"
	"slices"

	"meshdb/internal/model/causal"
	"meshdb/internal/model/commit"
	"meshdb/internal/model/merge"
	"meshdb/internal/storage/commitlog"
	"meshdb/internal/storage/derive"
	"meshdb/internal/storage/kv"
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

func (r valueReplica) UsesLazyValues() bool { return r.usesLazyValues() }

func (r valueReplica) ScanReferences(ctx context.Context, includesHistory bool, visit func(valuesync.Reference)) error {
	return scanReferences(ctx, r.store, includesHistory, visit)
}

func (r valueReplica) ScanBranchReferences(ctx context.Context, visit func(valuesync.Reference)) error {
	return r.store.VisitBranches(func(branch *store.Store) error { return scanReferences(ctx, branch, false, visit) })
}

func (r valueReplica) EvictValues(ctx context.Context, keys []valuestore.Key) (valuestore.Totals, error) {
	return r.store.EvictValues(ctx, keys)
}

func scanReferences(ctx context.Context, source *store.Store, includesHistory bool, visit func(valuesync.Reference)) error {
	view := source.AcquireView()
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

func (r valueReplica) HasServer() bool {
	members, err := r.members.GetRoster()
	return err != nil || len(members.ListServers("")) > 0
}

func (r valueReplica) IsRevoked(member string) bool {
	return r.members.GetLoadedRoster().IsRevoked(member)
}

func (r valueReplica) ListOwnTips() []causal.Dot { return r.listOwnTips() }

func (r valueReplica) ListTips() []causal.Dot { return slices.Clone(r.store.GetGraph().GetVector()) }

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

// waitForWrittenValues returns once serverCount other servers hold the lazy values that the commit dot writes.
func (n *Network) waitForWrittenValues(ctx context.Context, dot causal.Dot, serverCount int) error {
	if !n.usesLazyValues() {
		return nil
	}
	keys, err := n.listWrittenValues(dot)
	if err != nil {
		return err
	}
	return n.WaitForValueHolders(ctx, keys, serverCount)
}

// WaitForValueHolders returns once serverCount other servers hold each of keys.
func (n *Network) WaitForValueHolders(ctx context.Context, keys []valuestore.Key, serverCount int) error {
	if len(keys) == 0 {
		return nil
	}
	defer n.demandServer()()
	if err := n.values.WaitForHolders(ctx, keys, serverCount); err != nil {
		return err
	}
	_ = n.store.RemoveAwaitedValues(keys, serverCount) // a record that stays only repeats a query
	return nil
}

// listWrittenValues returns all unconfirmed values if the log lacks the commit.
func (n *Network) listWrittenValues(dot causal.Dot) (keys []valuestore.Key, _ error) {
	view := n.store.AcquireView()
	defer view.Release()
	written, err := view.GetCommit(dot)
	if errors.Is(err, commitlog.ErrPruned) || errors.Is(err, commitlog.ErrHistoryPending) || errors.Is(err, commitlog.ErrCommitNotFound) {
		return n.store.GetValues().ListUnconfirmed(), nil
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
