package entropy

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"math"
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"meshdb/internal/base/wire"
)

// requireIntegersRoundTrip deals numbers to seriesCount series, and returns the length of the stream.
func requireIntegersRoundTrip(t *testing.T, numbers []int64, seriesCount int) int {
	t.Helper()
	writer, series := NewWriter(), make([]Series, seriesCount)
	for index, number := range numbers {
		writer.WriteInteger(&series[index%seriesCount], number)
	}
	stream := writer.Finish(nil)
	input := wire.NewReader(stream)
	reader := NewReader(&input, len(numbers), 0)
	clear(series)
	for index, expected := range numbers {
		if actual := reader.ReadInteger(&series[index%seriesCount]); actual != expected {
			require.Equal(t, expected, actual, "number %d", index)
		}
	}
	require.NoError(t, reader.Finish())
	require.NoError(t, input.Finish())
	return len(stream)
}

func generateNumbers(count int, generateNumber func(index int64) int64) []int64 {
	numbers := make([]int64, count)
	for index := range numbers {
		numbers[index] = generateNumber(int64(index))
	}
	return numbers
}

func TestIntegersRoundTripNearTheirEntropy(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 0))
	for _, distribution := range []struct {
		name           string
		entropyBits    float64
		generateNumber func(index int64) int64
	}{
		{"constant", 0, func(int64) int64 { return math.MinInt64 }},
		{"uniform", math.Log2(180), func(int64) int64 { return 1000 + random.Int64N(180) }},
		{"full range", 64, func(int64) int64 { return int64(random.Uint64()) }},
		{"overflowing deltas", 0, func(index int64) int64 { return math.MaxInt64 - 100 + index }},
		{"multiples", 10, func(int64) int64 { return 900 * random.Int64N(1024) }},
		{"sequential", 0, func(index int64) int64 { return 1<<50 + index }},
		{"rare flag", 0.08, func(int64) int64 { return random.Int64N(100) / 99 }},
		{"log-uniform", 11.5, func(int64) int64 { return (1<<15 + random.Int64N(1<<15)) >> random.IntN(16) }},
	} {
		t.Run(distribution.name, func(t *testing.T) {
			const count = 20_000
			length := requireIntegersRoundTrip(t, generateNumbers(count, distribution.generateNumber), 1)
			require.Less(t, float64(length)*8/count, distribution.entropyBits+0.15)
			for count := range 300 {
				requireIntegersRoundTrip(t, generateNumbers(count, distribution.generateNumber), 1+count%3)
			}
		})
	}
}

// A token stream stores no count, so FSE must restore its exact length however skewed it is.
func TestSkewedTokensRoundTrip(t *testing.T) {
	random := rand.New(rand.NewPCG(2, 0))
	for range 3000 {
		rarity, span := 2+random.IntN(300), 2+random.Int64N(40)
		requireIntegersRoundTrip(t, generateNumbers(minPackedValueCount+random.IntN(700), func(int64) int64 {
			if random.IntN(rarity) > 0 {
				return 1
			}
			return random.Int64N(span)
		}), 1)
	}
}

func TestOffsetsOfEveryLengthRoundTrip(t *testing.T) {
	random := rand.New(rand.NewPCG(4, 0))
	requireIntegersRoundTrip(t, generateNumbers(20_000, func(index int64) int64 {
		return index % 2 * int64(random.Uint64()>>random.IntN(64))
	}), 1)
}

func TestPairsRoundTrip(t *testing.T) {
	pairs := []Pair{{7, 10}, {math.MaxUint64, 0}, {7, 11}, {math.MaxUint64, math.MaxUint64}, {0, 0}, {7, 3}}
	var writtenSeries, readSeries PairSeries
	writtenSeries.AddPair(Pair{7, 9})
	readSeries.AddPair(Pair{7, 9})
	writer := NewWriter()
	for _, pair := range pairs {
		writer.WritePair(&writtenSeries, pair)
	}
	input := wire.NewReader(writer.Finish(nil))
	reader := NewReader(&input, 3*len(pairs), 0)
	for _, expected := range pairs {
		require.Equal(t, expected, reader.ReadPair(&readSeries))
	}
	require.NoError(t, reader.Finish())
}

func TestReaderEnforcesLimits(t *testing.T) {
	writer := NewWriter()
	var writtenSeries Series
	for index := range 1000 {
		writer.WriteCount(&writtenSeries, 5+index%100/99)
	}
	stream := writer.Finish(nil)
	hasFailed := func(valueLimit, countLimit int) bool {
		input := wire.NewReader(stream)
		reader := NewReader(&input, valueLimit, 0)
		reader.ReadCount(new(Series), countLimit)
		return reader.HasFailed()
	}
	require.False(t, hasFailed(1000, 5))
	require.True(t, hasFailed(999, 5))
	require.True(t, hasFailed(1000, 4))
}

func TestBlocksRoundTripWithinTheirLimit(t *testing.T) {
	noise := make([]byte, 5000)
	_, _ = rand.NewChaCha8([32]byte{}).Read(noise)
	for _, data := range [][]byte{[]byte("short"), noise, bytes.Repeat(noise, 3), make([]byte, 20<<20)} {
		block := AppendBlock(nil, data)
		require.Less(t, len(block), min(len(data), len(noise))+100)
		reader := wire.NewReader(block)
		require.True(t, bytes.Equal(data, ReadBlock(&reader, len(data))))
		require.NoError(t, reader.Finish())

		reader = wire.NewReader(block)
		require.Nil(t, ReadBlock(&reader, len(data)-1))
		require.Error(t, reader.Err())
	}
}

func TestFrameLongerThanItsBlockIsRefused(t *testing.T) {
	block := AppendBlock(nil, make([]byte, 8000))
	reader := wire.NewReader(append(binary.AppendUvarint(nil, 100<<1|1), block[2:]...))
	require.Nil(t, ReadBlock(&reader, 8000))
	require.Error(t, reader.Err())
}

func requireTextsRoundTrip(t *testing.T, texts []string) (form byte) {
	t.Helper()
	encoded := AppendTexts(nil, texts, nil)
	input := wire.NewReader(encoded)
	reader := NewTextReader(&input, len(strings.Join(texts, " "))+1, nil)
	decoded := make([][]byte, len(texts))
	for index := range texts {
		decoded[index] = bytes.Clone(reader.ReadText())
	}
	require.NoError(t, reader.Finish())
	for index, expected := range texts {
		require.Equal(t, expected, string(decoded[index]))
	}
	return encoded[0]
}

func TestTextsUseTheShorterCoding(t *testing.T) {
	random := rand.New(rand.NewPCG(3, 0))
	edgeCases := []string{"", " ", "A", "a", "Z z", "  Two  spaces ", "Æøå", "\x00\xff"}
	prose, phrases := edgeCases, edgeCases
	for range 2000 {
		prose = append(prose, fmt.Sprintf("Word%d word%d longer-word%d", random.IntN(50), random.IntN(50), random.IntN(50)))
		phrases = append(phrases, strings.Repeat("take one tablet twice a day ", 20))
	}
	require.EqualValues(t, textsAsWords, requireTextsRoundTrip(t, prose))
	require.EqualValues(t, textsAsLiterals, requireTextsRoundTrip(t, phrases))
	requireTextsRoundTrip(t, nil)
}

func FuzzIntegersRoundTrip(f *testing.F) {
	f.Add(bytes.Repeat([]byte{1, 2, 0x80, 7, 1, 1}, 60), uint8(2))
	f.Fuzz(func(t *testing.T, varints []byte, seriesCount uint8) {
		var numbers []int64
		for reader := wire.NewReader(varints); len(reader.Remaining()) > 0; {
			numbers = append(numbers, reader.ReadVarint())
		}
		requireIntegersRoundTrip(t, numbers, 1+int(seriesCount%4))
	})
}

func FuzzTextsRoundTrip(f *testing.F) {
	f.Add(strings.Repeat("Take one tablet\nno pain,  stable\n\n", 9))
	f.Fuzz(func(t *testing.T, lines string) { requireTextsRoundTrip(t, strings.Split(lines, "\n")) })
}
