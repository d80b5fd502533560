package value

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestNullOfEveryTypeIsJSONNull(t *testing.T) {
	for _, typeText := range []string{"datetime", "datetime(6)", "timestamp", "date", "time", "year", "int", "decimal(9,2)", "text", "json"} {
		require.Nil(t, MustParseType(typeText).ToJSON(Null), typeText)
	}
}
