package typing

import (
	"fmt"
	"math/bits"
	"slices"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/types"
)

// This file bounds the results of go-mysql-server's functions that can be longer than their arguments.

// maxDocumentDepth is the nesting that JSON text can have, so a deeper document could not be read once it is stored.
const maxDocumentDepth = 10_000

// ErrDocumentTooDeep reports a call whose result would exceed maxDocumentDepth.
var ErrDocumentTooDeep = fmt.Errorf("the JSON document exceeds the limit of %d nested levels", maxDocumentDepth)

// resultLengthEstimates has the functions whose result can be so much longer than their arguments that it must not be built.
// Each returns a lower bound of that length for the values of the arguments, and leaves invalid ones to the function.
var resultLengthEstimates = map[string]func(ctx *sql.Context, arguments []any) int{
	"export_set": estimateExportedSetLength,
	"make_set":   estimateSetLength,
}

func isBoundedCall(name string) bool {
	return resultLengthEstimates[name] != nil || name == "to_base64"
}

// boundedDocument is a call, such as JSON_ARRAY, that can multiply the size of a document or string.
type boundedDocument struct{ sql.FunctionExpression }

func newBoundedDocument(ctx *sql.Context, call sql.Expression) sql.Expression {
	if aligned := alignArguments(ctx, call.(sql.FunctionExpression)); aligned != nil {
		call = aligned
	}
	return &boundedDocument{call.(sql.FunctionExpression)}
}

func (d *boundedDocument) WithChildren(ctx *sql.Context, children ...sql.Expression) (sql.Expression, error) {
	return rebuildWrapper(ctx, d.FunctionExpression, children, newBoundedDocument)
}

// CollationCoercibility implements sql.CollationCoercible.
func (d *boundedDocument) CollationCoercibility(ctx *sql.Context) (sql.CollationID, byte) {
	return sql.GetCoercibility(ctx, d.FunctionExpression)
}

func (d *boundedDocument) Eval(ctx *sql.Context, row sql.Row) (_ any, err error) {
	call := sql.Expression(d.FunctionExpression)
	if estimateLength := resultLengthEstimates[d.FunctionName()]; estimateLength != nil {
		arguments, values := slices.Clone(call.Children()), make([]any, len(call.Children()))
		for i, argument := range arguments {
			if values[i], err = argument.Eval(ctx, row); err != nil {
				return nil, err
			}
			arguments[i] = &Variable{Value: values[i], ValueType: argument.Type(ctx)}
		}
		if estimateLength(ctx, values) > maxBuiltValueLength {
			return nil, ErrValueTooLong
		} else if call, err = call.WithChildren(ctx, arguments...); err != nil {
			return nil, err
		}
	}
	built, err := call.Eval(ctx, row)
	if err != nil {
		return nil, err
	} else if changed, isChanged := built.(mutableDocument); isChanged {
		built = changed.JSONDocument
	}
	return built, checkResultSize(built)
}

// documentSize is a lower bound of the size of a document's text. Measuring stops at the first limit that it exceeds.
type documentSize struct {
	length, depth int
	indentLength  int // for each level
}

func (s *documentSize) addNode(node any, depth int) {
	if s.depth = max(s.depth, depth); s.length > maxBuiltValueLength || s.depth > maxDocumentDepth {
		return
	}
	if depth > 0 {
		s.length += len(", ") + depth*s.indentLength
	}
	switch node := node.(type) {
	case types.JSONDocument:
		s.addNode(node.Val, depth)
	case string:
		s.length += len(node)
	case []byte:
		s.length += len(node)
	case []any:
		for _, element := range node {
			s.addNode(element, depth+1)
		}
	case map[string]any:
		for name, member := range node {
			s.length += len(name)
			s.addNode(member, depth+1)
		}
	}
}

func checkResultSize(result any) error {
	var size documentSize
	if size.addNode(result, 0); size.depth > maxDocumentDepth {
		return ErrDocumentTooDeep
	} else if size.length > maxBuiltValueLength {
		return ErrValueTooLong
	}
	return nil
}

func getArgumentLength(arguments []any, index int) int {
	var size documentSize
	if index < len(arguments) {
		size.addNode(arguments[index], 0)
	}
	return size.length
}

// readBits returns all ones for an argument that is not an integer.
func readBits(ctx *sql.Context, argument any) uint64 {
	converted, _, err := types.Uint64.Convert(ctx, argument)
	if number, isNumber := converted.(uint64); isNumber && err == nil {
		return number
	}
	return ^uint64(0)
}

func estimateExportedSetLength(ctx *sql.Context, arguments []any) int {
	bitCount := 64
	if len(arguments) > 4 {
		bitCount = int(min(readBits(ctx, arguments[4]), 64))
	}
	onCount := bits.OnesCount64(readBits(ctx, arguments[0]) << (64 - bitCount))
	return onCount*getArgumentLength(arguments, 1) + (bitCount-onCount)*getArgumentLength(arguments, 2) + (bitCount-1)*getArgumentLength(arguments, 3)
}

func estimateSetLength(ctx *sql.Context, arguments []any) (length int) {
	for index, selected := 1, readBits(ctx, arguments[0]); selected != 0; index, selected = index+1, selected>>1 {
		length += int(selected&1) * getArgumentLength(arguments, index)
	}
	return length
}
