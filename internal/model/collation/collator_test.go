package collation

import (
	"bytes"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

func forEachCollator(t *testing.T, check func(*testing.T, *Collator)) {
	require.NotEmpty(t, getArchive().File)
	for _, file := range getArchive().File {
		t.Run(file.Name, func(t *testing.T) { check(t, FindCollator(file.Name)) })
	}
}

func TestKeysCompareAsWeights(t *testing.T) {
	forEachCollator(t, func(t *testing.T, c *Collator) {
		texts, weights := generateTexts(c, 2000), map[string]weightString{}
		for _, text := range texts {
			if weights[text] = listWeights(c, text); c.isPadded {
				weights[text] = append(weights[text], slices.Repeat(listWeights(c, " "), 50)...)[:50]
			}
		}
		slices.SortFunc(texts, func(left, right string) int { return slices.Compare(weights[left], weights[right]) })
		for index, right := range texts[1:] {
			left := texts[index]
			expected, key := slices.Compare(weights[left], weights[right]), AppendKey(c, nil, left)
			require.NotContains(t, string(key), "\x00")
			require.Equal(t, expected, bytes.Compare(key, AppendKey(c, nil, right)), "%+q and %+q", left, right)
			require.Equal(t, -expected, c.CompareTexts(right, left), "%+q and %+q", right, left)
		}
	})
}

func TestPrefixBoundsHoldEveryPrefix(t *testing.T) {
	forEachCollator(t, func(t *testing.T, c *Collator) {
		texts := generateTexts(c, 1000)
		slices.SortFunc(texts, c.CompareTexts)
		for _, prefixLength := range []int{1, 3} {
			getKey := func(text string) []byte { return AppendKey(c, nil, c.CutPrefix([]byte(text), prefixLength)) }
			for index, text := range texts {
				lower, upper, isWhole := c.GetPrefixBounds([]byte(text), prefixLength)
				for _, other := range texts[max(0, index-4):min(len(texts), index+5)] {
					order, key := c.CompareTexts(other, text), getKey(other)
					if order >= 0 && bytes.Compare(key, lower) < 0 || order <= 0 && bytes.Compare(key, upper) >= 0 ||
						order == 0 && isWhole && !bytes.Equal(key, getKey(text)) {
						t.Fatalf("with prefixLength %d, the key of %+q is outside the bounds of %+q", prefixLength, other, text)
					}
				}
			}
		}
	})
}

func TestUUIDCharactersHaveFixedCodes(t *testing.T) {
	forEachCollator(t, func(t *testing.T, c *Collator) {
		require.Equal(t, "\x11\x040123456789abcdef", string(appendLevel(c, nil, "- 0123456789abcdef", 0)))
	})
}
