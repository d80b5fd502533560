package conflict_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"meshdb/internal/history"
	"meshdb/internal/history/conflict"
	ht "meshdb/internal/history/historytest"
	"meshdb/internal/model/causal"
	"meshdb/internal/model/commit"
	"meshdb/internal/model/value"
	"meshdb/internal/storage/store"
	"meshdb/internal/storage/store/storetest"
)

// newConflictedNode returns a node on which writerCount nodes concurrently wrote the phone of rowCount patients.
func newConflictedNode(b testing.TB, rowCount, writerCount int) *storetest.Node {
	node := ht.NewDiskNode(b, "clinic")
	node.ChangeSchema(ht.Schema)
	insertion := node.Write(func(w *storetest.Writer) {
		for id := range rowCount {
			w.Insert("patients", id, "name", "phone", nil)
		}
	})
	writer := node.BeginWriter()
	defer writer.Rollback()
	table := writer.GetTable("patients")
	phone := table.GetColumn("phone").ID
	commits := make([]commit.Commit, writerCount)
	for index := range commits {
		written := &commits[index]
		written.Header = commit.Header{
			Dot: causal.Dot{Epoch: causal.Epoch(1 + index), Sequence: 1}, Node: fmt.Sprint("laptop", index),
			Parents: []causal.Dot{insertion}, Clock: causal.Clock(1 + index), OperationCount: rowCount,
		}
		for id := range rowCount {
			written.Body = commit.AppendOperation(written.Body, &commit.Operation{
				Table: table.ID, Key: writer.EncodeKey("patients", id),
				Supersedes: []commit.Reference{{Column: phone, ID: commit.VersionID{Dot: insertion}}},
				Writes:     []commit.Write{{Column: phone, Priority: commit.Direct, Value: value.FromText(written.Node)}},
			})
		}
		written.Seal(causal.Hash{}, commit.HashBody(written.Body))
	}
	_, err := node.Apply(ctx, []commit.Batch{{Commits: commits}})
	require.NoError(b, err)
	return node
}

func BenchmarkConflicts(b *testing.B) {
	for _, size := range []struct{ rowCount, writerCount int }{{100_000, 2}, {1, 640}, {1, 6400}} {
		node := newConflictedNode(b, size.rowCount, size.writerCount)
		b.Run(fmt.Sprintf("List/%dx%d", size.rowCount, size.writerCount), func(b *testing.B) {
			view := ht.AcquireView(b, node)
			for b.Loop() {
				listing, err := conflict.List(ctx, view, conflict.Filter{}, history.Page{})
				require.NoError(b, err)
				require.Len(b, listing.Conflicts[size.rowCount-1].Commits, size.writerCount)
			}
		})
		b.Run(fmt.Sprintf("Resolve/%dx%d", size.rowCount, size.writerCount), func(b *testing.B) {
			for b.Loop() {
				result, err := conflict.ResolveAll(ctx, node.Store, conflict.Filter{}, conflict.Request{Action: conflict.ActionKeep})
				b.StopTimer()
				require.NoError(b, err)
				require.Equal(b, size.rowCount, result.ResolvedCount)
				ht.Revert(b, node, result.Commit)
				b.StartTimer()
			}
		})
	}
}

// BenchmarkAuthorFilter lists the 20 conflicts that hold a version of one application user.
func BenchmarkAuthorFilter(b *testing.B) {
	for _, rowCount := range []int{3000, 1_000_000} {
		node := newConflictedNode(b, rowCount, 2)
		writer := node.BeginWriter()
		for index := range 20 {
			writer.Update("patients", index*rowCount/20, "phone", "own")
		}
		_, err := writer.Commit(ctx, store.CommitOptions{Author: commit.JoinAuthor("app", "clerk")})
		require.NoError(b, err)
		for name, filter := range map[string]conflict.Filter{"User": {AuthorFilter: history.AuthorFilter{User: "clerk"}}, "Search": {Search: "own"}} {
			b.Run(fmt.Sprint(name, "/", rowCount), func(b *testing.B) {
				view := ht.AcquireView(b, node)
				for b.Loop() {
					listing, err := conflict.List(ctx, view, filter, history.Page{Limit: 20})
					require.NoError(b, err)
					require.Equal(b, 20, listing.ConflictCount)
				}
			})
		}
	}
}

// BenchmarkRestore restores the deleted patients that a laptop has edited, or given a new visit.
func BenchmarkRestore(b *testing.B) {
	const rowCount = 50_000
	for kind, write := range map[string]func(*storetest.Writer, int){
		"delete":      func(w *storetest.Writer, id int) { w.Update("patients", id, "phone", "laptop") },
		"foreign_key": func(w *storetest.Writer, id int) { w.Insert("visits", id, id, "note") },
	} {
		b.Run(kind, func(b *testing.B) {
			for b.Loop() {
				b.StopTimer()
				clinic, laptop := ht.NewDiskNode(b, "clinic"), ht.NewDiskNode(b, "laptop")
				clinic.ChangeSchema(ht.Schema)
				ht.WriteBulk(clinic, rowCount, func(w *storetest.Writer, id int) { w.Insert("patients", id, "name", "phone", nil) })
				laptop.Pull(clinic)
				ht.WriteBulk(clinic, rowCount, func(w *storetest.Writer, id int) { w.Remove("patients", id) })
				ht.WriteBulk(laptop, rowCount, write)
				clinic.Pull(laptop)
				b.StartTimer()
				result, err := conflict.ResolveAll(ctx, clinic.Store, conflict.Filter{}, conflict.Request{Action: conflict.ActionRestore})
				require.NoError(b, err)
				require.Equal(b, rowCount, result.ResolvedCount)
			}
		})
	}
}
