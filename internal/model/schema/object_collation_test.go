package schema_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"meshdb/internal/model/schema"
)

func TestObjectOfEarlierFormatTakesTheCollationAtItsCreation(t *testing.T) {
	n := newNode(1)
	require.NoError(t, n.apply(t, schema.CreateDatabase("main", "")))
	database := n.catalog.GetDatabase("main").ID
	createView := func(name, collation string) schema.Change {
		return schema.CreateObject(database, schema.StoredObject{Kind: schema.ObjectView, Name: name, Statement: name, Collation: collation})
	}
	for _, change := range []schema.Change{
		createView("earlier", ""), schema.AlterDatabase(database, "utf8mb4_general_ci"), createView("later", ""), createView("current", "utf8mb4_bin"),
	} {
		require.NoError(t, n.apply(t, change))
	}
	for name, expected := range map[string]string{"earlier": "utf8mb4_0900_bin", "later": "utf8mb4_0900_ai_ci", "current": "utf8mb4_bin"} {
		view := n.catalog.GetDatabase("main").GetObject(schema.ObjectView, name)
		require.Equal(t, expected, view.Collation, name)
		require.Equal(t, name != "current", view.IsCollationAssumed, name)
	}
	checkCatalog(t, n.catalog, n.records)
}

func TestObjectFollowsItsCallerOnlyIfNoChangeCanHaveFormat3(t *testing.T) {
	for mainCollation, expected := range map[string]bool{"": false, schema.NewDatabaseCollation: true} {
		n := newNode(1)
		require.NoError(t, n.apply(t, schema.CreateDatabase("main", mainCollation)))
		require.NoError(t, n.apply(t, schema.AlterDatabase(n.catalog.GetDatabase("main").ID, "utf8mb4_general_ci")))
		require.NoError(t, n.apply(t, schema.CreateDatabase("clinic", "")))
		for name, collation := range map[string]string{"earlier": "", "current": "utf8mb4_bin"} {
			view := schema.StoredObject{Kind: schema.ObjectView, Name: name, Statement: name, Collation: collation}
			require.NoError(t, n.apply(t, schema.CreateObject(n.catalog.GetDatabase("clinic").ID, view)))
			require.Equal(t, expected && collation == "", n.catalog.GetDatabase("clinic").GetObject(schema.ObjectView, name).FollowsCaller)
		}
		checkCatalog(t, n.catalog, n.records)
	}
}
