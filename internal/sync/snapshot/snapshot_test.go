package snapshot

import (
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"meshdb/internal/model/causal"
	"meshdb/internal/model/commit"
	"meshdb/internal/model/merge"
	"meshdb/internal/model/value"
)

func generateStamp(random *rand.Rand) merge.Stamp {
	return merge.Stamp{
		Dot: causal.Dot{
			Epoch: causal.Epoch(1+random.Uint64N(3)) * 0x5555555555555555, Sequence: 1 + random.Uint64N(causal.MaxSequence)>>random.IntN(60),
		},
		Clock: causal.Clock(random.Uint64N(2) * random.Uint64N(1<<62)),
		Kind:  commit.Kind(random.IntN(int(commit.KindCount))),
	}
}

// generateVersions returns versions ordered by column, of which the first has a value.
func generateVersions(random *rand.Rand) (versions []merge.Version) {
	version := merge.Version{Stamp: generateStamp(random)}
	for index := range 1 + random.IntN(4)*random.IntN(12) {
		if random.IntN(2) == 0 {
			version.Stamp = generateStamp(random)
		}
		version.Column += commit.ColumnID(random.IntN(3))
		version.Ordinal, version.Priority = random.Uint32N(2)*random.Uint32(), commit.Priority(random.IntN(3))
		values := []value.Value{value.Null, value.FromInteger(random.Int64N(100)), value.FromText(fmt.Sprint("text ", random.IntN(9))), nil}
		version.Value = values[random.IntN(3+min(index, 1))]
		versions = append(versions, version)
	}
	return versions
}

// generateFrame returns an encoded frame of one block, and a description of each of its rows.
func generateFrame(encoder *RowEncoder, rowCount int) (encoded []byte, rows []string) {
	random := rand.New(rand.NewPCG(uint64(rowCount), 0))
	for index := range rowCount {
		delta := merge.RowDelta{Versions: generateVersions(random)}
		for range random.IntN(3) {
			delta.History = append(delta.History, merge.Supersession{By: generateStamp(random), Versions: generateVersions(random)})
		}
		key := binary.BigEndian.AppendUint32(nil, uint32(index))
		encoder.Add(key, &delta)
		rows = append(rows, describeRow(key, &delta))
	}
	return (&Frame{Blocks: []RowBlock{encoder.Finish(7)}}).Encode(), rows
}

func describeRow(key []byte, delta *merge.RowDelta) string {
	return fmt.Sprintf("%x %v %v", key, delta.Versions, delta.History)
}

func decodeRows(encoded []byte) (rows []string, err error) {
	frame, err := DecodeFrame(encoded)
	for index := 0; index < len(frame.Blocks) && err == nil; index++ {
		err = frame.Blocks[index].Decode(func(key []byte, delta *merge.RowDelta) error {
			rows = append(rows, describeRow(key, delta))
			return nil
		})
	}
	return rows, err
}

func TestRowBlocksRoundTrip(t *testing.T) {
	var encoder RowEncoder
	for _, rowCount := range []int{1, 2000, 2, 60} {
		encoded, expected := generateFrame(&encoder, rowCount)
		actual, err := decodeRows(encoded)
		require.NoError(t, err)
		require.Equal(t, expected, actual)
	}
}

func TestRowBlockRefusesKeysOutOfOrder(t *testing.T) {
	var encoder RowEncoder
	for _, key := range []string{"a", "c", "b", "d"} {
		encoder.Add([]byte(key), &merge.RowDelta{Versions: []merge.Version{{Value: value.Null}}})
	}
	_, err := decodeRows((&Frame{Blocks: []RowBlock{encoder.Finish(7)}}).Encode())
	require.ErrorIs(t, err, ErrInvalidBlock)
}

func TestFramesSplitIntoBoundedChunks(t *testing.T) {
	for _, length := range []int{0, 1, maxPayloadBytes - 1, maxPayloadBytes, 3*maxPayloadBytes - 1} {
		frame, joined := slices.Repeat([]byte{1, 2, 3}, length)[:length], []byte{}
		chunks := SplitFrame(ID{1}, 1<<63, frame, true)
		for index, chunk := range chunks {
			decoded, err := DecodeChunk(chunk.Encode())
			require.NoError(t, err)
			require.Equal(t, index == len(chunks)-1, decoded.EndsFrame && decoded.IsLast)
			require.Equal(t, 1<<63+uint64(index), decoded.Index)
			joined = append(joined, decoded.Payload...)
		}
		require.True(t, slices.Equal(frame, joined))
	}
}

func TestChunkOfAnotherVersionIsRefused(t *testing.T) {
	encoded := (&Chunk{}).Encode()
	encoded[0]++
	_, err := DecodeChunk(encoded)
	require.ErrorContains(t, err, "format version 5")
}

var exampleManifest = &Manifest{
	Clock: 99, Heads: []causal.Dot{{Epoch: 5, Sequence: 9}},
	Epochs: []Epoch{
		{causal.EpochRecord{Epoch: 4, Node: "clinic", Last: 3, Hash: causal.Hash{1}, Pruned: 3}, 1},
		{causal.EpochRecord{Epoch: 5, Node: "clinic", Continues: causal.Dot{Epoch: 4, Sequence: 3}, Last: 9, Hash: causal.Hash{2}}, 0},
	},
	Schema:   []SchemaRecord{{causal.Dot{Epoch: 4, Sequence: 2}, 50, []byte("changes")}},
	Settings: []Setting{{causal.Dot{Epoch: 5, Sequence: 1}, 60, commit.Setting{Key: "member", Value: []byte("laptop")}}},
}

func TestManifestRoundTrips(t *testing.T) {
	decoded, err := DecodeManifest(exampleManifest.Encode())
	require.NoError(t, err)
	require.Equal(t, exampleManifest, decoded)
}

// FuzzDecoders requires that no input panics, and that whatever decodes also encodes to the same content.
func FuzzDecoders(f *testing.F) {
	for _, rowCount := range []int{1, 3, 60} {
		encoded, _ := generateFrame(new(RowEncoder), rowCount)
		f.Add(encoded)
	}
	f.Add(exampleManifest.Encode())
	f.Add((&Chunk{EndsFrame: true, Payload: []byte("payload")}).Encode())
	f.Fuzz(func(t *testing.T, input []byte) {
		if chunk, err := DecodeChunk(input); err == nil {
			decoded, err := DecodeChunk(chunk.Encode())
			require.NoError(t, err)
			require.Equal(t, chunk, decoded)
		}
		if manifest, err := DecodeManifest(input); err == nil {
			decoded, err := DecodeManifest(manifest.Encode())
			require.NoError(t, err)
			require.Equal(t, manifest, decoded)
		}
		if rows, err := decodeRows(input); err == nil {
			frame, _ := DecodeFrame(input)
			decoded, err := decodeRows(frame.Encode())
			require.NoError(t, err)
			require.Equal(t, rows, decoded)
		}
	})
}
