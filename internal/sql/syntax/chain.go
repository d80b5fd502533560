package syntax

import (
	"slices"

	"github.com/dolthub/vitess/go/vt/sqlparser"
)

// maxChainLength is the number of operands up to which a chain of one operator keeps its form.
const maxChainLength = 64

// balanceChain regroups a long chain of an associative operator that ends in root, keeping the order of its operands.
// The parser nests a chain to the left, and planning takes time quadratic or cubic in the depth.
func balanceChain(root any) {
	switch root := root.(type) {
	case *sqlparser.AndExpr:
		balanceOperands(&root.Left, &root.Right,
			func(link *sqlparser.AndExpr) (sqlparser.Expr, sqlparser.Expr, bool) {
				return link.Left, link.Right, true
			},
			func(left, right sqlparser.Expr) sqlparser.Expr { return &sqlparser.AndExpr{Left: left, Right: right} })
	case *sqlparser.OrExpr:
		balanceOperands(&root.Left, &root.Right,
			func(link *sqlparser.OrExpr) (sqlparser.Expr, sqlparser.Expr, bool) {
				return link.Left, link.Right, true
			},
			func(left, right sqlparser.Expr) sqlparser.Expr { return &sqlparser.OrExpr{Left: left, Right: right} })
	case *sqlparser.SetOp:
		if !slices.Contains([]string{sqlparser.UnionStr, sqlparser.UnionAllStr, sqlparser.UnionDistinctStr}, root.Type) {
			return
		}
		balanceOperands(&root.Left, &root.Right,
			func(link *sqlparser.SetOp) (sqlparser.SelectStatement, sqlparser.SelectStatement, bool) {
				return link.Left, link.Right, link.Type == root.Type && link.With == nil && link.OrderBy == nil && link.Limit == nil
			},
			func(left, right sqlparser.SelectStatement) sqlparser.SelectStatement {
				return &sqlparser.SetOp{Type: root.Type, Left: left, Right: right}
			})
	}
}

// balanceOperands replaces the operands of a chain's last operator. split returns false if link is not in the chain.
func balanceOperands[Operand, Link any](left, right *Operand, split func(link Link) (Operand, Operand, bool), combine func(left, right Operand) Operand) {
	first, operands := *left, []Operand{*right}
	for link, isLink := any(first).(Link); isLink; link, isLink = any(first).(Link) {
		earlier, last, isInChain := split(link)
		if !isInChain {
			break
		}
		first, operands = earlier, append(operands, last)
	}
	if len(operands) < maxChainLength {
		return
	}
	operands = append(operands, first)
	slices.Reverse(operands)
	*left, *right = combineHalves(operands, combine)
}

func combineHalves[Operand any](operands []Operand, combine func(left, right Operand) Operand) (left, right Operand) {
	combineAll := func(half []Operand) Operand {
		if len(half) == 1 {
			return half[0]
		}
		return combine(combineHalves(half, combine))
	}
	return combineAll(operands[:len(operands)/2]), combineAll(operands[len(operands)/2:])
}
