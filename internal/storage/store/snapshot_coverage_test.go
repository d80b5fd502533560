package store_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"meshdb/internal/storage/store/storetest"
	"meshdb/internal/sync/snapshot"
)

// newLateLaptop returns two servers that have pruned the inserts and deletions that the laptop lacks.
func newLateLaptop(t *testing.T) (north, south, laptop *storetest.Node) {
	north = newWard(t, "north", 40, useSmallSteps)
	south, laptop = newReplica(t, "south", north, useSmallSteps), newReplica(t, "laptop", north)
	deletePatients(north, 10, 30)
	north.Write(func(w *storetest.Writer) {
		for id := 40; id < 400; id++ {
			w.Insert("patients", id, "added", id)
		}
	})
	storetest.Sync(north, south)
	north.CollectAll()
	south.CollectAll()
	return north, south, laptop
}

// editManifestChunk returns chunks with an edited manifest, which fits the first chunk.
func editManifestChunk(t *testing.T, chunks [][]byte, edit func(*snapshot.Manifest)) [][]byte {
	chunk, err := snapshot.DecodeChunk(chunks[0])
	require.NoError(t, err)
	manifest, err := snapshot.DecodeManifest(chunk.Payload)
	require.NoError(t, err)
	edit(manifest)
	chunk.Payload = manifest.Encode()
	return append([][]byte{chunk.Encode()}, chunks[1:]...)
}

func TestPartThatGrewAfterItsContinuationOmitsNoRow(t *testing.T) {
	t.Parallel()
	for _, grownChunkCount := range []int{6, 9, 20} {
		north, south, laptop := newLateLaptop(t)
		first := exportRows(laptop, north)
		laptop.StageSnapshot(first[:4])
		laptop.StageSnapshot(exportRows(laptop, south)[:4])
		laptop.StageSnapshot(first[:grownChunkCount])
		pullRows(t, laptop, north)
		require.Equal(t, north.ListRows("patients"), laptop.ListRows("patients"), "grownChunkCount=%d", grownChunkCount)
		storetest.RequireConverged(north, laptop)
	}
}

func TestRandomlyInterruptedTransfersBringEveryRow(t *testing.T) {
	t.Parallel()
	for seed := range uint64(6) {
		random := rand.New(rand.NewPCG(seed, 0))
		north, south, laptop := newLateLaptop(t)
		var exports [][][]byte
		for index := range 10 {
			server := []*storetest.Node{north, south}[random.IntN(2)]
			server.Write(func(w *storetest.Writer) {
				w.Update("patients", 40+random.IntN(360), "name", fmt.Sprint("edit ", index))
			})
			if random.IntN(3) > 0 {
				storetest.Sync(north, south)
			}
			exports = append(exports, exportRows(laptop, server))
			for _, chunks := range [][][]byte{exports[index], exports[random.IntN(index+1)]} {
				laptop.StageSnapshot(chunks[:random.IntN(min(len(chunks), 8))])
			}
			if random.IntN(4) == 0 {
				laptop.Restart()
			}
		}
		pullRows(t, laptop, north)
		require.Equal(t, north.ListRows("patients"), laptop.ListRows("patients"), "seed=%d", seed)
		storetest.RequireConverged(north, laptop)
	}
}

func TestJoinRefusesPartsThatDoNotCoverAllRows(t *testing.T) {
	t.Parallel()
	lastRow := snapshot.RowPosition{Table: 1<<64 - 1, Key: []byte{0xff}}
	for name, edit := range map[string]func(*snapshot.Manifest){
		"continuation of version 2": func(m *snapshot.Manifest) { m.AssumedParts = nil },
		"unknown part":              func(m *snapshot.Manifest) { m.AssumedParts[0].ID[15]++ },
		"rows after a part's end":   func(m *snapshot.Manifest) { m.AssumedParts[0].LastRow = lastRow },
		"end inside a block": func(m *snapshot.Manifest) {
			m.PreviousLastRow.Key = append(slices.Clone(m.PreviousLastRow.Key), 0)
		},
	} {
		for _, restarts := range []bool{false, true} {
			north, south, laptop := newLateLaptop(t)
			before := laptop.GetDigest()
			laptop.StageSnapshot(exportRows(laptop, north)[:4])
			second := exportRows(laptop, south)
			laptop.StageSnapshot(second[:4])
			third := editManifestChunk(t, exportRows(laptop, north), edit)
			laptop.StageSnapshot(second[:6])
			id := laptop.StageSnapshot(third)
			if restarts {
				laptop.Restart()
			}
			_, err := laptop.ApplySnapshot(t.Context(), id)
			require.ErrorIs(t, err, snapshot.ErrInvalid, name)
			require.Equal(t, before, laptop.GetDigest(), name)
			require.Empty(t, laptop.ListStagedSnapshots(), name)
			pullRows(t, laptop, north)
			storetest.RequireConverged(north, laptop)
		}
	}
}

func TestTransferAdvancesWithEveryPart(t *testing.T) {
	t.Parallel()
	north, _, laptop := newLateLaptop(t)
	frameCount := len(exportRows(laptop, north))
	require.Greater(t, frameCount, snapshot.MaxPartCount+2)
	for connectionCount := 0; ; connectionCount++ {
		require.Less(t, connectionCount, frameCount)
		// The second chunk of a continuation has the changes to the rows that have arrived.
		chunks := exportRows(laptop, north)
		if len(chunks) <= 3 {
			require.Greater(t, connectionCount, snapshot.MaxPartCount)
			require.NoError(t, joinChunks(laptop, chunks))
			break
		}
		laptop.StageSnapshot(chunks[:3])
	}
	storetest.RequireConverged(north, laptop)
}

func TestRequestListsTheTransferThatItsSenderCanContinue(t *testing.T) {
	t.Parallel()
	north, south, laptop := newLateLaptop(t)
	north.Write(func(w *storetest.Writer) { w.Update("patients", 0, "name", "only on north") })
	laptop.StageSnapshot(exportRows(laptop, north)[:20])
	first := exportRows(laptop, south)
	laptop.StageSnapshot(first[:8])
	require.Less(t, len(exportRows(laptop, south)), len(first)-4)
	pullRows(t, laptop, south)
	storetest.RequireConverged(south, laptop)
}
