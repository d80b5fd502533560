package schema_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"meshdb/internal/model/causal"
	"meshdb/internal/model/commit"
	"meshdb/internal/model/schema"
	"meshdb/internal/model/schema/schematest"
	"meshdb/internal/model/value"
)

// node is a replica that holds only schema records.
type node struct {
	dot     causal.Dot
	clock   causal.Clock
	records []schema.Record
	catalog *schema.Catalog
}

func newNode(epoch causal.Epoch) *node {
	return &node{dot: causal.Dot{Epoch: epoch}, catalog: schema.NewCatalog()}
}

func (n *node) getSeen(*schema.Table) (causal.Coverage, error) {
	seen := causal.Coverage{}
	for _, record := range n.records {
		seen.Add(record.Dot)
	}
	return seen, nil
}

// commit makes a record of planned changes, through their encoding.
func (n *node) commit(t testing.TB, changes []schema.Change) {
	decoded, err := schema.DecodeChanges(schema.EncodeChanges(changes))
	require.NoError(t, err)
	n.dot.Sequence++
	n.receive([]schema.Record{{Clock: n.clock + 1, Dot: n.dot, Changes: decoded}})
}

func (n *node) receive(records []schema.Record) {
	for _, record := range records {
		if !slices.ContainsFunc(n.records, func(held schema.Record) bool { return held.Dot == record.Dot }) {
			n.records, n.clock = append(n.records, record), max(n.clock, record.Clock)
		}
	}
	n.catalog = n.catalog.Replay(records)
}

// run makes one record of each statement in ddl.
func (n *node) run(t testing.TB, ddl string) {
	t.Helper()
	for statement := range strings.SplitSeq(ddl, ";") {
		changes, _, err := schematest.Plan(n.catalog, statement, n.getSeen)
		require.NoError(t, err)
		n.commit(t, changes)
	}
}

func (n *node) apply(t testing.TB, changes ...schema.Change) error {
	catalog, planned := n.catalog, make([]schema.Change, len(changes))
	for i, change := range changes {
		var err error
		if planned[i], catalog, err = catalog.Plan(change, n.getSeen); err != nil {
			return err
		}
	}
	n.commit(t, planned)
	return nil
}

func (n *node) getTable(name string) *schema.Table { return schematest.GetTable(n.catalog, name) }

func (n *node) getLastChanges() []schema.Change { return n.records[len(n.records)-1].Changes }

// formatTables returns the live tables as compact CREATE TABLE statements.
func formatTables(catalog *schema.Catalog) string {
	var lines []string
	for _, database := range catalog.Databases {
		for _, table := range database.Tables {
			change := schema.CreateTable(database.ID, table.GetDefinition())
			lines = append(lines, strings.NewReplacer("`main`.", "", "`", "", "CREATE TABLE ", "").Replace(change.Describe()))
		}
	}
	return strings.Join(lines, "; ")
}

// dumpCatalog returns everything that a user of catalog can observe.
func dumpCatalog(catalog *schema.Catalog) []string {
	lines := []string{formatTables(catalog)}
	add := func(parts ...any) { lines = append(lines, fmt.Sprintln(parts...)) }
	for _, database := range catalog.Databases {
		add(database.ID, database.Name, database.Collation)
		for _, object := range database.Objects {
			add(*object)
		}
	}
	for id, table := range catalog.Tables {
		add(id, table.DatabaseName, table.Name, table.Drop, len(table.ReferencedBy))
		for position, column := range slices.Concat(table.Columns, table.DroppedColumns) {
			add(id, position, column.ID, column.ColumnDefinition, column.Fill, column.MayHoldOtherTypes, column.Drop)
		}
		for position, index := range table.Indexes {
			add(id, position, *index)
		}
		for _, foreignKey := range table.ForeignKeys {
			add(id, foreignKey.ForeignKeyDefinition, foreignKey.ChildIndex, foreignKey.ParentIndex)
		}
	}
	for position, conflict := range catalog.Conflicts {
		add(position, conflict.ID, conflict.Commit, conflict.Table, conflict.Statement, conflict.Reason)
	}
	slices.Sort(lines)
	return lines
}

// checkCatalog asserts the invariants of the package comment.
func checkCatalog(t testing.TB, catalog *schema.Catalog, records []schema.Record) {
	for _, record := range records {
		for _, change := range record.Changes {
			if change.Kind == schema.KindCreateTable || change.Kind == schema.KindAddColumn {
				require.Contains(t, catalog.Tables, change.Table)
			}
			if table := catalog.Tables[change.Table]; change.Kind == schema.KindAddColumn {
				require.True(t, slices.ContainsFunc(slices.Concat(table.Columns, table.DroppedColumns),
					func(column *schema.Column) bool { return column.ID == change.Column }))
			}
		}
	}
	storageIDs := map[uint64]commit.TableID{}
	for id, table := range catalog.Tables {
		if table.Drop == nil {
			require.Same(t, table, catalog.GetDatabase(table.DatabaseName).GetTable(table.Name))
		}
		row := make([]value.Value, len(table.Columns))
		for position, column := range table.Columns {
			require.Same(t, column, table.GetColumn(column.Name))
			require.Equal(t, position, table.GetPosition(column.ID))
			row[position] = column.Type.GetZero()
		}
		table.ComputeGenerated(row)
		for _, index := range append([]*schema.Index{table.Primary}, table.Indexes...) {
			require.NotContains(t, storageIDs, index.StorageID)
			storageIDs[index.StorageID] = id
			require.NotEmpty(t, table.AppendKey(nil, index, row))
			require.True(t, index == table.Primary || index.Hidden || index == table.GetIndex(index.Name))
		}
		for _, check := range table.Checks {
			require.Same(t, check, table.GetCheck(check.Name))
			check.IsSatisfied(row)
		}
		for _, foreignKey := range table.ForeignKeys {
			checkForeignKey(t, catalog, table, foreignKey)
		}
	}
}

func checkForeignKey(t testing.TB, catalog *schema.Catalog, child *schema.Table, foreignKey *schema.ForeignKey) {
	require.Same(t, child, foreignKey.Child)
	require.Same(t, foreignKey, child.GetForeignKey(foreignKey.Name))
	require.True(t, foreignKey.ChildIndex == child.Primary || slices.Contains(child.Indexes, foreignKey.ChildIndex))
	require.Equal(t, foreignKey.Columns, foreignKey.ChildIndex.Columns[:foreignKey.ColumnCount])
	parent := foreignKey.Parent
	if parent == nil {
		return
	}
	require.Same(t, catalog.GetDatabase(foreignKey.ParentDatabase).GetTable(foreignKey.ParentTable), parent)
	require.True(t, slices.Contains(parent.ReferencedBy, foreignKey))
	require.True(t, foreignKey.ParentIndex == parent.Primary || slices.Contains(parent.Indexes, foreignKey.ParentIndex))
	require.Equal(t, foreignKey.ParentColumns, foreignKey.ParentIndex.Columns[:foreignKey.ColumnCount])
	for i := range foreignKey.ColumnCount {
		from, to := child.Columns[foreignKey.ChildIndex.Positions[i]], parent.Columns[foreignKey.ParentIndex.Positions[i]]
		require.True(t, from.Type.HasSameKeys(to.Type))
		if to.AutoIncrement && strings.Contains(to.Type.String(), "bigint") {
			require.Contains(t, from.Type.String(), "bigint")
		}
	}
}
