package valuesync

import (
	"context"
	"fmt"
	"slices"

	"meshdb/internal/storage/valuestore"
	"meshdb/internal/sync/replication"
)

// While a cluster has no server, each full node keeps a copy of the values that its peers have written. A copy confirms nothing.

// NeedsCopies reports whether the cluster has no server, so that the ends of the link copy each other's values.
func (l *Link) NeedsCopies() bool { return !l.HasServer() && !l.exchange.replica.HasServer() }

// offerCopies is offerNewPins for a peer that is no server. It returns once that has stored the values.
func (l *Link) offerCopies(ctx context.Context) (pinsChanged <-chan struct{}, _ error) {
	e := l.exchange
	if l.HasServer() || l.peer.IsScoped {
		return nil, nil
	}
	e.mutex.Lock()
	lastNumber := l.lastOfferedNumber
	e.mutex.Unlock()
	pins, pinsChanged := e.values.ListPins(lastNumber)
	if len(pins) == 0 || !l.NeedsCopies() {
		return pinsChanged, nil
	}
	var keys []valuestore.Key
	for _, pin := range pins {
		if lastNumber = pin.Number; !hasAnswer(pin) && e.values.Has(pin.Key) {
			keys = append(keys, pin.Key)
		}
	}
	for batch := range slices.Chunk(keys, replication.MaxQueriedValueCount) {
		if _, err := l.sendQuery(ctx, &replication.ValueQuery{Kind: replication.QueryOfferUnconfirmed, Keys: batch, After: e.replica.ListOwnTips()}); err != nil {
			return nil, err
		}
	}
	e.update(func() { l.lastOfferedNumber = max(l.lastOfferedNumber, lastNumber) })
	return pinsChanged, nil
}

// storeCopies answers offerCopies. It stores nothing if this node knows of a server.
func (l *Link) storeCopies(query *replication.ValueQuery) error {
	e := l.exchange
	if err := e.replica.WaitForCommits(l.lifetime, query.After); err != nil || !l.NeedsCopies() {
		return err
	}
	lease := e.values.NewLease()
	defer lease.Release()
	for _, key := range query.Keys {
		lease.Add(key)
		if err := e.fetchFrom(l.lifetime, Reference{Key: key}, []*Link{l}, fetchInBackground); err != nil {
			return fmt.Errorf("%s cannot copy the lazy value %s: %w", e.self.Name, key, err)
		}
	}
	return lease.PinCopies(query.Keys...)
}
