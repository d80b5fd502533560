package typing

import (
	"cmp"
	"fmt"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/expression"
	"github.com/dolthub/go-mysql-server/sql/types"

	"meshdb/internal/model/value"
)

// minHashedListLength is above the length up to which a cached plan takes the elements of a list as parameters.
const minHashedListLength = 17

// listMembership is IN for collated text and constants, by a hash table of their keys.
type listMembership struct {
	sql.Expression
	collation value.Collation
	keys      map[string]bool
}

// addMembershipTest returns the disjunction of aligned equalities. For a long list of text constants it adds an equivalent test, so
// that only the matching rows evaluate the equalities, from which index ranges are derived.
func addMembershipTest(ctx *sql.Context, equalities []sql.Expression) sql.Expression {
	disjunction, test := joinDisjuncts(equalities), &listMembership{keys: map[string]bool{}}
	for _, listed := range equalities {
		equality, isEquality := listed.(*expression.Equals)
		if !isEquality || len(equalities) < minHashedListLength || !IsLiteral(equality.Right()) {
			return disjunction
		}
		test.Expression = cmp.Or(test.Expression, equality.Left())
		text, isText := equality.Right().(*expression.Literal).Value().(string)
		if comparedType := test.Expression.Type(ctx); !isText || !IsCollated(comparedType) ||
			!comparedType.Equals(equality.Left().Type(ctx)) || !comparedType.Equals(equality.Right().Type(ctx)) {
			return disjunction
		}
		test.collation = value.GetCollation(test.Expression.Type(ctx))
		test.keys[string(test.collation.AppendKey(nil, text))] = true
	}
	return expression.NewAnd(test, disjunction)
}

func (m *listMembership) String() string {
	return fmt.Sprintf("%v IN (%d keys)", m.Expression, len(m.keys))
}
func (*listMembership) Type(*sql.Context) sql.Type   { return types.Boolean }
func (m *listMembership) Children() []sql.Expression { return []sql.Expression{m.Expression} }

func (m *listMembership) WithChildren(_ *sql.Context, children ...sql.Expression) (sql.Expression, error) {
	return &listMembership{children[0], m.collation, m.keys}, nil
}

func (m *listMembership) Eval(ctx *sql.Context, row sql.Row) (any, error) {
	evaluated, err := m.Expression.Eval(ctx, row)
	if evaluated == nil || err != nil {
		return nil, err
	}
	text, err := formatText(ctx, evaluated, m.Expression.Type(ctx))
	return m.keys[string(m.collation.AppendKey(nil, text))], err
}
