package backend

import (
	"context"
	"slices"
	"strings"

	"github.com/dolthub/go-mysql-server/sql"

	"meshdb/internal/sql/rowlock"
	"meshdb/internal/storage/store"
)

// The inputs of a write are the rows that its joins, subqueries, triggers and functions read. As in InnoDB, it locks them and reads the latest ones.
// Sync ignores those locks, and the transaction's changes depend on the rows, so the snapshot never moves past a change of an input.

// maxRepeatableInputCount bounds source.repeatableInputs.
const maxRepeatableInputCount = 8192

// readsInputs is false for the outer query of a statement whose function writes.
func (s *Statement) readsInputs() bool { return s.IsWrite && (!s.IsQuery || s.IsNested) }

// locksInput reports whether the running statement locks what it reads of input. A transaction writes one store, and locks no input
// of another, so work on a branch blocks no writer of the node.
func (t *Transaction) locksInput(input *table) bool {
	isOtherStore := func(branchName string) bool { return !strings.EqualFold(branchName, input.branchName) }
	return t.Statement.LocksInputs && t.Statement.readsInputs() && !input.IsTemporary() && input.past == nil && (t.WritableBranch == "" || !isOtherStore(t.WritableBranch)) &&
		!slices.ContainsFunc(t.attempt.targets, func(target TableIdentity) bool {
			return !isTemporary(target.branchName) && isOtherStore(target.branchName)
		})
}

// newInputLocks locks the tables in which the statement searches rows to change exclusively, since two upgrades of a shared lock deadlock.
// After a deadlock, it does so for each table that the statement or its triggers write.
func newInputLocks(ctx *sql.Context, opened *source, input *table) *scanLocks {
	locks := &scanLocks{rowLocker: newRowLocker(ctx, opened), mode: rowlock.Shared, isInput: true, waitsForRanges: true, holdsRanges: true}
	t, identity := locks.transaction, TableIdentity{input.branchName, input.definition.ID}
	t.recordGuardTable(opened, input)
	if slices.Contains(t.Statement.searchTargets, identity) || t.attempt.followsDeadlock && slices.Contains(t.attempt.targets, identity) {
		locks.mode = rowlock.Exclusive
	}
	locks.isForSharedInput = locks.mode == rowlock.Shared
	return locks
}

// PrepareLocks precedes the scans of a statement that writes t. isSearched is true for an UPDATE or DELETE.
func (t TriggerTable) PrepareLocks(ctx *sql.Context, isSearched bool) {
	transaction, identity := getTransaction(ctx), TableIdentity{t.stored.branchName, t.stored.definition.ID}
	if attempt := &transaction.attempt; !slices.Contains(attempt.targets, identity) {
		attempt.targets = append(attempt.targets, identity)
	}
	if isSearched {
		transaction.Statement.searchTargets = append(transaction.Statement.searchTargets, identity)
	}
}

// recordLockedInput makes the attempt stale if read, whose keys it has locked, has another result in the latest view.
// A snapshot that is later than the statement's start and its locks needs no check, so sync cannot restart a statement for ever.
func (t *Transaction) recordLockedInput(opened *source, read store.Read) {
	if attempt := &t.attempt; (attempt.hasOlderSnapshot || attempt.hasNewLock || attempt.hasNewInputLock) && !attempt.isStale && attempt.restartCost < maxRestartCost {
		if isCurrent, err := opened.IsReadCurrent(&read); err != nil || !isCurrent && !opened.repeatsInput(&read) { // the next attempt returns a read error
			attempt.isStale, attempt.hasOutdatedInput = true, true
		}
	}
	t.recordInput(opened, read)
}

// repeatsInput reports whether an earlier write has made the same read. Only a writer that its locks did not stop can have changed the result,
// and the transaction reads the rows as if that writer had waited.
func (s *source) repeatsInput(read *store.Read) bool { return s.repeatableInputs[read.GetIdentity()] }

// recordUnlockedRead is recordRead for a read without a lock.
func (t *Transaction) recordUnlockedRead(opened *source, read store.Read) {
	if t.addUnlockedRead(opened, read); t.Statement.readsInputs() && !t.attempt.writesOnlyTemporaryTables {
		t.recordInput(opened, read)
	} else {
		t.recordRead(opened, read)
	}
}

func (t *Transaction) recordInput(opened *source, read store.Read) {
	if t.isolation == RepeatableRead {
		opened.statementInputs = opened.statementInputs.AddRead(read)
		t.compareInputWithQueries(opened, &read)
	}
}

// keepInputs follows a statement. areCurrent is false if its last attempt was stale, and so has failed.
func (s *source) keepInputs(areCurrent bool) {
	for index := range s.statementInputs {
		read := &s.statementInputs[index]
		if !areCurrent || s.repeatsInput(read) {
			continue
		}
		if s.inputs = s.inputs.AddRead(*read); s.repeatableInputs == nil {
			s.repeatableInputs = map[store.ReadIdentity]bool{}
		}
		if !read.IsHull && len(s.repeatableInputs) < maxRepeatableInputCount {
			s.repeatableInputs[read.GetIdentity()] = true
		}
	}
	s.statementInputs = nil
}

func (s *source) advanceSnapshot(ctx context.Context) error {
	if s.HasLeftSnapshot() { // each use of the rows of reads is compared with the snapshot that was left
		return s.AdvanceSnapshot(ctx, s.inputs)
	}
	return s.AdvanceSnapshot(ctx, slices.Concat(s.reads, s.inputs))
}
