package valuesync

import (
	"context"
	"errors"
	"math/rand/v2"

	"meshdb/internal/storage/valuestore"
	"meshdb/internal/sync/replication"
)

// GetGeneration returns zero on a laptop. On a server it returns a number that changes whenever earlier confirmations may have
// become false: with each process, and after damage.
func (e *Exchange) GetGeneration() uint64 { return e.generation.Load() }

// startGeneration makes the peers of a server offer all their pins again.
func (e *Exchange) startGeneration() {
	if !e.self.IsServer {
		return
	}
	e.generation.Store(rand.Uint64N(1<<53) + 1)
	for _, link := range e.listLinks(func(*Link) bool { return true }) {
		link.transport.SendMessage(&replication.ValueQuery{Kind: replication.QueryAllOffers})
	}
}

// readValue is valuestore.Store.Read. A server fetches a damaged value again.
func (e *Exchange) readValue(key valuestore.Key) ([]byte, error) {
	content, err := e.values.Read(key)
	if errors.Is(err, valuestore.ErrHashMismatch) || errors.Is(err, valuestore.ErrUnreadable) {
		e.logger.Error("the file of a lazy value is damaged or unreadable", "error", err)
		e.recordLoss(Reference{Key: key})
	}
	return content, err
}

// verifyHeld hashes the files of keys, so that valuestore.Store.Has is true only for intact ones.
func (e *Exchange) verifyHeld(keys []valuestore.Key) error {
	for _, key := range keys {
		if _, err := e.readValue(key); err != nil && !errors.Is(err, valuestore.ErrMissing) {
			return err
		}
	}
	return nil
}

// recordLoss takes a referenced value that the node lacks, which a server may have confirmed.
func (e *Exchange) recordLoss(reference Reference) {
	if !e.isMissing(reference.Key) {
		e.AddReferences([]Reference{reference})
		e.startGeneration()
	}
}

// Verify is valuestore.Store.Verify. A server then fetches the damaged and absent values again.
func (e *Exchange) Verify(ctx context.Context) (valuestore.ScanResult, error) {
	result, err := e.values.Verify(ctx)
	if result.Damaged.Count > 0 {
		e.logger.Error("files of lazy values are damaged, and must be fetched again", "count", result.Damaged.Count)
	}
	return result, errors.Join(err, e.RefetchLost(ctx))
}

// RefetchLost makes a server fetch the values whose files it no longer has.
func (e *Exchange) RefetchLost(ctx context.Context) error {
	err := e.Rescan(ctx)
	if e.GetStatus().MissingValueCount > 0 {
		e.startGeneration()
	}
	return err
}

// CountLacking returns the totals of the values that the tables and conflicts of this node and its branches show, and that values lacks.
func (e *Exchange) CountLacking(ctx context.Context, values *valuestore.Store) (lacking valuestore.Totals, _ error) {
	err := e.scanLacking(ctx, values, lacking.Add)
	return lacking, err
}

// scanLacking visits each value of CountLacking once.
func (e *Exchange) scanLacking(ctx context.Context, values *valuestore.Store, visit func(valuestore.Key)) error {
	isVisited := map[valuestore.Key]bool{}
	visitReference := func(reference Reference) {
		if !isVisited[reference.Key] && !values.Has(reference.Key) {
			isVisited[reference.Key] = true
			visit(reference.Key)
		}
	}
	return errors.Join(e.replica.ScanReferences(ctx, false, visitReference), e.replica.ScanBranchReferences(ctx, visitReference))
}
