package autoincrement

import "meshdb/internal/model/commit"

// GetLastCountedKey returns the key after which the count from 1 of a table continues. isCounting is false if this node generates other keys
// for it. A node-local table always counts.
func (g *Generator) GetLastCountedKey(table commit.TableID, isBigint, isLocal bool) (key uint64, isCounting bool, _ error) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	found, err := g.getCursorLocked(table)
	if err != nil || found.claimSequence != 0 {
		return 0, false, err
	}
	return found.lastIntKey, isLocal || g.options.IsFounder && g.isInFounderRangeLocked(found, isBigint), nil
}
