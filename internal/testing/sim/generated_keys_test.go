package sim

import (
	"context"
	"fmt"
	"strconv"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/dolthub/vitess/go/sqltypes"
	"github.com/stretchr/testify/require"

	"meshdb/internal/sql/engine"
	"meshdb/internal/storage/autoincrement"
	"meshdb/internal/storage/store/storetest"
)

// TestGeneratedKeyHistories requires that the keys of each table are distinct, fit their type, and ascend on each disk.
func TestGeneratedKeyHistories(t *testing.T) {
	t.Parallel()
	expectedPaths := []string{"power loss", "restored disk", "pruned commit", "state sync into a node with data", "ingestion", "insert on a branch", "revert"}
	runSeeds(t, 12, expectedPaths, func(t testing.TB, seed uint64) PathCounts {
		h := &keyHistory{cluster: newEmptyCluster(t, seed), keys: map[generatedKey]bool{}}
		for index := range 3 {
			h.users = append(h.users, &keyUser{keyHistory: h, node: h.addNode(fmt.Sprint("n", index), vfs.NewCrashableMem()), lastKeys: map[string]uint64{}})
			h.users[index].startEngine()
			t.Cleanup(func() { require.NoError(t, h.users[index].engine.Close()) })
		}
		h.users[0].runSQL("", "CREATE DATABASE main", "CREATE TABLE main.narrow (id INT AUTO_INCREMENT PRIMARY KEY, n INT)",
			"CREATE TABLE main.widened LIKE main.narrow", "CREATE TABLE main.wide (id BIGINT AUTO_INCREMENT PRIMARY KEY, n INT)")
		h.syncAll()
		for range stepCount {
			chooseItem(h.random, h.users...).runRandomStep()
		}
		h.syncAll()
		for _, detail := range h.users[0].runSQL("main", "SELECT detail FROM mesh_conflicts WHERE kind = 'update'") {
			// A restored node can merge its branch a second time, and the two merges of a marked insert conflict.
			require.Positive(t, h.paths["restored disk"], detail)
			require.NotContains(t, detail, `"direct"`)
		}
		return h.paths
	})
}

type generatedKey struct {
	table string
	key   uint64
}

type keyHistory struct {
	*cluster
	users []*keyUser
	keys  map[generatedKey]bool
}

func (h *keyHistory) syncAll() {
	for _, other := range h.nodes[1:] {
		h.nodes[0].pullAll(other)
	}
	for _, other := range h.nodes[1:] {
		other.pullAll(h.nodes[0])
	}
}

// keyUser runs SQL on one node.
type keyUser struct {
	*keyHistory
	node   *node
	engine *engine.Engine
	// startCount is the identity of the node's directory.
	startCount int
	lastKeys   map[string]uint64
}

func (u *keyUser) startEngine() {
	keys, err := autoincrement.Open(u.node.Store, autoincrement.Options{
		NodeKey: []byte(u.node.label), IsFounder: u.node == u.nodes[0], IsFirstStart: u.startCount == 0, DirectoryIdentity: strconv.Itoa(u.startCount),
		RenewDirectoryIdentity: func() (string, error) {
			u.startCount++
			return strconv.Itoa(u.startCount), nil
		},
	})
	require.NoError(u.t, err)
	u.engine, err = engine.New(engine.Options{
		Store: u.node.Store, Keys: keys, Accounts: storetest.UnsignedAccounts{Store: u.node.Store}, RootPassword: "unused", Branches: u.node.getBranches(),
	})
	require.NoError(u.t, err)
}

func (u *keyUser) restartOn(image diskImage) {
	u.node.logStep("restart")
	require.NoError(u.t, u.engine.Close())
	u.node.restartOn(image)
	u.startEngine()
}

// runSQL returns the first column of the last statement's rows.
func (u *keyUser) runSQL(database string, statements ...string) (values []string) {
	session, err := u.engine.NewSession(engine.RootAccount, database)
	require.NoError(u.t, err)
	defer session.Close()
	for _, statement := range statements {
		u.node.logStep("%s: %.80s", database, statement)
		values = nil
		_, err := session.Execute(context.Background(), statement, engine.RowHandler{HandleRow: func(row []sqltypes.Value) error {
			values = append(values, row[0].ToString())
			return nil
		}})
		require.NoError(u.t, err)
	}
	u.node.checkState()
	return values
}

func (u *keyUser) hasBranch() bool {
	handle, err := u.node.getBranches().Acquire(branchName)
	if err == nil {
		handle.Release()
	}
	return err == nil
}

func (u *keyUser) runRandomStep() {
	switch n, choice := u.node, u.random.IntN(20); {
	case choice < 2:
		n.pullAll(chooseItem(u.random, u.nodes...))
	case choice == 2:
		n.collectGarbage()
	case choice == 3:
		u.restartOn(diskImage{n.Disk, n.durable, n.branch, nil})
	case choice < 6:
		u.paths["power loss"]++
		u.restartOn(n.takeImage())
	case choice == 6 && n.backup == nil:
		n.backup = new(n.takeImage())
	case choice == 6:
		u.paths["restored disk"]++
		u.startCount++ // the restored files are copies
		u.restartOn(*n.backup)
		n.backup, u.lastKeys = nil, map[string]uint64{}
	case choice == 7:
		u.runSQL("main", chooseItem(u.random, "ALTER TABLE widened MODIFY id BIGINT AUTO_INCREMENT", "TRUNCATE narrow", "ALTER TABLE narrow AUTO_INCREMENT = 50"))
	case choice < 13 && !u.hasBranch():
		u.runSQL("main", "CALL mesh_branch('"+branchName+"')")
	case choice < 10:
		u.runSQL("main", fmt.Sprintf(chooseItem(u.random, "CALL mesh_merge('%s')", "CALL mesh_branch_refresh('%s')", "CALL mesh_branch_delete('%s', '--force')"), branchName))
	case choice < 13:
		u.paths["insert on a branch"]++
		u.insertRows("main@" + branchName)
	case choice == 13:
		u.paths["revert"]++
		u.runSQL("main", "CALL mesh_revert('"+u.insertRows("main")+"')")
	default:
		u.insertRows("main")
	}
}

func (u *keyUser) insertRows(database string) (commitID string) {
	table, rowCount, statementID := chooseItem(u.random, "narrow", "widened", "wide"), chooseItem(u.random, 1, 1, 3, 40), len(u.keys)
	rows := strings.Repeat(fmt.Sprintf(",(%d)", statementID), rowCount)[1:]
	commitID = u.runSQL(database, "INSERT INTO "+table+" (n) VALUES "+rows, "SELECT mesh_last_commit()")[0]
	inserted := u.runSQL(database, fmt.Sprintf("SELECT id FROM %s WHERE n = %d ORDER BY id", table, statementID))
	require.Len(u.t, inserted, rowCount)
	// A branch can have INT while its node has BIGINT.
	keyType := u.runSQL(database, "SELECT data_type FROM information_schema.columns WHERE table_schema = DATABASE() AND column_name = 'id' AND table_name = '"+table+"'")[0]
	for index, text := range inserted {
		key, err := strconv.ParseUint(text, 10, map[string]int{"int": 31, "bigint": 53}[keyType])
		require.NoError(u.t, err)
		require.False(u.t, u.keys[generatedKey{table, key}], "key %d of table %s was generated twice", key, table)
		require.Greater(u.t, key, u.lastKeys[table+keyType])
		require.True(u.t, index == 0 || key == u.lastKeys[table+keyType]+1, "the keys of one statement are not consecutive")
		u.keys[generatedKey{table, key}], u.lastKeys[table+keyType] = true, key
	}
	return commitID
}
