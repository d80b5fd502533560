package store

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"meshdb/internal/model/commit"
	"meshdb/internal/model/merge"
	"meshdb/internal/model/schema"
	"meshdb/internal/model/value"
	"meshdb/internal/storage/valuestore"
)

type allowsMissingValuesKey struct{}

// AllowMissingValues returns a context under which, if isAllowed, a revert, resolution or merge writes references whose content is not available.
func AllowMissingValues(ctx context.Context, isAllowed bool) context.Context {
	return context.WithValue(ctx, allowsMissingValuesKey{}, isAllowed)
}

// transactionValues is what a transaction holds of the value store.
type transactionValues struct {
	*valuestore.Lease
	// assigned has the cells to which the transaction has given the content of a lazy value, by that value.
	assigned map[valuestore.Key][]assignedCell
}

type assignedCell struct {
	table    *schema.Table
	rowKey   []byte
	position int
}

func (t *Transaction) getLease() *transactionValues {
	if t.lease == nil {
		t.lease = &transactionValues{t.store.GetValues().NewLease(), map[valuestore.Key][]assignedCell{}}
	}
	return t.lease
}

// storeLazyValues returns values with references in place of the large values of lazy columns, whose content it makes durable. A value that
// the row at previousKey, unless that is nil, has already keeps its form, so that it does not count as written.
func (t *Transaction) storeLazyValues(table *schema.Table, previousKey []byte, values []value.Value) (_ []value.Value, err error) {
	if !table.MayHoldReferences || table.IsLocal || t.view.isDetached {
		return values, nil
	}
	var previous []value.Value
	values = slices.Clone(values)
	for position, column := range table.Columns {
		if !column.MayHoldReferences {
			continue
		}
		reference, isLarge := values[position].ComputeReference()
		if isLarge && previous == nil && previousKey != nil {
			if previous, err = t.Get(table, previousKey); err != nil {
				return nil, err
			}
		}
		if !isLarge || previous != nil && bytes.Equal(previous[position], values[position]) {
			continue
		}
		if encoded := reference.Encode(); column.Policy == schema.PolicyLazy || previous != nil && bytes.Equal(previous[position], encoded) {
			key, err := t.getLease().Put(values[position].GetPayload())
			if err != nil {
				return nil, err
			}
			t.lease.assigned[key] = append(t.lease.assigned[key], assignedCell{table, table.AppendKey(nil, table.Primary, values), position})
			values[position] = encoded
		}
	}
	return values, nil
}

// ReassignLazyValues takes a row that a statement leaves as it is, with the content in place of each reference to which it assigned that.
// Those values count as assigned, and replace a missing or damaged file.
func (t *Transaction) ReassignLazyValues(table *schema.Table, values []value.Value) error {
	_, err := t.storeLazyValues(table, table.AppendKey(nil, table.Primary, values), values)
	return err
}

// ListAssignedValues returns the lazy values whose content the transaction has given to a row that still has it. Its commit omits those that the row had before.
func (t *Transaction) ListAssignedValues() (keys []valuestore.Key, _ error) {
	if t.lease == nil {
		return nil, nil
	}
	for key, cells := range t.lease.assigned {
		for _, cell := range cells {
			if t.GetCatalog().Tables[cell.table.ID] != cell.table {
				continue // a schema change has followed
			}
			row, err := t.Get(cell.table, cell.rowKey)
			if err != nil {
				return nil, err
			} else if row != nil && row[cell.position].IsReference() && (LazyValue{Reference: row[cell.position].GetReference()}).GetKey() == key {
				keys = append(keys, key)
				break
			}
		}
	}
	return keys, nil
}

// pinLazyValues pins each value that the transaction has assigned, and each other that local references and the node holds. A revert, merge
// or resolution fetches the contents first.
func (t *Transaction) pinLazyValues(ctx context.Context, local *localCommit) error {
	isDerived := local.options.Kind != commit.KindWrite && !local.options.IsMarked
	if local.options.DryRun {
		return nil
	}
	keys, err := t.ListAssignedValues()
	if err != nil {
		return err
	}
	checksTables := t.lease != nil || isDerived
	var notFetchedErr error
	err = local.scanBody(func(part *commit.Commit) error {
		return scanWrittenReferences(part.Body, func(written LazyValue) error {
			table := t.GetCatalog().Tables[written.Table]
			if column := merge.FindColumn(table, written.Column); column == nil {
				return nil
			} else if !table.MayHoldReferences && checksTables {
				return fmt.Errorf("column %s of table %s cannot take a lazy value: give it the policy lazy first", column.Name, table.Name)
			}
			if t.getLease().Add(written.GetKey()); !t.store.GetValues().Has(written.GetKey()) && t.lease.assigned[written.GetKey()] == nil {
				if !isDerived || ctx.Value(allowsMissingValuesKey{}) == true {
					return nil
				} else if err := t.fetchValue(ctx, written); errors.Is(err, ErrValuesNotFetched) {
					notFetchedErr = err
				} else if err != nil {
					return newMissingValueError(table, written.RowKey, written, err)
				}
			}
			keys = append(keys, written.GetKey())
			return nil
		})
	})
	if err = cmp.Or(err, notFetchedErr); err != nil || len(keys) == 0 {
		return err
	} else if t.store.options.BranchName != "" {
		return t.lease.PinForBranch(keys...)
	}
	return t.lease.Pin(keys...)
}

// scanWrittenReferences visits the references that the operations in body write.
func scanWrittenReferences(body []byte, visit func(LazyValue) error) error {
	if !bytes.Contains(body, value.ReferencePrefix) {
		return nil
	}
	for operation, err := range commit.ReadOperations(body) {
		if err != nil {
			return err
		}
		for _, write := range operation.Writes {
			if !write.Value.IsReference() {
				continue
			} else if err := visit(LazyValue{Reference: write.Value.GetReference(), Table: operation.Table, RowKey: bytes.Clone(operation.Key), Column: write.Column}); err != nil {
				return err
			}
		}
	}
	return nil
}
