package valuesync

import (
	"context"
	"fmt"
	"slices"

	"meshdb/internal/storage/valuestore"
	"meshdb/internal/sync/replication"
)

// sendQuery sets the ID of query, and returns the peer's state of each of its keys.
func (l *Link) sendQuery(ctx context.Context, query *replication.ValueQuery) ([]replication.ValueState, error) {
	e, answered := l.exchange, make(chan *replication.ValueAnswer, 1)
	e.mutex.Lock()
	e.lastID++
	query.ID, l.answers[e.lastID] = e.lastID, answered
	e.mutex.Unlock()
	l.transport.SendMessage(query)
	select {
	case answer := <-answered:
		if answer.Error != "" {
			return nil, fmt.Errorf("%s answers: %q", l.peer.Name, answer.Error)
		} else if len(answer.States) != len(query.Keys) {
			return nil, fmt.Errorf("%w: %d states answer a query for %d values", replication.ErrProtocol, len(answer.States), len(query.Keys))
		}
		return answer.States, nil
	case <-ctx.Done():
		return nil, context.Cause(ctx)
	case <-l.lifetime.Done():
		return nil, context.Cause(l.lifetime)
	}
}

// queryKeys sends queries of kind for any number of keys, one at a time, and calls visit under the mutex for each answer.
func (l *Link) queryKeys(ctx context.Context, kind replication.ValueQueryKind, keys []valuestore.Key, visit func(valuestore.Key, replication.ValueState)) error {
	for batch := range slices.Chunk(keys, replication.MaxQueriedValueCount) {
		states, err := l.sendQuery(ctx, &replication.ValueQuery{Kind: kind, Keys: batch})
		if err != nil {
			return err
		}
		l.exchange.update(func() {
			for index, state := range states {
				visit(batch[index], state)
			}
			l.startDownloadsLocked()
		})
	}
	return nil
}

func (l *Link) answerQuery(query *replication.ValueQuery) {
	answer := &replication.ValueAnswer{ID: query.ID}
	var err error
	if answer.States, err = l.runQuery(query); err != nil {
		answer.Error = err.Error()
	}
	l.transport.SendMessage(answer)
}

func (l *Link) runQuery(query *replication.ValueQuery) (states []replication.ValueState, err error) {
	e := l.exchange
	var otherHolders map[valuestore.Key][]string
	switch {
	case query.Kind == replication.QueryCompletion:
		if _, err := l.offerNewPins(l.lifetime); err != nil {
			return nil, err
		}
		return nil, l.fetchAllHeld(l.lifetime)
	case query.Kind == replication.QueryAllOffers:
		l.forgetConfirmations()
		_, err := l.offerNewPins(l.lifetime)
		return nil, err
	case query.Kind == replication.QueryOfferUnconfirmed && !e.self.IsServer && !e.self.IsScoped:
		return make([]replication.ValueState, len(query.Keys)), l.storeCopies(query)
	case query.Kind == replication.QueryHeld && !l.peer.IsScoped:
	case query.Kind == replication.QueryHeld || query.Kind == replication.QuerySuppliers && l.peer.IsScoped || !e.self.IsServer:
		err = fmt.Errorf("%s does not answer a value query of kind %d from %s", e.self.Name, query.Kind, l.peer.Name)
	case query.Kind == replication.QueryHolders:
		otherHolders = e.findHolders(l.lifetime, replication.QueryHeld, query.Keys)
	case query.Kind == replication.QuerySuppliers:
		e.searchSuppliers(l.lifetime, query.SearchID, query.Keys)
	default:
		err = l.receiveOffer(query)
	}
	if err == nil {
		err = e.markAsServer()
	}
	if err == nil && (query.Kind == replication.QueryHeld || query.Kind == replication.QueryHolders) {
		err = e.verifyHeld(query.Keys)
	}
	if err != nil {
		return nil, err
	}
	for _, key := range query.Keys {
		// A value is stored before it stops being needed, so in this order it is never reported as neither.
		isNeeded := e.isMissing(key)
		state := replication.ValueState{IsNeeded: isNeeded, IsHeld: e.values.Has(key), OtherHolders: otherHolders[key]}
		if query.Kind == replication.QuerySuppliers {
			state.Suppliers = e.values.ListSuppliers(key)
		} else if query.Kind == replication.QueryOffer && l.peer.IsScoped && state.IsHeld {
			state.NeedsProof = !e.hasSuppliers(key, []string{l.peer.Name})
		}
		states = append(states, state)
	}
	return states, nil
}
