package backend

import (
	"errors"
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

// MinReplicasVariable is the session variable with the number of other nodes that must hold a write before its acknowledgement.
const MinReplicasVariable = "mesh_min_replicas"

// listAwaitedValues returns the lazy values that the acknowledgement of the commit waits for: those that the transaction has assigned, and
// those of the earlier writes that it can be a conditional retry of.
func (t *Transaction) listAwaitedValues(ctx *sql.Context) ([]valuestore.Key, error) {
	index := slices.IndexFunc(t.sources, func(opened *source) bool { return opened.branchName == "" })
	if index < 0 {
		return nil, nil
	}
	opened := t.sources[index]
	assigned, err := opened.ListAssignedValues()
	if err != nil || len(t.lazyTargets) == 0 {
		return assigned, err
	}
	setting, _ := ctx.GetSessionVariable(ctx, MinReplicasVariable)
	serverCount, _ := setting.(int64)
	if serverCount == 0 {
		return assigned, nil
	}
	node, written := opened.GetView().Store, opened.ListWrittenTables()
	awaited, err := node.ListAwaitedValues()
	// The first attempt can have run without the variable.
	if len(assigned) == 0 && slices.ContainsFunc(t.lazyTargets, func(table commit.TableID) bool { return !slices.Contains(written, table) }) {
		awaited = append(awaited, node.GetValues().ListUnconfirmed()...)
	}
	awaited = slices.DeleteFunc(awaited, func(key valuestore.Key) bool { return slices.Contains(assigned, key) })
	return append(awaited, assigned...), errors.Join(err, node.RecordAwaitedValues(assigned, int(serverCount)))
}

// reassignLazyValues is store.Transaction.ReassignLazyValues.
func (t *table) reassignLazyValues(ctx *sql.Context, values []value.Value) error {
	source, err := getTransaction(ctx).open(ctx, t.branchName)
	if err != nil {
		return err
	}
	return source.ReassignLazyValues(t.definition, values)
}
