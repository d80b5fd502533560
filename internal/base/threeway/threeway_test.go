package threeway

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

const overlap = "overlap"

func checkMerges(t *testing.T, merge func(base, left, right []byte, joinsEqualChanges bool) ([]byte, error), cases [][4]string) {
	for _, texts := range cases {
		for _, sides := range [][2]int{{1, 2}, {2, 1}} {
			merged, err := merge([]byte(texts[0]), []byte(texts[sides[0]]), []byte(texts[sides[1]]), true)
			if texts[3] == overlap {
				require.ErrorIs(t, err, ErrOverlap, "%.80q", texts)
			} else {
				require.NoError(t, err, "%.80q", texts)
				require.Equal(t, texts[3], string(merged))
			}
		}
	}
}

func TestMergeLines(t *testing.T) {
	checkMerges(t, MergeLines, [][4]string{
		{"a\nb\nc", "A\nb\nc", "a\nb\nC", "A\nb\nC"},
		{"a\nb\n", "A\nb\n", "a\nB\n", "A\nB\n"},
		{"a\nb", "a\nB", "a\nb\nc", "a\nB\nc"},
		{"a\r\nb\r\n", "A\r\nb\r\n", "a\r\n", "A\r\n"},
		{"a\nb\nc", "A\nb\nc", "A\nb\nC", "A\nb\nC"},
		{"a\nb\nc", "a\nc", "a\nB\nc", overlap},
		{"a", "a\nb", "a\nc", overlap},
		{"a\nb\nc\nd", "a\nd", "a\nb\nx\nc\nd", overlap},
		{"", "a", "b", overlap},
		{"a\nb", "a\nb\nx", "a\nB\nx", overlap},
		{"a\nx\nx\nx\nb", "A\nx\nx\nb", "a\nx\nx\nb", overlap},
		{"a\nb\nc", "b\nc", "b\nc\na", overlap},
		{"a\r\nb\r\nc\r\nd", "b\r\nc\r\nd", "b\r\nc\r\nd\r\na", overlap},
		{"a\nb\nc\nd\ne", "b\nc\nd\na\ne", "b\nc\nd\ne\na", overlap},
		{"a\nb\nc\nd\ne", "b\nc\nd\ne\na", "b\nC\nd\ne\na", "b\nC\nd\ne\na"},
	})
}

func TestMergeLinesWithManyChanges(t *testing.T) {
	var texts [4]strings.Builder
	for index := range 5000 {
		for side, isChanged := range []bool{false, index%10 == 0, index%10 == 5, index%5 == 0} {
			fmt.Fprintln(&texts[side], index, isChanged)
		}
	}
	checkMerges(t, MergeLines, [][4]string{{texts[0].String(), texts[1].String(), texts[2].String(), texts[3].String()}})
}

func TestMergeJSON(t *testing.T) {
	checkMerges(t, MergeJSON, [][4]string{
		{`{"a":1,"b":1}`, `{"a":2,"b":1}`, `{"a":1,"c":9007199254740993}`, `{"a":2,"c":9007199254740993}`},
		{`{"a":{"x":1}}`, `{"a":{"x":null}}`, `{"a":{"x":1,"y":1.0}}`, `{"a":{"x":null,"y":1.0}}`},
		{`{}`, `{"a":{"x":1}}`, `{"a":{"y":2}}`, `{"a":{"x":1,"y":2}}`},
		{`{"a":{"x":1}}`, `{}`, `{"a":{"x":2}}`, overlap},
		{`{"a":[1]}`, `{"a":[1,2]}`, `{"a":[0,1]}`, overlap},
		{`{"a":1}`, `{"a":null}`, `{}`, overlap},
		{`1`, `{"a":1}`, `{"b":1}`, overlap},
	})
}

func TestEqualComputedChangesOverlap(t *testing.T) {
	_, err := MergeLines([]byte("a\n-\nb"), []byte("A\n-\nb\nx"), []byte("a\n-\nb\nx"), false)
	require.ErrorIs(t, err, ErrOverlap)
	_, err = MergeJSON([]byte(`{"a":{"n":2},"b":1}`), []byte(`{"a":{"n":1},"b":2}`), []byte(`{"a":{"n":1},"b":1}`), false)
	require.ErrorIs(t, err, ErrOverlap)
	merged, err := MergeJSON([]byte(`{"a":1,"b":1,"c":1}`), []byte(`{"a":2,"b":1,"c":1}`), []byte(`{"a":1,"b":2,"c":1}`), false)
	require.NoError(t, err)
	require.JSONEq(t, `{"a":2,"b":2,"c":1}`, string(merged))
}
