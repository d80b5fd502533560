package backend

import (
	"bytes"
	"context"
	"errors"
	"slices"
	"strings"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/expression"
	"github.com/dolthub/go-mysql-server/sql/plan"

	"meshdb/internal/history"
	"meshdb/internal/model/typing"
	"meshdb/internal/model/value"
	"meshdb/internal/storage/store"
)

// Expressions get the content of a lazy value. But a write handles whole rows, so there a lazyValue stays in each column that
// no expression reads.

// lazyValue is a value.Reference in a sql.Row. It is never a string, so code that reads it by mistake cannot take it for the content.
type lazyValue struct {
	table    *table
	position int
	// row has the values of the primary key at their positions.
	row       []value.Value
	reference value.Value
	// isOnlyCompared is true in the existing row of an upsert, which go-mysql-server compares with the updated one.
	isOnlyCompared bool
}

var _ sql.StringWrapper = (*lazyValue)(nil)

func (t *table) newLazyValue(values []value.Value, position int) *lazyValue {
	row := make([]value.Value, len(values))
	for _, keyPosition := range t.definition.Primary.Positions {
		row[keyPosition] = bytes.Clone(values[keyPosition])
	}
	return &lazyValue{t, position, row, bytes.Clone(values[position]), false}
}

func (t *table) readsLazyColumn() bool {
	return t.definition.MayHoldReferences &&
		slices.ContainsFunc(t.readPositions, func(position int) bool { return t.definition.Columns[position].MayHoldReferences })
}

// decodeExistingRow is decodeRow for the row that inserted duplicates. No expression reads the lazy values that remain, but an upsert
// compares them with the assigned ones, to decide on ON UPDATE CURRENT_TIMESTAMP.
func (t *table) decodeExistingRow(ctx *sql.Context, existing, inserted []value.Value) (sql.Row, error) {
	if !t.definition.MayHoldReferences {
		return t.decodeRow(ctx, existing)
	}
	existing = slices.Clone(existing)
	for position, stored := range existing {
		if stored.IsReference() && stored.HasSameContent(inserted[position]) {
			existing[position] = inserted[position]
		}
	}
	if err := t.reassignLazyValues(ctx, existing); err != nil {
		return nil, err
	}
	row, err := t.decodeRow(ctx, existing)
	for _, element := range row {
		if lazy, isLazy := element.(*lazyValue); isLazy {
			lazy.isOnlyCompared = true
		}
	}
	return row, err
}

// Unwrap is UnwrapAny for go-mysql-server's string types.
func (v *lazyValue) Unwrap(ctx context.Context) (string, error) {
	content, err := v.UnwrapAny(ctx)
	if binary, isBinary := content.([]byte); isBinary {
		return string(binary), err
	}
	text, _ := content.(string)
	return text, err
}

// UnwrapAny returns the content or, if isOnlyCompared, the text of the reference.
func (v *lazyValue) UnwrapAny(ctx context.Context) (any, error) {
	if v.isOnlyCompared {
		return v.reference.String(), nil
	}
	return v.loadContent(ctx)
}

func (v *lazyValue) loadContent(ctx context.Context) (any, error) {
	sqlContext, hasSession := ctx.(*sql.Context)
	if !hasSession {
		return nil, value.ErrUnresolvedReference
	}
	source, err := getTransaction(sqlContext).open(sqlContext, v.table.branchName)
	if err != nil {
		return nil, err
	}
	definition := v.table.definition
	loaded, err := source.GetView().LoadValue(ctx, definition, definition.AppendKey(nil, definition.Primary, v.row), definition.Columns[v.position], v.reference)
	if missing, isMissing := errors.AsType[*store.MissingValueError](err); isMissing {
		if !sqlContext.Session.(Session).CanClientSelect(v.table.getDatabaseName(), v.table.Name()) { // a view can exclude the row
			return nil, history.NewError(history.ErrRefused, "a lazy value is not available on this node; connect to a node that holds it")
		}
		return nil, history.NewMissingValueError(history.EncodeKeyName(definition, v.row), missing)
	} else if err != nil {
		return nil, err
	}
	return v.table.columnTypes[v.position].Decode(loaded)
}

func (v *lazyValue) IsExactLength() bool                             { return true }
func (v *lazyValue) MaxByteLength() int64                            { return v.reference.GetReference().Length }
func (v *lazyValue) Compare(context.Context, any) (int, bool, error) { return 0, false, nil }
func (v *lazyValue) Hash() any                                       { return string(v.reference) }

// LoadLazyValues replaces each lazyValue of row by its content, if isRead is true for the lowercase name of its column.
func LoadLazyValues(ctx *sql.Context, row sql.Row, isRead func(columnName string) bool) error {
	for index := range row {
		if lazy, isLazy := row[index].(*lazyValue); isLazy && isRead(strings.ToLower(lazy.table.definition.Columns[lazy.position].Name)) {
			content, err := lazy.loadContent(ctx)
			if err != nil {
				return err
			}
			row[index] = content
		}
	}
	return nil
}

// decodeColumns is table.decodeColumns for the rows that the scan returns.
func (s *Scan) decodeColumns(ctx *sql.Context, row sql.Row, values []value.Value, columns []int) error {
	if err := s.table.decodeColumns(row, values, columns); err != nil || !s.table.definition.MayHoldReferences {
		return err
	}
	write := &s.transaction.Statement.Write
	_, isInsert := write.Plan.(*plan.InsertInto) // its source needs no expression to return a column
	return LoadLazyValues(ctx, row, func(columnName string) bool {
		return (isInsert || write.readsColumn(columnName)) && !s.transaction.Statement.deferral.includes(deferredColumn{s.node, columnName})
	})
}

// WritePlan tells which columns an INSERT, UPDATE or DELETE reads. Without a Plan, all count as read.
type WritePlan struct {
	Plan sql.Node
	// readNames is nil until the statement meets a lazy value.
	readNames map[string]bool
	// insertedRowOffset is positive in an INSERT, whose assignments see the existing row followed by the inserted one.
	insertedRowOffset int
}

func (w *WritePlan) readsColumn(columnName string) bool {
	if w.Plan != nil && w.readNames == nil {
		w.readNames = map[string]bool{}
		w.addNode(w.Plan, false)
	}
	return w.Plan == nil || w.readNames[columnName]
}

func (w *WritePlan) addNode(node sql.Node, isInSubquery bool) {
	switch node := node.(type) {
	case *plan.Distinct: // in a DELETE with a join it compares whole rows, which their primary keys distinguish
		w.addNode(node.Child, isInSubquery)
		return
	case *plan.Project:
		if !isInSubquery { // a column that it passes on keeps its name
			w.addExpressions(slices.DeleteFunc(slices.Clone(node.Projections), isField), false)
			w.addNode(node.Child, false)
			return
		}
	case *plan.InsertInto:
		w.insertedRowOffset = len(node.Destination.Schema(sql.NewEmptyContext()))
	case *plan.SubqueryAlias:
		isInSubquery = true
	case sql.TableNode:
		if stored, isStored := node.UnderlyingTable().(*table); isStored && isInSubquery {
			for _, position := range stored.readPositions {
				w.readNames[strings.ToLower(stored.definition.Columns[position].Name)] = true
			}
		}
	}
	if holder, hasExpressions := node.(sql.Expressioner); hasExpressions {
		w.addExpressions(holder.Expressions(), isInSubquery)
	}
	for _, child := range node.Children() {
		w.addNode(child, isInSubquery)
	}
}

func (w *WritePlan) addExpressions(expressions []sql.Expression, isInSubquery bool) {
	for _, added := range expressions {
		switch added := added.(type) {
		case nil:
		case *expression.GetField:
			if isInSubquery || w.insertedRowOffset == 0 || added.Index() < w.insertedRowOffset {
				w.readNames[strings.ToLower(added.Name())] = true
			}
		case *plan.Subquery:
			w.addNode(added.Query, true)
		case *expression.SetField:
			w.addExpressions(added.Children()[1:], isInSubquery)
		default:
			if !typing.IsInsertedValue(added) && !isNullTestOfColumn(added) {
				w.addExpressions(added.Children(), isInSubquery)
			}
		}
	}
}
