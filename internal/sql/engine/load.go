package engine

import (
	"context"
	"errors"
	"fmt"
	"iter"
	"strconv"
	"strings"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/types"
	"github.com/dolthub/vitess/go/vt/sqlparser"

	"meshdb/internal/model/expression"
	"meshdb/internal/model/typing"
	"meshdb/internal/sql/backend"
	"meshdb/internal/sql/planner"
	"meshdb/internal/storage/store"
)

// The input and the error of LoadRows.
type (
	Field       = backend.Field
	Record      = backend.Record
	RecordError = backend.RecordError
)

// LoadRows inserts records into a table of the session's database as one commit, or changes nothing.
// Insert triggers run, in the order of the records.
// Omitted columns get their defaults. Loads of different sessions can run in parallel. An error of
// records is returned as it is, and that of one record as a *RecordError.
func (s *Session) LoadRows(
	ctx context.Context, table string, columns []string, records iter.Seq2[Record, error],
) (result store.CommitResult, loadErr error) {
	err := s.runCommand(ctx, "", func(ctx *sql.Context) error {
		if !s.engine.accounts.hasPrivilege(ctx, sql.PrivilegeCheckSubject{Database: ctx.GetCurrentDatabase(), Table: table}, sql.PrivilegeType_Insert) {
			return sql.ErrPrivilegeCheckFailed.New(ctx.Client().User)
		}
		if err := s.commitImplicitly(ctx); err != nil {
			return err
		}
		defer s.rollback()
		s.transaction.Statement = backend.Statement{IsReadOnly: s.isReadOnly(ctx)}
		rules := backend.DefaultRules{Prepare: planner.PrepareDefault, Evaluate: s.evaluateStrictly}
		var load *backend.Load
		if load, loadErr = backend.LoadRows(ctx, table, columns, records, rules); errors.Is(loadErr, backend.ErrHasInsertTrigger) {
			if result.RowCount, loadErr = s.insertRecords(ctx, table, columns, records); loadErr != nil {
				return nil
			}
			committed, err := s.commit(ctx)
			result.Commit = committed.Commit
			return err
		} else if errors.Is(loadErr, context.Canceled) && ctx.Err() != nil {
			loadErr = nil
			return ctx.Err()
		} else if loadErr != nil {
			return nil
		}
		defer load.Close()
		committed, err := s.commit(ctx)
		result = store.CommitResult{Commit: committed.Commit, RowCount: committed.RowCount}
		if recordErr := load.ExplainFailure(err); recordErr != nil {
			loadErr = recordErr
			return nil
		}
		return err
	})
	return result, errors.Join(err, loadErr)
}

func (s *Session) evaluateStrictly(ctx *sql.Context, evaluated sql.Expression, row sql.Row) (result any, _ error) {
	_, err := s.checkStrictWarnings(ctx, false, func() (_ resultSet, err error) {
		result, err = evaluated.Eval(ctx, row)
		return resultSet{}, err
	})
	return result, err
}

// CheckWritable fails after SET GLOBAL transaction_read_only = 1, as the statements of a new session do.
func CheckWritable() error {
	if _, setting, _ := sql.SystemVariables.GetGlobal(readOnlyVariable); setting == int8(1) {
		return convertError(sql.ErrReadOnlyTransaction.New())
	}
	return nil
}

// insertRecords runs an INSERT, with its triggers, for each record, and leaves the transaction open.
func (s *Session) insertRecords(ctx *sql.Context, table string, columns []string, records iter.Seq2[Record, error]) (recordCount int, _ error) {
	names, placeholders := make([]string, len(columns)), make([]string, len(columns))
	for index, column := range columns {
		names[index], placeholders[index] = expression.QuoteIdentifier(column), "?"
	}
	text := fmt.Sprintf("INSERT INTO %s (%s) VALUES (%s)",
		expression.QuoteIdentifier(table), strings.Join(names, ", "), strings.Join(placeholders, ", "))
	insert, _, err := s.parseStatement(ctx, text, false)
	if err != nil {
		return 0, err
	}
	target, _, err := s.engine.executor.Analyzer.Catalog.Table(ctx, ctx.GetCurrentDatabase(), table)
	if err != nil {
		return 0, err
	}
	// As without a trigger, only an absent key is generated.
	mode := sql.LoadSqlMode(ctx).String()
	if err := ctx.SetSessionVariable(ctx, "sql_mode", strings.TrimPrefix(mode+","+sql.NoAutoValueOnZero, ",")); err != nil {
		return 0, err
	}
	defer func() { _ = ctx.SetSessionVariable(ctx, "sql_mode", mode) }() // the variable has held it
	s.transaction.IsImporting = true
	defer func() { s.transaction.IsImporting = false }()
	s.explicit.isBegun, insert.bindings = true, map[string]sqlparser.Expr{}
	for record, err := range records {
		if err != nil {
			return 0, err
		}
		for index, field := range record.Fields {
			var literal sqlparser.Expr = &sqlparser.NullVal{}
			getType := func() sql.Type { return target.Schema(ctx)[target.Schema(ctx).IndexOfColName(columns[index])].Type }
			if field.IsErrorValue {
				literal = typing.InjectSyntax(typedParameter{&typing.Variable{Name: "?", ValueType: getType(), Value: uint16(0)}})
			} else if field.Text == "0000" && types.IsYear(getType()) {
				literal = sqlparser.NewIntVal([]byte("0")) // the text would be the year 2000
			} else if !field.IsNull {
				literal = sqlparser.NewStrVal([]byte(field.Text))
			}
			insert.bindings["v"+strconv.Itoa(index+1)] = literal
		}
		if _, err := s.runStatement(ctx, insert); err != nil {
			return 0, &RecordError{Number: record.Number, Err: convertError(err)}
		}
		s.transaction.CloseCursors()
		recordCount++
	}
	return recordCount, nil
}
