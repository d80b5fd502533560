package oracle

import (
	"context"
	"database/sql"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"meshdb/internal/testing/bench/client"
	"meshdb/internal/testing/bench/workload"
)

// ErrWrongAnswer marks a difference between a node and the expectation.
var ErrWrongAnswer = errors.New("wrong answer")

const scanConcurrency = 8

// Edits holds, for each EditableRow that was edited, the values that its cell may show.
type Edits map[*EditableRow][]string

// Counts is a number of rows and of conflicts.
type Counts struct {
	RowCount      int `json:"row_count"`
	ConflictCount int `json:"conflict_count"`
}

// Check reads every row and every conflict of database, and returns an ErrWrongAnswer that describes the
// first difference.
func (e *Expectation) Check(ctx context.Context, database *sql.DB, edits Edits) error {
	_, _, err := e.CheckPart(ctx, database, edits)
	return err
}

// CheckPart is Check for a workload that can be partial. It returns what it compared, and the total in the workload's
// tables. The database is correct if the compared counts of all parts add up to that total.
func (e *Expectation) CheckPart(ctx context.Context, database *sql.DB, edits Edits) (compared, total Counts, err error) {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(scanConcurrency)
	group.Go(func() (err error) {
		total.ConflictCount, err = e.checkConflicts(ctx, database)
		return err
	})
	var totalRowCount atomic.Int64
	for _, table := range e.Tables {
		compared.RowCount += len(table.RowHashes)
		compared.ConflictCount += len(table.Conflicts)
		group.Go(func() error {
			rowCount, err := table.checkRows(ctx, database, edits)
			totalRowCount.Add(int64(rowCount))
			return err
		})
	}
	err = group.Wait()
	total.RowCount = int(totalRowCount.Load())
	return compared, total, err
}

func (t *Table) checkRows(ctx context.Context, database *sql.DB, edits Edits) (totalCount int, err error) {
	// ordinals maps the hash of each acceptable row to its index in RowHashes.
	ordinals := make(map[uint64]int, len(t.RowHashes))
	for ordinal, hash := range t.RowHashes {
		ordinals[hash] = ordinal
	}
	for index := range t.EditableRows {
		row := &t.EditableRows[index]
		if alternatives := edits[row]; alternatives != nil {
			values := slices.Clone(row.Values)
			ordinal, isHeld := ordinals[hashRow(values)]
			if !isHeld {
				continue // outside the scope
			}
			delete(ordinals, hashRow(values))
			for _, values[row.Position] = range alternatives {
				ordinals[hashRow(values)] = ordinal
			}
		}
	}
	isSeen, seenCount := make([]bool, len(t.RowHashes)), 0
	err = client.ScanRows(ctx, database, "SELECT * FROM `"+t.Name+"`", func(row []string) error {
		if totalCount++; !t.coversKey(t.GetKey(row)) {
			return nil
		}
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
		err = fmt.Errorf("%w: table %s has %d rows, expected %d", ErrWrongAnswer, t.Name, seenCount, len(t.RowHashes))
	}
	return totalCount, err
}

func (e *Expectation) checkConflicts(ctx context.Context, database *sql.DB) (totalCount int, err error) {
	tables := make(map[string]*Table)
	for _, table := range e.Tables {
		tables[table.Name] = table
	}
	listed, err := client.SelectConflicts(ctx, database, func(tableName string, key []string) bool {
		totalCount++
		return tables[tableName] == nil || tables[tableName].coversKey(workload.JoinKey(key))
	})
	if err != nil {
		return totalCount, err
	}
	return totalCount, e.matchConflicts(listed)
}

func (e *Expectation) matchConflicts(listed []client.Conflict) error {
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
