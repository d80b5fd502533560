package snapshot

import (
	"encoding/binary"
	"testing"

	"github.com/stretchr/testify/require"

	"meshdb/internal/model/causal"
	"meshdb/internal/model/commit"
	"meshdb/internal/model/merge"
	"meshdb/internal/model/value"
)

func TestEncoderEndsABlockAtEachLimitOfTheDecoder(t *testing.T) {
	for name, shape := range map[string]struct {
		columnCount, expectedRowCount int
		cell                          value.Value
	}{
		"rows":     {1, MaxBlockRowCount, value.Null},
		"versions": {4096, maxBlockVersionCount / 4096, value.Null},
		"values":   {1, 15, value.FromBytes(make([]byte, maxDecodedBlockBytes/16))},
	} {
		var delta merge.RowDelta
		for column := range shape.columnCount {
			stamp := merge.Stamp{Dot: causal.Dot{Epoch: 1, Sequence: 1}}
			delta.Versions = append(delta.Versions, merge.Version{Stamp: stamp, Column: commit.ColumnID(column), Value: shape.cell})
		}
		var encoder RowEncoder
		rowCount := 0
		for encoder.Add(binary.BigEndian.AppendUint32(nil, uint32(rowCount)), &delta) {
			rowCount++
		}
		require.Equal(t, shape.expectedRowCount, rowCount, name)
		frame, err := DecodeFrame((&Frame{Blocks: []RowBlock{encoder.Finish(7)}}).Encode())
		require.NoError(t, err, name)
		require.NoError(t, frame.Blocks[0].Decode(func([]byte, *merge.RowDelta) error { rowCount--; return nil }), name)
		require.Zero(t, rowCount, name)
	}
}

func TestManifestHoldsALongSchemaHistory(t *testing.T) {
	manifest := &Manifest{Schema: []SchemaRecord{{Dot: causal.Dot{Epoch: 1, Sequence: 1}, Changes: make([]byte, 129<<20)}}}
	decoded, err := DecodeManifest(manifest.Encode())
	require.NoError(t, err)
	require.Len(t, decoded.Schema[0].Changes, 129<<20)
}
