package value

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestTimeHasItsPrecisionInJSON(t *testing.T) {
	for text, precision := range map[string]int{"00:00:00": 0, "00:00:00.000": 3, "01:02:03.500": 3, "-838:00:00.1": 1, "01:02:03.000004": 6} {
		timeType, err := NewType(TimeType{Precision: precision})
		require.NoError(t, err)
		encoded, err := timeType.Encode(text)
		require.NoError(t, err)
		require.Equal(t, text, timeType.ToJSON(encoded))
	}
}
