package merge

import (
	"slices"
	"strconv"
	"testing"

	"meshdb/internal/model/commit"
)

func TestFindMovedKeysFollowsOnlyTheMovesOfItsRow(t *testing.T) {
	const chainLength = 1000
	identity := GetDefaultIdentity([]byte("0"), 0)
	for _, test := range []struct {
		name string
		// departure is the mark of each move but the first, or zero.
		departure    uint32
		expectedKeys []string
		maxReadCount int
	}{
		{"first moves of other rows", 0, nil, maxUnattributedMoves + 1},
		{"later moves of other rows", identity + 1, nil, maxUnattributedMoves + 1},
		{"moves of the row", identity, []string{strconv.Itoa(chainLength)}, chainLength},
	} {
		t.Run(test.name, func(t *testing.T) {
			readCount := 0
			buildRow := func(index int) *Row {
				presence := Version{Priority: commit.Direct, Value: joinPresence(moveRecord(nil).addMove(0, []byte(strconv.Itoa(index+1))), true, nil)}
				if index == chainLength {
					presence.Value, presence.Marks = joinPresence(nil, false, nil), commit.NewMarks([]commit.Mark{{Subject: sourceSubject, Identity: identity}})
				} else if index > 0 && test.departure != 0 {
					presence.Marks = commit.NewMarks([]commit.Mark{{Subject: departureSubject, Identity: test.departure}})
				}
				return &Row{Versions: []Version{presence}}
			}
			keys, err := buildRow(0).FindMovedKeys([]byte("0"), func(key []byte) (*Row, error) {
				readCount++
				index, err := strconv.Atoi(string(key))
				return buildRow(index), err
			})
			if err != nil || !slices.Equal(keys, test.expectedKeys) || readCount > test.maxReadCount {
				t.Errorf("got %q, %v after %d reads; expected %q after at most %d", keys, err, readCount, test.expectedKeys, test.maxReadCount)
			}
		})
	}
}
