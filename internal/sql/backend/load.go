package backend

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"iter"
	"slices"
	"strings"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/expression"
	"github.com/dolthub/go-mysql-server/sql/planbuilder"
	"github.com/dolthub/go-mysql-server/sql/transform"
	"github.com/dolthub/vitess/go/vt/sqlparser"

	"meshdb/internal/model/merge"
	"meshdb/internal/model/schema"
	"meshdb/internal/model/value"
	"meshdb/internal/storage/autoincrement"
	"meshdb/internal/storage/store"
)

// Field is one field of a record to load.
type Field struct {
	Text   string
	IsNull bool
	// IsErrorValue is true for the value of an ENUM that INSERT IGNORE stores for an unknown label.
	IsErrorValue bool
}

// Record is one row to load. Number identifies it in errors; use its line in the file.
type Record struct {
	Number int
	Fields []Field // parallel to the column names; not retained
}

// RecordError reports the record, and the column if there is one, that failed a load.
type RecordError struct {
	Number int
	Column string
	Err    error
}

func (e *RecordError) Error() string {
	if e.Column == "" {
		return fmt.Sprintf("line %d: %v", e.Number, e.Err)
	}
	return fmt.Sprintf("line %d, column %s: %v", e.Number, e.Column, e.Err)
}

func (e *RecordError) Unwrap() error { return e.Err }

// Load is a bulk insert. It leaves UNIQUE indexes, foreign keys and checks to the store's commit, which
// verifies them in sorted passes, and lets a row precede its parent.
type Load struct {
	table           *table
	source          *source
	provider        *Provider
	keys            keyAllocator
	hasGeneratedKey bool
	// fieldIndexes gives the field of each column, or -1 for a column that takes its entry of defaults.
	fieldIndexes []int
	fieldCount   int
	defaults     []sql.Expression
	rules        DefaultRules
	inserted     *store.BulkInsert
	// explicitIDs holds the AUTO_INCREMENT values of earlier records that keys could generate too.
	explicitIDs map[uint64]bool
}

// DefaultRules makes a load evaluate a default as an INSERT does.
type DefaultRules struct {
	Prepare func(*sql.Context, sql.Expression) (sql.Expression, error)
	// Evaluate fails if strict mode forbids a warning of the result of Prepare.
	Evaluate func(*sql.Context, sql.Expression, sql.Row) (any, error)
}

// LoadRows writes records to a table of the current database, in the session's transaction. The result must be closed.
func LoadRows(ctx *sql.Context, tableName string, columnNames []string, records iter.Seq2[Record, error], rules DefaultRules) (*Load, error) {
	definition, branchName, err := findTableDefinition(ctx, ctx.GetCurrentDatabase(), tableName)
	if err != nil {
		return nil, err
	}
	zoneOffset, err := getTableZoneOffset(ctx, definition)
	if err != nil {
		return nil, err
	}
	transaction := getTransaction(ctx)
	l := &Load{table: newTable(definition, branchName, false, zoneOffset, nil), provider: transaction.provider, explicitIDs: map[uint64]bool{}, rules: rules}
	if l.source, err = transaction.openForWrite(ctx, branchName); err != nil {
		return nil, err
	}
	if err := cmp.Or(l.mapColumns(ctx, columnNames), l.refuseTriggers()); err != nil {
		return nil, err
	}
	if findAutoIncrementPosition(definition) >= 0 {
		l.keys = l.provider.newKeyAllocator(l.source, definition)
		defer l.keys.close()
	}
	l.inserted = l.source.NewBulkInsert(definition)
	err = l.addRecords(ctx, records)
	// A duplicate key is found last, but its record precedes one that addRecords refused.
	if _, isRefused := errors.AsType[*RecordError](err); err == nil || isRefused && !errors.Is(err, store.ErrTransactionTooLarge) {
		err = cmp.Or(l.finishInsert(), err)
	}
	if err == nil {
		err = l.checkLoadedReferences(ctx)
	}
	if err != nil {
		return nil, err
	}
	return l, nil
}

func (l *Load) finishInsert() error {
	err := l.inserted.Finish()
	duplicate, isDuplicate := errors.AsType[*store.DuplicateKeyError](err)
	if !isDuplicate {
		return err
	}
	holder := fmt.Sprintf("line %d has too", duplicate.EarlierNumber)
	if duplicate.IsInTable {
		holder = "the table already has"
	}
	key := formatValues(duplicate.Values, l.table.definition.Primary.Positions)
	return &RecordError{Number: duplicate.Number, Err: fmt.Errorf("duplicate primary key '%s', which %s", key, holder)}
}

// Close releases the rows that ExplainFailure needs.
func (l *Load) Close() { l.inserted.Close() }

// ErrHasInsertTrigger reports, before any record is read, a table that LoadRows cannot load because it runs no triggers.
var ErrHasInsertTrigger = errors.New("the table has an insert trigger")

func (l *Load) refuseTriggers() error {
	definition := l.table.definition
	for _, object := range l.source.GetCatalog().GetDatabase(definition.DatabaseName).Objects {
		if object.Kind != schema.ObjectTrigger || !strings.EqualFold(object.GetTriggerTableName(), definition.Name) {
			continue
		}
		parsed, _, _, err := sql.DefaultMySQLParser.ParseWithOptions(sql.NewEmptyContext(), GetStatement(object), ';', false, getParserOptions(object))
		if err != nil {
			return err
		}
		if parsed.(*sqlparser.DDL).TriggerSpec.Event == sqlparser.InsertStr {
			return ErrHasInsertTrigger
		}
	}
	return nil
}

func (l *Load) mapColumns(ctx *sql.Context, names []string) error {
	definition := l.table.definition
	l.fieldCount, l.fieldIndexes = len(names), slices.Repeat([]int{-1}, len(definition.Columns))
	for fieldIndex, name := range names {
		switch position := l.table.columns.IndexOfColName(name); {
		case position < 0:
			return sql.ErrTableColumnNotFound.New(definition.Name, name)
		case l.fieldIndexes[position] >= 0:
			return sql.ErrColumnSpecifiedTwice.New(name)
		default:
			l.fieldIndexes[position] = fieldIndex
		}
	}
	l.defaults = make([]sql.Expression, len(definition.Columns))
	resolver := planbuilder.NewBuilderForColumnDefaultResolution(ctx, sql.EngineOverrides{})
	for position, column := range resolver.ResolveSchemaDefaults(l.table.getDatabaseName(), definition.Name, l.table.columns.Schema) {
		if column.Default == nil || l.fieldIndexes[position] >= 0 {
			continue
		}
		var err error
		l.defaults[position], _, err = transform.Expr(ctx, column.Default,
			func(_ *sql.Context, node sql.Expression) (sql.Expression, transform.TreeIdentity, error) {
				if field, ok := node.(*expression.GetField); ok {
					return field.WithIndex(l.table.columns.IndexOfColName(field.Name())), transform.NewTree, nil
				}
				return node, transform.SameTree, nil
			})
		if err != nil {
			return err
		} else if l.defaults[position], err = l.rules.Prepare(ctx, l.defaults[position]); err != nil {
			return err
		}
	}
	return nil
}

// addRecord returns the column that an error is about, if there is one.
func (l *Load) addRecord(ctx *sql.Context, record encodedRecord) (columnName string, err error) {
	definition, values := l.table.definition, record.values
	write := scopedWrite{table: definition, after: values, hasGeneratedNumber: generatesUnusedKeys(ctx), allowsOrphans: !checksForeignKeys(ctx)}
	for position, column := range definition.Columns {
		if values[position] == nil {
			if values[position], err = l.generateValue(ctx, column); err != nil {
				return column.Name, err
			}
		} else if column.AutoIncrement {
			write.hasGeneratedNumber = false
			if err := l.recordExplicitKey(getPositiveKey(values[position])); err != nil {
				return column.Name, err
			}
		}
	}
	for position, column := range definition.Columns {
		if l.defaults[position] != nil {
			if values[position], err = l.evaluateDefault(ctx, position, values); err != nil {
				return column.Name, err
			}
		}
		if column.NotNull && values[position].IsNull() && !column.Generated.IsSet() {
			return column.Name, errors.New("the column is NOT NULL, and the record has no value for it")
		}
	}
	if _, err := l.provider.checkScopedWrite(l.source, write); err != nil {
		return "", err
	}
	return "", l.inserted.Add(ctx, record.number, values)
}

func (l *Load) recordExplicitKey(key uint64) error {
	isBigint := l.keys.isBigint
	if key >= autoincrement.MinBigintKey || !isBigint && key >= autoincrement.FounderRangeEnd {
		l.explicitIDs[key] = true
	}
	_, err := l.provider.advanceKeysPast(l.table.definition, key)
	return err
}

// generateValue returns the value of a column whose field is absent or NULL, before defaults apply.
func (l *Load) generateValue(ctx *sql.Context, column *schema.Column) (value.Value, error) {
	switch {
	case column.Hidden:
		return l.provider.rowIDs.generateRowID(), nil
	case column.AutoIncrement:
		for {
			generated, err := l.keys.generateKeys(ctx, 1, l.hasGeneratedKey)
			if l.hasGeneratedKey = true; err != nil || !l.explicitIDs[generated] {
				return value.FromInteger(int64(generated)), err
			}
		}
	default:
		return value.Null, nil
	}
}

func (l *Load) evaluateDefault(ctx *sql.Context, position int, values []value.Value) (_ value.Value, err error) {
	column := l.table.definition.Columns[position]
	var row sql.Row
	if len(column.Default.Columns) > 0 {
		values = slices.Clone(values)
		l.table.definition.ComputeGeneratedContext(ctx, values)
		if row, err = l.table.decodeRow(ctx, values); err != nil {
			return nil, err
		}
	}
	evaluated, err := l.rules.Evaluate(ctx, l.defaults[position], row)
	if err != nil {
		return nil, err
	}
	return l.table.columnTypes[position].Encode(evaluated)
}

// ExplainFailure returns the record that made the commit of the load fail with err, or nil.
func (l *Load) ExplainFailure(err error) error {
	raced, ok := errors.AsType[*constraintRaceError](err)
	if !ok || raced.conflict.Kind == merge.ConflictSchema {
		return nil
	}
	conflict, definition := raced.conflict, l.table.definition
	position := slices.IndexFunc(definition.Indexes, func(index *schema.Index) bool { return getUniqueConflict(index) == conflict.Conflict })
	failure := &RecordError{Err: convertConflict(conflict)}
	var indexKey []byte
	err = l.inserted.ScanRows(func(number int, key []byte, values []value.Value) {
		if position < 0 {
			if bytes.Equal(key, conflict.RowKey) {
				failure.Number = number
			}
			return
		}
		// The conflict can name the row that the table already had, so find the last record with its value.
		index := definition.Indexes[position]
		if indexKey = definition.AppendKey(indexKey[:0], index, values); number > failure.Number && bytes.Equal(indexKey, conflict.ConstraintValue) {
			failure.Number = number
			failure.Err = fmt.Errorf("duplicate value '%s' for UNIQUE key %s", formatValues(values, index.Positions), index.Name)
		}
	})
	if err != nil {
		return err
	}
	return failure
}
