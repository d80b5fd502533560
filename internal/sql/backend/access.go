package backend

import (
	"io"
	"slices"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/plan"
)

// This file connects the plan nodes that read a stored table to a Scan.

// partition is the only partition of a scan, and the iterator that yields it.
type partition struct {
	lookup sql.IndexLookup // empty for a whole table
	isDone bool
}

func (p *partition) Key() []byte              { return nil }
func (p *partition) Close(*sql.Context) error { return nil }

func (p *partition) Next(*sql.Context) (sql.Partition, error) {
	if p.isDone {
		return nil, io.EOF
	}
	p.isDone = true
	return p, nil
}

func (t *table) Partitions(*sql.Context) (sql.PartitionIter, error) { return &partition{}, nil }

func (t *table) LookupPartitions(_ *sql.Context, lookup sql.IndexLookup) (sql.PartitionIter, error) {
	return &partition{lookup: lookup}, nil
}

func (t *table) PartitionRows(ctx *sql.Context, scanned sql.Partition) (sql.RowIter, error) {
	return t.openScan(ctx, scanned.(*partition).lookup)
}

// OpenScan returns the rows of a node that reads a stored table, or nil for any other node. outerRow holds the keys
// of an index lookup.
func OpenScan(ctx *sql.Context, node sql.Node, outerRow sql.Row) (sql.RowIter, error) {
	rows, err := openNodeScan(ctx, node, outerRow)
	if scan, isScan := rows.(*Scan); isScan && scan.node == nil {
		scan.node = node
	}
	return rows, err
}

func openNodeScan(ctx *sql.Context, node sql.Node, outerRow sql.Row) (sql.RowIter, error) {
	switch node := node.(type) {
	case *plan.TableAlias:
		return OpenScan(ctx, node.Child, outerRow)
	case *plan.ResolvedTable:
		if scanned, isStored := node.UnderlyingTable().(*table); isStored {
			return scanned.openScan(ctx, sql.IndexLookup{})
		} else if system, isSystem := node.UnderlyingTable().(*systemTable); isSystem {
			return system.openConflictScan(ctx, sql.IndexLookup{})
		}
	case *plan.IndexedTableAccess:
		var open func(*sql.Context, sql.IndexLookup) (sql.RowIter, error)
		switch scanned := node.Table.(type) {
		case *table:
			open = scanned.openScan
		case *systemTable:
			open = scanned.openConflictScan
		default:
			return nil, nil
		}
		lookup, isInRange, err := node.GetLookup(ctx, outerRow)
		if err != nil {
			return nil, err
		}
		lookup.IsEmptyRange = lookup.IsEmptyRange || !isInRange
		return open(ctx, lookup)
	case *plan.PrependNode:
		rows, err := OpenScan(ctx, node.Child, outerRow)
		if scan, ok := rows.(*Scan); ok {
			scan.prefix = slices.Concat(node.Row, scan.prefix)
		}
		return rows, err
	}
	return nil, nil
}

// GetStaticRanges returns the ranges of a lookup of constants, for which access.IsStatic holds.
func GetStaticRanges(ctx *sql.Context, access *plan.IndexedTableAccess) sql.MySQLRangeCollection {
	lookup, _, _ := access.GetLookup(ctx, nil) // a static lookup evaluates nothing
	ranges, _ := lookup.Ranges.(sql.MySQLRangeCollection)
	return ranges
}

// ReadsWholeTable reports whether node is a table, or a lookup that does not bound the first column of its index.
func ReadsWholeTable(ctx *sql.Context, node sql.Node) bool {
	switch node := node.(type) {
	case *plan.TableAlias:
		return ReadsWholeTable(ctx, node.Child)
	case *plan.IndexedTableAccess:
		if _, isUnion := node.Index().(*unionIndex); isUnion || !node.IsStatic() {
			return false
		}
		return slices.ContainsFunc(GetStaticRanges(ctx, node), func(columnRanges sql.MySQLRange) bool {
			return columnRanges[0].Type() == sql.RangeType_All
		})
	default:
		_, isTable := node.(*plan.ResolvedTable)
		return isTable
	}
}
