package damage

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestMayReplaceIsFalseOnlyForAProvenLaterEntry(t *testing.T) {
	for name, testCase := range map[string]struct {
		sequences *sequenceRange
		entry     Entry
		expected  bool
	}{
		"later entry":                  {&sequenceRange{10, 20}, Entry{SequenceNumber: 21, FileName: "000004.log"}, false},
		"entry within the range":       {&sequenceRange{10, 20}, Entry{SequenceNumber: 20, FileName: "000009.log"}, true},
		"ingested entry":               {&sequenceRange{10, 20}, Entry{FileName: "000009.sst"}, true},
		"table without a manifest":     {nil, Entry{SequenceNumber: 21, FileName: "000009.log"}, true},
		"reset numbers, obsolete file": {&sequenceRange{}, Entry{SequenceNumber: 21, FileName: "000004.log"}, true},
		"reset numbers, later file":    {&sequenceRange{}, Entry{SequenceNumber: 21, FileName: "000009.sst"}, false},
	} {
		var position EntryPosition
		position.Add(testCase.entry)
		require.Equal(t, testCase.expected, UnreadableKeys{{fileNumber: 7, sequences: testCase.sequences}}.MayReplace([]byte("key"), position), name)
	}
}
