package legacymove

import (
	"strconv"
	"testing"

	"github.com/stretchr/testify/require"

	"meshdb/internal/model/causal"
	"meshdb/internal/model/commit"
)

// buildVersion returns a version that SQL wrote, whose key's first row has moved to destination unless that is empty.
func buildVersion(sequence uint64, generation uint32, destination string, isDeletion bool) Version {
	version := Version{Dot: causal.Dot{Epoch: 1, Sequence: sequence}, Kind: commit.KindWrite, Priority: commit.Direct, Generation: generation, IsDeletion: isDeletion}
	if destination != "" {
		version.Record = encodeRecord(0, []byte(destination))
	}
	return version
}

func buildRecord(presence Presence) StoredRecord {
	if len(presence) == 0 || presence.isDeleted() {
		return StoredRecord{Presence: presence}
	}
	return StoredRecord{presence, []Presence{presence}}
}

// An insert of format 2 repeats a pending version in its own generation, which is later than that of the moved row.
func TestPendingRepeatOfWriteSuppressesNoRow(t *testing.T) {
	move := buildVersion(1, 0, "b", true)
	repeat := Version{Kind: commit.KindWrite, Priority: commit.Pending, Generation: 1, Origin: causal.Dot{Epoch: 1}}
	require.False(t, repeat.removesMovedRow(&move))
	repeat.Kind = commit.KindRevert
	require.True(t, repeat.removesMovedRow(&move), "a revert repeats an effective replacement")
}

func TestDeletionSuppressesRowThatFormat2Moved(t *testing.T) {
	move, arrival := buildVersion(1, 0, "b", true), buildVersion(1, 0, "", false)
	for name, test := range map[string]struct {
		records      map[string]Presence
		expectedRows []Arrival
	}{
		"insert under the old key": {map[string]Presence{"a": {buildVersion(2, 1, "b", false)}, "b": {arrival}}, []Arrival{{"b", 0}}},
		"second key update":        {map[string]Presence{"a": {move}, "b": {buildVersion(2, 0, "c", true)}, "c": {buildVersion(2, 3, "", false)}}, []Arrival{{"c", 3}}},
		"replaced after the move":  {map[string]Presence{"a": {move}, "b": {buildVersion(2, 1, "", false)}}, nil},
		"replaced after two moves": {map[string]Presence{"a": {move}, "b": {buildVersion(2, 0, "c", true)}, "c": {buildVersion(3, 1, "", false)}}, nil},
		"shared new key":           {map[string]Presence{"a": {move}, "b": {arrival, buildVersion(8, 0, "", false)}}, nil},
	} {
		t.Run(name, func(t *testing.T) {
			source := append(test.records["a"], buildVersion(9, 0, "", true))
			rows, _, err := source.FindSuppressedRows([]byte("a"), func(key []byte) (StoredRecord, error) { return buildRecord(test.records[string(key)]), nil })
			require.NoError(t, err)
			require.Equal(t, test.expectedRows, rows)
		})
	}
}

func TestSearchFollowsOnlyTheMovesOfItsRow(t *testing.T) {
	const chainLength = 1000
	name := commit.GetDefaultIdentity([]byte("0"), 0)
	for _, test := range []struct {
		name string
		// departure is the mark of each move but the first, or zero.
		departure    uint32
		expectedRows []Arrival
		maxReadCount int
	}{
		{"first moves of other rows", 0, nil, maxUnattributedMoves + 1},
		{"later moves of other rows", name + 1, nil, maxUnattributedMoves + 1},
		{"moves of the row", name, []Arrival{{strconv.Itoa(chainLength), 0}}, chainLength},
	} {
		t.Run(test.name, func(t *testing.T) {
			readCount := 0
			buildMove := func(index int) Version {
				version := buildVersion(1, 0, strconv.Itoa(index+1), true)
				if index == chainLength {
					version.Record, version.IsDeletion, version.Marks = nil, false, toMarks(SourceSubject, name)
				} else if index > 0 && test.departure != 0 {
					version.Marks = toMarks(DepartureSubject, test.departure)
				}
				return version
			}
			rows, err := new(buildMove(0)).findArrivals([]byte("0"), func(key []byte) (StoredRecord, error) {
				readCount++
				index, err := strconv.Atoi(string(key))
				return buildRecord(Presence{buildMove(index)}), err
			})
			require.NoError(t, err)
			require.Equal(t, test.expectedRows, rows)
			require.LessOrEqual(t, readCount, test.maxReadCount)
		})
	}
}

func TestInsertUnderDestinationChangesNoResult(t *testing.T) {
	source := Presence{buildVersion(1, 0, "b", true), buildVersion(9, 0, "", true)}
	removal, insert := buildVersion(2, 0, "", true), buildVersion(3, 1, "", false)
	removal.Marks, insert.IsExact = toMarks(removalSubject, commit.GetDefaultIdentity([]byte("a"), 0)), true
	for name, test := range map[string]struct {
		version      Version
		expectedRows []Arrival
	}{
		"removed arrival":     {removal, nil},
		"arrival of format 2": {buildVersion(1, 0, "", false), []Arrival{{"b", 0}}},
	} {
		t.Run(name, func(t *testing.T) {
			record := StoredRecord{Presence{insert, test.version}, append(buildRecord(Presence{test.version}).LiveRows, Presence{insert})}
			rows, untraced, err := source.FindSuppressedRows([]byte("a"), func([]byte) (StoredRecord, error) { return record, nil })
			require.NoError(t, err)
			require.Equal(t, test.expectedRows, rows)
			require.Empty(t, untraced)
		})
	}
}
