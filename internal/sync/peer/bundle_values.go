package peer

import (
	"context"
	"errors"
	"slices"

	"meshdb/internal/model/causal"
	"meshdb/internal/storage/valuestore"
	"meshdb/internal/sync/bundle"
	"meshdb/internal/sync/localstate"
	"meshdb/internal/sync/valuesync"
)

const (
	// valueManifestKeyPrefix, with a member's name, is the local key of the valuesync.BundleManifest of its last bundle.
	valueManifestKeyPrefix = "values/bundle/"
	// failedReadsKey is the local key of the last maxFailedReadCount values that statements could not fetch.
	failedReadsKey     = "values/failed-reads"
	maxFailedReadCount = 256
)

func (n *Network) recordFailedRead(reference valuesync.Reference) error {
	n.saveMutex.Lock()
	defer n.saveMutex.Unlock()
	var failed []valuesync.Reference
	err := localstate.Load(n.store, failedReadsKey, &failed)
	if err != nil || slices.ContainsFunc(failed, func(other valuesync.Reference) bool { return other.Key == reference.Key }) {
		return err
	}
	return localstate.Save(n.store, failedReadsKey, append(failed[max(0, len(failed)+1-maxFailedReadCount):], reference))
}

// prepareBundleValues returns the argument of bundle.Writer.SetValueWriter, or nil.
func (n *Network) prepareBundleValues(ctx context.Context, recipient valuesync.Member, report *bundle.Report) (func(func([]byte) error) error, error) {
	var last valuesync.BundleManifest
	var failedReads []valuesync.Reference
	if err := errors.Join(localstate.Load(n.store, valueManifestKeyPrefix+recipient.Name, &last), localstate.Load(n.store, failedReadsKey, &failedReads)); err != nil {
		return nil, err
	}
	values, err := n.values.PrepareBundle(ctx, recipient, last, failedReads)
	if values == nil || err != nil {
		return nil, err
	}
	return func(writeItem func([]byte) error) (err error) {
		report.ValueCount, err = values.Write(ctx, writeItem)
		return err
	}, nil
}

func (n *Network) applyBundleValues(ctx context.Context, reader *bundle.Reader, report *bundle.Report, isCurrent bool) error {
	if !reader.Header.HasValues {
		return n.store.SetLocal(valueManifestKeyPrefix+report.Writer, nil, false)
	}
	members, err := n.members.GetRoster()
	if err != nil {
		return err
	}
	writer := valuesync.Member{Name: report.Writer, IsScoped: reader.Writer.GetLeaf().IsScoped, IsServer: members.Addresses[report.Writer] != ""}
	manifest, valueCount, err := n.values.ApplyBundle(ctx, writer, reader, isCurrent)
	if report.ValueCount = valueCount; err != nil {
		return err
	}
	return localstate.Save(n.store, valueManifestKeyPrefix+report.Writer, manifest)
}

// withdrawLostValues precedes the recording of vector, from the latest bundle of member. If that lacks commits which member had confirmed, it
// withdraws member's confirmations of the values that the commits outside vector reference.
func (n *Network) withdrawLostValues(ctx context.Context, member string, vector []causal.Dot) error {
	if !n.usesLazyValues() {
		return nil
	}
	graph := n.store.GetGraph()
	confirmed, err := n.loadConfirmed(member)
	held := graph.Expand(vector)
	if err != nil || graph.Expand(confirmed).CountMissing(held) == 0 {
		return err
	}
	isLost := map[valuestore.Key]bool{}
	if err := (valueReplica{n}).ScanReferences(ctx, true, func(reference valuesync.Reference) {
		isLost[reference.Key] = isLost[reference.Key] || !held.Covers(reference.Commit)
	}); err != nil {
		return err
	}
	return n.values.WithdrawConfirmations(member, func(key valuestore.Key) bool { return isLost[key] })
}
