package branch

import (
	"crypto/rand"
	"testing"

	"github.com/stretchr/testify/require"

	"meshdb/internal/history"
	ht "meshdb/internal/history/historytest"
	"meshdb/internal/model/value"
	"meshdb/internal/storage/store"
	"meshdb/internal/storage/store/storetest"
)

// listNoteChanges returns each kind of change to a table of notes that has row 1.
func listNoteChanges(t *testing.T) map[string]func(node *storetest.Node, text string) {
	return map[string]func(node *storetest.Node, text string){
		"insert":       func(node *storetest.Node, text string) { ht.Insert(node, "notes", 2, text, nil) },
		"update":       func(node *storetest.Node, text string) { ht.Update(node, "notes", 1, "body", text) },
		"equal update": func(node *storetest.Node, _ string) { ht.Update(node, "notes", 1, "body", "equal") },
		"decrement": func(node *storetest.Node, _ string) {
			node.Write(func(w *storetest.Writer) {
				w.Update("notes", 1, "size", 0)
				w.MarkComputed(w.GetTable("notes").ID, w.EncodeKey("notes", 1), []int{2})
			})
		},
		"replace": func(node *storetest.Node, text string) { ht.Replace(node, "notes", 1, text, 2) },
		"key update": func(node *storetest.Node, text string) {
			node.Write(func(w *storetest.Writer) {
				moved := []value.Value{value.FromInteger(int64(len(text))), value.Null, value.Null}
				require.NoError(t, w.Move(w.GetTable("notes"), w.EncodeKey("notes", 1), moved))
			})
		},
		"delete":      func(node *storetest.Node, _ string) { node.Write(func(w *storetest.Writer) { w.Remove("notes", 1) }) },
		"drop column": func(node *storetest.Node, _ string) { node.ChangeSchema("ALTER TABLE notes DROP COLUMN body") },
		"drop table":  func(node *storetest.Node, _ string) { node.ChangeSchema("DROP TABLE notes") },
	}
}

// TestRefreshDoesNotChangeWhatMergeDelivers runs each pair of changes, one on the branch and one on the node.
func TestRefreshDoesNotChangeWhatMergeDelivers(t *testing.T) {
	changes := listNoteChanges(t)
	for branchName, changeBranch := range changes {
		for nodeName, changeNode := range changes {
			t.Run(branchName+" against "+nodeName, func(t *testing.T) {
				t.Parallel()
				node := storetest.NewNode(t, "clinic")
				node.ChangeSchema("CREATE TABLE notes (id INT PRIMARY KEY, body TEXT, size INT)")
				ht.Insert(node, "notes", 1, "base", 1)
				manager := openTestManager(t, node)
				manager.create("work")
				manager.useBranch("work", func(branch *storetest.Node) { changeBranch(branch, "branch") })
				changeNode(node, "node")
				unrefreshed := storetest.OpenNode(t, "clinic", node.CopyDisk(), func(options *store.Options) { options.Random = rand.Reader })
				openTestManager(t, unrefreshed).merge("work")

				manager.refresh("work")
				manager.refresh("work")
				diff, err := manager.Diff(ctx, "work", history.ChangeFilter{})
				require.NoError(t, err)
				require.Equal(t, diff.RowCount+len(diff.SchemaChanges) == 0, manager.merge("work").Commit.IsZero())
				require.Equal(t, ht.DescribeConflicts(t, unrefreshed), ht.DescribeConflicts(t, node))
				require.Equal(t, unrefreshed.GetDigest().Tables, node.GetDigest().Tables)
				if branchName == "decrement" && nodeName == branchName {
					require.Equal(t, []string{"update notes [1]: size=0 size=0"}, ht.DescribeConflicts(t, node))
				}
				require.NoError(t, manager.Delete(ctx, "work", false))
			})
		}
	}
}

func TestRefreshKeepsAChangeThatTheNodeRepeatsAndThenReverts(t *testing.T) {
	for name, change := range map[string]func(*storetest.Writer){
		"update": func(w *storetest.Writer) { w.Update("notes", 1, "body", "equal") },
		"insert": func(w *storetest.Writer) { w.Insert("notes", 2, "equal") },
	} {
		t.Run(name, func(t *testing.T) {
			node := storetest.NewNode(t, "clinic")
			node.ChangeSchema("CREATE TABLE notes (id INT PRIMARY KEY, body TEXT)")
			ht.Insert(node, "notes", 1, "base")
			manager := openTestManager(t, node)
			manager.create("work")
			manager.useBranch("work", func(branch *storetest.Node) { branch.Write(change) })
			repeated := node.Write(change)
			manager.refresh("work")
			manager.refresh("work")
			ht.Revert(t, node, repeated)
			manager.merge("work")
			conflicts := ht.DescribeConflicts(t, node)
			require.Len(t, conflicts, 1)
			require.Contains(t, conflicts[0], "equal")
		})
	}
}

func TestDiffListsValueThatRefreshPutInConflict(t *testing.T) {
	clinic, _, manager := newBranch(t)
	manager.setPhone("work", 1, "branch")
	ht.Update(clinic, "patients", 1, "phone", "node")
	manager.refresh("work")
	diff, err := manager.Diff(ctx, "work", history.ChangeFilter{})
	require.NoError(t, err)
	require.Equal(t, []history.ColumnChange{{Column: "phone", Before: []byte(`"node"`), After: []byte(`"branch"`), IsPending: true}},
		diff.Rows[0].Columns)
}
