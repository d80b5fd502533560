package schemachange

import (
	"context"
	"encoding/binary"
	"slices"

	"github.com/cespare/xxhash/v2"

	"meshdb/internal/model/causal"
	"meshdb/internal/model/commit"
	"meshdb/internal/model/merge"
	"meshdb/internal/model/schema"
	"meshdb/internal/model/value"
	"meshdb/internal/storage/store"
)

// A framework changes a UNIQUE index or a check by dropping it and adding it again. The rows that broke it before the drop are in conflicts
// again, and do not refuse the addition, which would leave the table without the constraint.

// keepConstraintConflicts follows a change that adds an index or a check.
func keepConstraintConflicts(ctx context.Context, transaction *store.Transaction) error {
	change, catalog := transaction.GetLastChange(), transaction.GetCatalog()
	table, dropClock := catalog.Tables[change.Table], catalog.FindPreviousDropClock(&change)
	if dropClock == 0 {
		return nil
	}
	scanOlderRows := func(columns []commit.ColumnID, visit func(row *merge.Row, values []value.Value)) error {
		var projection merge.Projection
		return transaction.GetView().ScanRows(table.ID, func(birthKey []byte, record *merge.Record) error {
			for row := range record.IterateRows() {
				if values, err := projection.GetValues(table, birthKey, row); err != nil {
					return err
				} else if values != nil && !hasWriteAfter(table, row, columns, dropClock) {
					visit(row, values)
				}
			}
			return ctx.Err()
		})
	}
	for _, check := range table.Checks {
		if change.Kind == schema.KindAddCheck && check.ID == change.NewCheck.ID {
			return scanOlderRows(check.Expression.Columns, func(row *merge.Row, values []value.Value) {
				if rowKey := slices.Clone(row.BirthKey); !check.IsSatisfied(values) {
					if row.GetGeneration() > 0 {
						rowKey = binary.BigEndian.AppendUint32(rowKey, row.GetGeneration())
					}
					transaction.KeepConflict(table, merge.Conflict{Kind: merge.ConflictCheck, Subject: uint64(check.ID)}, nil, rowKey)
				}
			})
		}
	}
	position := slices.IndexFunc(table.Indexes, func(index *schema.Index) bool {
		return change.Kind == schema.KindCreateIndex && index.ID == change.NewIndex.ID
	})
	if position < 0 {
		return nil
	}
	index, holderCounts := table.Indexes[position], map[uint64]int{}
	var columns []commit.ColumnID
	for _, column := range index.Columns {
		columns = append(columns, column.ID)
	}
	err := scanOlderRows(columns, func(_ *merge.Row, values []value.Value) {
		if !slices.ContainsFunc(index.Positions, func(position int) bool { return values[position].IsNull() }) {
			holderCounts[xxhash.Sum64(table.AppendKey(nil, index, values))]++
		}
	})
	if err != nil {
		return err
	}
	return scanOlderRows(columns, func(row *merge.Row, values []value.Value) {
		if entry := table.AppendKey(nil, index, values); holderCounts[xxhash.Sum64(entry)] > 1 {
			transaction.KeepConflict(table, merge.Conflict{Kind: merge.ConflictUnique, Subject: uint64(index.ID)}, entry, row.GetKey(row.BirthKey))
		}
	})
}

// hasWriteAfter reports whether a commit after clock has inserted row, or can have changed one of columns.
func hasWriteAfter(table *schema.Table, row *merge.Row, columns []commit.ColumnID, clock causal.Clock) bool {
	isGenerated := slices.ContainsFunc(table.Columns, func(column *schema.Column) bool {
		return column.Generated.IsSet() && slices.Contains(columns, column.ID)
	})
	return slices.ContainsFunc(row.Versions, func(version merge.Version) bool {
		return version.Clock > clock && (isGenerated || table.GetPosition(version.Column.GetOwner()) < 0 || slices.Contains(columns, version.Column.GetOwner()))
	})
}
