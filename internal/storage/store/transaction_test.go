package store_test

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"meshdb/internal/model/merge"
	"meshdb/internal/storage/store"
	"meshdb/internal/storage/store/storetest"
)

const clinicSchema = `
CREATE TABLE patients (id INT PRIMARY KEY, record_number INT, name VARCHAR(40), UNIQUE (record_number));
CREATE TABLE prescriptions (id INT PRIMARY KEY, patient_id INT, low INT, high INT,
	FOREIGN KEY (patient_id) REFERENCES patients (id), CHECK (low <= high))`

func newClinic(t *testing.T, name string, configure ...func(*store.Options)) *storetest.Node {
	node := storetest.NewNode(t, name, configure...)
	node.ChangeSchema(clinicSchema)
	node.Write(func(w *storetest.Writer) {
		w.Insert("patients", 1, 101, "one")
		w.Insert("patients", 2, 102, "two")
		w.Insert("prescriptions", 1, 1, 1, 5)
	})
	return node
}

// useMergeJobs sends every local commit of two or more rows through a merge job that ingests tables.
func useMergeJobs(options *store.Options) {
	options.MaxGroupedRowCount, options.MaxBatchEntryCount = 1, 1
}

func TestTransactionReadsOneSnapshotAndItsOwnWrites(t *testing.T) {
	node := newClinic(t, "clinic")
	reader := node.BeginWriter()
	defer reader.Rollback()
	node.Write(func(w *storetest.Writer) { w.Update("patients", 1, "name", "changed") })
	reader.Insert("patients", 3, 103, "three")
	reader.Remove("patients", 2)

	patients := reader.GetTable("patients")
	require.Equal(t, []string{"1|101|one", "3|103|three"}, reader.ScanRows(patients, patients.Primary, store.KeyRange{}))
	require.Equal(t, []string{"1|101|changed", "2|102|two"}, node.ListRows("patients"))
}

func TestScansMatchModelThroughWritesAndSavepoints(t *testing.T) {
	node := storetest.NewNode(t, "clinic")
	node.ChangeSchema("CREATE TABLE items (id INT PRIMARY KEY, label INT, KEY (label))")
	random := rand.New(rand.NewPCG(1, 1))
	model := [10]int{} // label by ID; zero for no row
	for range 60 {
		writer := node.BeginWriter()
		table := writer.GetTable("items")
		savepoint, savedModel := writer.CreateSavepoint(), model
		for range 12 {
			switch id := random.IntN(len(model)); random.IntN(8) {
			case 0:
				savepoint, savedModel = writer.CreateSavepoint(), model
			case 1:
				writer.RollbackTo(savepoint)
				model = savedModel
			case 2, 3:
				writer.Remove("items", id)
				model[id] = 0
			default:
				model[id] = 1 + random.IntN(9)
				writer.Insert("items", id, model[id])
			}
			lower, upper, byLabel := random.IntN(10), random.IntN(11), random.IntN(2) == 0
			keys := store.KeyRange{Lower: writer.EncodeKey("items", lower), Upper: writer.EncodeKey("items", upper), Reverse: random.IntN(2) == 0}
			var expected []string
			for sortValue := lower; sortValue < upper; sortValue++ {
				for id, label := range model {
					if label != 0 && (byLabel && label == sortValue || !byLabel && id == sortValue) {
						expected = append(expected, fmt.Sprintf("%d|%d", id, label))
					}
				}
			}
			if keys.Reverse {
				slices.Reverse(expected)
			}
			index := table.Primary
			if byLabel {
				index = table.Indexes[0]
			}
			require.Equal(t, expected, writer.ScanRows(table, index, keys))
		}
		_, err := writer.Finish()
		require.NoError(t, err)
	}
	storetest.RequireConverged(node)
}

func TestIteratorDoesNotSeeLaterWrites(t *testing.T) {
	node := newClinic(t, "clinic")
	node.Write(func(w *storetest.Writer) {
		w.Insert("patients", 3, 103, "three")
		patients := w.GetTable("patients")
		rows, err := w.Scan(patients, patients.Indexes[0], store.KeyRange{})
		require.NoError(t, err)
		visitCount := 0
		for rows.Next() {
			visitCount++
			w.Update("patients", visitCount, "record_number", 200+visitCount)
		}
		require.NoError(t, rows.Close())
		require.Equal(t, 3, visitCount)
	})
}

func TestTransactionWithoutNetEffectMakesNoCommit(t *testing.T) {
	node := newClinic(t, "clinic")
	dot := node.Write(func(w *storetest.Writer) {
		w.Insert("patients", 9, 109, "nine")
		w.Remove("patients", 9)
		w.Insert("patients", 2, 102, "two")
	})
	require.Zero(t, dot)
}

func TestCommitValidatesAgainstConcurrentCommits(t *testing.T) {
	type write = func(*storetest.Writer)
	testCases := map[string]struct {
		winner, loser write
		expectedKind  merge.ConflictKind // ConflictUpdate stands for ErrSerialization
	}{
		"same row": {
			winner: func(w *storetest.Writer) { w.Update("patients", 1, "name", "a") },
			loser:  func(w *storetest.Writer) { w.Update("patients", 1, "record_number", 7) },
		},
		"locked row": {
			winner: func(w *storetest.Writer) { w.Update("patients", 1, "name", "a") },
			loser: func(w *storetest.Writer) {
				require.NoError(t, w.Lock(w.GetTable("patients").ID, w.EncodeKey("patients", 1)))
			},
		},
		"same unique value": {
			winner:       func(w *storetest.Writer) { w.Insert("patients", 3, 7, "a") },
			loser:        func(w *storetest.Writer) { w.Insert("patients", 4, 7, "b") },
			expectedKind: merge.ConflictUnique,
		},
		"child of a deleted parent": {
			winner:       func(w *storetest.Writer) { w.Remove("patients", 2) },
			loser:        func(w *storetest.Writer) { w.Insert("prescriptions", 2, 2, 1, 1) },
			expectedKind: merge.ConflictForeignKey,
		},
		"parent of a new child": {
			winner:       func(w *storetest.Writer) { w.Insert("prescriptions", 2, 2, 1, 1) },
			loser:        func(w *storetest.Writer) { w.Remove("patients", 2) },
			expectedKind: merge.ConflictForeignKey,
		},
	}
	for name, testCase := range testCases {
		for _, timing := range []string{"grouped", "before the job", "during the job"} {
			t.Run(name+"/"+timing, func(t *testing.T) {
				beforeInstall := func() {}
				node := newClinic(t, "clinic", func(options *store.Options) {
					if options.BeforeInstall = func() { beforeInstall() }; timing != "grouped" {
						useMergeJobs(options)
					}
				})
				loser := node.BeginWriter()
				testCase.loser(loser)
				loser.Insert("patients", 50, 150, "lost")
				loser.Insert("patients", 51, 151, "lost")
				if timing == "during the job" {
					beforeInstall = func() { node.Write(testCase.winner) }
				} else {
					node.Write(testCase.winner)
				}
				_, err := loser.Finish()
				if testCase.expectedKind == merge.ConflictUpdate || timing == "during the job" {
					require.ErrorIs(t, err, store.ErrSerialization)
				} else {
					var constraintErr *store.ConstraintError
					require.ErrorAs(t, err, &constraintErr)
					require.Equal(t, testCase.expectedKind, constraintErr.Conflict.Kind)
				}
				require.NotContains(t, strings.Join(node.ListRows("patients"), " "), "lost")
				require.Empty(t, node.GetDigest().Conflicts)
			})
		}
	}
}

func TestConcurrentWritersLoseNoIncrementAndAddNoDuplicate(t *testing.T) {
	node := newClinic(t, "clinic")
	const writerCount, incrementCount = 8, 25
	var writers sync.WaitGroup
	for writerIndex := range writerCount {
		writers.Go(func() {
			for done := 0; done < incrementCount; {
				// All writers claim the same record numbers, so most of these inserts must fail.
				_, _ = node.TryWrite(func(w *storetest.Writer) { w.Insert("patients", 1000*(writerIndex+1)+done, done, "new") })
				_, err := node.TryWrite(func(w *storetest.Writer) {
					table := w.GetTable("prescriptions")
					values, err := w.Get(table, w.EncodeKey("prescriptions", 1))
					require.NoError(t, err)
					high, err := table.Columns[3].Type.Decode(values[3])
					require.NoError(t, err)
					w.Update("prescriptions", 1, "high", high.(int32)+1)
				})
				if err == nil {
					done++
				} else {
					require.ErrorIs(t, err, store.ErrSerialization)
				}
			}
		})
	}
	writers.Wait()
	node.CutPower()
	require.Equal(t, []string{fmt.Sprintf("1|1|1|%d", 5+writerCount*incrementCount)}, node.ListRows("prescriptions"))
	require.Len(t, node.ListRows("patients"), 2+incrementCount)
	require.Empty(t, node.GetDigest().Conflicts)
}

func TestDryRunCountsConflictsAndCommitsNothing(t *testing.T) {
	node := newClinic(t, "clinic")
	before := node.GetDigest()
	writer := node.BeginWriter()
	writer.Remove("patients", 1)
	result, err := writer.Commit(context.Background(), store.CommitOptions{DryRun: true, AllowedConflicts: store.AllConstraintConflicts})
	require.NoError(t, err)
	require.Equal(t, store.CommitResult{RowCount: 1, ConflictCount: 1}, result)
	require.Equal(t, before, node.GetDigest())
}

func TestSchemaChangeIsRefusedIfRowsBreakIt(t *testing.T) {
	node := newClinic(t, "clinic")
	node.Write(func(w *storetest.Writer) { w.Update("patients", 2, "name", "one") })
	_, err := node.TryChangeSchema("CREATE UNIQUE INDEX by_name ON patients (name)")
	require.ErrorAs(t, err, new(*store.ConstraintError))
	require.Len(t, node.GetTable("patients").Indexes, 1)
}
