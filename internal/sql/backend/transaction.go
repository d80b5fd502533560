package backend

import (
	"context"
	"errors"
	"maps"
	"slices"
	"strings"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/vitess/go/mysql"
	"github.com/dolthub/vitess/go/vt/sqlparser"

	"meshdb/internal/history/conflict"
	"meshdb/internal/model/causal"
	"meshdb/internal/model/commit"
	"meshdb/internal/model/merge"
	"meshdb/internal/sql/rowlock"
	"meshdb/internal/storage/store"
	"meshdb/internal/storage/valuestore"
)

// Session is what the sql.Session of every context given to this package must implement.
type Session interface {
	GetBackendTransaction() *Transaction
	// CanSelect reports whether the account can read a table.
	CanSelect(ctx *sql.Context, databaseName, tableName string) bool
	// CanClientSelect is CanSelect for the client's own account, also while a definer's privileges apply.
	CanClientSelect(databaseName, tableName string) bool
}

func getTransaction(ctx *sql.Context) *Transaction {
	return ctx.Session.(Session).GetBackendTransaction()
}

// LockMode says what a statement excludes on the store that it writes.
type LockMode int

// The lock modes; see store.Begin, BeginSerial and BeginExclusive.
const (
	LockNone LockMode = iota
	LockSerial
	LockExclusive
)

// Statement holds what the backend must know about the running statement.
type Statement struct {
	// FailsWithAnyRow is true if neither the statement nor one that triggered it has IGNORE, so that no row needs a savepoint.
	FailsWithAnyRow bool
	// IsQuery is true if the statement cannot write.
	IsQuery bool
	// IsWrite is true for a statement that is meant to change rows or the schema, and IsUpdate for an UPDATE.
	IsWrite, IsUpdate bool
	// RightTableName is the alias or name of the table that a RIGHT JOIN makes the first of an UPDATE, or empty.
	RightTableName string
	// NeedsDeclarations is true if the statement shows or changes the schema and plans no query, so
	// that tables must appear as they were declared.
	NeedsDeclarations bool
	// ActsOnDuplicates is true for REPLACE, INSERT IGNORE and ON DUPLICATE KEY UPDATE.
	ActsOnDuplicates bool
	// AllowsDuplicates is true if a duplicate in a UNIQUE index becomes a conflict instead of an error.
	AllowsDuplicates bool
	// AllowsInvalidRows is true if a row that breaks a CHECK or NOT NULL does so too.
	AllowsInvalidRows bool
	// LocksRows is true if any query of the statement has FOR UPDATE or LOCK IN SHARE MODE.
	LocksRows  bool
	WaitPolicy WaitPolicy
	// SearchedTable is from FormatSearchedTable, in an UPDATE or DELETE without a join. HasSubquery is true if such a statement has a query.
	SearchedTable string
	HasSubquery   bool
	// LocksInputs is true for a write of stored tables, and for its triggers and functions, except under READ COMMITTED.
	LocksInputs bool
	// searchTargets is set by PrepareLocks.
	searchTargets []TableIdentity
	// AuthorizedTargets, unless it is nil, lists the stored tables that the statement itself may write.
	AuthorizedTargets []TableIdentity
	// BindsVariables is true for EXECUTE ... USING, whose variables are constants in the plan.
	BindsVariables bool
	// MergesSyncedWrites is true if the statement, once it has locked its tables, must not lose a race to sync.
	MergesSyncedWrites bool
	// CanRestart is true while the caller handles a *TableLockedError.
	CanRestart bool
	// IsReadOnly is true in a READ ONLY transaction.
	IsReadOnly bool
	// Lock is taken on the store of LockedBranch if that is set. Otherwise the first write fails with a
	// *LockRequiredError, since only then is the store known.
	Lock         LockMode
	LockedBranch *string

	Write WritePlan
	// deferral is the innermost one that is being built or read, or nil.
	deferral *lazyDeferral
	// InsertedTable is the table that an INSERT names.
	InsertedTable string
	// InsertedColumns is its list of columns, which can be empty.
	InsertedColumns sqlparser.Columns
	InsertIDs       InsertIDs
	// ShowsImplicitIndexes adds the indexes of foreign keys to the declarations.
	ShowsImplicitIndexes bool
	RowCounts            RowCounts
	// DeletedRowCount counts the rows deleted from any table, apart from cascades.
	DeletedRowCount uint64
	// FireTriggers is nil unless a table that the statement writes has triggers.
	FireTriggers TriggerFunc
	// CheckRow, unless it is nil, applies the CHECK OPTION of a view to each row before it is written.
	CheckRow func(*sql.Context, TriggerTable, sql.Row) error
	// CheckExistingRow, unless it is nil, fails like CheckRow for a row that the target view of an upsert or REPLACE excludes.
	CheckExistingRow func(*sql.Context, TriggerTable, sql.Row) error
	// CallsWritingFunction is true once the statement has bound a stored function that can write.
	CallsWritingFunction bool
	// ConvertsColumns is true in ALTER TABLE ... CONVERT TO, whose plan is that of a new default collation.
	ConvertsColumns bool
	// TemplateTable is the table after LIKE in CREATE TABLE, whose definition go-mysql-server copies only in part.
	TemplateTable TableName
	// DefinesColumns is true while a query is planned only for the columns of a new table.
	DefinesColumns bool
	// HasTableSalt is true once CREATE TABLE ... AS SELECT has made a table that no other node can repeat. CopiesNoRow prevents that.
	HasTableSalt, CopiesNoRow bool
	// DefinesStoredObject is true if the statement creates a view, trigger or routine, and IsNested if it is a part of another.
	DefinesStoredObject, IsNested bool
	// HasHandlers is true for a statement of a trigger if a handler of any enclosing routine can catch its error.
	HasHandlers bool

	// viewExpansionCount counts the views inside the outermost view that is being expanded.
	viewExpansionCount      int
	readsViewWithoutDefiner bool
	// unionViewQueries has the query of each view that the statement has resolved, if its text contains UNION.
	unionViewQueries []string
	// TraceValues sets computedColumns, whose expressions have an input, and assignedAddedColumns.
	computedColumns, assignedAddedColumns columnSet
	// copySources has, by the table of an INSERT, the one that TraceCopies found.
	copySources map[commit.TableID]commit.TableID
	// droppedTables lists those of DROP TABLE.
	droppedTables []commit.TableID
	// uncheckedTables lists those in which the statement has deleted a parent without foreign key checks.
	uncheckedTables []commit.TableID
}

// RowCounts counts the writes of an INSERT or REPLACE to the table that it names.
type RowCounts struct{ Inserted, Changed, Unchanged, Deleted uint64 }

// LockRequiredError asks the caller to run the statement again with Statement.LockedBranch set.
type LockRequiredError struct{ BranchName string }

func (*LockRequiredError) Error() string {
	return "the statement needs a lock on the store that it writes"
}

// Transaction is a session's snapshots and uncommitted writes. It takes a snapshot of each store on
// first use, and can be used again after it ends. It is not safe for concurrent use.
type Transaction struct {
	Statement Statement
	// ProcedureDepth counts the running statements of triggers and stored procedures.
	ProcedureDepth int
	// VariableInputs is that of the innermost of them.
	VariableInputs VariableInputs
	// WritableBranch, unless it is empty, is the only branch that the session, or the running procedure of that branch, may change.
	WritableBranch string
	// IsImporting is true while the statements are the rows of one import, whose snapshot must only be as late as its start and its locks.
	IsImporting bool
	// ShowsHiddenKeys is true if a query sees the hidden key of a table as its last column and its primary key.
	ShowsHiddenKeys bool
	// ConflictListings holds what the session has read of mesh_conflicts.
	ConflictListings conflict.ConnectionListings
	// PreviewToken is that of the session's last dry run.
	PreviewToken string

	provider *Provider
	sources  []*source
	// hasReplicatedTarget is set by RecordTarget.
	hasReplicatedTarget bool
	// lazyTargets has those of its tables that can hold lazy values.
	lazyTargets []commit.TableID
	// hasUsedTable is false while only database names were resolved, which fixes no snapshot.
	hasUsedTable    bool
	isSnapshotFixed bool
	// cursors holds the open cursors. go-mysql-server abandons some, and each pins a snapshot.
	cursors map[sql.Closer]struct{}
	// idleCursors lists those that no scan uses, least recently used first.
	idleCursors []*cursor
	// pendingListings has an entry for each store whose mesh_conflicts the running statement has read.
	pendingListings []*pendingListing
	// dependencies is set while a reusable plan is made.
	dependencies *Dependencies

	rowLocks    *rowlock.Owner
	isolation   Isolation
	attempt     statementAttempt
	entryBuffer []byte

	scopeReads scopeReads

	// dropCutoff is nil unless the connection has set its own. ownCommits has its latest commits to the node, in their order.
	dropCutoff *dropCutoff
	ownCommits []causal.Range

	pastTables map[string]*PastTable // see AddPastTable

	// temporaryTables is indexed by branchName. temporaryNameCount counts the names that they have taken, each of which can hide a table.
	temporaryTables    map[string]*temporaryTable
	provisionalTable   *temporaryTable
	temporaryNameCount int

	// lockedTables lists the tables that the session has locked exclusively, and readableTables those that nobody had
	// locked when the snapshots were taken. unlockCount is Provider.unlockCount before the first snapshot.
	lockedTables, readableTables []TableIdentity
	unlockCount                  uint64
	// hiddenTables lists the tables that were under a WRITE lock when a snapshot was taken. If overlapsUnlock, it can lack one.
	hiddenTables   []TableIdentity
	overlapsUnlock bool
	// partialTables lists those that a write or a locking read has used in a snapshot from the time of a WRITE lock on them.
	partialTables []TableIdentity
}

// source is a transaction on the store of the node or of one branch.
type source struct {
	*store.Transaction
	branchName string
	release    func()
	isLocked   bool
	// isUsedByWrite is true once a statement that can write has used the store.
	isUsedByWrite bool
	// allowsOrphans is true after a write under foreign_key_checks=0, and the others after one under
	// the field of Statement with their name.
	allowsOrphans, allowsDuplicates, allowsInvalidRows bool
	hasDeletedRows                                     bool
	// reads is what the earlier statements have read. If isPinned, that can be anything.
	reads, statementReads         store.ReadSet
	isPinned, isPinnedByStatement bool
	// unlockedReads has the reads of the running attempt that no lock keeps current.
	unlockedReads store.ReadSet
	// inputs and statementInputs are like reads and statementReads, for the inputs of writes. repeatableInputs holds the first of inputs.
	inputs, statementInputs store.ReadSet
	repeatableInputs        map[store.ReadIdentity]bool
	// hasLockedExistingRows is true once an earlier statement has had hasNewLock.
	hasLockedExistingRows bool
	// guardTables has the guardVersion of each table at its first recordGuardTable.
	guardTables map[TableIdentity]guardVersion
}

// NewTransaction returns a transaction that holds nothing yet.
func (p *Provider) NewTransaction() *Transaction {
	return &Transaction{provider: p, rowLocks: p.rowLocks.NewOwner(), cursors: map[sql.Closer]struct{}{}}
}

// open returns the source of a branch, or of the node if branchName is empty.
func (t *Transaction) open(ctx context.Context, branchName string) (*source, error) {
	for _, opened := range t.sources {
		if opened.branchName == branchName {
			t.dependencies.addCatalog(opened)
			return opened, nil
		}
	}
	if temporary := t.temporaryTables[branchName]; temporary != nil {
		t.dependencies.addCatalog(&temporary.source)
		return &temporary.source, nil
	}
	target, release, err := t.provider.AcquireStore(branchName)
	if err != nil {
		return nil, err
	}
	unlockCount := t.provider.unlockCount.Load()
	if len(t.sources) == 0 {
		t.unlockCount, t.readableTables, t.hiddenTables, t.overlapsUnlock = unlockCount, nil, nil, false
	}
	locked := t.Statement.LockedBranch
	opened := &source{branchName: branchName, release: release, isLocked: locked != nil && *locked == branchName}
	switch {
	case !opened.isLocked:
		opened.Transaction = target.Begin()
	case t.Statement.Lock == LockSerial:
		opened.Transaction, err = target.BeginSerial(ctx)
	default:
		opened.Transaction, err = target.BeginExclusive(ctx)
	}
	if err != nil {
		release()
		return nil, err
	}
	t.sources = append(t.sources, opened)
	t.recordHiddenTables(unlockCount)
	t.dependencies.addCatalog(opened)
	return opened, nil
}

// CheckWritable refuses a change of a branch, or of the node if branchName is empty, that WritableBranch excludes.
func (t *Transaction) CheckWritable(branchName string) error {
	if t.WritableBranch == "" || strings.EqualFold(t.WritableBranch, branchName) {
		return nil
	}
	target := "main"
	if branchName != "" {
		target = "branch " + branchName
	}
	return mysql.NewSQLError(mysql.EROptionPreventsStatement, "",
		"the statement would change %s, but this session or procedure may change only branch %s; run it on %[1]s instead", target, t.WritableBranch)
}

// openForWrite is open for a caller that is about to write or lock.
func (t *Transaction) openForWrite(ctx *sql.Context, branchName string) (*source, error) {
	if temporary := t.temporaryTables[branchName]; temporary != nil {
		t.hasUsedTable, temporary.isChanged = true, true
		return &temporary.source, nil
	}
	if t.Statement.IsReadOnly {
		return nil, sql.ErrReadOnlyTransaction.New()
	}
	if err := t.CheckWritable(branchName); err != nil {
		return nil, err
	}
	if written := t.findWritten(); written != nil && written.branchName != branchName {
		return nil, NewUnsupportedError("a transaction that writes to a branch and to the node or another branch", "commit between the writes")
	}
	opened, err := t.open(ctx, branchName)
	if err != nil {
		return nil, err
	}
	if t.Statement.Lock != LockNone && !opened.isLocked {
		return nil, &LockRequiredError{branchName}
	}
	t.hasUsedTable, opened.isUsedByWrite = true, opened.isUsedByWrite || t.Statement.IsWrite
	opened.allowsOrphans = opened.allowsOrphans || !checksForeignKeys(ctx)
	opened.allowsDuplicates = opened.allowsDuplicates || t.Statement.AllowsDuplicates
	opened.allowsInvalidRows = opened.allowsInvalidRows || t.Statement.AllowsInvalidRows
	return opened, nil
}

func checksForeignKeys(ctx *sql.Context) bool {
	setting, _ := ctx.GetSessionVariable(ctx, "foreign_key_checks")
	return setting != int8(0)
}

func (t *Transaction) findWritten() *source {
	for _, opened := range t.sources {
		if opened.HasChanges() {
			return opened
		}
	}
	return nil
}

// HasChanges reports whether the transaction has written or locked anything.
func (t *Transaction) HasChanges() bool { return t.findWritten() != nil }

// HasWrites is HasChanges without the locks.
func (t *Transaction) HasWrites() bool {
	written := t.findWritten()
	return written != nil && len(written.ListWrittenTables()) > 0
}

// HasRowChanges is HasChanges without the changes of the schema.
func (t *Transaction) HasRowChanges() bool {
	written := t.findWritten()
	return written != nil && written.HasRowChanges()
}

// HasSnapshot reports whether the transaction has used a table, so that it must keep its snapshots.
func (t *Transaction) HasSnapshot() bool { return t.hasUsedTable }

// CloseCursors closes what the finished statement left open. Each cursor removes itself.
func (t *Transaction) CloseCursors() {
	t.pendingListings = nil
	for cursor := range t.cursors {
		_ = cursor.Close(nil) // nobody reads from it any more
	}
}

// Savepoint is the uncommitted state of a Transaction. The zero value is the state without changes.
type Savepoint struct {
	written   *source
	state     store.Savepoint
	temporary map[*temporaryTable]temporaryState
}

// CreateSavepoint returns the current state.
func (t *Transaction) CreateSavepoint() Savepoint {
	if written := t.findWritten(); written != nil {
		return Savepoint{written, written.CreateSavepoint(), t.listTemporaryStates()}
	}
	return Savepoint{temporary: t.listTemporaryStates()}
}

// RollbackTo undoes the changes made after savepoint, and keeps the snapshots.
func (t *Transaction) RollbackTo(savepoint Savepoint) {
	t.restoreTemporaryTables(savepoint.temporary)
	for _, opened := range t.sources {
		if opened == savepoint.written {
			opened.RollbackTo(savepoint.state)
		} else if opened.HasChanges() {
			opened.DiscardChanges()
		}
	}
}

// RollbackWritesTo is RollbackTo, except that it keeps the locks of reads, whose results the client can still use.
// It adds them to savepoint, so that the next rollback does not restore them again.
func (t *Transaction) RollbackWritesTo(savepoint *Savepoint) error {
	discarded := t.CreateSavepoint()
	if t.RollbackTo(*savepoint); discarded.written == nil {
		return nil
	} else if err := discarded.written.RestoreLocks(discarded.state); err != nil {
		return err
	}
	*savepoint = t.CreateSavepoint()
	return nil
}

// Rollback ends the transaction and releases its snapshots and locks.
func (t *Transaction) Rollback() {
	t.CloseCursors()
	for _, opened := range t.sources {
		opened.Rollback()
		opened.release()
	}
	t.rowLocks.ReleaseAll()
	t.restoreTemporaryTables(nil)
	clear(t.sources)
	t.hasReplicatedTarget, t.lazyTargets = false, nil
	t.sources, t.hasUsedTable, t.isSnapshotFixed, t.partialTables = t.sources[:0], false, false, nil
}

// CommitResult describes a finished transaction.
type CommitResult struct {
	Commit     causal.Dot // zero if the transaction had no net effect
	RowCount   int
	BranchName string // of the store written, even if the commit failed
	// ContendedTables lists the tables whose other writers can make the commit lose a race.
	ContendedTables []TableIdentity
	// SeenCommits and their ancestors hold the values that the transaction's writes found, and so did not store again.
	SeenCommits []causal.Dot
	// AssignedValues has the lazy values whose content the transaction has written to the node, changed or not.
	AssignedValues []valuestore.Key
}

// Commit ends the transaction, and returns once its changes are durable. It fails with store.ErrSerialization if it lost a
// race. If the wait for a table lock times out or is cancelled, the transaction stays open.
func (t *Transaction) Commit(ctx *sql.Context, author, message string) (_ CommitResult, err error) {
	staysOpen := false
	defer func() {
		if err == nil {
			t.commitTemporaryTables(ctx)
		}
		if !staysOpen {
			t.Rollback()
		}
	}()
	written, seenCommits := t.findWritten(), t.listSeenCommits()
	assigned, err := t.listAwaitedValues(ctx)
	if err != nil {
		return CommitResult{}, err
	} else if len(t.partialTables) > 0 {
		return CommitResult{ContendedTables: t.partialTables}, store.ErrSerialization
	} else if written == nil {
		return CommitResult{SeenCommits: seenCommits, AssignedValues: assigned}, nil
	} else if written.branchName != "" {
		seenCommits = nil
	}
	options := store.CommitOptions{Author: author, Message: message}
	if written.allowsOrphans {
		options.AllowedConflicts = []merge.ConflictKind{merge.ConflictForeignKey}
	}
	if written.allowsInvalidRows {
		options.AllowedConflicts = append(options.AllowedConflicts, merge.ConflictCheck)
	}
	if written.allowsDuplicates {
		options.AllowedConflicts = append(options.AllowedConflicts, merge.ConflictUnique)
	}
	var tables []TableIdentity
	for _, id := range written.ListWrittenTables() {
		tables = append(tables, TableIdentity{written.branchName, id})
	}
	if len(tables) > 0 && !t.hasReplicatedTarget && !slices.ContainsFunc(tables, func(name TableIdentity) bool { return !written.GetCatalog().Tables[name.id].IsLocal }) {
		seenCommits = nil
	}
	shared, err := t.acquireCommitLocks(ctx, written, tables)
	if err != nil {
		staysOpen = !errors.Is(err, store.ErrSerialization)
		return CommitResult{BranchName: written.branchName, ContendedTables: slices.AppendSeq(tables, maps.Keys(written.guardTables))}, err
	}
	defer t.releaseLocks(shared, store.SharedWeight)
	t.countHolderCommit(tables)
	defer t.countHolderCommit(tables)
	if t.Statement.MergesSyncedWrites && len(shared) == 0 {
		if err := written.MergeConcurrentWrites(); err != nil {
			return CommitResult{BranchName: written.branchName}, err
		}
	}
	if err := t.provider.keys.PrepareCommit(written.branchName != ""); err != nil {
		return CommitResult{BranchName: written.branchName}, err
	}
	result, err := written.Commit(ctx, options)
	if broken, ok := errors.AsType[*store.ConstraintError](err); ok {
		err = convertConflict(broken.Conflict)
		// The editor has checked each row against the snapshot, so another commit caused the break.
		if t.Statement.Lock == LockNone || t.Statement.Lock == LockSerial && !t.Statement.NeedsDeclarations {
			err, tables = &constraintRaceError{broken.Conflict}, appendRelatedTables(tables, written.GetCatalog())
		}
	}
	return CommitResult{result.Commit, result.RowCount, written.branchName, tables, seenCommits, assigned}, err
}

// listSeenCommits returns the heads of the node's snapshot, or nil if no statement that writes has used it.
func (t *Transaction) listSeenCommits() []causal.Dot {
	for _, opened := range t.sources {
		// A schema statement that has nothing to do uses no table.
		if opened.branchName == "" && (opened.isUsedByWrite || t.Statement.IsWrite && len(t.sources) == 1) {
			return slices.Clone(opened.GetView().GetHeads())
		}
	}
	return nil
}

// AllowsCollationMix reports whether the statement can meet an illegal mix of collations in a view that an earlier format accepted:
// it reads a view without a definer, shows a definition or loads a dump.
func AllowsCollationMix(ctx *sql.Context) bool {
	statement := &getTransaction(ctx).Statement
	return statement.readsViewWithoutDefiner || statement.IsQuery && statement.NeedsDeclarations || IsLoadingDump(ctx)
}

// ListUnionViewQueries returns the query of each view that the statement reads and that can have a UNION.
func ListUnionViewQueries(ctx *sql.Context) []string {
	return getTransaction(ctx).Statement.unionViewQueries
}

// HasTriggers reports whether a table that the running statement writes has triggers.
func HasTriggers(ctx *sql.Context) bool { return getTransaction(ctx).Statement.FireTriggers != nil }
