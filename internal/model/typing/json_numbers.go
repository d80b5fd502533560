package typing

import (
	"context"
	"encoding/json"
	"reflect"
	"regexp"
	"strings"

	"github.com/cockroachdb/apd/v3"
	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/types"

	"meshdb/internal/model/value"
)

// This file keeps the numbers of a JSON document exact in go-mysql-server's functions, which expect each to be a float64.

// inexactNumberPattern matches every integer from 2^53 on, and every whole double.
var inexactNumberPattern = regexp.MustCompile(`\d{16}|\d[eE]|\.0+\b`)

// JSONParser parses JSON text that can hold a number which go-mysql-server would change. Any other value, invalid text
// included, is left to its consumer, which has MySQL's error for it. It also makes a DECIMAL of 2^31 and 2^63, whose JSON
// text would depend on how the processor converts them to integers.
type JSONParser struct{ sql.Expression }

// AddJSONParser returns operand inside one JSONParser.
func AddJSONParser(operand sql.Expression) sql.Expression {
	if _, isWrapped := operand.(*JSONParser); isWrapped {
		return operand
	}
	return &JSONParser{operand}
}

// parseTextOperands returns nil unless a string or floating-point operand of parent lacks a JSONParser.
func parseTextOperands(ctx *sql.Context, parent sql.Expression) sql.Expression {
	return convertChildren(ctx, parent, func(_ int, operand sql.Expression) sql.Expression {
		if operandClass := getClass(operand.Type(ctx)); operandClass.isString() || operandClass == classDouble || operandClass == classNull { // a variable can be set later
			return AddJSONParser(operand)
		}
		return operand
	})
}

func (p *JSONParser) Children() []sql.Expression { return []sql.Expression{p.Expression} }

func (p *JSONParser) WithChildren(_ *sql.Context, children ...sql.Expression) (sql.Expression, error) {
	return &JSONParser{children[0]}, nil
}

func (p *JSONParser) Eval(ctx *sql.Context, row sql.Row) (any, error) {
	operand, err := p.Expression.Eval(ctx, row)
	switch operand {
	case float32(1 << 31):
		return apd.New(1<<31, 0), err
	case float32(1 << 63), float64(1 << 63):
		return apd.NewWithBigInt(new(apd.BigInt).SetUint64(1<<63), 0), err
	}
	if text, isText := value.GetStringBytes(operand); isText && inexactNumberPattern.Match(text) {
		if document, parseErr := value.ParseJSON(text); parseErr == nil {
			return document, err
		}
	}
	return operand, err
}

// numberMask replaces each number of a document by its sort key, for JSON_CONTAINS and JSON_OVERLAPS, which
// compare strings exactly but fail on any number that is not a float64.
type numberMask struct{ sql.Expression }

func (m *numberMask) Children() []sql.Expression { return []sql.Expression{m.Expression} }

func (m *numberMask) WithChildren(_ *sql.Context, children ...sql.Expression) (sql.Expression, error) {
	return &numberMask{children[0]}, nil
}

func (m *numberMask) Eval(ctx *sql.Context, row sql.Row) (any, error) {
	operand, err := m.Expression.Eval(ctx, row)
	if text, isText := value.GetStringBytes(operand); isText {
		if parsed, parseErr := value.ParseJSON(text); parseErr == nil { // the function has MySQL's error for other text
			operand = parsed
		}
	}
	wrapper, isDocument := operand.(sql.JSONWrapper)
	if err != nil || !isDocument {
		return operand, err
	}
	document, err := wrapper.ToInterface(ctx)
	return types.JSONDocument{Val: copyJSON(document, func(number any) any {
		const invalidUTF8 = 0xff // so that no JSON string equals the key
		return string(appendNumberKey([]byte{invalidUTF8}, number))
	})}, err
}

// copyJSON returns a deep copy of node, in which each number is its replacement. go-mysql-server's copy has null for a DECIMAL.
func copyJSON(node any, replaceNumber func(any) any) any {
	switch node := node.(type) {
	case nil, bool, string:
		return node
	case types.JsonArray:
		copied := make(types.JsonArray, len(node))
		for i, element := range node {
			copied[i] = copyJSON(element, replaceNumber)
		}
		return copied
	case types.JsonObject:
		copied := make(types.JsonObject, len(node))
		for name, member := range node {
			copied[name] = copyJSON(member, replaceNumber)
		}
		return copied
	default:
		if list := reflect.ValueOf(node); list.Kind() == reflect.Slice || list.Kind() == reflect.Array { // ST_AsGeoJSON has typed ones
			copied := make(types.JsonArray, list.Len())
			for i := range copied {
				copied[i] = copyJSON(list.Index(i).Interface(), replaceNumber)
			}
			return copied
		}
		return replaceNumber(node)
	}
}

func keepNumber(number any) any { return number }

// mutatingFunctions change a copy of their first argument.
var mutatingFunctions = strings.Fields("json_array_append json_array_insert json_insert json_remove json_replace json_set")

// mutatedOperand is the document of one of mutatingFunctions. The copy of its value keeps every number.
type mutatedOperand struct{ sql.Expression }

func (m *mutatedOperand) Children() []sql.Expression { return []sql.Expression{m.Expression} }

func (m *mutatedOperand) WithChildren(_ *sql.Context, children ...sql.Expression) (sql.Expression, error) {
	return &mutatedOperand{children[0]}, nil
}

func (m *mutatedOperand) Eval(ctx *sql.Context, row sql.Row) (any, error) {
	operand, err := m.Expression.Eval(ctx, row)
	if err != nil || operand == nil {
		return nil, err
	}
	if document, err := ReadJSONDocument(ctx, operand, "", 1); err == nil { // else the function reports it under its name
		return mutatedDocument{types.JSONDocument{Val: document}}, nil
	}
	return operand, nil
}

type mutatedDocument struct{ types.JSONDocument }

func (d mutatedDocument) Clone(context.Context) sql.JSONWrapper {
	return mutableDocument{types.JSONDocument{Val: copyJSON(d.Val, keepNumber)}}
}

// computePrettyText is JSON_PRETTY. go-mysql-server would write a DECIMAL as a string.
func computePrettyText(ctx *sql.Context, call *correctedCall, arguments []any) (any, error) {
	document, err := ReadJSONDocument(ctx, arguments[0], "json_pretty", 1)
	if err != nil {
		return nil, err
	}
	size := documentSize{indentLength: len("  ")}
	if size.addNode(document, 0); size.length > maxBuiltValueLength {
		return nil, ErrValueTooLong
	}
	return call.evaluateOriginal(ctx, []any{types.JSONDocument{Val: copyJSON(document, func(number any) any {
		if decimal, isDecimal := number.(*apd.Decimal); isDecimal {
			return json.Number(decimal.Text('f'))
		}
		return number
	})}})
}
