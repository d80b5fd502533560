package store_test

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"meshdb/internal/model/causal"
	"meshdb/internal/model/commit"
	"meshdb/internal/storage/store"
	"meshdb/internal/storage/store/storetest"
	"meshdb/internal/sync/snapshot"
)

// useSmallSteps gives a snapshot one frame for every few rows, so that its join takes many steps.
func useSmallSteps(options *store.Options) { options.StepBytes = 2048 }

func TestFirstCopyHasRowsHistoryAndLog(t *testing.T) {
	clinic := newWard(t, "clinic", 300, useSmallSteps)
	deletion := deletePatients(clinic, 0, 1)
	laptop := storetest.NewNode(t, "laptop", useSmallSteps)
	require.True(t, clinic.NeedsStateSync(laptop.GetCoverage()))
	require.False(t, laptop.NeedsStateSync(nil), "an empty node has nothing to send")

	require.Equal(t, snapshot.JoinResult{CommitCount: 3, RowCount: 900}, laptop.PullSnapshot(clinic))
	storetest.RequireConverged(clinic, laptop)
	require.False(t, clinic.NeedsStateSync(laptop.GetCoverage()))
	require.Empty(t, laptop.ListStagedSnapshots())
	require.NoError(t, getCommitError(laptop, deletion))
	require.Equal(t, "secret name 0|0", describeTombstone(t, laptop, "patients", 0))

	relay := storetest.NewNode(t, "relay")
	relay.Pull(laptop)
	storetest.RequireConverged(clinic, relay)
}

func TestLateLaptopRevivesNoRowAndLosesNoEdit(t *testing.T) {
	t.Parallel()
	for _, isRelayed := range []bool{false, true} {
		t.Run(fmt.Sprint("relayed ", isRelayed), func(t *testing.T) {
			clinic := newWard(t, "clinic", 200, useSmallSteps)
			archive, laptop, relay := newReplica(t, "archive", clinic), newReplica(t, "laptop", clinic), newReplica(t, "relay", clinic)
			laptop.Write(func(w *storetest.Writer) {
				w.Update("patients", 0, "name", "edited")
				w.Insert("visits", 1000, 1, "new child")
				w.Update("patients", 199, "name", "clean edit")
			})
			deletePatients(laptop, 2, 3)
			laptop.Write(func(w *storetest.Writer) { w.Insert("patients", 2, "inserted again", 2) })
			deletePatients(clinic, 0, 20)
			clinic.Write(func(w *storetest.Writer) { w.Update("patients", 199, "number", 1199) })
			storetest.Sync(clinic, archive)
			require.EqualValues(t, 60, clinic.CollectAll().TombstonesCollected)

			source := clinic
			if isRelayed {
				relay.CatchUp(clinic)
				source = relay
			}
			require.True(t, source.NeedsStateSync(laptop.GetCoverage()))
			require.EqualValues(t, 61, laptop.PullSnapshot(source).RowCount, "only what changed")
			source.CatchUp(laptop)
			relay.CatchUp(source)
			storetest.Sync(source, clinic, archive, laptop, relay)

			require.Equal(t, []string{"delete patients 0", "delete patients 2", "foreign_key visits 1000"}, clinic.DescribeConflicts())
			patients := clinic.ListRows("patients")
			require.Len(t, patients, 180)
			require.Equal(t, "199|clean edit|1199", patients[179])
			require.Contains(t, clinic.ListRows("visits"), "1000|1|new child")
			require.Equal(t, "collected", describeTombstone(t, clinic, "patients", 1))
			require.Equal(t, "secret name 1|1", describeTombstone(t, laptop, "patients", 1), "the laptop keeps the values that it had")

			result, err := laptop.CollectGarbage(context.Background(), day)
			require.NoError(t, err)
			require.Zero(t, result, "the markers have just arrived")
		})
	}
}

func TestGroupsThatBothCollectedConverge(t *testing.T) {
	north := newWard(t, "north", 20)
	south, archive := newReplica(t, "south", north), newReplica(t, "archive", north)
	north.ChangeSchema("CREATE INDEX by_name ON patients (name)")
	for index, node := range []*storetest.Node{north, south} {
		deletePatients(node, 3*index, 3*index+5)
		node.Write(func(w *storetest.Writer) {
			w.Update("patients", 10, "name", fmt.Sprint("side ", index))
			w.Insert("patients", 100+index, "duplicate number", 100)
			w.Insert("visits", 100+index, 7-7*index, "for a patient that the other side deleted")
		})
		archive.Pull(node)
		node.CollectAll()
	}
	require.True(t, north.NeedsStateSync(south.GetCoverage()) && south.NeedsStateSync(north.GetCoverage()))

	// Both snapshots are exported before either is joined, as on one connection.
	toSouth, toNorth := north.ExportSnapshot(south.GetCoverage()), south.ExportSnapshot(north.GetCoverage())
	require.NoError(t, joinChunks(south, toSouth))
	require.NoError(t, joinChunks(north, toNorth))
	storetest.RequireConverged(archive, north, south)
	require.Equal(t, []string{
		"foreign_key visits 100", "foreign_key visits 101", "unique patients 100", "unique patients 101", "update patients 10",
	}, south.DescribeConflicts())
}

func joinChunks(node *storetest.Node, chunks [][]byte) error {
	_, err := node.ApplySnapshot(context.Background(), node.StageSnapshot(chunks))
	return err
}

func TestRestoredAndClonedDisksGetTheirCommitsBackFromPrunedPeer(t *testing.T) {
	server := newWard(t, "server", 10)
	peer := newReplica(t, "peer", server)
	require.NoError(t, server.Backup(context.Background(), "backup"))
	deletePatients(server, 0, 2)
	storetest.Sync(server, peer)
	peer.CollectAll()

	var copies []*storetest.Node
	for index := range 2 {
		restored := storetest.OpenNode(t, fmt.Sprint("copy", index), server.CopyDisk(), func(options *store.Options) {
			options.Directory, options.Node = "backup", "server"
		})
		require.Len(t, restored.ListRows("patients"), 10)
		restored.Write(func(w *storetest.Writer) { w.Insert("patients", 100+index, "after the restore", nil) })
		restored.CatchUp(peer)
		copies = append(copies, restored)
	}
	storetest.Sync(append(copies, peer, server)...)
	require.Len(t, server.ListRows("patients"), 10-2+2)
}

func TestTransferResumesAfterPowerLossWhileTheSenderCollects(t *testing.T) {
	clinic := newWard(t, "clinic", 40, useSmallSteps)
	expected := clinic.GetDigest()
	exporter, err := clinic.NewSnapshotExporter(snapshot.Request{})
	require.NoError(t, err)
	defer exporter.Close()
	deletePatients(clinic, 0, 40)
	confirmAll(t, clinic)
	clinic.CollectAll()

	laptop := storetest.NewNode(t, "laptop")
	var sent [][]byte
	for progress := laptop.GetSnapshotProgress(exporter.GetID()); !progress.IsComplete; progress = laptop.GetSnapshotProgress(exporter.GetID()) {
		require.EqualValues(t, len(sent), progress.ChunkCount)
		_, err := laptop.ApplySnapshot(context.Background(), exporter.GetID())
		require.ErrorIs(t, err, snapshot.ErrInvalid)
		chunk, _, err := exporter.ReadChunk(context.Background(), progress.ChunkCount)
		require.NoError(t, err)
		sent = append(sent, chunk)
		earlier, _, err := exporter.ReadChunk(context.Background(), progress.ChunkCount/2)
		require.NoError(t, err)
		require.Equal(t, sent[progress.ChunkCount/2], earlier)
		laptop.StageSnapshot([][]byte{chunk, earlier})
		laptop.CutPower()
	}
	require.Greater(t, len(sent), 20)
	_, _, err = exporter.ReadChunk(context.Background(), uint64(len(sent)))
	require.ErrorContains(t, err, "it has only")
	require.NoError(t, joinChunks(laptop, sent[:1]))
	require.Equal(t, expected, laptop.GetDigest())
}

func TestValuesLargerThanChunksAreSplit(t *testing.T) {
	clinic, blob := storetest.NewNode(t, "clinic"), make([]byte, 2*snapshot.MaxChunkBytes)
	_, _ = rand.NewChaCha8([32]byte{}).Read(blob)
	clinic.ChangeSchema("CREATE TABLE scans (id INT PRIMARY KEY, image LONGBLOB)")
	clinic.Write(func(w *storetest.Writer) {
		w.Insert("scans", 1, []byte("small"))
		w.Insert("scans", 2, blob)
		w.Insert("scans", 3, nil)
	})
	chunks, laptop := clinic.ExportSnapshot(nil), storetest.NewNode(t, "laptop")
	for _, chunk := range chunks {
		require.LessOrEqual(t, len(chunk), snapshot.MaxChunkBytes)
	}
	require.NoError(t, joinChunks(laptop, chunks))
	storetest.RequireConverged(clinic, laptop)
}

func TestStagingRefusesBadChunksAndBoundsItsSnapshots(t *testing.T) {
	clinic, laptop := newWard(t, "clinic", 3), storetest.NewNode(t, "laptop")
	chunks := clinic.ExportSnapshot(nil)
	damaged := slices.Clone(chunks[0])
	damaged[len(damaged)/2] ^= 1
	for _, chunk := range [][]byte{nil, damaged, chunks[0][:len(chunks[0])-1], chunks[1], make([]byte, snapshot.MaxChunkBytes+1)} {
		_, err := laptop.StageSnapshotChunk(chunk)
		require.ErrorIs(t, err, snapshot.ErrInvalid)
	}
	require.Empty(t, laptop.ListStagedSnapshots())

	first := laptop.StageSnapshot(chunks[:1])
	for range 20 {
		laptop.StageSnapshot(clinic.ExportSnapshot(nil)[:1])
	}
	laptop.Restart()
	require.Len(t, laptop.ListStagedSnapshots(), 8)
	require.Zero(t, laptop.GetSnapshotProgress(first).ChunkCount)
}

func TestJoinRefusesSnapshotForAnotherBase(t *testing.T) {
	clinic := newWard(t, "clinic", 3)
	laptop := newReplica(t, "laptop", clinic)
	deletePatients(clinic, 0, 1)
	first, base := clinic.ExportSnapshot(laptop.GetCoverage()), clinic.GetCoverage()
	deletePatients(clinic, 1, 2)
	second := clinic.ExportSnapshot(base)

	before := laptop.GetDigest()
	require.ErrorAs(t, joinChunks(laptop, second), new(*store.MissingDependencyError))
	require.Equal(t, before, laptop.GetDigest())
	for _, chunks := range [][][]byte{first, second, first, second} {
		require.NoError(t, joinChunks(laptop, chunks))
	}
	storetest.RequireConverged(clinic, laptop)
}

func TestJoinDetectsDifferentHistoryUnderOneID(t *testing.T) {
	for _, extraCounts := range [][2]int{{0, 0}, {1, 0}, {0, 1}} {
		// Nodes of one name draw the same epochs, which real ones never do.
		twins := []*storetest.Node{newWard(t, "twin", 2), newWard(t, "twin", 3)}
		for index, twin := range twins {
			for range extraCounts[index] {
				deletePatients(twin, 0, 1)
			}
		}
		laptop := newReplica(t, "laptop", twins[0])
		before := laptop.GetDigest()
		require.ErrorIs(t, joinChunks(laptop, twins[1].ExportSnapshot(laptop.GetCoverage())), commit.ErrHashMismatch)
		require.Equal(t, before, laptop.GetDigest())
		require.Empty(t, laptop.ListStagedSnapshots())
	}
}

// editChunks returns chunks after edit has changed their payloads, with valid numbers and checksums.
func editChunks(t testing.TB, chunks [][]byte, edit func(payloads [][]byte) [][]byte) (edited [][]byte) {
	var payloads [][]byte
	for _, encoded := range chunks {
		chunk, err := snapshot.DecodeChunk(slices.Clone(encoded))
		require.NoError(t, err)
		payloads = append(payloads, chunk.Payload)
	}
	payloads = edit(payloads)
	for index, payload := range payloads {
		chunk := snapshot.Chunk{Index: uint64(index), EndsFrame: true, IsLast: index == len(payloads)-1, Payload: payload}
		edited = append(edited, chunk.Encode())
	}
	return edited
}

func TestJoinRefusesInconsistentSnapshots(t *testing.T) {
	clinic := newWard(t, "clinic", 10, useSmallSteps)
	chunks := clinic.ExportSnapshot(nil)
	editManifest := func(edit func(*snapshot.Manifest)) func([][]byte) [][]byte {
		return func(payloads [][]byte) [][]byte {
			manifest, err := snapshot.DecodeManifest(payloads[0])
			require.NoError(t, err)
			edit(manifest)
			return append([][]byte{manifest.Encode()}, payloads[1:]...)
		}
	}
	for name, edit := range map[string]func([][]byte) [][]byte{
		"no manifest":      func(payloads [][]byte) [][]byte { return payloads[1:] },
		"repeated rows":    func(payloads [][]byte) [][]byte { return slices.Insert(payloads, 1, payloads[1]) },
		"truncated frame":  func(payloads [][]byte) [][]byte { return slices.Replace(payloads, 1, 2, payloads[1][:20]) },
		"missing commits":  func(payloads [][]byte) [][]byte { return payloads[:len(payloads)-1] },
		"unknown table":    editManifest(func(m *snapshot.Manifest) { m.Schema = nil }),
		"malformed schema": editManifest(func(m *snapshot.Manifest) { m.Schema[0].Changes = []byte("{") }),
		"wrong chain hash": editManifest(func(m *snapshot.Manifest) { m.Epochs[0].Hash[0]++ }),
		"unknown head":     editManifest(func(m *snapshot.Manifest) { m.Heads = []causal.Dot{{Epoch: 1, Sequence: 1}} }),
		"clock overflow":   editManifest(func(m *snapshot.Manifest) { m.Clock = 1 << 63 }),
		"uncovered versions": editManifest(func(m *snapshot.Manifest) {
			m.Epochs[0].Last, m.Epochs[0].Pruned, m.Heads[0].Sequence = 1, 1, 1
		}),
	} {
		laptop := storetest.NewNode(t, "laptop")
		empty := laptop.GetDigest()
		require.ErrorIs(t, joinChunks(laptop, editChunks(t, chunks, edit)), snapshot.ErrInvalid, name)
		require.Equal(t, empty, laptop.GetDigest(), name)
	}
}

// FuzzApplySnapshot changes one frame of a valid snapshot. The join must refuse it or leave a consistent store.
func FuzzApplySnapshot(f *testing.F) {
	clinic := storetest.NewNode(f, "clinic")
	clinic.ChangeSchema(wardSchema)
	clinic.Write(func(w *storetest.Writer) {
		for id := range 3 {
			w.Insert("patients", id, "name", id)
			w.Insert("visits", id, id, "note")
			w.Insert("orders", fmt.Sprint("rx", id), id, 1)
		}
	})
	deletePatients(clinic, 0, 1)
	chunks := clinic.ExportSnapshot(nil)
	for index := range chunks {
		f.Add(uint8(index), uint16(0), []byte{})
		f.Add(uint8(index), uint16(40), []byte{0xff})
	}
	f.Fuzz(func(t *testing.T, frameIndex uint8, offset uint16, replacement []byte) {
		laptop := storetest.NewNode(t, "laptop")
		err := joinChunks(laptop, editChunks(t, chunks, func(payloads [][]byte) [][]byte {
			payload := payloads[int(frameIndex)%len(payloads)]
			copy(payload[int(offset)%len(payload):], replacement)
			return payloads
		}))
		if err != nil {
			require.True(t, errors.Is(err, snapshot.ErrInvalid) || errors.Is(err, commit.ErrHashMismatch), err)
			require.Empty(t, laptop.GetCoverage())
		}
		laptop.GetDigest()
	})
}

func TestFirstCopyPreparedDuringTheTransfer(t *testing.T) {
	clinic := newWard(t, "clinic", 50, useSmallSteps)
	chunks, otherChunks := clinic.ExportSnapshot(nil), clinic.ExportSnapshot(nil)
	for name, interrupt := range map[string]func(laptop *storetest.Node){
		"no interruption":  func(*storetest.Node) {},
		"restart":          (*storetest.Node).Restart,
		"discard":          func(laptop *storetest.Node) { require.NoError(t, laptop.DiscardSnapshot(laptop.StageSnapshot(chunks))) },
		"another transfer": func(laptop *storetest.Node) { laptop.StageSnapshot(otherChunks[:3]) },
		"another join":     func(laptop *storetest.Node) { require.NoError(t, joinChunks(laptop, otherChunks)) },
		"local commit":     func(laptop *storetest.Node) { laptop.ChangeSchema("CREATE TABLE notes (id INT PRIMARY KEY)") },
	} {
		for _, stagedCount := range []int{len(chunks) / 2, len(chunks)} {
			laptop := storetest.NewNode(t, "laptop", func(options *store.Options) { options.DisableBackgroundWork = false })
			laptop.StageSnapshot(chunks[:stagedCount])
			interrupt(laptop)
			require.NoError(t, joinChunks(laptop, chunks), name)
			reference := storetest.NewNode(t, "reference")
			reference.Pull(clinic)
			reference.Pull(laptop)
			storetest.RequireConverged(reference, laptop)
			stagedFiles, err := laptop.Disk.List("store/staging")
			require.NoError(t, err)
			require.Empty(t, stagedFiles, name)
		}
	}
}
