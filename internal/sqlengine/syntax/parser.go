// Package syntax parses statements within limits. Every later stage recurses over the tree, and a stack overflow ends
// the process, so a tree is checked here before anything else visits it.
package syntax

import (
	"context"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/vitess/go/vt/sqlparser"
)

func parseWithinLimits(
	ctx context.Context, text string, delimiter rune, allowsMore bool, options sqlparser.ParserOptions,
) (tree sqlparser.Statement, parsedText, remainder string, err error) {
	if err = checkTokens(text); err == nil {
		tree, parsedText, remainder, err = sql.NewMysqlParser().ParseWithOptions(ctx, text, delimiter, allowsMore, options)
	}
	if err == nil {
		err = checkTree(tree)
	}
	if err != nil {
		tree = nil
	}
	return tree, parsedText, remainder, err
}
