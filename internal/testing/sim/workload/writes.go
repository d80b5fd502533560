package workload

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"

	"meshdb/internal/model/schema"
	"meshdb/internal/model/value"
	"meshdb/internal/testing/sim/reference"
)

var (
	numberCandidates = []any{0, 1, 2, 3, 4}
	// Some texts are equal without case, share a prefix, convert to a number, or exceed a narrowed column.
	textCandidates = []any{"a", "A", "ab", "b", "1", "2"}
)

type generator struct {
	random  *rand.Rand
	catalog *schema.Catalog
	rows    map[reference.RowID][]value.Value // as the transaction sees them
	writes  reference.WriteSet
}

// GenerateWrites returns the net effect of editCount random inserts, updates and deletes on snapshot. The
// result often keeps the constraints, but not always.
func GenerateWrites(random *rand.Rand, snapshot reference.Snapshot, editCount int) reference.WriteSet {
	g := generator{random, snapshot.Catalog, maps.Clone(snapshot.Rows), reference.WriteSet{}}
	for range editCount {
		if len(g.catalog.Databases) == 0 {
			break
		}
		tables := g.catalog.Databases[0].Tables
		table := tables[random.IntN(len(tables))]
		id, exists := g.chooseRow(table)
		switch choice := random.IntN(10); {
		case !exists || choice < 3:
			g.insertRow(table)
		case choice < 8:
			g.updateRow(table, id)
		default:
			g.writes[id] = nil
			delete(g.rows, id)
		}
	}
	return g.writes
}

func (g *generator) chooseRow(table *schema.Table) (id reference.RowID, exists bool) {
	ids := slices.DeleteFunc(slices.Collect(maps.Keys(g.rows)), func(id reference.RowID) bool { return id.Table != table.ID })
	if len(ids) == 0 {
		return id, false
	}
	slices.SortFunc(ids, reference.CompareRowIDs)
	return ids[g.random.IntN(len(ids))], true
}

// insertRow replaces the row if the chosen key exists.
func (g *generator) insertRow(table *schema.Table) {
	values := make([]value.Value, len(table.Columns))
	for position := range values {
		values[position] = g.chooseValue(table, position)
	}
	for _, key := range table.ForeignKeys {
		g.referToParent(key, values)
	}
	g.putRow(table, values)
}

// updateRow changes one column. If that is part of the primary key, the row moves or is respelled.
func (g *generator) updateRow(table *schema.Table, id reference.RowID) {
	values, position := slices.Clone(g.rows[id]), g.random.IntN(len(table.Columns))
	values[position] = g.chooseValue(table, position)
	g.writes[id] = nil
	delete(g.rows, id)
	g.putRow(table, values)
}

func (g *generator) putRow(table *schema.Table, values []value.Value) {
	table.ComputeGenerated(values)
	id := reference.RowID{Table: table.ID, Key: string(table.AppendKey(nil, table.Primary, values))}
	g.rows[id], g.writes[id] = values, values
}

func isNullable(table *schema.Table, position int) bool {
	return !table.Columns[position].NotNull && !slices.Contains(table.Primary.Positions, position)
}

func (g *generator) chooseValue(table *schema.Table, position int) value.Value {
	column, candidates := table.Columns[position], numberCandidates
	if isNullable(table, position) && g.random.IntN(4) == 0 {
		return value.Null
	}
	if column.Policy == schema.PolicyLazy && g.random.IntN(4) > 0 {
		return LazyReferences[g.random.IntN(len(LazyReferences))]
	} else if column.Type.IsString() {
		candidates = textCandidates
	}
	candidate := candidates[g.random.IntN(len(candidates))]
	if strings.HasPrefix(column.Type.String(), "varchar(1)") {
		candidate = candidate.(string)[:1]
	}
	encoded, err := column.Type.Encode(candidate)
	if err != nil {
		panic(fmt.Errorf("candidate %v does not fit column %s: %w", candidate, column.Name, err))
	}
	return encoded
}

// referToParent sets the columns of key to those of an existing parent, or else to NULL where it can.
func (g *generator) referToParent(key *schema.ForeignKey, values []value.Value) {
	var parent []value.Value
	if key.Parent != nil {
		id, _ := g.chooseRow(key.Parent)
		parent = g.rows[id]
	}
	for index, column := range key.Columns {
		position, referenced := key.Child.GetPosition(column.ID), value.Null
		if parent != nil {
			referenced = parent[key.Parent.GetPosition(key.ParentColumns[index].ID)]
		}
		if !referenced.IsNull() || isNullable(key.Child, position) {
			values[position] = referenced
		}
	}
}
