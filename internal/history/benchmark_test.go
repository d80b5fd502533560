package history_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"meshdb/internal/history"
	ht "meshdb/internal/history/historytest"
	"meshdb/internal/model/causal"
	"meshdb/internal/model/commit"
	"meshdb/internal/storage/store/storetest"
)

const laterEditCount = 5000

func BenchmarkLargeClinic(b *testing.B) {
	clinic := ht.NewLargeClinic(b)
	generation := 0
	benchmarkRevert := func(name string, writeTarget func() causal.Dot) {
		b.Run(name, func(b *testing.B) {
			ht.RunUnderLoad(b, clinic, func(int) func() {
				generation++
				target := writeTarget()
				return func() { require.Equal(b, ht.BulkRowCount, ht.Revert(b, clinic, target).RowCount) }
			})
		})
	}
	b.Run("Idle", func(b *testing.B) {
		// The edits' wait without a revert is what the machine itself adds.
		ht.RunUnderLoad(b, clinic, func(int) func() { return func() { time.Sleep(time.Second) } })
	})
	benchmarkRevert("RevertUpdate", func() causal.Dot {
		target := ht.SetPhones(clinic, ht.BulkRowCount, fmt.Sprint("wrong ", generation))
		ht.SetPhones(clinic, laterEditCount, fmt.Sprint("edit ", generation))
		return target
	})
	benchmarkRevert("RevertInsert", func() causal.Dot {
		first := ht.LargePatientCount * (1 + generation)
		target := ht.WriteBulk(clinic, ht.BulkRowCount/5, func(w *storetest.Writer, patient int) { ht.InsertFamily(w, first+patient) })
		ht.WriteBulk(clinic, laterEditCount, func(w *storetest.Writer, patient int) { w.Update("prescriptions", 2*(first+patient), "dose", 250) })
		return target
	})
	benchmarkRevert("RevertCascadingDelete", func() causal.Dot {
		return ht.WriteBulk(clinic, ht.BulkRowCount/5, func(w *storetest.Writer, patient int) {
			w.Remove("patients", patient)
			for visit := 2 * patient; visit < 2*patient+2; visit++ {
				w.Remove("visits", visit)
				w.Remove("prescriptions", visit)
			}
		})
	})
	b.Run("RowHistory", func(b *testing.B) {
		for index := range 1000 {
			ht.Update(clinic, "patients", 6, "name", fmt.Sprint(generation, index))
		}
		view := ht.AcquireView(b, clinic)
		for b.Loop() {
			result, err := ht.GetRowHistory(view, "patients", "6")
			require.NoError(b, err)
			require.Greater(b, len(result.Events), 1000)
		}
	})
}

// newLongLog returns a node that has applied commitCount commits without rows, of which one has the author "rare".
func newLongLog(b *testing.B, commitCount int) *storetest.Node {
	node := ht.NewDiskNode(b, "clinic")
	var previous commit.Commit
	for first := 0; first < commitCount; first += ht.BulkRowCount {
		commits := make([]commit.Commit, ht.BulkRowCount)
		for index := range commits {
			sequence := first + index + 1
			header := commit.Header{
				Dot: causal.Dot{Epoch: 1, Sequence: uint64(sequence)}, Parents: []causal.Dot{previous.Dot},
				Clock: causal.Clock(sequence), UnixMillis: int64(3 * sequence), Author: fmt.Sprint("nurse", sequence*7919%50),
			}
			if sequence == 1 {
				header.Node, header.Parents, header.Author = "server", nil, "rare"
			}
			commits[index].Header = header
			commits[index].Seal(previous.Hash, commit.HashBody(nil))
			previous = commits[index]
		}
		_, err := node.Apply(ctx, []commit.Batch{{Commits: commits}})
		require.NoError(b, err)
	}
	return node
}

func BenchmarkLogOfTenMillionCommits(b *testing.B) {
	view := ht.AcquireView(b, newLongLog(b, 10_000_000))
	for name, filter := range map[string]history.LogFilter{"Latest": {Limit: 1}, "FullScan": {Author: "rare"}} {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				commits, err := history.ListCommits(ctx, view, filter)
				require.NoError(b, err)
				require.Len(b, commits, 1)
			}
		})
	}
}
