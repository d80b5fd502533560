package syntax

import (
	"context"
	"strings"
	"testing"

	"github.com/dolthub/vitess/go/vt/sqlparser"
	"github.com/stretchr/testify/require"
)

func TestNormalizeText(t *testing.T) {
	for text, expected := range map[string]string{
		`'\%' "\_" '\\%' '\\\_'`:             `'\\%' "\\_" '\\%' '\\\\_'`,
		"`\\%` /* '\\%' */":                  "`\\%` /* '\\%' */",
		"1--2 1---2 1--- c\n2 '--x'":         "1- -2 1- - -2 1- -- c\n2 '--x'",
		"4 // 2 4//* c */2":                  "4 / / 2 4/ /* c */2",
		"a/*!50003 b /* c */ '*/'*/d":        "a  b /* c */ '*/' d",
		"a/*!80032 b /* c */ */d/*M!1 e*/f":  "a d f",
		"/*!999999\\- sandbox */a/*!1+*/2":   " a 1+ 2",
		"'a' /* c */ -- d\n '\\%' /* c */ b": `'a' '\\%' /* c */ b`,
		"a\fb\x00":                           "a b\x01",
		"a /*!50003 b":                       "a   b\n" + unclosedComment,
	} {
		require.Equal(t, expected, NormalizeText(text, sqlparser.ParserOptions{}), text)
	}
	require.Equal(t, `"\%\" 1- -2`, NormalizeText(`"\%\" 1--2`, sqlparser.ParserOptions{AnsiQuotes: true}))
}

func FuzzNormalizeText(f *testing.F) {
	f.Add("SELECT '\\%' /*!50003 1--2 */ // 'a' /* c */ 'b' # d")
	f.Fuzz(func(t *testing.T, text string) {
		if normalized := NormalizeText(text, sqlparser.ParserOptions{}); !strings.HasSuffix(normalized, unclosedComment) {
			require.Equal(t, normalized, NormalizeText(normalized, sqlparser.ParserOptions{}))
		}
	})
}

func TestParseReturnsEachStatementOfRequest(t *testing.T) {
	const procedure = "CREATE PROCEDURE p() BEGIN SELECT ';'; SELECT plan FROM t; END"
	request := ";; /* a; */ ; SELECT 1;; -- b\n ; (SELECT 2); " + procedure + "; /*M!1 c */; SELECT 1 FROM t WHERE next--1 ; ;"
	var statements []string
	for request != "" {
		_, text, remainder, err := Parse(context.Background(), request, ';', true, sqlparser.ParserOptions{})
		require.NoError(t, err)
		require.True(t, strings.HasSuffix(request, remainder))
		statements, request = append(statements, text), remainder
	}
	require.Equal(t, []string{
		"SELECT 1", "(SELECT 2)", strings.Replace(procedure, "plan", "`plan`", 1), "SELECT 1 FROM t WHERE `next`- -1",
	}, statements)
}
