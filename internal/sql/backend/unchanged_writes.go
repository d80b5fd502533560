package backend

import (
	"slices"

	"github.com/dolthub/go-mysql-server/sql"

	"meshdb/internal/model/commit"
	"meshdb/internal/model/value"
	"meshdb/internal/storage/valuestore"
)

// A write that leaves a row or a value as it is makes no operation. Its acknowledgement still promises that the replicas hold what it found.

// RecordTarget is called for each table that a statement is about to write, even if it then matches no row.
func (t TriggerTable) RecordTarget(ctx *sql.Context) {
	if t.stored.branchName == "" && !t.stored.definition.IsLocal {
		transaction, definition := getTransaction(ctx), t.stored.definition
		if transaction.hasReplicatedTarget = true; definition.MayHoldReferences && !slices.Contains(transaction.lazyTargets, definition.ID) {
			transaction.lazyTargets = append(transaction.lazyTargets, definition.ID)
		}
	}
}

// ReassignUnchangedRow follows an UPDATE that has given the columns at assignedPositions of row the values that they had.
func (t TriggerTable) ReassignUnchangedRow(ctx *sql.Context, row sql.Row, assignedPositions []int) (err error) {
	definition := t.stored.definition
	if !definition.MayHoldReferences {
		return nil
	}
	values := make([]value.Value, len(definition.Columns))
	for position := range values {
		if values[position] = value.Null; slices.Contains(assignedPositions, position) || slices.Contains(definition.Primary.Positions, position) {
			if values[position], err = t.stored.encodeValue(position, row[position]); err != nil {
				return err
			}
		}
	}
	return t.stored.reassignLazyValues(ctx, values)
}

// listAssignedValues returns store.Transaction.ListAssignedValues of the node's store. A write that has assigned none, and left a table with
// lazy values unchanged, can be the conditional retry of any earlier one, so it gets all unconfirmed values.
func (t *Transaction) listAssignedValues() ([]valuestore.Key, error) {
	for _, opened := range t.sources {
		if opened.branchName != "" {
			continue
		}
		keys, err := opened.ListAssignedValues()
		if len(keys) > 0 || len(t.lazyTargets) == 0 {
			return keys, err
		}
		written := opened.ListWrittenTables()
		if slices.ContainsFunc(t.lazyTargets, func(table commit.TableID) bool { return !slices.Contains(written, table) }) {
			keys = opened.GetView().Store.GetValues().ListUnconfirmed()
		}
		return keys, err
	}
	return nil, nil
}

// reassignLazyValues is store.Transaction.ReassignLazyValues.
func (t *table) reassignLazyValues(ctx *sql.Context, values []value.Value) error {
	source, err := getTransaction(ctx).open(ctx, t.branchName)
	if err != nil {
		return err
	}
	return source.ReassignLazyValues(t.definition, values)
}
