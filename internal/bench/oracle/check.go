package oracle

import (
	"context"
	"database/sql"
	"errors"
	"fmt"
	"slices"

	"golang.org/x/sync/errgroup"

	"meshdb/internal/bench/client"
	"meshdb/internal/bench/workload"
)

// ErrWrongAnswer marks a difference between a node and the expectation.
var ErrWrongAnswer = errors.New("wrong answer")

const scanConcurrency = 8

// Edits holds, for each EditableRow that was edited, the values that its cell may show.
type Edits map[*EditableRow][]string

// Check reads every row and every conflict of database, and returns an ErrWrongAnswer that describes the
// first difference.
func (e *Expectation) Check(ctx context.Context, database *sql.DB, edits Edits) error {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(scanConcurrency)
	group.Go(func() error { return e.checkConflicts(ctx, database) })
	for _, table := range e.Tables {
		group.Go(func() error { return table.checkRows(ctx, database, edits) })
	}
	return group.Wait()
}

func (t *Table) checkRows(ctx context.Context, database *sql.DB, edits Edits) error {
	// ordinals maps the hash of each acceptable row to its index in RowHashes.
	ordinals := make(map[uint64]int, len(t.RowHashes))
	for ordinal, hash := range t.RowHashes {
		ordinals[hash] = ordinal
	}
	for index := range t.EditableRows {
		row := &t.EditableRows[index]
		if alternatives := edits[row]; alternatives != nil {
			values := slices.Clone(row.Values)
			ordinal := ordinals[hashRow(values)]
			delete(ordinals, hashRow(values))
			for _, values[row.Position] = range alternatives {
				ordinals[hashRow(values)] = ordinal
			}
		}
	}
	isSeen, seenCount := make([]bool, len(t.RowHashes)), 0
	err := client.ScanRows(ctx, database, "SELECT * FROM `"+t.Name+"`", func(row []string) error {
		t.NormalizeRow(row)
		ordinal, isExpected := ordinals[hashRow(row)]
		if !isExpected || isSeen[ordinal] {
			return fmt.Errorf("%w: table %s has the unexpected or repeated row %q", ErrWrongAnswer, t.Name, row)
		}
		isSeen[ordinal] = true
		seenCount++
		return nil
	})
	if err == nil && seenCount != len(t.RowHashes) {
		return fmt.Errorf("%w: table %s has %d rows, expected %d", ErrWrongAnswer, t.Name, seenCount, len(t.RowHashes))
	}
	return err
}

func (e *Expectation) checkConflicts(ctx context.Context, database *sql.DB) error {
	listed, err := client.ListConflicts(ctx, database)
	if err != nil {
		return err
	}
	type identity struct{ Kind, Table, Key, Column string }
	unmatched := make(map[identity][]client.Conflict)
	for _, conflict := range listed {
		id := identity{conflict.Kind, conflict.Table, workload.JoinKey(conflict.Key), conflict.Column}
		unmatched[id] = append(unmatched[id], conflict)
	}
	for _, table := range e.Tables {
		for _, expected := range table.Conflicts {
			id := identity{expected.Kind, table.Name, expected.Key, expected.Column}
			matches := unmatched[id]
			if len(matches) == 0 {
				return fmt.Errorf("%w: conflict %+v is not listed", ErrWrongAnswer, id)
			}
			unmatched[id] = matches[1:]
			for _, value := range expected.Values {
				column := &table.Columns[table.GetPosition(expected.Column)]
				if !slices.ContainsFunc(matches[0].DetailValues, func(text string) bool { return column.Normalize(text) == value }) {
					return fmt.Errorf("%w: the detail of conflict %+v lacks the value %q", ErrWrongAnswer, id, value)
				}
			}
		}
	}
	for id, conflicts := range unmatched {
		if len(conflicts) > 0 {
			return fmt.Errorf("%w: conflict %+v is listed but not expected", ErrWrongAnswer, id)
		}
	}
	return nil
}
