package backend

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/vitess/go/mysql"

	"meshdb/internal/model/causal"
	"meshdb/internal/model/hooks"
	"meshdb/internal/model/schema"
	"meshdb/internal/model/value"
	"meshdb/internal/storage/store"
)

// A temporary table is a store transaction that never commits, with a catalog of its own. So its rows are in memory or in a
// temporary file, and COMMIT only takes a savepoint. A schema change copies them to another such transaction.

// temporaryPrefix starts the branchName of a temporary table, and the name of the database in its catalog. No other can have it.
const temporaryPrefix = branchSeparator

// minCompactedRowCount is the number of replaced rows from which a temporary table is copied, to free their entries.
const minCompactedRowCount = 4096

func isTemporary(branchName string) bool { return strings.HasPrefix(branchName, temporaryPrefix) }

// temporaryState is a savepoint of a temporary table.
type temporaryState struct {
	transaction *store.Transaction
	savepoint   store.Savepoint
}

type temporaryTable struct {
	source
	committed temporaryState
	// isChanged is true if the table can differ from committed.
	isChanged        bool
	lastKey          uint64 // of AUTO_INCREMENT
	replacedRowCount int
}

// IsTemporary implements sql.TemporaryTable.
func (t *table) IsTemporary() bool { return isTemporary(t.branchName) }

func getOnlyTable(catalog *schema.Catalog) *schema.Table { return catalog.Databases[0].Tables[0] }

func (t *temporaryTable) getState() temporaryState {
	return temporaryState{t.Transaction, t.CreateSavepoint()}
}

// replaceTransaction releases the previous one, unless a rollback can return to it.
func (t *temporaryTable) replaceTransaction(next *store.Transaction) {
	if t.Transaction != next && t.Transaction != t.committed.transaction {
		t.Rollback()
	}
	t.Transaction = next
}

func (t *Transaction) listTemporaryStates() (states map[*temporaryTable]temporaryState) {
	for _, changed := range t.temporaryTables {
		if !changed.isChanged {
			continue
		} else if states == nil {
			states = map[*temporaryTable]temporaryState{}
		}
		states[changed] = changed.getState()
	}
	return states
}

// restoreTemporaryTables returns each table to its entry in states, or else to its committed state.
func (t *Transaction) restoreTemporaryTables(states map[*temporaryTable]temporaryState) {
	for _, restored := range t.temporaryTables {
		if restored.isChanged {
			state, isSaved := states[restored]
			if restored.isChanged = isSaved; !isSaved {
				state = restored.committed
			}
			restored.replaceTransaction(state.transaction)
			restored.RollbackTo(state.savepoint)
		}
	}
}

func (t *Transaction) commitTemporaryTables(ctx *sql.Context) {
	for _, changed := range t.temporaryTables {
		if !changed.isChanged {
			continue
		} else if changed.replacedRowCount > max(minCompactedRowCount, changed.CountWrittenKeys()/2) {
			_ = t.copyTemporaryTable(ctx, changed, changed.GetCatalog()) // a failure leaves the table as it is
		}
		if changed.committed.transaction != changed.Transaction {
			changed.committed.transaction.Rollback()
		}
		changed.committed, changed.isChanged = changed.getState(), false
	}
}

// findTemporaryTable returns nil unless the session has a temporary table with that name.
func (t *Transaction) findTemporaryTable(name TableName) *temporaryTable {
	if name.Name == ProvisionalTableName {
		return t.provisionalTable
	}
	for _, candidate := range t.temporaryTables {
		if definition := getOnlyTable(candidate.GetCatalog()); candidate != t.provisionalTable && strings.EqualFold(definition.Name, name.Name) &&
			strings.EqualFold(definition.DatabaseName, temporaryPrefix+name.Database) {
			return candidate
		}
	}
	return nil
}

// resolveTemporaryTable is findTemporaryTable for a name in the running statement. A temporary table hides no view. It hides no table
// from a view or trigger either, since those can have the privileges of another account.
func resolveTemporaryTable(ctx *sql.Context, name TableName) *temporaryTable {
	found := getTransaction(ctx).findTemporaryTable(name)
	if found == nil {
		return nil
	}
	database, err := FindDatabaseDefinition(ctx, name.Database)
	if statement := &getTransaction(ctx).Statement; err != nil || statement.DefinesStoredObject || database.GetObject(schema.ObjectView, name.Name) != nil ||
		statement.IsNested && database.GetTable(name.Name) != nil || hooks.CountExpandingViews() > 0 {
		return nil
	}
	return found
}

// FindTemporaryDefinition returns the temporary table that name means in the running statement, or nil.
func FindTemporaryDefinition(ctx *sql.Context, name TableName) *schema.Table {
	if found := resolveTemporaryTable(ctx, name); found != nil {
		return getOnlyTable(found.GetCatalog())
	}
	return nil
}

// CheckNoTableIsHidden precedes a write through a view, in which the names of the view's definition cannot be told from the statement's.
func CheckNoTableIsHidden(ctx *sql.Context) error {
	for _, temporary := range getTransaction(ctx).temporaryTables {
		definition := getOnlyTable(temporary.GetCatalog())
		database, err := FindDatabaseDefinition(ctx, joinDatabaseName(definition.DatabaseName, temporary.branchName))
		if err != nil || database.GetTable(definition.Name) != nil {
			return cmp.Or(err, NewUnsupportedError("a write through a view while a temporary table hides the table "+definition.Name, "drop or rename the temporary table"))
		}
	}
	return nil
}

// HasTemporaryChanges reports whether a rollback could change a temporary table.
func (t *Transaction) HasTemporaryChanges() bool { return len(t.listTemporaryStates()) > 0 }

// HasTemporaryTable reports whether the session has a temporary table with that name.
func (t *Transaction) HasTemporaryTable(name TableName) bool {
	return t.findTemporaryTable(name) != nil
}

// DropTemporaryTable removes a temporary table, if there is one. No rollback undoes that.
func (t *Transaction) DropTemporaryTable(name TableName) {
	if dropped := t.findTemporaryTable(name); dropped != nil {
		t.removeTemporaryTable(dropped)
	}
}

// TruncateTemporaryTable empties a table for which HasTemporaryTable is true.
func (t *Transaction) TruncateTemporaryTable(name TableName) {
	emptied := t.findTemporaryTable(name)
	emptied.replaceTransaction(t.provider.store.BeginDetached(emptied.GetCatalog()))
	emptied.isChanged, emptied.lastKey, emptied.replacedRowCount = true, 0, 0
}

// DropTemporaryTables removes all of the session's temporary tables.
func (t *Transaction) DropTemporaryTables() {
	for _, dropped := range t.temporaryTables {
		t.removeTemporaryTable(dropped)
	}
}

func (t *Transaction) removeTemporaryTable(removed *temporaryTable) {
	removed.Rollback()
	removed.committed.transaction.Rollback()
	delete(t.temporaryTables, removed.branchName)
}

func planChanges(catalog *schema.Catalog, changes ...schema.Change) (_ *schema.Catalog, err error) {
	for index := 0; index < len(changes) && err == nil; index++ {
		_, catalog, err = catalog.Plan(changes[index], func(*schema.Table) (causal.Coverage, error) { return causal.Coverage{}, nil })
	}
	return catalog, err
}

var errTemporaryForeignKey = mysql.NewSQLError(1215, "", "a temporary table cannot have a foreign key")

func newTemporaryCatalog(databaseName string, definition schema.TableDefinition) (*schema.Catalog, error) {
	if definition.IsLocal = false; len(definition.ForeignKeys) > 0 {
		return nil, errTemporaryForeignKey
	}
	catalog, err := planChanges(schema.NewCatalog(), schema.CreateDatabase(temporaryPrefix+databaseName, ""))
	if err != nil {
		return nil, err
	}
	return planChanges(catalog, schema.CreateTable(catalog.Databases[0].ID, definition))
}

// ProvisionalTableName is the only name of the table of CREATE TEMPORARY TABLE ... AS SELECT until NameProvisionalTable.
const ProvisionalTableName = "\x00provisional"

// NameProvisionalTable gives the table its declared name.
func (t *Transaction) NameProvisionalTable() { t.provisionalTable = nil }

// maxTemporaryTableCount bounds the temporary tables of one session.
const maxTemporaryTableCount = 1000

func (t *Transaction) createTemporaryTable(databaseName string, definition schema.TableDefinition, nextKey uint64) error {
	if t.Statement.IsReadOnly {
		return sql.ErrReadOnlyTransaction.New()
	} else if len(t.temporaryTables) == maxTemporaryTableCount {
		return mysql.NewSQLError(mysql.ERTooManyTables, "", "the connection exceeds the limit of %d temporary tables", maxTemporaryTableCount)
	}
	catalog, err := newTemporaryCatalog(databaseName, definition)
	if err != nil {
		return err
	} else if t.temporaryTables == nil {
		t.temporaryTables = map[string]*temporaryTable{}
	}
	t.temporaryNameCount++
	created := &temporaryTable{lastKey: max(nextKey, 1) - 1}
	created.source = source{Transaction: t.provider.store.BeginDetached(catalog), branchName: fmt.Sprint(temporaryPrefix, t.temporaryNameCount)}
	created.committed, t.temporaryTables[created.branchName] = created.getState(), created
	if t.Statement.DefinesColumns {
		t.provisionalTable = created
	}
	return nil
}

func (t *Transaction) alterTemporaryTable(ctx *sql.Context, altered *temporaryTable, changes []schema.Change) error {
	catalog, err := planChanges(altered.GetCatalog(), changes...)
	if err != nil {
		return err
	} else if len(getOnlyTable(catalog).ForeignKeys) > 0 {
		return errTemporaryForeignKey
	}
	return t.copyTemporaryTable(ctx, altered, catalog)
}

// RenameTemporaryTable renames a table for which HasTemporaryTable is true.
func RenameTemporaryTable(ctx *sql.Context, oldName, newName TableName) error {
	t := getTransaction(ctx)
	if !strings.EqualFold(oldName.Database, newName.Database) {
		return NewUnsupportedError("moving a temporary table to another database", "use CREATE TEMPORARY TABLE ... AS SELECT")
	} else if t.HasTemporaryTable(newName) || validateTableName(newName.Name) != nil {
		return sql.ErrTableAlreadyExists.New(newName.Name)
	}
	renamed := t.findTemporaryTable(oldName)
	definition := getOnlyTable(renamed.GetCatalog()).GetDefinition()
	definition.Name = newName.Name
	catalog, err := newTemporaryCatalog(newName.Database, definition) // the old one would refuse an earlier name
	if err != nil {
		return err
	}
	t.temporaryNameCount++
	return t.copyTemporaryTable(ctx, renamed, catalog)
}

// copyTemporaryTable gives a table the definition in catalog. It fails if a row breaks that.
func (t *Transaction) copyTemporaryTable(ctx *sql.Context, copied *temporaryTable, catalog *schema.Catalog) error {
	before, after := getOnlyTable(copied.GetCatalog()), getOnlyTable(catalog)
	rows, err := copied.Scan(before, before.Primary, store.KeyRange{})
	if err != nil {
		return err
	}
	target := &source{Transaction: t.provider.store.BeginDetached(catalog), branchName: copied.branchName}
	writer := rowWriter{rowLocker: newRowLocker(ctx, target), target: newTable(after, copied.branchName, false, 0, nil)}
	for err == nil && rows.Next() {
		values := make([]value.Value, len(after.Columns))
		for position := 0; position < len(values) && err == nil; position++ {
			values[position], err = t.convertTemporaryValue(copied, before, after, after.Columns[position], rows.GetValues())
		}
		if err == nil {
			err = writer.writeRow(after, nil, values)
		}
	}
	if err = cmp.Or(err, rows.Close()); err != nil {
		target.Rollback()
		return err
	}
	copied.replaceTransaction(target.Transaction)
	copied.isChanged, copied.replacedRowCount = true, 0
	return nil
}

// convertTemporaryValue returns the value of a column of after, in the row that has values under before.
func (t *Transaction) convertTemporaryValue(copied *temporaryTable, before, after *schema.Table, column *schema.Column, values []value.Value) (value.Value, error) {
	position := slices.IndexFunc(before.Columns, func(other *schema.Column) bool {
		return before.ID == after.ID && other.ID == column.ID || before.ID != after.ID && other.Name == column.Name // a new primary key makes a new table
	})
	converted := column.Fill
	if position >= 0 {
		converted = values[position]
	}
	switch {
	case column.Hidden && position < 0:
		return t.provider.rowIDs.generateRowID(), nil
	case column.Generated.IsSet():
		return value.Null, nil
	case column.AutoIncrement && (converted.IsNull() || slices.Equal(converted, value.FromInteger(0))) && (position < 0 || !before.Columns[position].AutoIncrement):
		converted = value.FromInteger(int64(copied.lastKey + 1))
	}
	if column.AutoIncrement {
		copied.lastKey = max(copied.lastKey, getPositiveKey(converted))
	}
	converted, fits := column.Type.Coerce(converted)
	if !fits {
		return nil, mysql.NewSQLError(mysql.ERWarnDataTruncated, "01000", "Data truncated for column '%s': a value does not fit %s", column.Name, column.Type)
	}
	return converted, nil
}

// countRows returns the number of rows in the snapshot or, for a temporary table, an upper bound.
func (s *source) countRows(table *schema.Table) int64 {
	if isTemporary(s.branchName) {
		return int64(s.CountWrittenKeys())
	}
	return s.GetView().GetTableCounts(table.ID).Rows
}
