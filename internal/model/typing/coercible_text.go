package typing

import "github.com/dolthub/go-mysql-server/sql"

// CoercibleText marks a derived table's column that takes the collation of a column that it is compared or combined with,
// as the literal or digest that it selects would.
type CoercibleText struct{ sql.Expression }

func (c *CoercibleText) Children() []sql.Expression { return []sql.Expression{c.Expression} }

func (*CoercibleText) WithChildren(_ *sql.Context, children ...sql.Expression) (sql.Expression, error) {
	return &CoercibleText{children[0]}, nil
}

// CollationCoercibility implements sql.CollationCoercible, for LIKE.
func (c *CoercibleText) CollationCoercibility(ctx *sql.Context) (sql.CollationID, byte) {
	collation, coercibility := deriveCollation(ctx, c)
	return collation.CollationID, coercibility
}
