package backend

import (
	"context"
	"slices"

	"github.com/dolthub/go-mysql-server/sql"
)

// go-mysql-server compares each pair of an index's ranges, and checks its context nowhere. These types of their bounds do.

type (
	cancellableNumber struct{ sql.NumberType }
	cancellableString struct{ sql.StringType }
	cancellableEnum   struct{ sql.EnumType }
	cancellableType   struct{ plainType }
	plainType         = sql.Type
)

// listCancellableTypes keeps the interfaces of columns that the library's builder of ranges tests for.
func listCancellableTypes(columns []sql.ColumnExpressionType) []sql.ColumnExpressionType {
	columns = slices.Clone(columns)
	for index := range columns {
		columns[index].Type = makeCancellable(columns[index].Type)
	}
	return columns
}

func makeCancellable(bound sql.Type) sql.Type {
	switch bound := bound.(type) {
	case sql.NumberType:
		return cancellableNumber{bound}
	case sql.StringType:
		return cancellableString{bound}
	case sql.EnumType:
		return cancellableEnum{bound}
	default:
		return cancellableType{bound}
	}
}

func compareUnlessCancelled(ctx context.Context, bound sql.Type, left, right any) (int, error) {
	if err := ctx.Err(); err != nil {
		return 0, err
	}
	return bound.Compare(ctx, left, right)
}

func (t cancellableNumber) Compare(ctx context.Context, left, right any) (int, error) {
	return compareUnlessCancelled(ctx, t.NumberType, left, right)
}

func (t cancellableString) Compare(ctx context.Context, left, right any) (int, error) {
	return compareUnlessCancelled(ctx, t.StringType, left, right)
}

func (t cancellableString) Promote() sql.Type { return makeCancellable(t.StringType.Promote()) }

func (t cancellableEnum) Compare(ctx context.Context, left, right any) (int, error) {
	return compareUnlessCancelled(ctx, t.EnumType, left, right)
}

func (t cancellableType) Compare(ctx context.Context, left, right any) (int, error) {
	return compareUnlessCancelled(ctx, t.plainType, left, right)
}
