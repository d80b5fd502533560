package schema_test

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func (n *node) listColumnTypes(table string) (columnTypes []string) {
	for _, column := range n.getTable(table).Columns {
		columnTypes = append(columnTypes, column.Type.String())
	}
	return columnTypes
}

func TestGeneratedKeysAreAtLeastInt(t *testing.T) {
	n := newNode(1)
	n.run(t, "create table a (id int auto_increment primary key, owner_id int, foreign key (owner_id) references a (id))")
	require.Empty(t, n.getLastChanges()[0].Widened)
	n.run(t, "create table b (id smallint unsigned auto_increment primary key, parent tinyint, owner_id int, foreign key (parent) references b (id))")
	require.Equal(t, []string{"b.id", "b.parent"}, n.getLastChanges()[0].Widened)
	n.run(t, "alter table b modify id smallint unsigned auto_increment comment 'restated'; alter table b modify parent tinyint comment 'restated'")
	require.Equal(t, []string{"int unsigned", "int", "int"}, n.listColumnTypes("b"))

	n.run(t, "alter table a modify id bigint auto_increment; alter table a modify id int auto_increment comment 'restated'; alter table a add kind_id int")
	require.Equal(t, []string{"bigint", "bigint", "int"}, n.listColumnTypes("a"))
}

// Each wide statement has the types that formats 1 to 3 stored for the narrow one.
func TestWiderConcurrentDefinitionOfGeneratedKeyStands(t *testing.T) {
	for _, test := range []struct {
		setup, narrow, wide string
		expectedTypes       []string
	}{
		{
			"create table unrelated (id int)",
			"create table t (id int auto_increment primary key, owner_id int, a int, foreign key (a) references t (id))",
			"create table t (id bigint auto_increment primary key, owner_id bigint, a int, foreign key (a) references t (id))",
			[]string{"bigint", "bigint", "bigint"},
		},
		{"create table t (id int primary key)", "alter table t add n int auto_increment", "alter table t add n bigint auto_increment", []string{"int", "bigint"}},
		{"create table t (id bigint auto_increment primary key)", "alter table t add owner_id int", "alter table t add owner_id bigint", []string{"bigint", "bigint"}},
		{"create table t (id int primary key)", "alter table t modify id int auto_increment", "alter table t modify id bigint auto_increment", []string{"bigint"}},
	} {
		for _, statements := range [][2]string{{test.narrow, test.wide}, {test.wide, test.narrow}} {
			first, second := newNode(1), newNode(2)
			first.run(t, test.setup)
			second.receive(first.records)
			first.run(t, statements[0])
			second.run(t, statements[1])
			first.receive(second.records)
			require.Equal(t, test.expectedTypes, first.listColumnTypes("t"), statements)
			require.Empty(t, first.catalog.Conflicts, statements)
		}
	}
}

func TestRestatedIntKeepsBigintReferenceWithoutForeignKey(t *testing.T) {
	n := newNode(1)
	n.run(t, "create table patients (id bigint auto_increment primary key)")
	n.run(t, "create table notes (id int auto_increment primary key, patient_id bigint, amount bigint)")
	n.run(t, "alter table notes modify patient_id int default 0; alter table notes modify amount int")
	require.Equal(t, []string{"int", "bigint", "int"}, n.listColumnTypes("notes"))
	n.run(t, "drop table patients; alter table notes modify patient_id int")
	require.Equal(t, []string{"int", "int", "int"}, n.listColumnTypes("notes"))
}
