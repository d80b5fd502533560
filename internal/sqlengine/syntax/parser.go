// Package syntax parses statements within limits. Every later stage recurses over the tree, and a stack overflow ends
// the process, so a tree is checked here before anything else visits it.
package syntax

import (
	"context"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/vitess/go/vt/sqlparser"
)

// NewParser returns MySQL's parser with the limits. It reports an exceeded limit as a *mysql.SQLError.
func NewParser() sql.Parser { return limitedParser{sql.NewMysqlParser()} }

type limitedParser struct{ parser sql.Parser }

func (p limitedParser) Parse(ctx *sql.Context, text string, allowsMore bool) (sqlparser.Statement, string, string, error) {
	return p.ParseWithOptions(ctx, text, ';', allowsMore, sql.LoadSqlMode(ctx).ParserOptions())
}

func (p limitedParser) ParseSimple(text string) (sqlparser.Statement, error) {
	tree, _, _, err := p.ParseWithOptions(context.Background(), text, ';', false, sqlparser.ParserOptions{})
	return tree, err
}

func (p limitedParser) ParseWithOptions(
	ctx context.Context, text string, delimiter rune, allowsMore bool, options sqlparser.ParserOptions,
) (tree sqlparser.Statement, parsedText, remainder string, err error) {
	tree, err = parseWithinLimits(text, func() (parsed sqlparser.Statement, err error) {
		parsed, parsedText, remainder, err = p.parser.ParseWithOptions(ctx, text, delimiter, allowsMore, options)
		return parsed, err
	})
	return tree, parsedText, remainder, err
}

func (p limitedParser) ParseOneWithOptions(
	ctx context.Context, text string, options sqlparser.ParserOptions,
) (tree sqlparser.Statement, end int, err error) {
	tree, err = parseWithinLimits(text, func() (parsed sqlparser.Statement, err error) {
		parsed, end, err = p.parser.ParseOneWithOptions(ctx, text, options)
		return parsed, err
	})
	return tree, end, err
}

func parseWithinLimits(text string, parse func() (sqlparser.Statement, error)) (sqlparser.Statement, error) {
	if err := checkTokens(text); err != nil {
		return nil, err
	}
	tree, err := parse()
	if err == nil {
		err = checkTree(tree)
	}
	if err != nil {
		return nil, err
	}
	return tree, nil
}
