package backend

import (
	"cmp"
	"context"
	"fmt"

	"github.com/dolthub/go-mysql-server/sql"

	"meshdb/internal/model/schema"
	"meshdb/internal/sql/rowlock"
	"meshdb/internal/storage/store"
)

// This file keeps a transaction on one snapshot, although its locks must cover the latest rows. A statement that finds its snapshot
// stale under a lock is undone. The transaction then moves to the latest snapshot, if its earlier statements would have read the same
// there, and the statement runs again.

// Isolation says how long a statement's snapshot must stay consistent.
type Isolation int

// The isolation levels. A statement with Autocommit is a whole transaction.
const (
	Autocommit Isolation = iota
	ReadCommitted
	RepeatableRead
)

const (
	// minLongAttemptRowCount is the number of locked rows from which an attempt is long.
	minLongAttemptRowCount = 64
	// Sync can outdate every attempt. Once the restarts of a statement cost maxRestartCost, its commit decides. That of a
	// short attempt costs 1.
	maxRestartCost, longRestartCost = 128, 48
)

// errStaleSnapshot ends an attempt for which IsStale is true.
var errStaleSnapshot = fmt.Errorf("a locked row is newer than the snapshot: %w", store.ErrSerialization)

// statementAttempt is the state of one execution of a statement and its triggers.
type statementAttempt struct {
	// checksStaleness is false while it is cheaper to let an autocommit statement lose at its commit.
	checksStaleness, isStale bool
	// hasFailedWait is true after a timeout or deadlock, which no restart may hide.
	hasFailedWait bool
	// hasOlderSnapshot is true if the snapshot can be older than the statement, and hasNewLock if than one of its locks on existing rows.
	hasOlderSnapshot, hasNewLock bool
	writesOnlyTemporaryTables    bool
	// hasNewInputLock replaces hasNewLock for a shared lock on an input that needed no wait.
	hasNewInputLock bool
	// followsDeadlock is true once an earlier attempt has lost a deadlock. targets lists the tables that the attempts were about to write.
	hasLostDeadlock, followsDeadlock bool
	targets                          []TableIdentity
	// hadNewLock is true if hasNewLock was in an earlier attempt.
	hadNewLock bool
	// hasOutdatedInput is true if a write is stale only in its inputs, triggers, views or routines.
	hasOutdatedInput bool
	// leftSnapshotErr is set by recordLeftComparison.
	leftSnapshotErr error
	// usedObjects lists the views and routines that the attempt has resolved.
	usedObjects []schema.ID
	// isPlainRead is true after StartPlainRead, and checksPlainRead if that could not move the snapshots.
	isPlainRead, checksPlainRead bool
	// scannedTable and scannedKey name the row that a scan has last locked exclusively, which the statement usually writes next.
	scannedTable          *table
	scannedKey            []byte
	rowCount, restartCost int
}

// StartStatement precedes each statement that can use a table, except those of triggers.
func (t *Transaction) StartStatement(ctx context.Context, isolation Isolation) error {
	previous := t.attempt
	t.isolation, t.attempt = isolation, statementAttempt{checksStaleness: isolation != Autocommit}
	t.attempt.hasOlderSnapshot = t.IsImporting && (previous.hasNewLock || previous.hasNewInputLock || previous.hasOlderSnapshot) // its batches are one statement
	t.rowLocks.StartStatement()
	for _, opened := range t.sources {
		for _, read := range opened.statementReads {
			opened.reads = opened.reads.AddRead(read)
		}
		opened.keepInputs(!previous.isStale)
		opened.hasLockedExistingRows = opened.hasLockedExistingRows || previous.hasNewLock || previous.hadNewLock
		opened.statementReads, opened.unlockedReads = opened.statementReads[:0], nil
		t.attempt.hasOlderSnapshot = t.attempt.hasOlderSnapshot || isolation == RepeatableRead && !t.IsImporting && !opened.HasLatestSnapshot()
		opened.isPinned, opened.isPinnedByStatement = opened.isPinned || opened.isPinnedByStatement, false
	}
	if isolation == ReadCommitted {
		return t.advanceSnapshots(ctx)
	}
	return nil
}

// StartAutocommitAttempt precedes each attempt of an autocommit statement, which has lost lossCount races.
func (t *Transaction) StartAutocommitAttempt(lossCount int) {
	t.isolation, t.attempt = Autocommit, statementAttempt{checksStaleness: lossCount > 0}
}

// IsStale reports whether the caller must discard the result of the statement's attempt, which has ended with err, and
// call RestartStatement.
func (t *Transaction) IsStale(ctx context.Context, err error) bool {
	if t.Statement.WaitPolicy != IgnoreRowLocks {
		t.endRanges()
	}
	attempt := &t.attempt
	if needsCheck := attempt.hasNewLock || attempt.hasOlderSnapshot && !attempt.writesOnlyTemporaryTables; needsCheck &&
		t.Statement.WaitPolicy == WaitForRowLocks && !attempt.isStale && attempt.restartCost < maxRestartCost {
		attempt.isStale = t.Statement.IsWrite && t.hasOutdatedObjects() || t.checkUnlockedReads(ctx) != nil // the restart or the next attempt returns any other error
		attempt.hasOutdatedInput = attempt.isStale && t.Statement.IsWrite
	}
	return (attempt.isStale || attempt.leftSnapshotErr != nil) && (err == nil || !attempt.hasFailedWait)
}

// RestartStatement returns to savepoint, which precedes the statement, and moves to the latest snapshots. It keeps the row locks.
// It fails with store.ErrSerialization if something that an earlier statement read has changed.
func (t *Transaction) RestartStatement(ctx context.Context, savepoint Savepoint) error {
	t.CloseCursors()
	if t.RollbackTo(savepoint); t.attempt.leftSnapshotErr != nil {
		return t.attempt.leftSnapshotErr
	}
	cost, moveSnapshots := 1, t.advanceSnapshots
	if t.attempt.hasOutdatedInput && t.isolation == RepeatableRead {
		moveSnapshots = t.leaveSnapshots
	}
	if t.attempt.hasLostDeadlock { // another statement has made progress
		cost = 0
	} else if t.attempt.rowCount >= minLongAttemptRowCount {
		cost = longRestartCost
	}
	t.attempt = statementAttempt{
		checksStaleness: true, hadNewLock: t.attempt.hadNewLock || t.attempt.hasNewLock, restartCost: t.attempt.restartCost + cost,
		followsDeadlock: t.attempt.followsDeadlock || t.attempt.hasLostDeadlock, targets: t.attempt.targets,
	}
	for _, opened := range t.sources {
		opened.statementReads, opened.statementInputs, opened.unlockedReads, opened.isPinnedByStatement = opened.statementReads[:0], nil, nil, false
	}
	return cmp.Or(moveSnapshots(ctx), ctx.Err())
}

func (t *Transaction) advanceSnapshots(ctx context.Context) error {
	return t.moveSnapshots(func(opened *source) error { return opened.advanceSnapshot(ctx) })
}

func (t *Transaction) moveSnapshots(moveSnapshot func(*source) error) error {
	unlockCount := t.provider.unlockCount.Load()
	for _, opened := range t.sources {
		if opened.isPinned && !opened.HasLatestSnapshot() {
			return store.ErrSerialization
		} else if err := moveSnapshot(opened); err != nil {
			return err
		}
	}
	t.unlockCount, t.readableTables, t.hiddenTables, t.overlapsUnlock = unlockCount, nil, nil, false
	t.recordHiddenTables(unlockCount)
	return nil
}

// recordRead makes a later move of the snapshot of opened depend on read.
func (t *Transaction) recordRead(opened *source, read store.Read) {
	if t.notePlainRead(); opened.HasLeftSnapshot() {
		_ = t.recordLeftComparison(opened.IsReadUnchangedSinceLeaving(new(read))) // IsStale or CheckPlainRead reports it
	}
	if t.isolation == RepeatableRead {
		opened.statementReads = opened.statementReads.AddRead(read)
	}
}

// RecordRowCount records that the statement has used the exact size of counted, without a scan.
func RecordRowCount(ctx *sql.Context, counted sql.Table) error {
	stored, isStored := sql.GetUnderlyingTable(counted).(*table)
	if !isStored {
		return nil
	}
	t, read := getTransaction(ctx), store.Read{Table: stored.definition, Index: stored.definition.Primary, Positions: []int{}}
	opened, err := t.open(ctx, stored.branchName)
	if err != nil {
		return err
	} else if !t.locksInput(stored) {
		t.recordUnlockedRead(opened, read)
		return nil
	}
	locks := newInputLocks(ctx, opened, stored)
	if err = locks.acquireLock(rowlock.NewRangeRequest(locks.getSpace(read.Table, read.Index), locks.mode, nil, nil)); err == nil {
		t.recordLockedInput(opened, read)
	}
	return err
}

// TakeSnapshot returns the snapshot of a branch, or of the node if branchName is empty, to a caller that returns nothing of it to the client.
func (t *Transaction) TakeSnapshot(ctx context.Context, branchName string) (*store.View, error) {
	opened, err := t.open(ctx, branchName)
	if err != nil {
		return nil, err
	}
	t.hasUsedTable = true
	return opened.GetView(), nil
}

// GetView is TakeSnapshot for a caller that can read anything. Under RepeatableRead, later statements then stay on that snapshot.
func (t *Transaction) GetView(ctx context.Context, branchName string) (*store.View, error) {
	opened, err := t.open(ctx, branchName)
	if err != nil {
		return nil, err
	}
	t.notePlainRead()
	_ = t.recordLeftComparison(!opened.HasLeftSnapshot(), nil) // as in recordRead
	opened.isPinnedByStatement = t.isolation == RepeatableRead
	return t.TakeSnapshot(ctx, branchName)
}
