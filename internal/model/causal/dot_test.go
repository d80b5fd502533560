package causal

import (
	"encoding/json"
	"math"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"meshdb/internal/base/wire"
)

var sortedDots = []Dot{{1, 1}, {1, MaxSequence}, {0x9f3c0a17be52d4c8, 41}, {math.MaxUint64, 1}}

func TestDotsCompareByEpochThenSequence(t *testing.T) {
	dots := slices.Clone(sortedDots)
	slices.Reverse(dots)
	slices.SortFunc(dots, Dot.Compare)
	require.Equal(t, sortedDots, dots)
}

func TestDotsRoundTripAsText(t *testing.T) {
	require.Equal(t, "9f3c0a17be52d4c8-41", sortedDots[2].String())
	encoded, err := json.Marshal(sortedDots)
	require.NoError(t, err)
	var decoded []Dot
	require.NoError(t, json.Unmarshal(encoded, &decoded))
	require.Equal(t, sortedDots, decoded)
}

func TestParseDotRefusesOtherText(t *testing.T) {
	for _, text := range []string{"", "9f", "9f-", "-1", "xy-1", "9f--1", "9f-1-2", "9f-72057594037927936", "10000000000000000-1"} {
		_, err := ParseDot(text)
		require.ErrorContains(t, err, "is not a commit ID", text)
	}
}

func TestDotsRoundTripAsBytes(t *testing.T) {
	encoded := AppendDots(nil, sortedDots)
	reader := wire.NewReader(encoded)
	require.Equal(t, sortedDots, ReadDots(&reader))
	require.NoError(t, reader.Finish())
	for length := range len(encoded) {
		reader := wire.NewReader(encoded[:length])
		ReadDots(&reader)
		require.ErrorIs(t, reader.Err(), wire.ErrMalformed, "length %d", length)
	}
}

func TestClockAdvancesWhateverTheWallTime(t *testing.T) {
	const millisecond = 1 << ClockCounterBits
	clock := Clock(5 * millisecond)
	require.Equal(t, Clock(6*millisecond), clock.Advance(time.UnixMilli(6)))
	for _, unixMillis := range []int64{5, 4, -1} {
		require.Equal(t, clock+1, clock.Advance(time.UnixMilli(unixMillis)))
	}
	require.Equal(t, clock, (clock - 1).Advance(time.UnixMilli(4)), "the counter carries into the milliseconds")
}
