package schema_test

import (
	"errors"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"meshdb/internal/model/causal"
	"meshdb/internal/model/schema"
	"meshdb/internal/model/schema/schematest"
	"meshdb/internal/model/value"
)

const clinicDDL = `
	create table patient (id int primary key, code varchar(20), name text, born date, note json, unique key by_code (code));
	create table visit (id int primary key, patient_id int, fee int, paid int, due int as (fee - paid), room int,
		index by_room (room, fee), constraint to_patient foreign key (patient_id) references patient (id) on delete cascade,
		constraint positive check (room > 0))`

func newClinic(t testing.TB) *node {
	n := newNode(1)
	n.run(t, clinicDDL)
	return n
}

func TestPlanRefusals(t *testing.T) {
	for ddl, expected := range map[string]error{
		"create database MAIN":                                         schema.ErrDatabaseExists,
		"create table Patient (id int)":                                schema.ErrTableExists,
		"create table t (a int, A int)":                                schema.ErrColumnExists,
		"create table t (mesh_row_id int)":                             schema.ErrColumnExists,
		"create table t (a int, primary key (b))":                      schema.ErrUnknownColumn,
		"create table t (a json primary key)":                          schema.ErrInvalidDefinition,
		"create table t (a double auto_increment primary key)":         schema.ErrInvalidDefinition,
		"create table t (a int, b int as (a) stored, primary key (b))": schema.ErrNotReplicable,
		"create table t (a int as (b), b int as (a))":                  schema.ErrInvalidExpression,
		"create table t (a int, index i (a), index i (a))":             schema.ErrIndexExists,
		"create table t (a int comment 'mesh:merge=min')":              schema.ErrInvalidDefinition,
		"create table " + strings.Repeat("t", 65) + " (a int)":         schema.ErrInvalidDefinition,

		"rename table visit to patient":                                        schema.ErrTableExists,
		"rename table patient to former, visit to patient":                     schema.ErrNotReplicable,
		"drop table patient; rename table visit to patient":                    schema.ErrNotReplicable,
		"alter table patient add NAME int":                                     schema.ErrColumnExists,
		"alter table patient add x int after y":                                schema.ErrUnknownColumn,
		"alter table patient add x int default 'many'":                         schema.ErrInvalidExpression,
		"alter table patient rename column name to code":                       schema.ErrColumnExists,
		"alter table patient modify id smallint":                               schema.ErrPrimaryKeyChange,
		"alter table patient modify id text":                                   schema.ErrPrimaryKeyChange,
		"alter table patient drop id":                                          schema.ErrPrimaryKeyChange,
		"alter table visit modify due int":                                     schema.ErrNotReplicable,
		"alter table visit modify patient_id text":                             schema.ErrInvalidForeignKey,
		"alter table visit drop patient_id":                                    schema.ErrColumnInUse,
		"alter table visit drop paid":                                          schema.ErrColumnInUse,
		"alter table visit add check (room < id); alter table visit drop room": schema.ErrColumnInUse,
		"create table t (a int); alter table t drop a":                         schema.ErrInvalidDefinition,

		"create index by_code on patient (born)":                                schema.ErrIndexExists,
		"create index i on patient (note)":                                      schema.ErrInvalidDefinition,
		"create index i on patient (born(2))":                                   schema.ErrInvalidDefinition,
		"create index i on patient (born, born)":                                schema.ErrColumnExists,
		"alter table patient add check (born < now())":                          schema.ErrInvalidExpression,
		"alter table patient add check (age > 0)":                               schema.ErrUnknownColumn,
		"alter table visit add constraint positive check (fee > 0)":             schema.ErrConstraintExists,
		"alter table visit add foreign key (room) references patient (code)":    schema.ErrInvalidForeignKey,
		"alter table visit add foreign key (room) references patient (age)":     schema.ErrUnknownColumn,
		"alter table visit add foreign key (room, fee) references patient (id)": schema.ErrInvalidForeignKey,
		"drop table patient; create table patient (id char(36) primary key)":    schema.ErrInvalidForeignKey,
	} {
		_, _, err := schematest.Plan(newClinic(t).catalog, ddl, nil)
		require.ErrorIs(t, err, expected, ddl)
	}
}

func TestPlanReturnsErrorOfGetSeen(t *testing.T) {
	expected := errors.New("read failed")
	_, _, err := schematest.Plan(newClinic(t).catalog, "drop table visit", func(*schema.Table) (causal.Coverage, error) { return nil, expected })
	require.ErrorIs(t, err, expected)
}

func TestColumnAttributes(t *testing.T) {
	table := schematest.GetTable(schematest.NewCatalog(t, `
		create table t (drug text comment 'mesh:group=order', seen int comment 'count; mesh:merge=max',
			changed datetime on update current_timestamp, twice int as (once * 2), once int as (seen + 1));
		alter table t add a int not null first;
		alter table t add b varchar(9) default 'x' after drug;
		alter table t add c datetime default current_timestamp`), "t")
	var names, fills []string
	row := make([]value.Value, len(table.Columns))
	for position, column := range table.Columns {
		names, fills, row[position] = append(names, column.Name), append(fills, column.Fill.String()), column.Type.GetZero()
	}
	require.Equal(t, "a drug b seen changed twice once c mesh_row_id", strings.Join(names, " "))
	require.Equal(t, "0 NULL x NULL NULL NULL NULL NULL NULL", strings.Join(fills, " "))
	require.Equal(t, "order", table.GetColumn("drug").Group)
	require.True(t, table.GetColumn("seen").Policy == schema.PolicyMax && table.GetColumn("changed").Policy == schema.PolicyMax)
	require.False(t, table.GetColumn("once").IsStored || table.Columns[8].IsStored)
	require.True(t, table.Columns[8].Hidden)
	require.Equal(t, []int{8}, table.Primary.Positions)

	row[3] = value.FromInteger(20)
	table.ComputeGenerated(row)
	require.Equal(t, value.FromInteger(42), row[5])
}

func TestDropColumnTakesItsDependents(t *testing.T) {
	n := newClinic(t)
	n.run(t, "alter table visit drop room; create index by_room2 on visit (paid); alter table visit add room text")
	visit := n.getTable("visit")
	require.Equal(t, []string{"fee"}, schema.GetColumnNames(visit.GetIndex("by_room").Columns))
	require.Empty(t, visit.Checks)
	require.NotEqual(t, visit.DroppedColumns[0].ID, visit.GetColumn("room").ID)
	require.Equal(t, -1, visit.GetPosition(visit.DroppedColumns[0].ID))
}

func TestForeignKeyIndexes(t *testing.T) {
	n := newClinic(t)
	foreignKey := n.getTable("visit").ForeignKeys[0]
	require.True(t, foreignKey.ChildIndex.Hidden)
	require.Same(t, n.getTable("patient").Primary, foreignKey.ParentIndex)

	n.run(t, "create index by_patient on visit (patient_id, fee)")
	require.Equal(t, "by_patient", n.getTable("visit").ForeignKeys[0].ChildIndex.Name)
	require.Len(t, n.getTable("visit").Indexes, 2)

	n.run(t, "create table label (code char(9), index (code(3)), foreign key (code) references patient (code)); drop index by_code on patient")
	foreignKey = n.getTable("label").ForeignKeys[0]
	require.True(t, foreignKey.ChildIndex.Hidden && foreignKey.ParentIndex.Hidden)
	checkCatalog(t, n.catalog, n.records)
}

func TestForeignKeysBindLateAndWiden(t *testing.T) {
	n := newNode(1)
	n.run(t, `create table c (b_id int unsigned, foreign key (b_id) references b (a_id));
		create table b (a_id int primary key, foreign key (a_id) references a (id))`)
	require.Nil(t, n.getTable("b").ForeignKeys[0].Parent)

	n.run(t, "create table a (id bigint auto_increment primary key)")
	require.Equal(t, []string{"b.a_id", "c.b_id"}, n.getLastChanges()[0].Widened)
	require.Same(t, n.getTable("a"), n.getTable("b").ForeignKeys[0].Parent)
	require.Equal(t, "bigint unsigned", n.getTable("c").Columns[0].Type.String())

	n.run(t, "alter table b modify a_id int comment 'restated'")
	require.Equal(t, "bigint", n.getTable("b").Columns[0].Type.String())
}

func TestRecreateTableKeepsForeignKeys(t *testing.T) {
	n := newClinic(t)
	original := n.getTable("patient")
	definition := original.GetDefinition()
	definition.PrimaryKey = []string{"code", "id"}
	require.NoError(t, n.apply(t, schema.RecreateTable(original, definition)...))
	require.NotEqual(t, original.ID, n.getTable("patient").ID)
	require.Same(t, n.getTable("patient"), n.getTable("visit").ForeignKeys[0].Parent)
	checkCatalog(t, n.catalog, n.records)

	inverses, err := n.catalog.Invert(n.getLastChanges())
	require.NoError(t, err)
	require.NoError(t, n.apply(t, inverses...))
	require.Equal(t, original.ID, n.getTable("visit").ForeignKeys[0].Parent.ID)
}

// rebuildCases maps DDL on the clinic to whether the table visit needs a rebuild.
var rebuildCases = map[string]bool{
	"rename table visit to appointment":                        false,
	"rename table patient to person":                           false,
	"alter table visit rename column fee to price":             false,
	"alter table visit rename index by_room to by_location":    false,
	"alter table visit add x int first":                        false,
	"alter table visit add x int not null default 1":           false,
	"alter table visit modify room int comment 'floor' first":  false,
	"alter table visit add check (fee > 0) not enforced":       false,
	"alter table patient drop name":                            false,
	"create database other; rename table visit to other.visit": false,

	"alter table visit add x int as (fee + 1)":                     true,
	"alter table visit add x json not null":                        false,
	"alter table visit add x point not null":                       true,
	"alter table visit modify paid int not null":                   true,
	"alter table visit modify paid smallint":                       true,
	"alter table visit modify paid int comment 'mesh:merge=max'":   true,
	"alter table visit modify fee bigint":                          true,
	"alter table visit drop room":                                  true,
	"create unique index i on visit (due)":                         true,
	"drop index by_room on visit":                                  true,
	"alter table visit add check (fee > 0)":                        true,
	"alter table visit drop check positive":                        true,
	"alter table visit add foreign key (id) references visit (id)": true,
	"alter table visit drop foreign key to_patient":                true,
	"drop table patient":                                           true,
	"drop table visit":                                             true,
	"drop database main":                                           true,
}

func TestNeedsRebuild(t *testing.T) {
	for ddl, expected := range rebuildCases {
		n := newClinic(t)
		before := n.getTable("visit")
		n.run(t, ddl)
		require.Equal(t, expected, schema.NeedsRebuild(before, n.catalog.Tables[before.ID]), ddl)
	}
}

func TestStorageIDFollowsGeneratedInputs(t *testing.T) {
	n := newClinic(t)
	n.run(t, "create index i on visit (due)")
	for _, test := range []struct {
		ddl       string
		isChanged bool
	}{
		{"alter table visit rename column paid to received", false},
		{"alter table visit modify received tinyint", true},
		{"alter table visit modify due int as (fee + received)", true},
	} {
		before := n.getTable("visit").GetIndex("i").StorageID
		n.run(t, test.ddl)
		require.Equal(t, test.isChanged, before != n.getTable("visit").GetIndex("i").StorageID, test.ddl)
	}
}

func TestInvertRestoresDefinitions(t *testing.T) {
	for ddl := range rebuildCases {
		n := newClinic(t)
		expected := formatTables(n.catalog)
		changes, _, err := schematest.Plan(n.catalog, ddl, n.getSeen)
		require.NoError(t, err)
		n.commit(t, changes)
		inverses, err := n.catalog.Invert(changes)
		require.NoError(t, err, ddl)
		require.NoError(t, n.apply(t, inverses...), ddl)
		require.Equal(t, expected, formatTables(n.catalog), ddl)
		require.Empty(t, n.catalog.Conflicts, ddl)
	}
}

// A branch merge puts several statements in one record.
func TestInvertUndoesTheCreationAndDropOfOneObject(t *testing.T) {
	for _, statements := range [][]string{
		{"create index by_id_code on patient (id, code)", "alter table patient rename index by_id_code to renamed", "drop index renamed on patient"},
		{"alter table patient add constraint positive check (id > 0)", "alter table patient drop check positive"},
		{"alter table visit add constraint same_id foreign key (id) references patient (id)", "alter table visit drop foreign key same_id"},
	} {
		n := newClinic(t)
		expected := formatTables(n.catalog)
		var changes []schema.Change
		for _, statement := range statements {
			n.run(t, statement)
			changes = append(changes, n.getLastChanges()...)
		}
		inverses, err := n.catalog.Invert(changes)
		require.NoError(t, err, statements)
		require.NoError(t, n.apply(t, inverses...), statements)
		require.Equal(t, expected, formatTables(n.catalog), statements)
	}
}

func TestInvertKeepsLaterChanges(t *testing.T) {
	n := newClinic(t)
	n.run(t, "alter table patient rename column name to full_name")
	rename := n.getLastChanges()
	n.run(t, "alter table patient modify full_name longtext")
	inverses, err := n.catalog.Invert(rename)
	require.NoError(t, err)
	require.Equal(t, "name", inverses[0].NewColumn.Name)
	require.Equal(t, "longtext", inverses[0].NewColumn.Type.String())

	n.run(t, "alter table patient rename column full_name to label")
	_, err = n.catalog.Invert(rename)
	require.ErrorIs(t, err, schema.ErrNotInvertible)
}

func TestDescribe(t *testing.T) {
	for _, statement := range []string{
		"CREATE DATABASE `other`",
		"DROP DATABASE `main`",
		"CREATE TABLE `t` (`a` int NOT NULL DEFAULT 1 COMMENT 'it''s', PRIMARY KEY (`a`))",
		"RENAME TABLE `visit` TO `appointment`",
		"DROP TABLE `visit`",
		"ALTER TABLE `visit` ADD COLUMN `x` date AFTER `id`",
		"ALTER TABLE `visit` CHANGE COLUMN `fee` `price` bigint FIRST",
		"ALTER TABLE `visit` DROP COLUMN `room`",
		"ALTER TABLE `patient` ADD UNIQUE INDEX `i` (`name`(9), `born`)",
		"ALTER TABLE `visit` RENAME INDEX `by_room` TO `i`",
		"ALTER TABLE `visit` ADD CONSTRAINT `f` FOREIGN KEY (`room`) REFERENCES `main`.`room` (`id`) ON DELETE SET NULL",
		"ALTER TABLE `visit` DROP FOREIGN KEY `to_patient`",
		"ALTER TABLE `visit` ADD CONSTRAINT `c` CHECK (fee > 0) NOT ENFORCED",
	} {
		n := newClinic(t)
		n.run(t, statement)
		require.Equal(t, statement, n.getLastChanges()[0].Describe())
	}
}

func TestIndexStorageDependsOnGroupMembers(t *testing.T) {
	n := newNode(1)
	n.run(t, "create table t (id int primary key, a int comment 'mesh:group=g', b int, key (a))")
	before := n.getTable("t").Indexes[0].StorageID
	n.run(t, "alter table t modify b int comment 'mesh:group=g'")
	require.NotEqual(t, before, n.getTable("t").Indexes[0].StorageID)
}
