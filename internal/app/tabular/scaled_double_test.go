package tabular

import (
	"math"
	"math/rand/v2"
	"strconv"
	"testing"

	"github.com/stretchr/testify/require"

	"meshdb/internal/model/value"
)

func TestExportedScaledDoubleKeepsItsValue(t *testing.T) {
	generator := rand.New(rand.NewPCG(1, 1))
	for scale := range 31 {
		columnType := value.MustParseType("double(60," + strconv.Itoa(scale) + ")")
		parser := newNumberParser(columnType, ReadOptions{DecimalSeparator: "."}, newNumberFormat(','))
		for range 2000 {
			stored, err := columnType.Encode(generator.NormFloat64() * math.Pow10(generator.IntN(22)-scale))
			require.NoError(t, err)
			number, err := strconv.ParseFloat(stored.String(), 64)
			require.NoError(t, err)
			text, err := parser.parseNumber(strconv.FormatFloat(number, 'f', scale, 64))
			require.NoError(t, err)
			imported, err := columnType.Encode(text)
			require.NoError(t, err)
			require.Equal(t, stored.String(), imported.String())
		}
	}
}
