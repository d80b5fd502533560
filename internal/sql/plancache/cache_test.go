package plancache

import (
	"fmt"
	"strings"
	"testing"

	"github.com/dolthub/vitess/go/vt/sqlparser"
	"github.com/stretchr/testify/require"
)

// describeTemplate returns the template and arguments of a recurring text, or "" if it gets none.
func describeTemplate(cache *Cache, text string) string {
	for range 8 {
		if statement, ok := cache.Parameterize(text, sqlparser.Parse); ok {
			description := statement.Template.text
			for _, bound := range statement.arguments {
				description += "|" + bound.text
			}
			return description
		}
	}
	return ""
}

func TestOnlyWholeOperandsBecomeArguments(t *testing.T) {
	for text, expected := range map[string]string{
		"SELECT a1 FROM t2 WHERE b = 3 AND c IN ('x', 4.5)":       "SELECT a1 FROM t2 WHERE b = :v1  AND c IN (:v2 , :v3 )|3|x|4.5",
		"SELECT 1, a = 2 FROM t WHERE b < 3 ORDER BY 1 LIMIT 4":   "SELECT 1, a = 2 FROM t WHERE b < :v1  ORDER BY 1 LIMIT 4|3",
		"INSERT INTO t VALUES (1, -2, '', 3 + 4)":                 "INSERT INTO t VALUES (:v1 , -2, :v2 , 3 + 4)|1|",
		`UPDATE t SET a = 'it''s', b = 'c\'d', e = "5" WHERE f=6`: `UPDATE t SET a = 'it''s', b = 'c\'d', e = "5" WHERE f=:v1 |6`,
		"DELETE FROM `1` WHERE a = 1e5 AND b = 0x1f /* c = 7 */":  "DELETE FROM `1` WHERE a = 1e5 AND b = 0x1f /* c = 7 */",
		"SELECT a FROM t WHERE a LIKE 'b%' AND c + 1 = 2":         "SELECT a FROM t WHERE a LIKE 'b%' AND c + 1 = 2",
		// The scan takes the end of the comment for a string, and its text decides where the comment ends.
		"SELECT a FROM t /* '*/ WHERE a = 1 /*' */ WHERE b = 2": "",
		"SELECT a FROM t WHERE a = 'b' 'c'":                     "",
		"SELECT a FROM t WHERE a = x'00'":                       "",
		"SELECT a FROM t WHERE a = ?":                           "",
		"SELECT a FROM t WHERE a = 'b":                          "",
		"SELECT a FROM t WHERE a = 1; DELETE FROM t":            "",
		"SET a = 1": "",
		"SELECT a FROM t WHERE a = '" + strings.Repeat("b", maxStatementBytes) + "'": "",
	} {
		require.Equal(t, expected, describeTemplate(New(nil), text), text)
	}
}

func TestFixedLiteralsSeparateTemplates(t *testing.T) {
	cache := New(nil)
	require.Equal(t, "SELECT 1 FROM t WHERE a = :v1 |2", describeTemplate(cache, "SELECT 1 FROM t WHERE a = 2"))
	require.Equal(t, "SELECT 3 FROM t WHERE a = :v1 |b", describeTemplate(cache, "SELECT 3 FROM t WHERE a = 'b'"))
}

func TestCacheIsBounded(t *testing.T) {
	cache := New(nil)
	for index := range 2 * maxEntryCount {
		require.NotEmpty(t, describeTemplate(cache, fmt.Sprintf("SELECT a FROM t%d WHERE a = 1", index)))
	}
	require.Equal(t, []int{maxEntryCount, maxEntryCount}, []int{cache.shapes.byKey.Len(), cache.templates.byKey.Len()})
	for index := range maxEntryCount {
		require.NotEmpty(t, describeTemplate(cache, fmt.Sprintf("INSERT INTO t%d VALUES (1)%s", index, strings.Repeat(",(1)", 1000))))
	}
	require.LessOrEqual(t, cache.shapes.byKey.Len(), maxTextBytes/4000)
	cache.Clear()
	require.Zero(t, cache.templates.textBytes)
}
