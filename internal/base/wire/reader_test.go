package wire

import (
	"bytes"
	"encoding/binary"
	"math"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestReaderReadsEachPrimitive(t *testing.T) {
	data := binary.BigEndian.AppendUint64([]byte{200}, math.MaxUint64-1)
	unsignedNumbers, signedNumbers := []uint64{0, 127, 128, math.MaxUint64}, []int64{0, -1, 64, math.MinInt64, math.MaxInt64}
	for _, number := range unsignedNumbers {
		data = binary.AppendUvarint(data, number)
	}
	for _, number := range signedNumbers {
		data = binary.AppendVarint(data, number)
	}
	data = AppendBytes(AppendBytes(AppendBytes(data, []byte{0, 1}), "text"), "")

	reader := NewReader(data)
	require.EqualValues(t, 200, reader.ReadUint8())
	require.Equal(t, uint64(math.MaxUint64-1), reader.ReadUint64())
	for _, expected := range unsignedNumbers {
		require.Equal(t, expected, reader.ReadUvarint())
	}
	for _, expected := range signedNumbers {
		require.Equal(t, expected, reader.ReadVarint())
	}
	require.Equal(t, []byte{0, 1}, reader.ReadBytes())
	require.Equal(t, "text", reader.ReadString())
	require.NoError(t, reader.Err())
	require.ErrorIs(t, reader.Finish(), ErrMalformed, "one byte remains")
	require.Empty(t, reader.ReadBytes())
	require.NoError(t, reader.Finish())
}

func TestMalformedInputFailsEveryLaterRead(t *testing.T) {
	for name, testCase := range map[string]struct {
		data []byte
		read func(*Reader)
	}{
		"missing byte":       {nil, func(r *Reader) { r.ReadUint8() }},
		"short uint64":       {make([]byte, 7), func(r *Reader) { r.ReadUint64() }},
		"truncated varint":   {[]byte{0x80}, func(r *Reader) { r.ReadUvarint() }},
		"overflowing varint": {append(bytes.Repeat([]byte{0xff}, 9), 2, 1), func(r *Reader) { r.ReadUvarint() }},
		"count above input":  {[]byte{3, 1, 1}, func(r *Reader) { r.ReadCount() }},
		"largest length":     {binary.AppendUvarint(nil, math.MaxUint64), func(r *Reader) { r.ReadBytes() }},
		"negative length":    {[]byte{1}, func(r *Reader) { r.ReadFixed(-1) }},
	} {
		t.Run(name, func(t *testing.T) {
			reader := NewReader(testCase.data)
			testCase.read(&reader)
			require.ErrorIs(t, reader.Err(), ErrMalformed)
			require.Zero(t, reader.ReadUint8())
			require.Empty(t, reader.Remaining())
			require.ErrorIs(t, reader.Finish(), ErrMalformed)
		})
	}
}

func TestAppendingToResultLeavesInputIntact(t *testing.T) {
	reader := NewReader([]byte{1, 2, 3})
	require.Equal(t, []byte{1, 9}, append(reader.ReadFixed(1), 9))
	require.Equal(t, []byte{2, 3}, reader.Remaining())
}
