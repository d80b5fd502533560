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

func (t *Transaction) getLease() *valuestore.Lease {
	if t.lease == nil {
		t.lease = t.store.GetValues().NewLease()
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
			if _, err := t.getLease().Put(values[position].GetPayload()); err != nil {
				return nil, err
			}
			values[position] = encoded
		}
	}
	return values, nil
}

// pinLazyValues pins the content of each reference that local writes. A commit that repeats earlier versions fetches their content first.
func (t *Transaction) pinLazyValues(ctx context.Context, local *localCommit) error {
	isDerived := local.options.Kind != commit.KindWrite && !local.options.IsMarked
	if t.lease == nil && !isDerived || local.options.DryRun {
		return nil
	}
	var keys []valuestore.Key
	var notFetchedErr error
	err := local.scanBody(func(part *commit.Commit) error {
		return scanWrittenReferences(part.Body, func(written LazyValue) error {
			table := t.GetCatalog().Tables[written.Table]
			if column := merge.FindColumn(table, written.Column); column == nil {
				return nil
			} else if !table.MayHoldReferences {
				return fmt.Errorf("column %s of table %s cannot take a lazy value: give it the policy lazy first", column.Name, table.Name)
			}
			if t.getLease().Add(written.GetKey()); !t.store.GetValues().Has(written.GetKey()) {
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
