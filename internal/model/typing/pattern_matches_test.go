package typing

import (
	"slices"
	"strings"
	"testing"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/stretchr/testify/require"
)

func TestCancellableMatchesEqualThoseOfPackageRegexp(t *testing.T) {
	text := strings.Repeat("aab é\nAb ab\n\nxéé", 300)
	for _, pattern := range []string{
		"", "a*", "a*b|a", "^a", "(?m)^", "(?m)b$", "$", `\bab`, `\Bb`, "(a)(x)?(b)", "(?i)a(b|)", "é*", "(?s).", `\Qb é`, "(?P<first>a)|x", "z",
	} {
		compiled, err := compilePattern(pattern)
		require.NoError(t, err)
		search := patternSearch{compiledPattern: compiled, text: text}
		require.True(t, search.isLong())
		for _, maxCount := range []int{-1, 3} {
			require.Equal(t, compiled.FindAllStringSubmatchIndex(text, maxCount), slices.Collect(search.iterateMatches(sql.NewEmptyContext(), maxCount)), pattern)
		}
	}
}
