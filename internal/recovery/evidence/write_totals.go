package evidence

import (
	"bytes"
	"context"

	"meshdb/internal/model/causal"
	"meshdb/internal/storage/damage"
	"meshdb/internal/storage/kv"
	"meshdb/internal/storage/store"
)

// FindWholeCommits returns the commits of which Commits provably has every operation. Each write of the store has recorded the total of the
// node's operations, so the readable totals on both sides of destroyed writes say how many those had.
func (e *Evidence) FindWholeCommits(ctx context.Context, directory damage.Directory) (map[causal.Dot]bool, error) {
	totals, isWhole := map[causal.Dot]uint64{}, map[causal.Dot]bool{}
	err := kv.ScanDamaged(ctx, directory, func(target kv.Space, key, value []byte) {
		if value == nil || target.Kind != kv.SummaryKey[0] || !bytes.Equal(target.GetKey(key), kv.SummaryKey) {
			return
		} else if last, total, isKnown := store.DecodeLocalChangeTotal(value); isKnown {
			totals[last] = total
		}
	})
	for dot, read := range e.Commits {
		isWhole[dot] = read.HasHeader && len(read.Operations) == read.Header.OperationCount && e.hasLargeValues(read)
	}
	for dot, total := range totals {
		var between []causal.Dot
		for read := e.Commits[dot]; read != nil && e.hasLargeValues(read) && len(between) < len(e.Commits); read = e.Commits[dot] {
			between, total = append(between, dot), total-store.CountChanges(len(read.Operations), read.Header.Schema)
			dot = e.FindPredecessor(dot)
			if earlierTotal, isKnown := totals[dot]; isKnown {
				for _, enclosed := range between {
					isWhole[enclosed] = isWhole[enclosed] || total == earlierTotal
				}
				break
			}
		}
	}
	return isWhole, err
}

// hasLargeValues reports whether each large value of read that a readable row names is readable too.
func (e *Evidence) hasLargeValues(read *Commit) bool {
	for _, large := range e.largeValues[read.Header.Dot] {
		if operation := read.Operations[large.row]; operation == nil || operation.Writes[large.reference].Value == nil {
			return false
		}
	}
	return true
}
