package valuesync

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"slices"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"

	"meshdb/internal/storage/valuestore"
)

// ErrPrefetchRunning reports a second concurrent Prefetch.
var ErrPrefetchRunning = errors.New("a prefetch is already running")

// PrefetchProgress describes a running or finished Prefetch.
type PrefetchProgress struct {
	// Selected has the values within the limit that the node lacked. Each becomes Fetched, or Unavailable if no peer holds it.
	Selected    valuestore.Totals `json:"selected"`
	Fetched     valuestore.Totals `json:"fetched"`
	Unavailable valuestore.Totals `json:"unavailable"`
	// Skipped has the older values that the node lacks.
	Skipped valuestore.Totals `json:"skipped"`
}

// Prefetch makes the node hold the newest values that its tables and conflicts show, up to maxBytes besides its pinned ones.
func (e *Exchange) Prefetch(ctx context.Context, maxBytes int64) (PrefetchProgress, error) {
	progress, isRunning := new(PrefetchProgress), false
	e.update(func() { isRunning, e.prefetch = e.prefetch != nil, cmp.Or(e.prefetch, progress) })
	if isRunning {
		return *progress, ErrPrefetchRunning
	}
	defer e.update(func() { e.prefetch = nil })
	newest, skipped, err := e.selectNewest(ctx, maxBytes)
	if err != nil {
		return *progress, err
	}
	lease := e.values.NewLease()
	defer lease.Release()
	var lacking []Reference
	var selected valuestore.Totals
	for _, reference := range newest {
		if lease.Add(reference.Key); !e.values.Has(reference.Key) {
			lacking = append(lacking, reference)
			selected.Add(reference.Key)
		}
	}
	e.update(func() { progress.Selected, progress.Skipped = selected, skipped })
	err = e.fetchInOrder(ctx, lacking, progress)
	e.trimCache()
	for _, reference := range slices.Backward(newest) {
		e.values.RecordUse(reference.Key)
	}
	return *progress, err
}

// selectNewest returns the newest unpinned values that fit maxBytes, newest first, and the totals of the others that the node lacks.
func (e *Exchange) selectNewest(ctx context.Context, maxBytes int64) (newest []Reference, skipped valuestore.Totals, _ error) {
	var references []Reference
	err := e.replica.ScanReferences(ctx, false, func(reference Reference) {
		reference.RowKey = bytes.Clone(reference.RowKey)
		references = append(references, reference)
	})
	slices.SortFunc(references, func(left, right Reference) int { return cmp.Compare(right.Clock, left.Clock) })
	isVisited := map[valuestore.Key]bool{}
	pins, _ := e.values.ListPins(0)
	for _, pin := range pins {
		isVisited[pin.Key] = e.values.Has(pin.Key)
	}
	for _, reference := range references {
		if isVisited[reference.Key] {
			continue
		}
		isVisited[reference.Key] = true
		if maxBytes -= reference.Key.Length; maxBytes >= 0 {
			newest = append(newest, reference)
		} else if !e.values.Has(reference.Key) {
			skipped.Add(reference.Key)
		}
	}
	return newest, skipped, err
}

func (e *Exchange) fetchInOrder(ctx context.Context, references []Reference, progress *PrefetchProgress) error {
	group, groupContext := errgroup.WithContext(ctx)
	group.SetLimit(maxRequestCount)
	budget := semaphore.NewWeighted(maxRequestedBytes)
	for _, reference := range references {
		byteCount := min(reference.Key.Length, maxRequestedBytes/2)
		if budget.Acquire(groupContext, byteCount) != nil {
			break
		}
		group.Go(func() error {
			defer budget.Release(byteCount)
			switch err := e.fetchFrom(groupContext, reference, e.listSources(reference), fetchInBackground); {
			case err == nil:
				e.update(func() { progress.Fetched.Add(reference.Key) })
				e.trimCache()
			case errors.Is(err, errRefused):
				e.update(func() { progress.Unavailable.Add(reference.Key) })
			default:
				return err
			}
			return nil
		})
	}
	return cmp.Or(group.Wait(), context.Cause(ctx))
}
