package schema_test

import (
	"regexp"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"meshdb/internal/model/causal"
	"meshdb/internal/model/schema"
)

const (
	baseDDL   = "create table t (id int primary key, a int, b int)"
	baseTable = "t (id int NOT NULL, a int, b int, PRIMARY KEY (id))"
)

var conflictSuffix = regexp.MustCompile(`_conflict_[0-9a-f]{4}`)

// runConcurrently runs first and second on two nodes that share base, with every record of second
// ordered last, and returns a node that has all the records.
func runConcurrently(t *testing.T, base, first, second string) *node {
	a, b := newNode(1), newNode(2)
	a.run(t, base)
	b.receive(a.records)
	b.clock += 1000
	a.run(t, first)
	b.run(t, second)
	a.receive(b.records)
	b.receive(a.records)
	require.Equal(t, dumpCatalog(a.catalog), dumpCatalog(b.catalog))
	checkCatalog(t, a.catalog, a.records)
	return a
}

func TestConcurrentChanges(t *testing.T) {
	for _, test := range []struct {
		name, first, second, expected string
		reason                        string // part of the only conflict's reason; empty for no conflict
		isSymmetric                   bool   // the other order has the same outcome
	}{
		{
			name: "different attributes of a column merge", isSymmetric: true,
			first: "alter table t rename column a to x", second: "alter table t modify a bigint not null",
			expected: "t (id int NOT NULL, x bigint NOT NULL, b int, PRIMARY KEY (id))",
		},
		{
			name: "expressions and indexes follow renames", isSymmetric: true,
			first:    "alter table t rename column a to x; rename table t to u",
			second:   "alter table t add g int as (a + b); alter table t add constraint c check (a > 0); create index i on t (a)",
			expected: "u (id int NOT NULL, x int, b int, g int AS ((x + b)), PRIMARY KEY (id), INDEX i (x), CONSTRAINT c CHECK (x > 0))",
		},
		{
			name: "one index under two column names", isSymmetric: true,
			first: "alter table t rename column a to x; create index i on t (x)", second: "create index i on t (a)",
			expected: "t (id int NOT NULL, x int, b int, PRIMARY KEY (id), INDEX i (x))",
		},
		{
			name: "a repeated creation does not undo a drop", isSymmetric: true,
			first: "create table u (a int); create index i on u (a); drop table u", second: "create table u (a int); create index i on u (a)",
			expected: baseTable,
		},
		{
			name: "two renames of a column", reason: "another name",
			first: "alter table t rename column a to x", second: "alter table t rename column a to y",
			expected: "t (id int NOT NULL, x int, b int, PRIMARY KEY (id))",
		},
		{
			name: "two retypes of a column", reason: "another type",
			first: "alter table t modify a bigint", second: "alter table t modify a text",
			expected: "t (id int NOT NULL, a bigint, b int, PRIMARY KEY (id))",
		},
		{
			name: "a narrower type meets a default", reason: "the default of column a would not fit the type tinyint",
			first: "alter table t modify a int default 1000", second: "alter table t modify a tinyint",
			expected: "t (id int NOT NULL, a int DEFAULT 1000, b int, PRIMARY KEY (id))",
		},
		{
			name: "a default meets a narrower type", reason: "the default of column a would not fit the type tinyint",
			first: "alter table t modify a tinyint", second: "alter table t modify a int default 1000",
			expected: "t (id int NOT NULL, a tinyint, b int, PRIMARY KEY (id))",
		},
		{
			name: "a default that fits a narrower type", isSymmetric: true,
			first: "alter table t modify a tinyint", second: "alter table t modify a int default 100",
			expected: "t (id int NOT NULL, a tinyint DEFAULT 100, b int, PRIMARY KEY (id))",
		},
		{
			name: "ON UPDATE meets another type", reason: "the ON UPDATE value of column c would not fit",
			first:    "alter table t add c datetime; alter table t modify c int",
			second:   "alter table t add c datetime; alter table t modify c datetime on update current_timestamp",
			expected: "t (id int NOT NULL, a int, b int, c int, PRIMARY KEY (id))",
		},
		{
			name: "two renames of a table", reason: "another name",
			first: "rename table t to u", second: "rename table t to v",
			expected: "u (id int NOT NULL, a int, b int, PRIMARY KEY (id))",
		},
		{
			name: "contradictory tables both stay", reason: "this one is named u_conflict_",
			first: "create table u (a int)", second: "create table u (b int)",
			expected: baseTable + "; u (a int); u_conflict (b int)",
		},
		{
			name:  "renaming the later table closes its conflict",
			first: "create table u (a int)", second: "create table u (b int); rename table u to v",
			expected: baseTable + "; u (a int); v (b int)",
		},
		{
			name:  "dropping the later column closes its conflict",
			first: "alter table t rename column a to x", second: "alter table t add x text; alter table t drop x",
			expected: "t (id int NOT NULL, x int, b int, PRIMARY KEY (id))",
		},
		{
			name: "one table with two column types", reason: "column a was created as `a` int",
			first: "create table u (a int)", second: "create table u (a text)",
			expected: baseTable + "; u (a int)",
		},
		{
			name: "an added column meets a renamed one", reason: "duplicate column name",
			first: "alter table t rename column a to x", second: "alter table t add x text",
			expected: "t (id int NOT NULL, x int, b int, x_conflict text, PRIMARY KEY (id))",
		},
		{
			name: "two indexes under one name", reason: "duplicate key name",
			first: "create index i on t (a)", second: "create unique index i on t (b)",
			expected: "t (id int NOT NULL, a int, b int, PRIMARY KEY (id), INDEX i (a), UNIQUE INDEX i_conflict (b))",
		},
		{
			name: "a unique index is not narrowed without its author", reason: "index i needs t.b", isSymmetric: true,
			first: "alter table t drop b", second: "create unique index i on t (a, b)",
			expected: "t (id int NOT NULL, a int, PRIMARY KEY (id))",
		},
		{
			name: "a check loses its column", reason: "check c needs t.b", isSymmetric: true,
			first: "alter table t drop b", second: "alter table t add constraint c check (b > 0)",
			expected: "t (id int NOT NULL, a int, PRIMARY KEY (id))",
		},
		{
			name: "a generated column loses its input", reason: "generated column g needs t.b", isSymmetric: true,
			first: "alter table t drop b", second: "alter table t add g int as (b + 1)",
			expected: "t (id int NOT NULL, a int, g int AS ((NULL)), PRIMARY KEY (id))",
		},
		{
			name: "a foreign key loses its type", reason: "are incompatible", isSymmetric: true,
			first: "alter table t modify a text", second: "alter table t add foreign key (a) references t (id)",
			expected: "t (id int NOT NULL, a text, b int, PRIMARY KEY (id))",
		},
		{
			name: "a foreign key loses its parent", reason: "table t was dropped", isSymmetric: true,
			first: "drop table t", second: "create table u (a int, constraint f foreign key (a) references t (id))",
			expected: "u (a int, CONSTRAINT f FOREIGN KEY (a) REFERENCES t (id))",
		},
		{
			name: "a foreign key meets AUTO_INCREMENT", isSymmetric: true,
			first: "alter table t modify id bigint auto_increment", second: "alter table t add constraint f foreign key (a) references t (id)",
			expected: "t (id bigint NOT NULL AUTO_INCREMENT, a bigint, b int, PRIMARY KEY (id), CONSTRAINT f FOREIGN KEY (a) REFERENCES t (id))",
		},
		{
			name: "the wider key wins", reason: "another type", isSymmetric: true,
			first:    "create table u (k char(5) primary key); alter table u modify k char(9)",
			second:   "create table u (k char(5) primary key); alter table u modify k char(20)",
			expected: baseTable + "; u (k char(20) NOT NULL, PRIMARY KEY (k))",
		},
		{
			name: "a column is added to a dropped table", reason: "the table was dropped",
			first: "drop table t", second: "alter table t add x int",
		},
		{
			name: "a table is created in a dropped database", reason: "the database was dropped", isSymmetric: true,
			first: "drop database main", second: "create table u (a int)",
		},
	} {
		t.Run(test.name, func(t *testing.T) {
			orders := [][2]string{{test.first, test.second}}
			if test.isSymmetric {
				orders = append(orders, [2]string{test.second, test.first})
			}
			for _, order := range orders {
				merged := runConcurrently(t, baseDDL, order[0], order[1])
				require.Equal(t, test.expected, conflictSuffix.ReplaceAllString(formatTables(merged.catalog), "_conflict"))
				if test.reason == "" {
					require.Empty(t, merged.catalog.Conflicts)
					continue
				}
				require.Len(t, merged.catalog.Conflicts, 1)
				require.Contains(t, merged.catalog.Conflicts[0].Reason, test.reason)

				tables := formatTables(merged.catalog)
				require.NoError(t, merged.apply(t, schema.DismissConflict(merged.catalog.Conflicts[0].ID)))
				require.Empty(t, merged.catalog.Conflicts)
				require.Equal(t, tables, formatTables(merged.catalog))
			}
		})
	}
}

func TestLosingTypeMarksColumn(t *testing.T) {
	table := runConcurrently(t, baseDDL,
		"alter table t add x int; alter table t modify a bigint; alter table t modify b bigint",
		"alter table t add x text; alter table t modify a text").getTable("t")
	require.True(t, table.GetColumn("x").MayHoldOtherTypes)
	require.True(t, table.GetColumn("a").MayHoldOtherTypes)
	require.False(t, table.GetColumn("b").MayHoldOtherTypes)
}

func TestConcurrentDropsIntersectSeen(t *testing.T) {
	merged := runConcurrently(t, baseDDL, "alter table t drop a; drop table t", "alter table t drop a; drop database main")
	require.Len(t, merged.catalog.Tables, 1)
	require.Empty(t, merged.catalog.Conflicts)
	for _, table := range merged.catalog.Tables {
		require.Equal(t, causal.Coverage{1: 1}, table.Drop.Seen)
		require.Equal(t, causal.Coverage{1: 1}, table.DroppedColumns[0].Drop.Seen)
	}
}

func TestRestoreClosesConflicts(t *testing.T) {
	merged := runConcurrently(t, baseDDL,
		"alter table t drop b; drop database main", "create unique index i on t (a, b); alter table t modify b bigint")
	require.Len(t, merged.catalog.Conflicts, 2)
	id := merged.catalog.Conflicts[0].Table
	require.NoError(t, merged.apply(t, schema.RestoreTable(id), schema.RestoreColumn(id, 3)))
	require.Equal(t, "t (id int NOT NULL, a int, b bigint, PRIMARY KEY (id), UNIQUE INDEX i (a, b))", formatTables(merged.catalog))
	require.Empty(t, merged.catalog.Conflicts)
}

func TestRestoreUnderTakenName(t *testing.T) {
	n := newNode(1)
	n.run(t, baseDDL)
	original := n.getTable("t").ID
	n.run(t, "drop table t;"+baseDDL)
	require.NoError(t, n.apply(t, schema.RestoreTable(original)))
	require.Regexp(t, conflictSuffix, n.catalog.Tables[original].Name)
	checkCatalog(t, n.catalog, n.records)
}

func TestConcurrentStoredObjects(t *testing.T) {
	a, b := newNode(1), newNode(2)
	for i, n := range []*node{a, b} {
		n.run(t, "create database main")
		database := n.catalog.GetDatabase("main").ID
		require.NoError(t, n.apply(t,
			schema.CreateObject(database, schema.StoredObject{
				Kind: schema.ObjectTrigger, Name: "x", Statement: "same", CreatedUnixMicros: int64(i),
			}),
			schema.CreateObject(database, schema.StoredObject{Kind: schema.ObjectView, Name: "x", Statement: []string{"first", "second"}[i]})))
	}
	a.receive(b.records)
	database := a.catalog.GetDatabase("main")
	require.Len(t, database.Objects, 2)
	view := database.GetObject(schema.ObjectView, "X")
	require.Equal(t, "first", view.Statement)
	require.Len(t, a.catalog.Conflicts, 1)
	require.Equal(t, "second", a.catalog.Conflicts[0].Statement)

	require.NoError(t, a.apply(t, schema.DropObject(database.ID, view.ID)))
	require.Nil(t, a.catalog.GetDatabase("main").GetObject(schema.ObjectView, "x"))
	require.Empty(t, a.catalog.Conflicts)
}

func TestRevertKeepsConcurrentStoredObject(t *testing.T) {
	for _, kind := range []schema.ObjectKind{schema.ObjectView, schema.ObjectTrigger, schema.ObjectProcedure, schema.ObjectFunction} {
		for _, test := range []struct {
			name                     string
			hasOriginal, isDismissed bool
			revertedIndex            int
			isMerge, isRefused       bool
			expectedStatement        string
		}{
			{name: "standing creation", expectedStatement: "second"},
			{name: "hidden creation", revertedIndex: 1, expectedStatement: "first"},
			{name: "hidden merge", hasOriginal: true, revertedIndex: 1, isMerge: true, expectedStatement: "first"},
			{name: "standing replacement", hasOriginal: true, isRefused: true},
			{name: "hidden replacement", hasOriginal: true, revertedIndex: 1, isRefused: true},
			{name: "standing replacement after keep", hasOriginal: true, isDismissed: true, expectedStatement: "original"},
			{name: "hidden merge after keep", hasOriginal: true, isDismissed: true, revertedIndex: 1, isMerge: true, expectedStatement: "first"},
		} {
			t.Run(string(kind)+"/"+test.name, func(t *testing.T) {
				a, b := newNode(1), newNode(2)
				a.run(t, "create database main")
				replaceObject := func(n *node, statement string) schema.Record {
					database := n.catalog.GetDatabase("main")
					changes := []schema.Change{schema.CreateObject(database.ID, schema.StoredObject{Kind: kind, Name: "x", Statement: statement})}
					if replaced := database.GetObject(kind, "x"); replaced != nil {
						changes = slices.Insert(changes, 0, schema.DropObject(database.ID, replaced.ID))
					}
					require.NoError(t, n.apply(t, changes...))
					return n.records[len(n.records)-1]
				}
				if test.hasOriginal {
					replaceObject(a, "original")
				}
				b.receive(a.records)
				target := []schema.Record{replaceObject(a, "first"), replaceObject(b, "second")}[test.revertedIndex]
				a.receive(b.records)
				if test.isDismissed {
					require.NoError(t, a.apply(t, schema.DismissConflict(a.catalog.Conflicts[0].ID)))
				}
				if test.isMerge {
					target.Changes = a.catalog.ListEffectiveChanges(target.Dot)
				}
				inverses, err := a.catalog.Invert(target.Changes)
				if test.isRefused {
					require.ErrorIs(t, err, schema.ErrNotInvertible)
					return
				}
				require.NoError(t, err)
				require.NoError(t, a.apply(t, inverses...))
				object := a.catalog.GetDatabase("main").GetObject(kind, "x")
				require.NotNil(t, object)
				require.Equal(t, test.expectedStatement, object.Statement)
				require.Empty(t, a.catalog.Conflicts)
				if test.revertedIndex == 1 { // the revert of the revert returns the hidden definition to a conflict
					inverses, err = a.catalog.Invert(a.getLastChanges())
					require.NoError(t, err)
					require.NoError(t, a.apply(t, inverses...))
					require.Equal(t, "first", a.catalog.GetDatabase("main").GetObject(kind, "x").Statement)
					require.Len(t, a.catalog.Conflicts, 1)
					require.Equal(t, "second", a.catalog.Conflicts[0].Statement)
				}
			})
		}
	}
}

func TestReplayIgnoresHeldRecordsAndPlannedChanges(t *testing.T) {
	n := newNode(1)
	n.run(t, baseDDL)
	require.Same(t, n.catalog, n.catalog.Replay(slices.Concat(n.records, n.records)))
	_, planned, err := n.catalog.Plan(schema.DropTable(n.getTable("t").ID), n.getSeen)
	require.NoError(t, err)
	require.Equal(t, baseTable, formatTables(planned.Replay(nil)))
}

func TestConcurrentKeyRetypesOfFormat2KeepTheFirstType(t *testing.T) {
	for _, isFormat2 := range []bool{true, false} {
		merged := runConcurrently(t, "CREATE TABLE lots (id INT UNSIGNED PRIMARY KEY)", "ALTER TABLE lots MODIFY id BIGINT UNSIGNED", "ALTER TABLE lots MODIFY id BIGINT")
		expectedType := "bigint"
		if isFormat2 {
			expectedType = "bigint unsigned"
			for _, record := range merged.records {
				for index := range record.Changes {
					record.Changes[index].PrefersSignedKey = false
				}
			}
		}
		replayed := newNode(9)
		replayed.receive(merged.records)
		require.Equal(t, expectedType, replayed.getTable("lots").Columns[0].Type.String())
	}
}
