package merge

import (
	"testing"

	"github.com/stretchr/testify/require"

	"meshdb/internal/model/causal"
	"meshdb/internal/model/commit"
)

// An insert of format 2 repeats a pending version in its own generation, which is later than that of the moved row.
func TestPendingRepeatOfWriteSuppressesNoRow(t *testing.T) {
	move := Version{Priority: commit.Direct, Value: joinPresence(moveRecord(nil).addMove(0, []byte{2}), true, nil)}
	repeat := Version{
		Priority: commit.Pending, Value: joinPresence(nil, false, nil),
		Annotation: commit.Annotation{Generation: 1, Origin: causal.Dot{Epoch: 1}},
	}
	repeat.Kind = commit.KindWrite
	require.False(t, repeat.removesMovedRow(&move))
	repeat.Kind = commit.KindRevert
	require.True(t, repeat.removesMovedRow(&move), "a revert repeats an effective replacement")
}

func TestDeletionSuppressesRowThatFormat2Moved(t *testing.T) {
	buildPresence := func(sequence uint64, generation uint32, destination string, isDeleted bool) Version {
		var record moveRecord
		if destination != "" {
			record = record.addMove(0, []byte(destination))
		}
		return Version{
			Stamp: Stamp{Dot: causal.Dot{Epoch: 1, Sequence: sequence}, Kind: commit.KindWrite}, Priority: commit.Direct,
			Value: joinPresence(record, isDeleted, nil), Annotation: commit.Annotation{Generation: generation},
		}
	}
	move, arrival := buildPresence(1, 0, "b", true), buildPresence(1, 0, "", false)
	for name, test := range map[string]struct {
		rows         map[string][]Version
		expectedKeys []string
	}{
		"insert under the old key": {map[string][]Version{"a": {buildPresence(2, 1, "b", false)}, "b": {arrival}}, []string{"b"}},
		"second key update":        {map[string][]Version{"a": {move}, "b": {buildPresence(2, 0, "c", true)}, "c": {buildPresence(2, 3, "", false)}}, []string{"c"}},
		"replaced after the move":  {map[string][]Version{"a": {move}, "b": {buildPresence(2, 1, "", false)}}, nil},
		"replaced after two moves": {map[string][]Version{"a": {move}, "b": {buildPresence(2, 0, "c", true)}, "c": {buildPresence(3, 1, "", false)}}, nil},
		"shared new key":           {map[string][]Version{"a": {move}, "b": {arrival, buildPresence(8, 0, "", false)}}, nil},
	} {
		t.Run(name, func(t *testing.T) {
			source := Row{Versions: append(test.rows["a"], buildPresence(9, 0, "", true))}
			keys, _, err := source.FindSuppressedKeys([]byte("a"), func(key []byte) (*Row, error) { return &Row{Versions: test.rows[string(key)]}, nil })
			require.NoError(t, err)
			require.Equal(t, test.expectedKeys, keys)
		})
	}
}
