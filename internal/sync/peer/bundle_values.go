package peer

import (
	"context"
	"errors"
	"slices"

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

func (n *Network) applyBundleValues(ctx context.Context, reader *bundle.Reader, report *bundle.Report) error {
	if !reader.Header.HasValues {
		return n.store.SetLocal(valueManifestKeyPrefix+report.Writer, nil, false)
	}
	manifest, valueCount, err := n.values.ApplyBundle(ctx, reader)
	if report.ValueCount = valueCount; err != nil {
		return err
	}
	return localstate.Save(n.store, valueManifestKeyPrefix+report.Writer, manifest)
}
