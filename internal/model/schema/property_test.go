package schema_test

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"meshdb/internal/model/causal"
	"meshdb/internal/model/schema"
	"meshdb/internal/model/schema/schematest"
)

// The alternatives are few so that concurrent changes often meet.
var (
	placeholderPattern = regexp.MustCompile(`\$[a-z]+`)
	placeholders       = map[string][]string{
		"$table":  {"t", "t", "u", "v", "other.t"},
		"$column": {"a", "b", "c", "d"},
		"$type":   {"int", "int", "bigint", "smallint not null", "varchar(9)", "json", "int default 1"},
		"$name":   {"x", "y"},
	}
	statementTemplates = []string{
		"create table $table (id int primary key, a $type, b $type)",
		"create table $table (id int auto_increment primary key, a int, c int)",
		"create table $table (a int, b int, unique (a), foreign key (b) references $table (id))",
		"create database other", "drop database other", "drop table $table", "rename table $table to $table",
		"alter table $table add $column $type", "alter table $table add $column $type after $column",
		"alter table $table add $column int as ($column + 1)", "alter table $table modify $column int as ($column + 2)",
		"alter table $table add $column int default ($column)", "alter table $table modify $column $type",
		"alter table $table modify $column $type first", "alter table $table modify id int auto_increment",
		"alter table $table rename column $column to $column", "alter table $table drop $column",
		"create index $name on $table ($column)", "create unique index $name on $table ($column, $column)",
		"create index $name on $table ($column(3))", "alter table $table rename index $name to $name", "drop index $name on $table",
		"alter table $table add constraint $name check ($column > $column)", "alter table $table drop constraint $name",
		"alter table $table add constraint $name foreign key ($column) references $table (id)",
		"alter table $table add constraint $name foreign key ($column) references $table ($column)",
	}
)

func pick[T any](random *rand.Rand, items []T) T { return items[random.IntN(len(items))] }

// runRandomStatement commits one random statement that n accepts, and returns it.
func runRandomStatement(t testing.TB, random *rand.Rand, n *node) string {
	for {
		statement := placeholderPattern.ReplaceAllStringFunc(pick(random, statementTemplates), func(placeholder string) string {
			return pick(random, placeholders[placeholder])
		})
		changes, planned, err := schematest.Plan(n.catalog, statement, n.getSeen)
		if err == nil {
			n.commit(t, changes)
			require.Equal(t, formatTables(planned), formatTables(n.catalog))
			return statement
		}
	}
}

func runRandomHistory(t testing.TB, random *rand.Rand, stepCount int) []*node {
	nodes := []*node{newNode(1), newNode(2), newNode(3)}
	for range stepCount {
		n := pick(random, nodes)
		switch choice := random.IntN(20); {
		case choice < 3:
			n.receive(pick(random, nodes).records)
		case choice < 6 && len(n.records) > 0:
			if inverses, err := n.catalog.Invert(pick(random, n.records).Changes); err == nil {
				require.NoError(t, n.apply(t, inverses...))
			}
		case choice < 7 && len(n.catalog.Conflicts) > 0:
			require.NoError(t, n.apply(t, schema.DismissConflict(pick(random, n.catalog.Conflicts).ID)))
		default:
			runRandomStatement(t, random, n)
		}
		checkCatalog(t, n.catalog, n.records)
	}
	return nodes
}

func TestAnyDeliveryOrderGivesOneValidCatalog(t *testing.T) {
	t.Parallel()
	conflictCount := 0
	for seed := range uint64(60) {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			random := rand.New(rand.NewPCG(seed, 0))
			nodes := runRandomHistory(t, random, 80)
			all := slices.Concat(nodes[0].records, nodes[1].records, nodes[2].records)
			expected := schema.NewCatalog().Replay(all)
			checkCatalog(t, expected, all)
			conflictCount += len(expected.Conflicts)
			for _, n := range nodes {
				random.Shuffle(len(all), func(i, j int) { all[i], all[j] = all[j], all[i] })
				for batch := range slices.Chunk(all, 5+random.IntN(20)) {
					n.receive(batch)
					// This order is not causal, so a column can arrive before its table does.
					checkCatalog(t, n.catalog, nil)
				}
				checkCatalog(t, n.catalog, all)
				require.Equal(t, dumpCatalog(expected), dumpCatalog(n.catalog))
			}
		})
	}
	require.Greater(t, conflictCount, 100, "the histories must contain contradictions")
}

// Two nodes run one migration, the second possibly only in part, with their clocks interleaved at random.
func TestIdenticalMigrationsCountOnce(t *testing.T) {
	t.Parallel()
	for seed := range uint64(100) {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			random := rand.New(rand.NewPCG(seed, 1))
			a, b := newNode(1), newNode(2)
			sharedCount := 20 + random.IntN(20)
			for step := range 30 {
				a.clock += causal.Clock(random.IntN(9))
				b.clock += causal.Clock(random.IntN(9))
				if statement := runRandomStatement(t, random, a); step < sharedCount {
					b.run(t, statement)
				}
			}
			expected := a.catalog
			a.receive(b.records)
			require.Empty(t, a.catalog.Conflicts)
			require.Equal(t, formatTables(expected), formatTables(a.catalog))
			require.ElementsMatch(t, slices.Collect(maps.Keys(expected.Tables)), slices.Collect(maps.Keys(a.catalog.Tables)))
		})
	}
}

func TestDecodeChangesRejectsMalformedInput(t *testing.T) {
	for _, encoded := range []string{
		"\x02[]", "\x01[] x", "\x01{", "\x01[null]", `[{"Kind":"drop_table"}]`, "\x01" + `[{"Kind":"shuffle_table"}]`,
		"\x01" + `[{"Kind":"drop_table","Cascade":true}]`, "\x01" + `[{"Kind":"create_table","Table":1}]`,
		"\x01" + `[{"Kind":"create_table","Table":1,"NewTable":{"Name":"t","Columns":[{"Name":"a"}]}}]`,
		"\x01" + `[{"Kind":"add_check","NewCheck":{"Name":"c","Expression":{"Text":"a > 0"}}}]`,
		"\x01" + `[{"Kind":"add_column","Column":2147483648,"NewColumn":{"Name":"a","Type":"int"},"Fill":"CQU="}]`,
	} {
		_, err := schema.DecodeChanges([]byte(encoded))
		require.Error(t, err, encoded)
	}
}

// FuzzReplay replays whatever DecodeChanges accepts in the middle of a valid history.
func FuzzReplay(f *testing.F) {
	history := runRandomHistory(f, rand.New(rand.NewPCG(1, 2)), 120)[0]
	for _, record := range history.records {
		f.Add(schema.EncodeChanges(record.Changes), uint8(record.Clock))
	}
	f.Fuzz(func(t *testing.T, encoded []byte, clock uint8) {
		changes, err := schema.DecodeChanges(encoded)
		if err != nil {
			return
		}
		records := []schema.Record{{Clock: causal.Clock(clock), Dot: causal.Dot{Epoch: 9, Sequence: 1}, Changes: changes}}
		catalog := history.catalog.Replay(records)
		checkCatalog(t, catalog, nil)
		_, _ = catalog.Invert(changes)
	})
}

// newLargeSchema returns 80 related tables, built and altered by 3,040 records.
func newLargeSchema(b *testing.B) *node {
	n := newNode(1)
	for i := range 80 {
		statements := []string{fmt.Sprintf(`create table t$ (id char(36) primary key, parent char(36), root char(36), code varchar(20) not null,
			amount decimal(10,2) default 0, note text, changed datetime on update current_timestamp, unique (code), index (changed),
			foreign key (parent) references t%d (id), foreign key (root) references t0 (id), check (amount >= %d))`, i/2, i)}
		for j := range 12 {
			statements = append(statements,
				strings.ReplaceAll("alter table t$ add c# int; create index i# on t$ (c#); drop index i# on t$", "#", fmt.Sprint(j)))
		}
		n.run(b, strings.ReplaceAll(strings.Join(append(statements, "alter table t$ rename column note to remark"), ";"), "$", fmt.Sprint(i)))
	}
	return n
}

func BenchmarkLargeSchema(b *testing.B) {
	n := newLargeSchema(b)
	var encoded [][]byte
	for _, record := range n.records {
		encoded = append(encoded, schema.EncodeChanges(record.Changes))
	}
	b.Run("decode", func(b *testing.B) {
		for b.Loop() {
			for _, changes := range encoded {
				_, _ = schema.DecodeChanges(changes)
			}
		}
	})
	b.Run("replay all", func(b *testing.B) {
		for b.Loop() {
			schema.NewCatalog().Replay(n.records)
		}
	})
	last := len(n.records) - 1
	previous := schema.NewCatalog().Replay(n.records[:last])
	b.Run("replay last", func(b *testing.B) {
		for b.Loop() {
			previous.Replay(n.records[last:])
		}
	})
	b.Run("plan", func(b *testing.B) {
		for b.Loop() {
			_, _, _ = schematest.Plan(n.catalog, "alter table t7 add extra int", nil)
		}
	})
}
