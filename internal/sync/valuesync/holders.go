package valuesync

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"

	"meshdb/internal/base/concurrent"
	"meshdb/internal/storage/valuestore"
	"meshdb/internal/sync/replication"
)

// ErrServerKeepsValues reports an eviction on a server.
var ErrServerKeepsValues = errors.New("a server keeps every value that it references; only a laptop can evict values")

// queryServers calls query concurrently for each link to a server, with a context that ends if that link is unresponsive.
func (e *Exchange) queryServers(ctx context.Context, query func(context.Context, *Link)) {
	var queries sync.WaitGroup
	for _, link := range e.listLinks((*Link).isToServer) {
		queryContext, cancel := context.WithCancel(ctx)
		queries.Go(func() {
			defer cancel()
			query(queryContext, link)
		})
		queries.Go(func() {
			defer cancel()
			for queryContext.Err() == nil && link.transport.IsResponsive() {
				_ = concurrent.Sleep(queryContext, maxHolderQueryInterval)
			}
		})
	}
	queries.Wait()
}

// findHolders asks the responsive servers, and returns for each of keys the other servers that hold it. A key without an answer has no entry.
func (e *Exchange) findHolders(ctx context.Context, kind replication.ValueQueryKind, keys []valuestore.Key) map[valuestore.Key][]string {
	holders := map[valuestore.Key][]string{}
	e.queryServers(ctx, func(ctx context.Context, link *Link) {
		// A server that fails to answer counts as no holder.
		_ = link.queryKeys(ctx, kind, keys, func(key valuestore.Key, state replication.ValueState) {
			if _, isAnswered := holders[key]; !isAnswered {
				holders[key] = nil
			}
			if state.IsHeld {
				state.OtherHolders = append(state.OtherHolders, link.peer.Name)
			}
			for _, name := range state.OtherHolders {
				if name != e.self.Name && !slices.Contains(holders[key], name) {
					holders[key] = append(holders[key], name)
				}
			}
		})
	})
	return holders
}

// WaitForHolders returns once serverCount other servers hold each of keys durably, according to the connected servers.
//
// A confirmed value that no server holds is lost or collected. It is offered again, and no longer awaited if a server that has this node's
// commits answers that nothing references it. While only some servers have collected it, each of those counts as a holder.
func (e *Exchange) WaitForHolders(ctx context.Context, keys []valuestore.Key, serverCount int) error {
	var search sync.WaitGroup
	defer search.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	isWithdrawn, hasSearched := map[valuestore.Key]bool{}, false
	collectors := map[valuestore.Key][]string{} // under e.mutex
	for interval := minHolderQueryInterval; len(keys) > 0; interval = min(2*interval, maxHolderQueryInterval) {
		holders := e.findHolders(ctx, replication.QueryHolders, keys)
		e.mutex.Lock()
		for key, names := range holders {
			if len(names) > 0 && len(collectors[key]) > 0 {
				holders[key] = slices.Compact(slices.Sorted(slices.Values(slices.Concat(names, collectors[key]))))
			}
		}
		e.mutex.Unlock()
		var outdated []valuestore.Pin
		keys = slices.DeleteFunc(slices.Clone(keys), func(key valuestore.Key) bool {
			names, isAnswered := holders[key]
			if !isAnswered || len(names) > 0 {
				return len(names) >= serverCount
			}
			pin, _ := e.values.FindPin(key)
			if pin.State == valuestore.PinConfirmed && !isWithdrawn[key] {
				outdated, isWithdrawn[key] = append(outdated, pin), true
			}
			return pin.State == valuestore.PinUnneeded && isWithdrawn[key]
		})
		if interval == maxHolderQueryInterval && !hasSearched { // by now, a server has usually noticed a new value
			hasSearched = true
			partlyHeld := slices.DeleteFunc(slices.Clone(keys), func(key valuestore.Key) bool { return len(holders[key]) == 0 })
			search.Go(func() { e.findCollectors(ctx, partlyHeld, collectors) })
		}
		e.confirmationMutex.Lock()
		err := e.values.WithdrawAnswers(outdated...)
		if e.confirmationMutex.Unlock(); err != nil {
			return err
		}
		if len(keys) > 0 && concurrent.Sleep(ctx, interval) != nil {
			return fmt.Errorf("%d of its lazy values are on fewer than %d other servers: %w", len(keys), serverCount, context.Cause(ctx))
		}
	}
	return nil
}

// findCollectors adds to collectors, under the mutex, each server that has all of this node's commits, and neither holds nor references one of keys.
// Only an unconfirmed offer makes a server scan its references. A server that fails to answer is not added.
func (e *Exchange) findCollectors(ctx context.Context, keys []valuestore.Key, collectors map[valuestore.Key][]string) {
	e.queryServers(ctx, func(ctx context.Context, link *Link) {
		var unknown []valuestore.Pin
		_ = link.queryKeys(ctx, replication.QueryHolders, keys, func(key valuestore.Key, state replication.ValueState) {
			if !state.IsHeld && !state.IsNeeded {
				unknown = append(unknown, valuestore.Pin{Key: key, State: valuestore.PinUnconfirmed})
			}
		})
		for batch := range slices.Chunk(unknown, replication.MaxQueriedValueCount) {
			states, _ := link.sendQuery(ctx, e.newOffer(batch, e.replica.ListTips()))
			e.mutex.Lock()
			for index, state := range states {
				if !state.IsHeld && !state.IsNeeded {
					collectors[batch[index].Key] = append(collectors[batch[index].Key], link.peer.Name)
				}
			}
			e.mutex.Unlock()
		}
	})
}

// Eviction is the result of EvictValues.
type Eviction struct {
	Evicted valuestore.Totals `json:"evicted"`
	Kept    valuestore.Totals `json:"kept"`
}

// EvictValues makes a laptop drop the values, pinned or fetched, that minEvictionHolderCount servers answer that they hold, and that no branch references.
func (e *Exchange) EvictValues(ctx context.Context) (result Eviction, _ error) {
	if e.self.IsServer {
		return result, ErrServerKeepsValues
	}
	keys, err := e.values.List()
	if err != nil {
		return result, err
	}
	holders := e.findHolders(ctx, replication.QueryHolders, keys)
	replicated := slices.DeleteFunc(slices.Clone(keys), func(key valuestore.Key) bool { return len(holders[key]) < minEvictionHolderCount })
	result.Evicted, err = e.replica.EvictValues(ctx, replicated)
	for _, key := range keys {
		if e.values.Has(key) {
			result.Kept.Add(key)
		}
	}
	return result, err
}
