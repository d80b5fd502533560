package e2e

import (
	"os"
	"path/filepath"
	"strconv"
	"testing"

	"github.com/stretchr/testify/require"
)

func (n testNode) generateNoteKey() int {
	n.t.Helper()
	key, err := strconv.ParseInt(n.runSQL("INSERT INTO notes (body) VALUES ('equal'); SELECT LAST_INSERT_ID()"), 10, 32)
	require.NoError(n.t, err)
	return int(key)
}

func TestKeysContinueAfterRestartCrashAndMove(t *testing.T) {
	c := newCluster(t)
	founder := c.initNode("founder")
	founder.runSQL(noteSchema)
	require.Equal(t, 1, founder.generateNoteKey())
	require.Equal(t, 2, founder.start().generateNoteKey())
	laptop := c.joinNode("laptop", founder)
	commitCount := laptop.getStatus().CommitCount
	require.Equal(t, laptop.generateNoteKey()+1, laptop.generateNoteKey())
	require.Equal(t, commitCount+2, laptop.getStatus().CommitCount, "the enrolment has claimed the laptop's range")

	moved := c.addNode("moved")
	require.NoError(t, founder.Kill())
	require.NoError(t, os.Rename(founder.Directory, moved.Directory))
	key := moved.generateNoteKey()
	require.True(t, key > 2 && key < 100, key)
}

func TestCopiesOfADirectoryGenerateDistinctKeys(t *testing.T) {
	c := newCluster(t)
	founder := c.initNode("founder").start()
	founder.runSQL(noteSchema)
	laptop := c.joinNode("laptop", founder)
	founder.stop()
	for name, original := range map[string]testNode{"founder": founder, "laptop": laptop} {
		first := original.generateNoteKey()
		backup := c.addNode(name + "-backup")
		original.runCommand("backup", backup.Directory)
		copies := []testNode{c.copyNode(name+"-copy", original), c.copyNode(name+"-backup-copy", backup), backup}
		keys := []int{original.generateNoteKey()}
		require.Equal(t, first+1, keys[0])
		for _, copied := range copies {
			copied.runCommand("accept-loss")
			key := copied.generateNoteKey()
			require.GreaterOrEqual(t, key, first+1<<16, "a copy uses the range of its original")
			require.NotContains(t, keys, key)
			keys = append(keys, key)
		}
	}
}

func TestRepairedNodeClaimsHigherRange(t *testing.T) {
	founder := newCluster(t).initNode("founder")
	founder.runSQL(noteSchema)
	require.Equal(t, 1, founder.generateNoteKey())
	manifests, err := filepath.Glob(filepath.Join(founder.Directory, "store", "MANIFEST-*"))
	require.NoError(t, err)
	for _, manifest := range manifests {
		require.NoError(t, os.Remove(manifest))
	}
	founder.runCommand("repair", "--offline")
	require.GreaterOrEqual(t, founder.generateNoteKey(), 1<<26)
}
