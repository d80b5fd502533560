package engine

import (
	"context"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/vitess/go/sqltypes"
	"github.com/dolthub/vitess/go/vt/proto/query"

	"meshdb/internal/history/conflict"
)

// This file is the interface through which the rest of the process runs SQL.

// Column describes a column of a result set.
type Column struct {
	Name string
	Type query.Type
	// MaxLength bounds the bytes of a value's text, and Scale is the number of its fractional digits, or 31 for a float without one.
	MaxLength, Scale int
	// HasErrorValue is true for an ENUM without an empty label. Its empty text is what INSERT IGNORE stores for an unknown label.
	HasErrorValue bool
}

// RowHandler receives a result set as it is produced. Each function can be nil.
type RowHandler struct {
	// HandleColumns is called once, before the rows, and only if the statement has a result set.
	HandleColumns func(columns []Column) error
	// HandleRow receives MySQL's text of each value (IsNull, Raw, ToString), valid during the call.
	HandleRow func(row []sqltypes.Value) error
	// KeepsRow, if set, is called for each row before HandleRow, and reports whether the caller's client will receive it.
	// A row of mesh_conflicts counts as listed only then.
	KeepsRow func(row []sqltypes.Value) bool
	// DeferListing, if set, receives each listing of mesh_conflicts in the result set, which the session then does not record.
	DeferListing func(conflict.ListingReceipt)
	// Disconnect is called from another goroutine if the other functions stay blocked after KILL, and must make them return.
	Disconnect func()
}

// Result summarizes a statement.
type Result struct {
	HasResultSet bool
	RowCount     uint64 // rows returned or affected
	LastInsertID uint64
	Warnings     []string
	// HasLocalChange is true, also after an error, if the statement made a durable change that has no commit: to node-local rows, or to a branch as a whole.
	HasLocalChange bool
}

// execution is the value of executionKey in the context of Execute.
type execution struct {
	handler RowHandler
	result  *Result
}

type executionKey struct{}

func isRowKept(ctx context.Context, row []sqltypes.Value) bool {
	running, _ := ctx.Value(executionKey{}).(execution)
	return running.handler.KeepsRow == nil || running.handler.KeepsRow(row)
}

// deferListings passes the listings of the finished statement to RowHandler.DeferListing, and returns false if that is not set.
func (s *Session) deferListings(ctx context.Context) bool {
	running, _ := ctx.Value(executionKey{}).(execution)
	if running.handler.DeferListing == nil {
		return false
	}
	for _, receipt := range s.transaction.SuspendListings().ListReceipts() {
		running.handler.DeferListing(receipt)
	}
	return true
}

// InheritListings makes the session's resolutions count as those of the client that has listings. It precedes the first statement.
func (s *Session) InheritListings(listings *conflict.ConnectionListings) {
	s.transaction.ConflictListings = listings.CopyListings()
}

func recordLocalChange(ctx context.Context) {
	if running, isRunning := ctx.Value(executionKey{}).(execution); isRunning {
		running.result.HasLocalChange = true
	}
}

// Execute runs one statement. A SQL error is a *mysql.SQLError of github.com/dolthub/vitess/go/mysql;
// an error of handler is returned as it is.
func (s *Session) Execute(ctx context.Context, statement string, handler RowHandler) (result Result, _ error) {
	var handlerErr error
	err := s.runCommand(context.WithValue(ctx, executionKey{}, execution{handler, &result}), statement, func(ctx *sql.Context) error {
		parsed, _, err := s.parseStatement(ctx, statement, false)
		if err != nil {
			return err
		}
		earlierWarnings := ctx.Warnings() // some statements, such as SET, keep them
		err = s.sendResult(ctx, parsed, func(batch *sqltypes.Result) error {
			if addBatch := func() error { return result.addBatch(batch, s.resultColumns, handler) }; handler.Disconnect == nil {
				handlerErr = addBatch()
			} else {
				handlerErr = sendOrDisconnect(ctx, addBatch, handler.Disconnect)
			}
			return handlerErr
		})
		warnings := ctx.Warnings()
		for _, warning := range warnings[:min(len(warnings), int(ctx.WarningCount()))] {
			if len(earlierWarnings) > 0 && warning == earlierWarnings[0] {
				break
			} else if warning.Level != "Note" {
				result.Warnings = append(result.Warnings, warning.Message)
			}
		}
		return err
	})
	if handlerErr != nil {
		return result, handlerErr
	}
	return result, err
}

func (r *Result) addBatch(batch *sqltypes.Result, declared sql.Schema, handler RowHandler) error {
	if len(batch.Fields) == 0 {
		r.RowCount, r.LastInsertID = batch.RowsAffected, batch.InsertID
		return nil
	}
	if !r.HasResultSet && handler.HandleColumns != nil {
		columns := make([]Column, len(batch.Fields))
		for i, field := range batch.Fields {
			columns[i] = Column{Name: field.Name, Type: field.Type, MaxLength: int(field.ColumnLength), Scale: int(field.Decimals)}
			if labels, isEnum := declared[i].Type.(sql.EnumType); isEnum {
				columns[i].HasErrorValue = labels.IndexOf("") < 0
			}
		}
		if err := handler.HandleColumns(columns); err != nil {
			return err
		}
	}
	r.HasResultSet, r.RowCount = true, r.RowCount+uint64(len(batch.Rows))
	for _, row := range batch.Rows {
		if handler.HandleRow == nil {
			break
		} else if err := handler.HandleRow(row); err != nil {
			return err
		}
	}
	return nil
}
