package schema_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"meshdb/internal/model/causal"
	"meshdb/internal/model/schema"
)

func TestLegacyRemovalOfMaxAppliesOrIsAConflict(t *testing.T) {
	for laptopDelay, expected := range map[causal.Clock]schema.Policy{0: schema.PolicyConflict, 2000: schema.PolicyMax} {
		server, laptop := newNode(1), newNode(2)
		server.run(t, baseDDL+"; alter table t add score int comment 'mesh:merge=max'")
		laptop.receive(server.records)
		server.clock, laptop.clock = server.clock+1000, laptop.clock+laptopDelay
		server.run(t, "alter table t modify score bigint comment 'mesh:merge=max'")
		table := laptop.getTable("t")
		definition := table.GetColumn("score").ColumnDefinition
		definition.Comment = ""
		removal, _, err := laptop.catalog.Plan(schema.ModifyColumn(table.ID, table.GetColumn("score").ID, definition, schema.ColumnOrder{}), nil)
		require.NoError(t, err)
		removal.Expected.Column.DeclaredPolicy = "" // format 3 lacks it
		laptop.commit(t, []schema.Change{removal})
		server.receive(laptop.records)
		require.Equal(t, expected, server.getTable("t").GetColumn("score").Policy)
		require.Equal(t, expected == schema.PolicyMax, len(server.catalog.Conflicts) == 1)
	}
}
