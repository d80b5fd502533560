package autoincrement

import (
	"encoding/binary"
	"errors"
	"fmt"

	"meshdb/internal/base/wire"
	"meshdb/internal/model/commit"
)

// A stored cursor is ahead by this many single-row statements, so that most commits do not write it. A crash skips those keys.
// A branch has the larger distance because the fsync of its commit does not cover the node's store.
const nodeLookahead, branchLookahead = 32, 1024

// position holds the last keys that a node has generated for a table.
type position struct {
	// claimSequence identifies the claim that holds lastIntKey.
	claimSequence, lastIntKey, lastBigintKey uint64
	lastInterleavedKey                       uint64
}

type cursor struct {
	position
	stored position
	// isUnsaved is true while the cursor is in Generator.unsavedCursors.
	isUnsaved bool
	// isCreatedHere is true if this process created the table.
	isCreatedHere bool
	// hasJumped is true once this process has advanced lastBigintKey by a random distance.
	hasJumped bool
	// hasReadTable is true once this process has called Request.FindHighestKey.
	hasReadTable bool
	// lastUnclaimedKey is zero until no range can be claimed.
	lastUnclaimedKey uint64
}

const cursorPrefix = "keys/cursor/"

func getCursorKey(table commit.TableID) string {
	return fmt.Sprintf("%s%016x", cursorPrefix, uint64(table))
}

func decodePosition(encoded []byte) position {
	reader := wire.NewReader(encoded)
	return position{reader.ReadUvarint(), reader.ReadUvarint(), reader.ReadUvarint(), reader.ReadUvarint()}
}

// findHighestBigintCursorLocked returns Generator.highestBigintKey, after including the cursors of earlier processes.
func (g *Generator) findHighestBigintCursorLocked() (uint64, error) {
	if !g.hasScannedCursors {
		stored, err := g.node.ListLocal(cursorPrefix)
		if err != nil {
			return 0, err
		}
		for _, encoded := range stored {
			g.recordBigintKeyLocked(decodePosition(encoded).lastBigintKey)
		}
		g.hasScannedCursors = true
	}
	return g.highestBigintKey, nil
}

func (g *Generator) recordBigintKeyLocked(key uint64) {
	if key < BigintKeyLimit/4*3 { // a new table needs room to ascend
		g.highestBigintKey = max(g.highestBigintKey, key)
	}
}

func (g *Generator) getCursorLocked(table commit.TableID) (*cursor, error) {
	if loaded := g.cursors[table]; loaded != nil {
		return loaded, nil
	}
	encoded, err := g.node.GetLocal(getCursorKey(table))
	if err != nil {
		return nil, err
	}
	stored := decodePosition(encoded)
	g.cursors[table] = &cursor{position: stored, stored: stored}
	return g.cursors[table], nil
}

// trackCursorLocked follows each move of a cursor.
func (g *Generator) trackCursorLocked(table commit.TableID, moved *cursor) {
	if moved.isUnsaved {
		return
	}
	if moved.claimSequence != moved.stored.claimSequence || moved.lastIntKey > moved.stored.lastIntKey || moved.lastBigintKey > moved.stored.lastBigintKey ||
		moved.lastInterleavedKey > moved.stored.lastInterleavedKey {
		g.unsavedCursors[table], moved.isUnsaved = moved, true
		g.needsPreparation.Store(true)
	}
}

func (g *Generator) saveCursorLocked(table commit.TableID, saved *cursor, lookahead uint64) error {
	ahead := saved.position
	if ahead.lastIntKey != 0 {
		ahead.lastIntKey += lookahead
	}
	if ahead.lastBigintKey != 0 {
		ahead.lastBigintKey += lookahead * statementStride
	}
	if ahead == saved.stored {
		return nil
	}
	encoded := binary.AppendUvarint(binary.AppendUvarint(binary.AppendUvarint(nil, ahead.claimSequence), ahead.lastIntKey), ahead.lastBigintKey)
	encoded = binary.AppendUvarint(encoded, ahead.lastInterleavedKey)
	if err := g.node.SetLocalBeforeCommit(getCursorKey(table), encoded); err != nil {
		return err
	}
	saved.stored = ahead
	return nil
}

// PrepareCommit precedes each SQL commit of the node, or of a branch if isOnBranch. The cursors are then durable no later than that commit.
func (g *Generator) PrepareCommit(isOnBranch bool) (err error) {
	if !isOnBranch {
		return g.saveCursors(nodeLookahead)
	} else if err := g.saveCursors(branchLookahead); err != nil {
		return err
	}
	return g.node.SyncLocal()
}

func (g *Generator) saveCursors(lookahead uint64) error {
	if !g.needsPreparation.Load() {
		return nil
	}
	g.mutex.Lock()
	defer g.mutex.Unlock()
	if err := g.claimFirstRangeLocked(); err != nil {
		return err
	}
	for table, unsaved := range g.unsavedCursors {
		if err := g.saveCursorLocked(table, unsaved, lookahead); err != nil {
			return err
		}
		unsaved.isUnsaved = false
		delete(g.unsavedCursors, table)
	}
	g.needsPreparation.Store(false)
	return nil
}

// Close stores the exact cursors, so that the next process skips no INT key. No transaction may commit afterwards.
func (g *Generator) Close() {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	var err error
	for table, loaded := range g.cursors {
		err = errors.Join(err, g.saveCursorLocked(table, loaded, 0))
	}
	if err != nil { // the stored cursors are still above every committed key
		g.node.GetOptions().Logger.Warn("storing the exact AUTO_INCREMENT cursors failed", "error", err)
	}
}
