package engine

import (
	"context"
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"meshdb/internal/model/merge"
	"meshdb/internal/model/value"
	"meshdb/internal/storage/store"
)

const createUnits = "CREATE TABLE units (id INT PRIMARY KEY, phone INT, parent INT, FOREIGN KEY (parent) REFERENCES units (id) ON DELETE CASCADE)"

func TestRestoreAfterInterruptedCollectionOmitsNoChild(t *testing.T) {
	for name, schemaScript := range map[string]string{
		"self-reference": createUnits + "; INSERT INTO units VALUES (9, 0, NULL), (1, 0, 9), (2, 0, 1); CREATE VIEW members AS SELECT id FROM units WHERE id < 9",
		"older key from the parent": `CREATE TABLE members (id INT PRIMARY KEY, unit INT);
			CREATE TABLE units (id INT PRIMARY KEY, phone INT, head INT, FOREIGN KEY (head) REFERENCES members (id) ON DELETE SET NULL);
			ALTER TABLE members ADD FOREIGN KEY (unit) REFERENCES units (id) ON DELETE CASCADE;
			INSERT INTO units VALUES (9, 0, NULL); INSERT INTO members VALUES (1, 9), (2, 9)`,
		"newer key from the parent": `CREATE TABLE units (id INT PRIMARY KEY, phone INT, head INT);
			CREATE TABLE members (id INT PRIMARY KEY, unit INT, FOREIGN KEY (unit) REFERENCES units (id) ON DELETE CASCADE);
			ALTER TABLE units ADD FOREIGN KEY (head) REFERENCES members (id) ON DELETE SET NULL;
			INSERT INTO units VALUES (9, 0, NULL); INSERT INTO members VALUES (1, 9), (2, 9)`,
		"two tables": `CREATE TABLE units (id INT PRIMARY KEY, phone INT, head INT);
			CREATE TABLE members (id INT PRIMARY KEY, unit INT, FOREIGN KEY (unit) REFERENCES units (id) ON DELETE CASCADE);
			ALTER TABLE units ADD FOREIGN KEY (head) REFERENCES members (id) ON DELETE CASCADE;
			INSERT INTO units VALUES (9, 0, NULL); INSERT INTO members VALUES (1, 9); INSERT INTO units VALUES (8, 0, 1); INSERT INTO members VALUES (2, 8)`,
	} {
		for stepCount := range 4 {
			t.Run(fmt.Sprint(name, ",stepCount=", stepCount), func(t *testing.T) {
				beforeInstall := func() {}
				node := newNodeWithCache(t, func(options *store.Options) { options.StepBytes, options.BeforeInstall = 1, func() { beforeInstall() } })
				node.root.execute(schemaScript)
				laptop := node.newPeer()
				laptop.root.execute("UPDATE units SET phone = 5 WHERE id = 9")
				node.root.execute("DELETE FROM units WHERE id = 9")
				require.NoError(t, node.node.Confirm(node.node.GetCoverage()))

				ctx, cancel := context.WithCancel(t.Context())
				defer cancel()
				tombstoneCount := node.node.GetTotalCounts().Tombstones
				beforeInstall = func() {
					if tombstoneCount-node.node.GetTotalCounts().Tombstones >= int64(stepCount) {
						cancel()
					}
				}
				if _, err := node.node.CollectGarbage(ctx, 0); err != nil {
					require.ErrorIs(t, err, context.Canceled)
				}
				node.node.Pull(laptop.node)
				if _, err := node.root.run("CALL mesh_resolve_all('restore')"); err != nil {
					require.ErrorContains(t, err, "gc removed")
				} else {
					node.root.requireRows("SELECT id FROM members ORDER BY id", "1", "2")
				}
			})
		}
	}
}

func TestRestoreAfterCollectionIgnoresParentWithEqualDigest(t *testing.T) {
	node := newTestNode(t)
	node.root.execute(createUnits)
	table, idsByDigest := node.node.GetTable("units"), map[merge.ParentDigest]int{}
	var first, second int
	for first == 0 {
		second++
		digest := merge.GetParentDigest(merge.GetDefaultIdentity(table.AppendKey(nil, table.Primary, []value.Value{value.FromInteger(int64(second))}), 0))
		first, idsByDigest[digest] = idsByDigest[digest], second
	}
	node.root.execute(fmt.Sprintf("INSERT INTO units VALUES (%d, 0, NULL), (%d, 0, NULL), (-1, 0, %[1]d), (-2, 0, %[2]d)", first, second))
	laptop := node.newPeer()
	laptop.root.execute(fmt.Sprint("UPDATE units SET phone = 5 WHERE id = ", first))
	node.root.execute("DELETE FROM units")
	node.syncWith(laptop)
	node.node.CollectAll()
	node.root.requireRows("CALL mesh_resolve_all('restore'); SELECT id FROM units ORDER BY id", "-1", fmt.Sprint(first))
}
