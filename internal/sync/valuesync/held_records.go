package valuesync

import (
	"context"
	"errors"

	"meshdb/internal/storage/valuestore"
)

// A server records each value that it has held, apart from the files, so that it can tell a lost value from one that has yet to arrive.

// HeldRecords stores those records. A crash can undo the last changes.
type HeldRecords interface {
	// ListHeld returns the recorded keys. isComplete is false if the store can have held values before it kept records.
	ListHeld() (keys map[valuestore.Key]bool, isComplete bool, _ error)
	SetHeld(key valuestore.Key, isHeld bool) error
	// MarkHeldComplete makes ListHeld report isComplete.
	MarkHeldComplete() error
}

func (e *Exchange) recordHeld(key valuestore.Key) {
	if err := e.replica.SetHeld(key, true); err != nil {
		e.logger.Warn("recording the arrival of a lazy value failed", "error", err)
	}
}

// updateHeldRecords scans the references of a server, adds the records of its files, and removes those of collected values.
// It returns the keys that are recorded then, also if a change could not be stored.
func (e *Exchange) updateHeldRecords(ctx context.Context) (held map[valuestore.Key]bool, _ error) {
	held, isComplete, err := e.replica.ListHeld()
	if err != nil {
		return nil, err
	}
	// The listing precedes the scan, so that a file which is lost between them keeps its record.
	keys, err := e.values.List()
	if err = errors.Join(err, e.Rescan(ctx)); err != nil {
		return nil, err
	}
	if !isComplete {
		e.mutex.Lock()
		// An earlier format left no evidence of the values that a server has fetched, only of those that it wrote.
		for key, missing := range e.missing.values {
			if writer, _ := e.replica.FindWriter(missing.commit); writer == e.self.Name {
				keys = append(keys, key)
			}
		}
		e.mutex.Unlock()
	}
	var writeErr error
	isListed := map[valuestore.Key]bool{}
	for _, key := range keys {
		if isListed[key] = true; !held[key] && writeErr == nil {
			writeErr = e.replica.SetHeld(key, true)
		}
		held[key] = true
	}
	for key := range held {
		if writeErr == nil && !isListed[key] && !e.isMissing(key) && !e.values.Has(key) {
			writeErr = e.replica.SetHeld(key, false)
		}
	}
	if writeErr == nil && !isComplete {
		writeErr = e.replica.MarkHeldComplete()
	}
	if writeErr != nil {
		e.logger.Warn("recording the held lazy values failed", "error", writeErr)
	}
	return held, nil
}

// CountMissingShown is CountLacking for the store of a server, with the totals of the values among them that it once held.
// A laptop lacks values by design, so for one it returns zeros.
func (e *Exchange) CountMissingShown(ctx context.Context) (missing, lost valuestore.Totals, _ error) {
	if !e.self.IsServer {
		return missing, lost, nil
	}
	held, err := e.updateHeldRecords(ctx)
	if err != nil {
		return missing, lost, err
	}
	err = e.scanLacking(ctx, e.values, func(key valuestore.Key) {
		if missing.Add(key); held[key] {
			lost.Add(key)
		}
	})
	return missing, lost, err
}
