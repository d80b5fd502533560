// Package autoincrement generates AUTO_INCREMENT keys for a node and its branches, without asking any other node.
//
// Invariants:
//   - A table's cursor is durable no later than a commit that uses its keys, so keys ascend across restarts and crashes.
//   - An INT key comes from a range that this data directory has claimed, and that no known claim overlaps, while one can be claimed.
//   - A claim is a commit of the node, never of a branch, and is permanent.
//   - A BIGINT key needs no claim: each process advances the cursor by a random distance.
//   - A request with an Interleaving uses neither scheme.
package autoincrement

import (
	"errors"
	"fmt"
	"sync"
	"sync/atomic"

	"meshdb/internal/model/commit"
	"meshdb/internal/storage/store"
)

const (
	// MinBigintKey is above the keys that a single MySQL server or a person assigns. Below BigintKeyLimit, JavaScript is exact.
	MinBigintKey, BigintKeyLimit = 1 << 40, 1 << 53
	// A process advances a BIGINT cursor by up to 1/jumpDivisor of the keys above it.
	jumpDivisor = 1 << 16
	// statementStride separates the BIGINT keys of two statements, so that another node's MAX(id) + 1 is not the next key.
	statementStride = 1 << 16
	// maxSkippedKeyCount ends the search for consecutive keys, which among scattered explicit keys could claim the whole key space.
	maxSkippedKeyCount = 1 << 26
)

// ErrNoKeys reports that a table has no unused keys for a statement.
var ErrNoKeys = errors.New("no AUTO_INCREMENT key is available")

// Options describes the member and its data directory. With the zero value, each Generator claims its own ranges.
type Options struct {
	// NodeKey is the member's public key.
	NodeKey   []byte
	IsFounder bool
	// IsFirstStart is true if no directory of the member can have generated an INT key.
	IsFirstStart bool
	// IsUpgraded is true if the member enrolled without a claim. It then claims before its first commit, so that
	// peers know of the range before it is used.
	IsUpgraded bool
	// DirectoryIdentity is the last result of RenewDirectoryIdentity, unless the directory is a copy.
	DirectoryIdentity string
	// RenewDirectoryIdentity gives the directory an identity that no existing copy has.
	RenewDirectoryIdentity func() (string, error)
}

// Generator generates the keys of a node and its branches. It is safe for concurrent use.
type Generator struct {
	node    *store.Store
	options Options
	// needsPreparation lets a commit skip the mutex, which a claim holds during its fsync.
	needsPreparation atomic.Bool

	mutex sync.Mutex
	ownership
	isOwnershipSaved, needsNewOwner bool
	cursors, unsavedCursors         map[commit.TableID]*cursor
	// highestBigintKey is where a new BIGINT cursor starts, or zero for a random start.
	highestBigintKey  uint64
	hasScannedCursors bool
	claimCache
}

// Open returns the generator of a node's store. It must be closed before the store.
func Open(node *store.Store, options Options) (_ *Generator, err error) {
	g := &Generator{node: node, options: options, cursors: map[commit.TableID]*cursor{}, unsavedCursors: map[commit.TableID]*cursor{}}
	if g.ownership, err = loadOwnership(node, options); err != nil {
		return nil, err
	}
	if options.RenewDirectoryIdentity != nil {
		g.trySaveOwnershipLocked()
	}
	g.needsPreparation.Store(options.IsUpgraded)
	return g, nil
}

// Request asks for Count successive keys of a table.
type Request struct {
	Table        commit.TableID
	IsBigint     bool
	Count        uint64
	Interleaving Interleaving
	// ContinuesStatement is true if the statement has made an earlier request.
	ContinuesStatement bool
	// TakenKeys is store.ScopeState.TakenKeys.
	TakenKeys []store.TakenKey
	// IsTaken reports whether a row has or had key.
	IsTaken func(key uint64) (bool, error)
	// FindHighestKey returns the highest key from start and below end that a row has, or zero.
	FindHighestKey func(start, end uint64) (uint64, error)
	// FindHighestTakenKey returns the highest key that a row has or had, or zero.
	FindHighestTakenKey func() (uint64, error)
}

// Keys is the answer to a Request.
type Keys struct {
	First uint64
	// Warning is empty unless the keys are below earlier ones, or outside the node's ranges.
	Warning string
}

const (
	descendingWarning = "no higher AUTO_INCREMENT keys are free, so the new keys are below earlier ones"
	unclaimedWarning  = "all INT keys are claimed, so another node can generate the same keys; change the AUTO_INCREMENT column to BIGINT"
)

// GenerateKeys returns keys that are not taken, and that it has not returned before.
func (g *Generator) GenerateKeys(request Request) (Keys, error) {
	var warning string
	for skippedCount := uint64(0); skippedCount < 2*intKeyLimit; skippedCount += request.Count {
		if request.Count > 1 && skippedCount > maxSkippedKeyCount {
			return Keys{}, fmt.Errorf("%w: explicit keys leave no %d consecutive ones; insert fewer rows in each statement", ErrNoKeys, request.Count)
		}
		keys, err := g.advanceCursor(&request, skippedCount > 0)
		isTaken := false
		for offset := uint64(0); offset < request.Count && !isTaken && err == nil; offset++ {
			isTaken, err = request.IsTaken(keys.First + offset*request.Interleaving.GetStep())
		}
		if keys.Warning != "" {
			warning = keys.Warning
		}
		if err != nil || !isTaken {
			return Keys{keys.First, warning}, err
		}
	}
	return Keys{}, fmt.Errorf("%w: rows have or had every INT key; change the column to BIGINT", ErrNoKeys)
}

func (g *Generator) advanceCursor(request *Request, followsTakenKey bool) (Keys, error) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	moved, err := g.getCursorLocked(request.Table)
	if err != nil {
		return Keys{}, err
	}
	defer g.trackCursorLocked(request.Table, moved)
	if request.Interleaving.IsEnabled() {
		return takeInterleavedKeys(moved, request)
	}
	isInFounderRange := g.isInFounderRangeLocked(moved, request.IsBigint)
	if !moved.hasReadTable && moved.claimSequence == 0 && (isInFounderRange || !request.IsBigint) {
		if err := g.advancePastRowsLocked(moved, request); err != nil {
			return Keys{}, err
		}
	}
	if !request.IsBigint || isInFounderRange && moved.lastIntKey+request.Count < FounderRangeEnd {
		return g.takeIntKeysLocked(moved, request)
	}
	// A taken key can be another node's, and counting past it would lead to that node's next key.
	moved.hasJumped = moved.hasJumped && !followsTakenKey
	return g.takeBigintKeysLocked(moved, request)
}

// isInFounderRangeLocked reports whether a table counts from 1. A BIGINT table does so in one process only, so that not even a
// disk image repeats its keys.
func (g *Generator) isInFounderRangeLocked(table *cursor, isBigint bool) bool {
	return table.claimSequence == 0 && (!isBigint || table.isCreatedHere && table.lastBigintKey == 0) && g.ownsFounderRangeLocked()
}

func (g *Generator) takeBigintKeysLocked(moved *cursor, request *Request) (keys Keys, err error) {
	if moved.lastBigintKey == 0 { // the table can hold copies of the keys that this node generated for another
		if moved.lastBigintKey, err = g.findHighestBigintCursorLocked(); err != nil {
			return keys, err
		}
	}
	if keys.First = moved.lastBigintKey + 1; !request.ContinuesStatement {
		keys.First = moved.lastBigintKey + statementStride
	}
	if !moved.hasJumped || keys.First+request.Count >= BigintKeyLimit {
		randomNumber, err := readRandomNumber(g.node)
		randomStart := MinBigintKey + randomNumber%(BigintKeyLimit/2-MinBigintKey)
		switch {
		case err != nil:
			return keys, err
		case moved.lastBigintKey == 0:
			keys.First = randomStart
		case keys.First+request.Count >= BigintKeyLimit:
			keys, moved.stored.lastBigintKey = Keys{randomStart, descendingWarning}, 0
		default:
			keys.First += randomNumber % ((BigintKeyLimit-keys.First-request.Count)/jumpDivisor + 1)
		}
	}
	moved.lastBigintKey, moved.hasJumped = keys.First+request.Count-1, true
	g.recordBigintKeyLocked(moved.lastBigintKey)
	return keys, nil
}

// RecordCreation records that this process has created table.
func (g *Generator) RecordCreation(table commit.TableID) error {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	created, err := g.getCursorLocked(table)
	if err == nil {
		created.isCreatedHere = true
	}
	return err
}

// AdvancePast makes the next keys of table exceed key, if both are in the founder's range, and reports whether they are.
// Any other key can be another node's, which continues from there.
func (g *Generator) AdvancePast(table commit.TableID, isBigint bool, key uint64) (isAdvanced bool, _ error) {
	if !g.options.IsFounder || key >= FounderRangeEnd {
		return false, nil
	}
	g.mutex.Lock()
	defer g.mutex.Unlock()
	moved, err := g.getCursorLocked(table)
	if err != nil || !g.isInFounderRangeLocked(moved, isBigint) {
		return false, err
	}
	moved.lastIntKey = max(moved.lastIntKey, key)
	g.trackCursorLocked(table, moved)
	return true, nil
}
