package store_test

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"meshdb/internal/model/causal"
	"meshdb/internal/model/commit"
	"meshdb/internal/storage/commitlog"
	"meshdb/internal/storage/store"
	"meshdb/internal/storage/store/storetest"
)

func newClinicAndLaptop(t *testing.T, configure ...func(*store.Options)) (clinic, laptop *storetest.Node) {
	clinic, laptop = newClinic(t, "clinic", configure...), storetest.NewNode(t, "laptop")
	storetest.Sync(clinic, laptop)
	return clinic, laptop
}

func TestApplySkipsDuplicatesAndRefusesGaps(t *testing.T) {
	clinic, laptop := newClinicAndLaptop(t)
	before := laptop.GetCoverage()
	clinic.Write(func(w *storetest.Writer) { w.Update("patients", 1, "name", "first") })
	afterFirst := clinic.GetCoverage()
	clinic.Write(func(w *storetest.Writer) { w.Update("patients", 1, "name", "second") })

	_, err := laptop.Apply(context.Background(), clinic.ReadMissing(afterFirst))
	require.ErrorAs(t, err, new(*store.MissingDependencyError))
	require.Equal(t, before, laptop.GetCoverage())

	result, err := laptop.Apply(context.Background(), clinic.ReadMissing(nil))
	require.NoError(t, err)
	require.Equal(t, commit.ApplyResult{AppliedCount: 2, DuplicateCount: 2}, result)
	storetest.RequireConverged(clinic, laptop)
}

func TestApplyRefusesDifferentCommitUnderOneID(t *testing.T) {
	clinic, laptop := newClinicAndLaptop(t)
	before := laptop.GetCoverage()
	clinic.Write(func(w *storetest.Writer) { w.Update("patients", 1, "name", "genuine") })
	laptop.Pull(clinic)

	forged := clinic.ReadMissing(before)[0].Commits[0]
	forged.Message = "different"
	forged.Seal(forged.PreviousHash, commit.HashBody(forged.Body))
	_, err := laptop.Apply(context.Background(), []commit.Batch{{Commits: []commit.Commit{forged}}})
	require.ErrorIs(t, err, commit.ErrHashMismatch)
}

func TestVectorGrowsOnlyWithForks(t *testing.T) {
	t.Parallel()
	clinic, laptop := newClinicAndLaptop(t)
	writeName := func(name string) {
		clinic.Write(func(w *storetest.Writer) { w.Update("patients", 1, "name", name) })
	}
	for restart := range 500 {
		clinic.Restart()
		writeName(fmt.Sprint(restart))
	}
	backup := clinic.CopyDisk()
	writeName("after the backup")
	storetest.Sync(clinic, laptop)
	require.Len(t, laptop.GetGraph().GetVector(), 1)

	clinic.Restore(backup)
	backup = clinic.CopyDisk()
	clinic.Pull(laptop)
	writeName("after catching up")
	storetest.Sync(clinic, laptop)
	require.Len(t, laptop.GetGraph().GetVector(), 1)

	clinic.Restore(backup)
	writeName("before meeting a peer")
	storetest.Sync(clinic, laptop)
	require.Len(t, laptop.GetGraph().GetVector(), 2)
	require.Equal(t, []string{"update patients 1"}, laptop.DescribeConflicts())
}

// writeRandomRows commits a transaction over so few keys that most overlap or break a constraint.
func writeRandomRows(node *storetest.Node, random *rand.Rand) {
	_, _ = node.TryWrite(func(w *storetest.Writer) {
		for range 1 + random.IntN(2) {
			switch id := random.IntN(6); random.IntN(8) {
			case 0:
				w.Insert("patients", id, 100+random.IntN(8), "new")
			case 1:
				w.Insert("prescriptions", id, random.IntN(6), 2, 2)
			case 2:
				w.Remove("patients", id)
			case 3:
				w.Remove("prescriptions", id)
			case 4:
				w.Update("patients", id, "record_number", 100+random.IntN(8))
			case 5:
				w.Update("prescriptions", id, "patient_id", random.IntN(6))
			default:
				w.Update("prescriptions", id, []string{"low", "high"}[random.IntN(2)], random.IntN(5))
			}
		}
	})
}

func TestLocalCommitsDuringMergeSurviveIt(t *testing.T) {
	t.Parallel()
	for seed := range uint64(30) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			random := rand.New(rand.NewPCG(seed, 0))
			var clinic, laptop *storetest.Node
			isMerging := false
			clinic, laptop = newClinicAndLaptop(t, func(options *store.Options) {
				options.MaxBatchEntryCount = []int{1, 1000}[seed%2]
				options.BeforeInstall = func() {
					for count := 0; isMerging && count < 10; count++ {
						writeRandomRows(clinic, random)
					}
				}
			})
			for round := range 4 {
				for range 15 {
					writeRandomRows(laptop, random)
				}
				if round == 2 {
					laptop.ChangeSchema("CREATE INDEX by_high ON prescriptions (high)")
				}
				isMerging = true
				clinic.Pull(laptop)
				isMerging = false
				if random.IntN(2) == 0 {
					clinic.CutPower()
				}
				storetest.Sync(clinic, laptop)
			}
		})
	}
}

func TestArrivingCommitsCanDependOnLocalCommitsOfTheMerge(t *testing.T) {
	t.Parallel()
	for seed := range uint64(20) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			random := rand.New(rand.NewPCG(seed, 0))
			clinic, laptop := newClinicAndLaptop(t, func(options *store.Options) { options.StepBytes = 1 << 10 })
			laptop.Write(func(w *storetest.Writer) {
				for id := 10; id < 200; id++ {
					w.Insert("patients", id, nil, "large enough for steps")
				}
			})
			roundCount := 0
			_, err := clinic.ApplyArriving(t.Context(), laptop.ReadMissing(clinic.GetCoverage()), func() []commit.Batch {
				for range 10 {
					writeRandomRows(clinic, random)
				}
				if roundCount++; roundCount > 3 {
					return nil
				}
				laptop.Pull(clinic)
				before := laptop.GetCoverage()
				laptop.Write(func(w *storetest.Writer) { w.Update("patients", 10, "name", fmt.Sprint("round ", roundCount)) })
				for range 10 {
					writeRandomRows(laptop, random)
				}
				return laptop.ReadMissing(before)
			})
			require.NoError(t, err)
			require.Equal(t, 4, roundCount)
			laptop.Pull(clinic)
			storetest.RequireConverged(clinic, laptop)
		})
	}
}

func TestMergeInStepsMatchesOneInMemory(t *testing.T) {
	t.Parallel()
	const rowCount = 3000
	clinic, laptop := newClinicAndLaptop(t)
	random := rand.New(rand.NewPCG(1, 0))
	var batches []commit.Batch
	for _, author := range []*storetest.Node{clinic, laptop} {
		for range 12 {
			before := author.GetCoverage()
			for range 4 {
				author.Write(func(w *storetest.Writer) {
					w.Update("patients", 1, "name", fmt.Sprint("hot row ", random.Uint64()))
					for range 100 {
						if id := 10 + random.IntN(rowCount); !w.Update("patients", id, "name", fmt.Sprint(random.Uint64())) {
							w.Insert("patients", id, 1000+id, "new")
							w.Insert("prescriptions", id, id, 2, 2)
						}
					}
				})
			}
			for _, batch := range author.ReadMissing(before) {
				batches = append(batches, commit.Batch{Segment: batch.Segment})
			}
		}
	}
	base := clinic.ReadMissing(nil)
	storetest.Sync(clinic, laptop)
	// With these steps a run has several records per sample, and only the smaller spills index changes.
	for _, stepBytes := range []int{64 << 10, 512 << 10} {
		stepped := storetest.NewNode(t, "stepped", func(options *store.Options) { options.StepBytes = stepBytes })
		_, err := stepped.Apply(context.Background(), slices.Concat([]commit.Batch{{Commits: base[0].Commits[:10]}}, batches))
		require.NoError(t, err)
		storetest.RequireConverged(clinic, stepped)
	}
}

func TestSealedLogServesAnyRange(t *testing.T) {
	t.Parallel()
	clinic, laptop := newClinicAndLaptop(t)
	var dots []causal.Dot
	const rowsPerCommit = 400
	for first := 10; first < 10+2*commit.SegmentOperationCount; first += rowsPerCommit {
		dots = append(dots, clinic.Write(func(w *storetest.Writer) {
			for id := first; id < first+rowsPerCommit; id++ {
				w.Insert("patients", id, nil, "row")
			}
		}))
		if len(dots) == 7 {
			laptop.Pull(clinic)
		}
	}
	require.NoError(t, clinic.SealLog(context.Background(), 0))
	require.LessOrEqual(t, len(clinic.ReadMissing(nil)), 3)

	view := clinic.AcquireView()
	defer view.Release()
	blockCount := 0
	require.NoError(t, view.ScanLog(true, func(*commitlog.Block) error { blockCount++; return nil }))
	require.LessOrEqual(t, blockCount, 3)
	found, err := view.GetCommit(dots[20])
	require.NoError(t, err)
	require.Equal(t, rowsPerCommit, found.OperationCount)
	_, err = view.GetCommit(causal.Dot{Epoch: dots[0].Epoch, Sequence: 999})
	require.ErrorIs(t, err, commitlog.ErrCommitNotFound)
	storetest.Sync(clinic, laptop)
}

func TestSealLogLeavesNewestCommitsUncombined(t *testing.T) {
	t.Parallel()
	clinic, _ := newClinicAndLaptop(t)
	const rowsPerCommit = 400
	var dots []causal.Dot
	for first := 10; first < 10+2*commit.SegmentOperationCount; first += rowsPerCommit {
		dots = append(dots, clinic.Write(func(w *storetest.Writer) {
			for id := first; id < first+rowsPerCommit; id++ {
				w.Insert("patients", id, nil, "row")
			}
		}))
	}
	require.NoError(t, clinic.SealLog(t.Context(), 3*rowsPerCommit))

	view := clinic.AcquireView()
	defer view.Release()
	countBlockCommits := func(dot causal.Dot) int {
		block, err := view.FindLogBlock(dot)
		require.NoError(t, err)
		headers, err := block.GetHeaders()
		require.NoError(t, err)
		return len(headers)
	}
	require.Greater(t, countBlockCommits(dots[0]), 1)
	for _, dot := range dots[len(dots)-3:] {
		require.Equal(t, 1, countBlockCommits(dot))
	}
}

func TestSettingsConvergeOnLastWriter(t *testing.T) {
	clinic, laptop := newClinicAndLaptop(t)
	writeSetting := func(node *storetest.Node, value string) {
		_, err := node.Begin().Commit(context.Background(),
			store.CommitOptions{Settings: []commit.Setting{{Key: "member/a", Value: []byte(value)}}})
		require.NoError(t, err)
	}
	listSettings := func(node *storetest.Node) map[string][]byte {
		view := node.AcquireView()
		defer view.Release()
		settings, err := view.ListSettings("member/")
		require.NoError(t, err)
		return settings
	}
	writeSetting(clinic, "clinic")
	writeSetting(laptop, "laptop")
	storetest.Sync(clinic, laptop)
	require.Len(t, listSettings(clinic), 1)
	require.Equal(t, listSettings(clinic), listSettings(laptop))
	writeSetting(laptop, "")
	storetest.Sync(clinic, laptop)
	require.Empty(t, listSettings(clinic))
}

func TestUnconfirmedCommitsSurviveRestart(t *testing.T) {
	clinic, laptop := newClinicAndLaptop(t)
	require.Empty(t, clinic.ListUnconfirmed())
	dot := clinic.Write(func(w *storetest.Writer) { w.Update("patients", 1, "name", "only here") })
	clinic.Restart()
	require.Equal(t, []causal.Range{{Epoch: dot.Epoch, First: dot.Sequence, Last: dot.Sequence}}, clinic.ListUnconfirmed())
	laptop.Pull(clinic)
	require.Empty(t, clinic.ListUnconfirmed())
}

func TestHotRowKeepsWholeHistory(t *testing.T) {
	node := newClinic(t, "clinic")
	const editCount = 200
	for edit := range editCount {
		node.Write(func(w *storetest.Writer) { w.Update("patients", 1, "name", fmt.Sprint("name ", edit)) })
	}
	reader := node.BeginWriter()
	defer reader.Rollback()
	rows, key := reader.GetView().NewRowReader(reader.GetTable("patients").ID), reader.EncodeKey("patients", 1)
	defer rows.Close()
	row, err := rows.GetRow(key)
	require.NoError(t, err)
	require.Less(t, row.History.GetSize(), 1024)
	history, err := rows.GetHistory(key, row)
	require.NoError(t, err)
	require.Len(t, history, editCount)
}
