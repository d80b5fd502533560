package backend

import (
	"errors"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/expression"

	"meshdb/internal/conflict"
	"meshdb/internal/store"
)

// ConflictScan returns rows of mesh_conflicts, and records that the account was shown them; see conflict.Viewer.
type ConflictScan struct {
	sql.RowIter
	view      *store.View
	condition sql.Expression // nil if every row is returned
	shownIDs  []string
}

// openConflictScan returns nil unless t is mesh_conflicts, and the plan reads more than the IDs that it looks up.
func (t *systemTable) openConflictScan(ctx *sql.Context, lookup sql.IndexLookup) (sql.RowIter, error) {
	if t.name != conflictsTableName || t.conflicts.skipsDetails && (t.conflicts.skipsIDs || !lookup.IsEmpty()) {
		return nil, nil
	}
	view, err := getTransaction(ctx).GetView(ctx, t.database.branchName)
	if err != nil {
		return nil, err
	}
	rows, err := t.PartitionRows(ctx, &partition{lookup: lookup})
	return &ConflictScan{RowIter: rows, view: view}, err
}

// AddCondition makes the scan skip the rows for which condition is not true, so that they do not count as shown.
func (s *ConflictScan) AddCondition(condition sql.Expression) {
	s.condition = expression.JoinAnd(s.condition, condition)
}

// Next implements sql.RowIter.
func (s *ConflictScan) Next(ctx *sql.Context) (sql.Row, error) {
	for {
		row, err := s.RowIter.Next(ctx)
		var isSelected any = true
		if err == nil && s.condition != nil {
			isSelected, err = sql.EvaluateCondition(ctx, s.condition, row)
		}
		if err != nil {
			return nil, err
		}
		if sql.IsTrue(isSelected) {
			s.shownIDs = append(s.shownIDs, row[0].(string))
			return row, nil
		}
	}
}

// Close implements sql.RowIter.
func (s *ConflictScan) Close(ctx *sql.Context) (err error) {
	if s.view != nil {
		viewer := conflict.Viewer{Account: ctx.Client().User, Connection: &getTransaction(ctx).ConflictListings}
		err, s.view = viewer.RecordShown(s.view, s.shownIDs), nil
	}
	return errors.Join(err, s.RowIter.Close(ctx))
}
