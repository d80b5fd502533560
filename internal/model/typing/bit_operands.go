package typing

import (
	"errors"
	"slices"
	"strings"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/expression"
	"github.com/dolthub/go-mysql-server/sql/types"
	"github.com/dolthub/vitess/go/vt/sqlparser"
)

// ErrBinaryBitOperand reports an operation that MySQL applies to the bytes of its operands. Align would read them as numbers.
var ErrBinaryBitOperand = errors.New("a bit operation on binary strings is not supported; use integers, such as CAST(CONV(HEX(value), 16, 10) AS UNSIGNED)")

// isBytewiseOperand reports whether operand is a binary string, and no literal such as 0x41, which stands for a number.
func isBytewiseOperand(ctx *sql.Context, operand sql.Expression) bool {
	return getClass(operand.Type(ctx)) == classBinary && !IsLiteral(operand)
}

// bitFunctions has no underscores, which the library omits from the name of an aggregate.
var bitFunctions = []string{"bitcount", "bitand", "bitor", "bitxor"}

// CheckBitOperands refuses candidate if it is a bit operator or function that MySQL would apply to bytes.
func CheckBitOperands(ctx *sql.Context, candidate sql.Expression) error {
	isBytewise := false
	switch operation := candidate.(type) {
	case *expression.BitOp:
		left, right := operation.LeftChild, operation.RightChild
		isComplement := operation.Op == sqlparser.BitXorStr && IsLiteral(right) && right.(*expression.Literal).Value() == ^uint64(0) // see correctNode
		if isBytewise = isBytewiseOperand(ctx, left); !isComplement && !strings.ContainsAny(operation.Op, "<>") {
			isBytewise = (isBytewise || isBytewiseOperand(ctx, right)) &&
				!slices.ContainsFunc(operation.Children(), func(operand sql.Expression) bool { return getClass(operand.Type(ctx)) != classBinary })
		}
	case sql.FunctionExpression:
		if name := strings.ReplaceAll(strings.ToLower(operation.FunctionName()), "_", ""); slices.Contains(bitFunctions, name) {
			operand := operation.Children()[0]
			if converted, isConverted := operand.(*Conversion); isConverted && converted.Target == types.Uint64 { // that of an aggregate
				operand = converted.Expression
			}
			isBytewise = isBytewiseOperand(ctx, operand)
		}
	}
	if isBytewise {
		return ErrBinaryBitOperand
	}
	return nil
}
