package engine

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"meshdb/internal/storage/store"
	"meshdb/internal/storage/store/storetest"
)

const cacheTable = "CREATE TABLE cache (id INT AUTO_INCREMENT PRIMARY KEY, name VARCHAR(20) UNIQUE, body LONGTEXT);"

func newNodeWithCache(t *testing.T, configure ...func(*store.Options)) *testNode {
	node := startEngine(t, storetest.NewNode(t, founderName, configure...))
	node.root.execute("CREATE DATABASE IF NOT EXISTS main; USE main;" + cacheTable + "CALL mesh_set_local('cache');" + accountsTable)
	return node
}

func TestLocalRowsStayOnTheirNode(t *testing.T) {
	node := newNodeWithCache(t)
	peer, before := node.newPeer(), node.node.GetDigest()
	node.root.execute("SET mesh_min_replicas = 1; INSERT INTO cache (name) VALUES ('a'), ('b'); SET mesh_min_replicas = 0")
	require.Equal(t, before, node.node.GetDigest())
	peer.root.execute("BEGIN; INSERT INTO cache (id, name) VALUES (NULL, 'c'), (70, 'd'), (NULL, 'e');" + incrementFirst + "COMMIT")
	peer.root.requireRows("SELECT row_count FROM mesh_commits WHERE id = mesh_last_commit()", "1")
	peer.root.execute("CALL mesh_revert(mesh_last_commit()); ALTER TABLE cache ADD n INT DEFAULT 7, ADD KEY (n), RENAME COLUMN name TO label, COMMENT 'x'")
	node.syncWith(peer)
	node.root.requireRows("SELECT id, label FROM cache WHERE n = 7", "1 a", "2 b")
	node.root.requireError("INSERT INTO cache (label) VALUES ('a')", 1062)
	node.root.requireRows("TRUNCATE cache; SELECT COUNT(*) FROM cache", "0")
	node.syncWith(peer)
	peer.root.requireRows("SELECT id FROM cache ORDER BY id", "1", "70", "71")
	storetest.RequireConverged(node.node, peer.node)
}

func TestSetLocalRefusals(t *testing.T) {
	session := newNodeWithCache(t).root
	for statement, expected := range map[string]string{
		"CALL mesh_set_local('t')": "has rows", "CALL mesh_set_local('missing')": "missing", "ALTER TABLE t COMMENT 'mesh:local'": "mesh_set_local",
		"ALTER TABLE cache ADD FOREIGN KEY (id) REFERENCES t (id)": "node-local", "CREATE TABLE c (id INT, FOREIGN KEY (id) REFERENCES cache (id))": "node-local",
	} {
		_, err := session.run(statement)
		require.ErrorContains(t, err, expected)
	}
	session.requireRows("CALL mesh_set_local('main.cache')", "NULL 0 0")
	session.execute("CREATE TABLE p (id INT PRIMARY KEY); CREATE TABLE c (id INT, FOREIGN KEY (id) REFERENCES p (id) ON UPDATE CASCADE)")
	for _, name := range []string{"p", "c"} {
		_, err := session.run("CALL mesh_set_local('" + name + "')")
		require.ErrorContains(t, err, "make both node-local")
	}
	session.requireError("CALL mesh_set_local('p', 'c'); INSERT INTO c VALUES (1)", 1452)
	session.requireRows("INSERT INTO p VALUES (1); INSERT INTO c VALUES (1), (1); UPDATE p SET id = 2; SELECT id FROM c", "2", "2")
}

func TestRowsWrittenBeforeSetLocalArrivedAreConflicts(t *testing.T) {
	node := newTestNode(t)
	node.root.execute(cacheTable)
	peer := node.newPeer()
	node.root.execute("CALL mesh_set_local('cache'); INSERT INTO cache (name) VALUES ('local')")
	peer.root.execute("INSERT INTO cache (name) VALUES ('offline')")
	node.syncWith(peer)
	peer.root.requireRows("SELECT kind, detail LIKE '%offline%' FROM mesh_conflicts", "schema 1")
	node.root.requireRows("SELECT name FROM cache", "local")
	storetest.RequireConverged(node.node, peer.node)
}

func TestLocalValueThatNoLongerFitsIsListed(t *testing.T) {
	node := newNodeWithCache(t)
	node.root.execute("INSERT INTO cache (name) VALUES ('a long name')")
	peer := node.newPeer()
	peer.root.execute("ALTER TABLE cache MODIFY name VARCHAR(3)")
	node.syncWith(peer)
	node.root.requireRows("SELECT kind, table_name, detail LIKE '%a long name%' FROM mesh_local_conflicts WHERE id IN (SELECT id FROM mesh_local_conflicts)", "schema cache 1")
	peer.root.requireRows("SELECT COUNT(*) FROM mesh_local_conflicts", "0")
	node.root.requireRows("UPDATE cache SET name = 'a'; SELECT COUNT(*) FROM mesh_local_conflicts", "0")
}

func TestSchemaChangeThatLocalRowsBreakOpensOnlyLocalConflicts(t *testing.T) {
	node := newNodeWithCache(t)
	node.root.execute("ALTER TABLE cache ADD n INT, ADD m INT; INSERT INTO cache (n, body) VALUES (1, 'x'), (1, 'y')")
	const change = "ALTER TABLE cache ADD UNIQUE (n), MODIFY m INT NOT NULL, DROP body"
	node.root.requireError(change, 1062)
	peer := node.newPeer()
	peer.root.execute(change)
	node.syncWith(peer)
	node.root.requireRows("SELECT id FROM cache WHERE n = 1 AND m IS NULL", "1", "2")
	node.root.requireRows("SELECT COUNT(*) FROM mesh_conflicts", "0")
	node.root.requireRows("SELECT kind, COUNT(detail) FROM mesh_local_conflicts GROUP BY kind ORDER BY kind", "check 2", "unique 2")
	storetest.RequireConverged(node.node, peer.node)
	peer.root.execute("DROP TABLE cache")
	node.syncWith(peer)
	storetest.RequireConverged(node.node, peer.node)
	peer.root.execute("CALL mesh_revert(mesh_last_commit())")
	node.syncWith(peer)
	node.root.requireRows("SELECT COUNT(id) FROM cache", "2")
}

func TestRevertAndErasureOfLocalTable(t *testing.T) {
	node := newTestNode(t)
	session := node.root
	session.execute(cacheTable + "CALL mesh_set_local('cache'); INSERT INTO cache (name) VALUES ('a')")
	_, err := session.run("CALL mesh_revert(mesh_last_commit())")
	require.ErrorContains(t, err, "node-local")
	session.execute("SET @creation = mesh_last_commit(); DROP TABLE cache; CALL mesh_revert(@creation, mesh_last_commit())")
	require.False(t, node.node.GetTable("cache").IsLocal)
	session.execute("CALL mesh_set_local('cache'); INSERT INTO cache (name) VALUES ('a')")
	table := node.node.GetTable("cache")
	session.execute("DROP TABLE cache; CALL mesh_erase_dropped('cache')")
	view := node.node.AcquireView()
	defer view.Release()
	require.Zero(t, view.GetTableCounts(table.ID))
}

func TestLocalTableInDefinitionsTriggersAndBranches(t *testing.T) {
	node := newNodeWithCache(t)
	session := node.root
	definition := session.execute("ALTER TABLE cache COMMENT 'pages'; SHOW CREATE TABLE cache")[0][len("cache "):]
	session.execute("DROP TABLE cache;" + definition + `; CREATE TABLE copied LIKE cache;
		CREATE TRIGGER fill AFTER DELETE ON t FOR EACH ROW INSERT INTO cache (name) VALUES (OLD.n);
		CREATE TRIGGER count_hit AFTER UPDATE ON cache FOR EACH ROW ` + incrementFirst)
	require.True(t, node.node.GetTable("cache").IsLocal && node.node.GetTable("copied").IsLocal)
	require.Equal(t, "pages", node.node.GetTable("cache").Comment)
	session.requireRows("DELETE FROM t WHERE id = 3; CALL mesh_branch('b'); UPDATE `main@b`.cache SET body = 'x'; SELECT name, body FROM `main@b`.cache", "30 x")
	session.requireRows("CALL mesh_merge('b'); SELECT n, body FROM t, cache WHERE t.id = 1", "11 NULL")
}

// The replicated table mirror gets the same statements as cache.
func TestLocalTableMatchesReplicatedOneUnderRandomOperations(t *testing.T) {
	t.Parallel()
	for seed := range uint64(4) {
		random := rand.New(rand.NewPCG(seed, 0))
		var duringMerge func()
		node := newNodeWithCache(t, func(options *store.Options) {
			options.MaxGroupedRowCount, options.MaxBatchEntryCount, options.StepBytes = 8, 8, 4<<10
			options.BeforeInstall = func() {
				if duringMerge != nil {
					duringMerge()
				}
			}
		})
		node.root.execute("CREATE TABLE mirror (id INT PRIMARY KEY, name VARCHAR(20) UNIQUE, body LONGTEXT)")
		peer := node.newPeer()
		peer.root.execute("INSERT INTO cache (name) VALUES ('own')")
		write := func(format string) {
			id, length, end := 1+random.IntN(30), []int{1, 300, 20_000}[random.IntN(3)], []string{"COMMIT", "COMMIT", "ROLLBACK"}[random.IntN(3)]
			node.root.execute("BEGIN;" + fmt.Sprintf(format, "cache", id, length) + ";" + fmt.Sprintf(format, "mirror", id, length) + ";" + end)
		}
		for range 60 {
			write([]string{
				"REPLACE INTO %[1]s VALUES (%[2]d, %[2]d + %[3]d, REPEAT('r', %[3]d))",
				"INSERT IGNORE INTO %[1]s SELECT %[2]d + a.id * 3 + b.id, NULL, REPEAT('i', %[3]d) FROM t a, t b",
				"UPDATE %[1]s SET body = REPEAT(id, %[3]d) WHERE id > %[2]d", "DELETE FROM %[1]s WHERE id BETWEEN %[2]d AND %[2]d + 5",
				"UPDATE IGNORE %[1]s SET id = id + 1 WHERE id > %[2]d ORDER BY id DESC",
			}[random.IntN(5)])
			switch peer.root.execute(incrementFirst); random.IntN(8) {
			case 0:
				duringMerge = func() { write("REPLACE INTO %[1]s VALUES (%[2]d, NULL, %[3]d)") }
				node.node.Pull(peer.node)
				duringMerge = nil
			case 1:
				peer.node.PullSnapshot(node.node)
				node.node.PullSnapshot(peer.node)
			case 2:
				node.syncWith(peer)
				node.node.CollectAll()
			case 3:
				crashed := storetest.OpenNode(t, "crashed", node.node.CopyDisk())
				require.Equal(t, node.node.ListRows("mirror"), crashed.ListRows("cache"), "seed %d", seed)
			}
			require.Equal(t, node.node.ListRows("mirror"), node.node.ListRows("cache"), "seed %d", seed)
		}
		node.syncWith(peer)
		peer.root.requireRows("SELECT id, name FROM cache", "1 own")
		storetest.RequireConverged(node.node, peer.node)
	}
}

func TestNodeWithoutLocalRowsCannotHideThoseOfOthers(t *testing.T) {
	session := newTestNode(t).root
	for _, script := range []string{
		"CREATE TABLE drafts (id INT NOT NULL, body TEXT CHARSET latin1); CALL mesh_set_local('drafts'); CALL mesh_revert(mesh_last_commit())",
		"ALTER TABLE drafts ADD n INT; CALL mesh_revert(mesh_last_commit())",
		"ALTER TABLE drafts ADD PRIMARY KEY (id)", "ALTER TABLE drafts ADD serial_number INT AUTO_INCREMENT UNIQUE",
		"ALTER TABLE drafts ADD token CHAR(36) DEFAULT (UUID())", "ALTER TABLE drafts MODIFY body BLOB",
		"CREATE TABLE jobs (id INT PRIMARY KEY) COMMENT 'mesh:local'; CALL mesh_revert(mesh_last_commit())",
		"ALTER TABLE jobs MODIFY id VARCHAR(9)", "ALTER TABLE jobs DROP PRIMARY KEY",
	} {
		statements := strings.Split(script, ";")
		for _, statement := range statements[:len(statements)-1] {
			session.execute(statement)
		}
		_, err := session.run(statements[len(statements)-1])
		require.ErrorContains(t, err, "node-local", script)
	}
	session.execute("ALTER TABLE jobs MODIFY id BIGINT")
}

func TestLocalUpdateKeepsHiddenValues(t *testing.T) {
	node := newNodeWithCache(t)
	node.root.execute("ALTER TABLE cache ADD n INT; INSERT INTO cache (name, body) VALUES ('first', REPEAT('x', 20000)), ('second', 'y'), ('c', 'z')")
	peer := node.newPeer()
	peer.root.execute("ALTER TABLE cache MODIFY name VARCHAR(3); ALTER TABLE cache DROP body")
	node.syncWith(peer)
	node.root.execute("UPDATE cache SET n = 1; REPLACE INTO cache (id) VALUES (2); UPDATE cache SET id = -3 WHERE id = 3")
	_, err := node.root.run("UPDATE cache SET id = 9 WHERE id = 1")
	require.ErrorContains(t, err, "name")
	node.root.requireRows("SELECT kind, row_key FROM mesh_local_conflicts", "schema [1]")
	peer.root.execute("CALL mesh_revert(mesh_last_commit()); ALTER TABLE cache MODIFY name VARCHAR(20)")
	node.syncWith(peer)
	node.root.requireRows("SELECT id, name, LENGTH(body) FROM cache ORDER BY id", "-3 c 1", "1 first 20000", "2 NULL NULL")
	node.root.execute("ALTER TABLE cache DROP body; SET @dropped = mesh_last_commit(); CALL mesh_erase_dropped('cache'); CALL mesh_revert(@dropped)")
	node.root.requireRows("SELECT COUNT(*), COUNT(body) FROM cache", "3 0")
}
