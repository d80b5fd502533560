package schema_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"meshdb/internal/model/schema"
)

// runInFormat is run, but if isLegacy is true, the drops lack what format 2 did not store.
func (n *node) runInFormat(t *testing.T, ddl string, isLegacy bool) {
	start := len(n.records)
	n.run(t, ddl)
	for _, record := range n.records[start:] {
		for index := 0; index < len(record.Changes) && isLegacy; index++ {
			record.Changes[index].SeenChanges = nil
		}
	}
	n.catalog = schema.NewCatalog().Replay(n.records)
}

func TestOnlyLegacyDropRepeatsAfterItsRestore(t *testing.T) {
	for _, test := range []struct{ name, base, drop string }{
		{"table", baseDDL, "drop table t"},
		{"column", baseDDL, "alter table t drop column b"},
		{"database", "create database other; create table other.t (id int primary key)", "drop database other"},
		{"empty database", "create database other", "drop database other"},
	} {
		t.Run(test.name, func(t *testing.T) {
			describeCatalog := func(n *node) []any { return []any{formatTables(n.catalog), len(n.catalog.Databases)} }
			for _, format := range []struct{ isLegacyDrop, isLegacyRestore bool }{{true, true}, {true, false}, {false, false}} {
				isLegacy := format.isLegacyDrop
				server, laptop := newNode(1), newNode(2)
				server.run(t, test.base)
				laptop.receive(server.records)
				laptop.clock += 1000
				expected := describeCatalog(server)
				server.runInFormat(t, test.drop, isLegacy)
				if format.isLegacyRestore {
					expected = describeCatalog(server)
				}
				drop := server.getLastChanges()[0]
				require.NoError(t, server.apply(t, map[schema.Kind]schema.Change{
					schema.KindDropTable:    schema.RestoreTable(drop.Table),
					schema.KindDropColumn:   schema.RestoreColumn(drop.Table, drop.Column),
					schema.KindDropDatabase: schema.RestoreDatabase(drop.Database),
				}[drop.Kind]))
				for table := range drop.Seen {
					if drop.Kind == schema.KindDropDatabase {
						require.NoError(t, server.apply(t, schema.RestoreTable(table)))
					}
				}
				for _, record := range server.records {
					for index := 0; index < len(record.Changes) && format.isLegacyRestore; index++ {
						record.Changes[index].FollowsUpgrade = false
					}
				}
				server.catalog = schema.NewCatalog().Replay(server.records)
				laptop.runInFormat(t, test.drop, isLegacy)
				server.receive(laptop.records)
				require.Equal(t, expected, describeCatalog(server), "%+v", format)
			}
		})
	}
}

func TestOnlyLegacyDropReleasesUnseenForeignKey(t *testing.T) {
	const createParent = "create table other.parent (id int primary key)"
	for _, drop := range []string{"drop table other.parent", "drop database other; create database other"} {
		for _, isLegacy := range []bool{true, false} {
			for _, isDropLast := range []bool{true, false} {
				server, laptop := newNode(1), newNode(2)
				server.run(t, baseDDL+"; create database other; "+createParent)
				laptop.receive(server.records)
				if isDropLast {
					server.clock += 1000
				} else {
					laptop.clock += 1000
				}
				laptop.run(t, "alter table t add constraint f foreign key (a) references other.parent (id)")
				server.runInFormat(t, drop+"; "+createParent, isLegacy)
				server.receive(laptop.records)
				require.Equal(t, isLegacy, server.getTable("t").ForeignKeys[0].Parent != nil, "%s: isLegacy=%t isDropLast=%t", drop, isLegacy, isDropLast)
				require.Equal(t, isLegacy, len(server.catalog.Conflicts) == 0)
			}
		}
	}
}

func TestLegacyDropByAnotherStatementConflictsWithARestore(t *testing.T) {
	server, laptop := newNode(1), newNode(2)
	server.run(t, "create database other; create table other.t (id int primary key)")
	laptop.receive(server.records)
	laptop.clock += 1000
	server.run(t, "drop table other.t")
	require.NoError(t, server.apply(t, schema.RestoreTable(server.getLastChanges()[0].Table)))
	laptop.runInFormat(t, "drop database other", true)
	server.receive(laptop.records)
	require.Len(t, server.catalog.Conflicts, 1)
}
