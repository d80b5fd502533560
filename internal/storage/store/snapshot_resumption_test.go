package store_test

import (
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"meshdb/internal/storage/store/storetest"
	"meshdb/internal/sync/snapshot"
)

func TestAnotherNodeContinuesAnInterruptedSnapshot(t *testing.T) {
	t.Parallel()
	var images crashImages
	first, second := newWard(t, "first", 12, useSmallSteps, deferEveryLog), storetest.NewNode(t, "second", useSmallSteps)
	laptop := storetest.NewNode(t, "laptop", images.configure)
	second.Pull(first)
	whole := exportRows(laptop, first)
	laptop.StageSnapshot(whole[:len(whole)-1])
	deletePatients(second, 0, 1)
	continuation := exportRows(laptop, second)
	require.Less(t, len(continuation), len(whole)/2)

	expected := describeRowHistories(t, second)
	for index, disk := range images.record(func() { require.NoError(t, joinChunks(laptop, continuation)) }) {
		t.Run(fmt.Sprint(index), func(t *testing.T) {
			recovered := storetest.OpenNode(t, "laptop", disk)
			chunks := exportRows(recovered, second)
			require.LessOrEqual(t, len(chunks), len(continuation))
			require.NoError(t, joinChunks(recovered, chunks))
			require.NoError(t, recovered.Backfill(t.Context(), readGap(t, recovered, second)))
			storetest.RequireConverged(second, recovered)
			require.Equal(t, expected, describeRowHistories(t, recovered))
		})
	}
	require.Empty(t, laptop.ListStagedSnapshots())
}

func TestNodeThatLacksACommitOfAPartStartsOver(t *testing.T) {
	first, second := newWard(t, "first", 12, useSmallSteps), storetest.NewNode(t, "second")
	laptop := storetest.NewNode(t, "laptop")
	second.Pull(first)
	deletePatients(first, 0, 6)
	whole := exportRows(laptop, first)
	laptop.StageSnapshot(whole[:len(whole)-1])
	pullRows(t, laptop, second)
	storetest.RequireConverged(second, laptop)
}

func TestReturningLaptopsShareExports(t *testing.T) {
	t.Parallel()
	clinic, laptops := newWard(t, "clinic", 4, useSmallSteps, deferEveryLog), make([]*storetest.Node, 15)
	updatePatient := func(node *storetest.Node, index int) {
		node.Write(func(w *storetest.Writer) { w.Update("patients", index%4, "name", fmt.Sprint("name ", index)) })
	}
	for index := range 400 {
		if updatePatient(clinic, index); index < len(laptops) {
			laptops[index] = storetest.NewNode(t, fmt.Sprint("laptop", index))
			laptops[index].Pull(clinic)
			updatePatient(laptops[index], 1000+index)
		}
	}
	// Each request comes from a laptop that left before all earlier ones, and so lacks more.
	slices.Reverse(laptops)
	exporters, ids := make([]snapshot.Exporter, len(laptops)), map[snapshot.ID]bool{}
	for index, laptop := range laptops {
		clinic.Pull(laptop)
		var err error
		exporters[index], err = clinic.NewSnapshotExporter(snapshot.Request{Base: laptop.GetCoverage(), CanBackfill: true})
		require.NoError(t, err)
		defer exporters[index].Close()
		ids[exporters[index].GetID()] = true
	}
	require.Len(t, ids, 2)
	for index, laptop := range laptops {
		require.NoError(t, joinChunks(laptop, clinic.ReadChunks(exporters[index])))
		require.NoError(t, laptop.Backfill(t.Context(), readGap(t, laptop, clinic)))
		laptop.Pull(clinic)
		storetest.RequireConverged(clinic, laptop)
	}
}

func TestOmittedKeysAreFoundOrRequestedAgain(t *testing.T) {
	for _, isDeletionCollected := range []bool{false, true} {
		clinic, laptop := newWard(t, "clinic", 0), storetest.NewNode(t, "laptop")
		writeEvenRows := func(name string) {
			clinic.Write(func(w *storetest.Writer) {
				for id := 0; id < 12; id += 2 {
					w.Insert("patients", id, name, id)
				}
			})
		}
		writeEvenRows("first")
		laptop.Pull(clinic)
		writeEvenRows("second")
		laptop.Write(func(w *storetest.Writer) {
			w.Insert("patients", 3, "unsent", 3)
			w.Remove("patients", 6)
		})
		exchangeRowsAfterDeletion(t, clinic, laptop, isDeletionCollected)
		storetest.RequireConverged(clinic, laptop)
	}
}

// exchangeRowsAfterDeletion requires that the laptop needs full keys exactly if it has collected its unsent deletion.
func exchangeRowsAfterDeletion(t *testing.T, clinic, laptop *storetest.Node, isDeletionCollected bool) {
	unsent := laptop.ReadMissing(clinic.GetCoverage())
	if isDeletionCollected {
		confirmAll(t, laptop)
		laptop.CollectAll()
		before := laptop.GetDigest()
		require.ErrorIs(t, joinChunks(laptop, exportRows(laptop, clinic)), snapshot.ErrKeyMismatch)
		require.Equal(t, before, laptop.GetDigest())
	}
	require.NoError(t, joinChunks(laptop, exportRows(laptop, clinic)))
	_, err := clinic.Apply(t.Context(), unsent)
	require.NoError(t, err)
}
