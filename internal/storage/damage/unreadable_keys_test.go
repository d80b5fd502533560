package damage

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestMayReplaceIsFalseOnlyForAProvenLaterEntry(t *testing.T) {
	const damagedNumber = 7
	newRange := func(smallest, largest uint64) tableRange { return tableRange{smallest: smallest, largest: largest} }
	newBounds := func(firstKey, lastKey string) tableRange {
		return tableRange{10, 20, []byte(firstKey), []byte(lastKey)}
	}
	type tables = map[uint64]tableRange
	for name, testCase := range map[string]struct {
		tables   tables
		entry    Entry
		expected bool
	}{
		"later entry":                  {tables{damagedNumber: newRange(10, 20)}, Entry{SequenceNumber: 21, FileName: "000004.log"}, false},
		"entry within the range":       {tables{damagedNumber: newRange(10, 20)}, Entry{SequenceNumber: 20, FileName: "000009.log"}, true},
		"ingested entry":               {tables{damagedNumber: newRange(10, 20)}, Entry{FileName: "000009.sst"}, true},
		"table without a manifest":     {nil, Entry{SequenceNumber: 21, FileName: "000009.log"}, true},
		"reset numbers, obsolete file": {tables{damagedNumber: {}}, Entry{SequenceNumber: 21, FileName: "000004.log"}, true},
		"reset numbers, later file":    {tables{damagedNumber: {}}, Entry{SequenceNumber: 21, FileName: "000009.sst"}, false},
		"later ingestion":              {tables{damagedNumber: newRange(10, 20), 9: newRange(21, 21)}, Entry{FileName: "000009.sst"}, false},
		"earlier ingestion":            {tables{damagedNumber: newRange(10, 20), 9: newRange(15, 15)}, Entry{FileName: "000009.sst"}, true},
		"obsolete ingestion":           {tables{damagedNumber: {}, 4: newRange(21, 21)}, Entry{FileName: "000004.sst"}, true},
		"compacted entry":              {tables{damagedNumber: newRange(10, 20), 9: newRange(0, 30)}, Entry{FileName: "000009.sst"}, true},
		"key above the table":          {tables{damagedNumber: newBounds("a", "b")}, Entry{FileName: "000009.sst"}, false},
		"key below the table":          {tables{damagedNumber: newBounds("x", "y")}, Entry{FileName: "000009.sst"}, false},
		"key at the table's bounds":    {tables{damagedNumber: newBounds("key", "key")}, Entry{FileName: "000009.sst"}, true},
	} {
		var position EntryPosition
		position.Add(testCase.entry)
		require.Equal(t, testCase.expected, UnreadableKeys{{fileNumber: damagedNumber, tables: testCase.tables}}.MayReplace([]byte("key"), position), name)
	}
}
