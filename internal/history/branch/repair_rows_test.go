package branch

import (
	"crypto/rand"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	ht "meshdb/internal/history/historytest"
	"meshdb/internal/model/causal"
	"meshdb/internal/model/value"
	"meshdb/internal/storage/damage/damagetest"
	"meshdb/internal/storage/store"
	"meshdb/internal/storage/store/storetest"
)

func TestRepairKeepsTheRowsThatABranchHadSeen(t *testing.T) {
	moveNote := func(node *storetest.Node, from, to int) causal.Dot {
		return node.Write(func(w *storetest.Writer) {
			require.NoError(t, w.Move(w.GetTable("notes"), w.EncodeKey("notes", from), []value.Value{value.FromInteger(int64(to)), value.Null}))
		})
	}
	largeText := strings.Repeat("x", 20<<10)
	// Each scenario returns a commit that the node reverts after the repair, or the zero Dot.
	for name, prepare := range map[string]func(t *testing.T, node *storetest.Node, onBranch func(func(*storetest.Node)), merge func()) causal.Dot{
		"equal update": func(_ *testing.T, node *storetest.Node, onBranch func(func(*storetest.Node)), _ func()) causal.Dot {
			onBranch(func(branch *storetest.Node) { ht.Update(branch, "notes", 1, "body", "equal") })
			return ht.Update(node, "notes", 1, "body", "equal")
		},
		"equal large values": func(_ *testing.T, node *storetest.Node, onBranch func(func(*storetest.Node)), _ func()) causal.Dot {
			onBranch(func(branch *storetest.Node) { ht.Update(branch, "notes", 2, "body", largeText) })
			ht.Update(node, "notes", 2, "body", largeText+"first")
			return ht.Update(node, "notes", 2, "body", largeText)
		},
		"equal insert": func(_ *testing.T, node *storetest.Node, onBranch func(func(*storetest.Node)), _ func()) causal.Dot {
			onBranch(func(branch *storetest.Node) { ht.Insert(branch, "notes", 8, "equal") })
			return ht.Insert(node, "notes", 8, "equal")
		},
		"reverted insert": func(t *testing.T, node *storetest.Node, onBranch func(func(*storetest.Node)), _ func()) causal.Dot {
			onBranch(func(branch *storetest.Node) { ht.Revert(t, branch, ht.Insert(branch, "notes", 8, "branch")) })
			ht.Insert(node, "notes", 8, "node")
			return causal.Dot{}
		},
		"two key updates of a deleted row": func(_ *testing.T, node *storetest.Node, onBranch func(func(*storetest.Node)), _ func()) causal.Dot {
			onBranch(func(branch *storetest.Node) { moveNote(branch, 1, 5); moveNote(branch, 5, 9) })
			deleteRow(node, "notes", 1)
			return causal.Dot{}
		},
		"edit after a reverted key update": func(t *testing.T, _ *storetest.Node, onBranch func(func(*storetest.Node)), merge func()) causal.Dot {
			onBranch(func(branch *storetest.Node) {
				ht.Revert(t, branch, moveNote(branch, 1, 5))
				ht.Insert(branch, "notes", 8, "")
			})
			merge()
			onBranch(func(branch *storetest.Node) { ht.Update(branch, "notes", 1, "body", "branch") })
			return causal.Dot{}
		},
		"edit of a replaced row": func(_ *testing.T, _ *storetest.Node, onBranch func(func(*storetest.Node)), merge func()) causal.Dot {
			onBranch(func(branch *storetest.Node) {
				ht.Insert(branch, "notes", 8, "first")
				ht.Replace(branch, "notes", 8, "second")
				ht.Replace(branch, "notes", 1, "first")
				ht.Replace(branch, "notes", 1, "second")
			})
			merge()
			onBranch(func(branch *storetest.Node) {
				ht.Update(branch, "notes", 1, "body", "branch")
				ht.Update(branch, "notes", 8, "body", "branch")
			})
			return causal.Dot{}
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			node := storetest.NewNode(t, "clinic")
			node.ChangeSchema("CREATE TABLE notes (id INT PRIMARY KEY, body TEXT)")
			ht.Insert(node, "notes", 1, "base")
			ht.Insert(node, "notes", 2, largeText+"base")
			manager := openTestManager(t, node)
			manager.create("work")
			reverted := prepare(t, node, func(edit func(*storetest.Node)) { manager.useBranch("work", edit) }, func() { manager.merge("work") })
			require.NoError(t, manager.Close())
			undamaged := storetest.OpenNode(t, "clinic", damagetest.CloneDisk(node.Disk), func(options *store.Options) { options.Random = rand.Reader })
			removeFiles(t, node.Disk, "branches", "MANIFEST")
			manager = openTestManager(t, node)
			report := manager.repair()["work"]
			require.True(t, report.IsLossless(), "%+v", report)
			if !reverted.IsZero() {
				ht.Revert(t, node, reverted)
				ht.Revert(t, undamaged, reverted)
			}
			manager.merge("work")
			openTestManager(t, undamaged).merge("work")
			require.Equal(t, undamaged.ListRows("notes"), node.ListRows("notes"))
			require.Equal(t, ht.DescribeConflicts(t, undamaged), ht.DescribeConflicts(t, node))
		})
	}
}

func TestRepairedRevertOfAMergedCommitDoesNotMarkItsMerge(t *testing.T) {
	node, _ := ht.NewClinic(t)
	manager := openTestManager(t, node)
	manager.create("work")
	var reverted causal.Dot
	manager.useBranch("work", func(branch *storetest.Node) {
		ht.Update(branch, "patients", 1, "phone", "kept")
		reverted = ht.Update(branch, "patients", 2, "phone", "reverted")
	})
	firstMerge := manager.merge("work").Commit
	manager.useBranch("work", func(branch *storetest.Node) { ht.Revert(t, branch, reverted) })
	require.NoError(t, manager.Close())
	removeFiles(t, node.Disk, "branches", "MANIFEST")
	manager = openTestManager(t, node)
	manager.repair()
	manager.merge("work")
	ht.Revert(t, node, firstMerge)
	require.Equal(t, []string{"1|Ada|111|A", "2|Ben|222|B"}, node.ListRows("patients"))
}
