package autoincrement

import (
	"math"

	"meshdb/internal/model/commit"
)

// GenerateLocalKeys returns the first of request.Count keys of a node-local table. Those count from 1, above every key of the table.
func (g *Generator) GenerateLocalKeys(request Request) (first uint64, err error) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	moved, err := g.getCursorLocked(request.Table)
	if err != nil {
		return 0, err
	}
	if !moved.hasReadTable { // a repair can have lost the cursor
		highest, err := request.FindHighestKey(1, math.MaxInt64)
		if err != nil {
			return 0, err
		}
		moved.lastIntKey, moved.hasReadTable = max(moved.lastIntKey, highest), true
	}
	first = request.Interleaving.TakeKeys(&moved.lastIntKey, request.Count)
	g.trackCursorLocked(request.Table, moved)
	return first, nil
}

// AdvanceLocalPast makes the next keys of a node-local table exceed key.
func (g *Generator) AdvanceLocalPast(table commit.TableID, key uint64) error {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	moved, err := g.getCursorLocked(table)
	if err == nil {
		moved.lastIntKey = max(moved.lastIntKey, key)
		g.trackCursorLocked(table, moved)
	}
	return err
}
