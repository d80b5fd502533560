package merge

import (
	"encoding/hex"
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"meshdb/internal/model/causal"
	"meshdb/internal/model/commit"
	"meshdb/internal/model/value"
)

func TestRowEncodingIsStable(t *testing.T) {
	inserted := Stamp{causal.Dot{Epoch: 0xaa, Sequence: 1}, 5, commit.KindWrite}
	updated := Stamp{causal.Dot{Epoch: 0xbb, Sequence: 2}, 6, commit.KindWrite}
	var row Record
	row.Apply(&commit.Operation{Writes: []commit.Write{
		{Column: commit.PresenceColumn, Priority: commit.Direct, Value: presenceLive},
		{Column: 2, Priority: commit.Direct, Value: value.FromInteger(1)},
		{Column: 3, Priority: commit.Direct, Value: value.Null},
	}}, inserted)
	row.Apply(&commit.Operation{
		Supersedes: []commit.Reference{{Column: 2, ID: commit.VersionID{Dot: inserted.Dot}}},
		Writes:     []commit.Write{{Column: 2, Priority: commit.Derived, Value: value.FromInteger(2)}},
	}, updated)

	const insertedStamp, updatedStamp = "00000000000000aa" + "08" + "05", "00000000000000bb" + "10" + "06"
	const expected = "09" + "03" + // shown, with history; three versions
		"00" + "72" + insertedStamp + "0100" +
		"02" + "71" + updatedStamp + "0104" +
		"03" + "02" + "00" + // stamp index 0
		updatedStamp + "01" + "02" + "72" + insertedStamp + "0102"
	require.Equal(t, expected, hex.EncodeToString(row.Append(nil)))
}

// listExampleRows returns the row of each of concurrentWriteCases, and one with more stamps than have an index.
func listExampleRows(t testing.TB) (rows []*Record) {
	for _, test := range concurrentWriteCases {
		clinic, laptop := newReplicas(t)
		clinic.writeAll(test.clinic)
		laptop.writeAll(test.laptop)
		clinic.pull(laptop)
		rows = append(rows, &clinic.row)
	}
	clinic, base := newReplicas(t)
	for index := range 2 * inlineStampIndex {
		writer := base.clone(causal.Epoch(10 + index))
		writer.write(fmt.Sprint("dose=", index))
		clinic.pull(writer)
	}
	require.Len(t, clinic.row.GetRegister(clinic.table.GetColumn("dose").ID), 2*inlineStampIndex)
	return append(rows, &clinic.row)
}

func TestTruncatedRowIsRefused(t *testing.T) {
	for _, row := range listExampleRows(t) {
		encoded := row.Append(nil)
		for length := 1; length < len(encoded)-row.History.GetSize(); length++ {
			require.Error(t, new(Record).Decode(encoded[:length]), "%x", encoded[:length])
		}
		history := row.History.Append(nil)
		_, err := DecodeHistory(nil, history[:len(history)-1])
		require.Error(t, err)
	}
}

func FuzzDecodeRow(f *testing.F) {
	for _, row := range listExampleRows(f) {
		f.Add(row.Append(nil))
	}
	f.Fuzz(func(t *testing.T, input []byte) {
		var row, decoded Record
		if row.Decode(input) != nil {
			return
		}
		encoded := row.Append(nil)
		require.NoError(t, decoded.Decode(encoded))
		require.Equal(t, row.Versions, decoded.Versions)
		require.Equal(t, encoded, decoded.Append(nil))
		require.Equal(t, row.SelectLastRow().IsVisible(), IsShownEncoding(encoded))
	})
}

func FuzzDecodeHistory(f *testing.F) {
	for _, row := range listExampleRows(f) {
		f.Add(row.History.Append(nil))
	}
	f.Fuzz(func(t *testing.T, input []byte) {
		records, err := DecodeHistory(nil, input)
		if err != nil {
			return
		}
		var history History
		for _, record := range records {
			history.Add(record)
		}
		decoded, err := DecodeHistory(nil, history.Append(nil))
		require.NoError(t, err)
		require.Equal(t, records, decoded)
	})
}
