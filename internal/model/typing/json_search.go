package typing

import (
	"context"
	"encoding/json"
	"maps"
	"strings"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/expression"
	jsonfunction "github.com/dolthub/go-mysql-server/sql/expression/function/json"
	"github.com/dolthub/go-mysql-server/sql/types"

	"meshdb/internal/model/value"
)

// This file corrects the JSON functions that read a path, a string or a patch.

var jsonFunctions = map[string]*definition{
	"json_extract":        {parameters: "-s", compute: extractJSON},
	"json_unquote":        {parameters: "-", compute: unquoteJSON},
	"json_merge_patch":    {parameters: "-", compute: newJSONMerge(applyJSONPatch)},
	"json_merge_preserve": {parameters: "-", compute: newJSONMerge(combineJSONValues)},
	"json_pretty":         {parameters: "-", compute: computePrettyText},
}

// ReadJSONDocument returns the Go value of operand, which is JSON or its text, and is the argument at position of function.
func ReadJSONDocument(ctx *sql.Context, operand any, function string, position int) (any, error) {
	if text, isText := value.GetStringBytes(operand); isText {
		if parsed, err := value.ParseJSON(text); err == nil {
			operand = parsed
		}
	}
	return jsonfunction.GetJSONFromWrapperOrCoercibleString(ctx, operand, function, position) // it has MySQL's errors
}

func extractJSON(ctx *sql.Context, _ *correctedCall, arguments []any) (any, error) {
	document, err := ReadJSONDocument(ctx, arguments[0], "json_extract", 1)
	if err != nil {
		return nil, err
	}
	paths := make([]string, len(arguments)-1)
	for index, path := range arguments[1:] {
		text, _ := value.GetStringBytes(path)
		paths[index] = string(text)
	}
	extracted, err := extractPaths(ctx, document, paths...)
	if extracted == nil {
		return nil, err
	}
	return extracted, err
}

// extractPaths returns nil if no path selects a value, and an array if several could be selected.
func extractPaths(ctx *sql.Context, document any, paths ...string) (sql.JSONWrapper, error) {
	var values []any
	isList := len(paths) > 1
	for _, text := range paths {
		path, err := ParseJSONPath(text)
		if err != nil {
			return nil, err
		}
		found, err := path.FindValues(ctx, document)
		if err != nil {
			return nil, err
		}
		values, isList = append(values, found...), isList || path.HasWildcard
	}
	switch {
	case len(values) == 0:
		return nil, nil
	case !isList:
		return types.JSONDocument{Val: values[0]}, nil
	default:
		return types.JSONDocument{Val: values}, nil
	}
}

func unquoteJSON(ctx *sql.Context, call *correctedCall, arguments []any) (any, error) {
	if wrapper, isJSON := arguments[0].(sql.JSONWrapper); isJSON {
		document, err := wrapper.ToInterface(ctx)
		if text, isString := document.(string); isString || err != nil {
			return text, err
		}
		return types.JsonToMySqlString(ctx, wrapper)
	}
	text, isText := arguments[0].(string)
	if isText && (!strings.HasPrefix(text, `"`) || !strings.HasSuffix(text, `"`) || json.Unmarshal([]byte(text), &text) == nil) {
		return text, nil
	}
	return call.evaluateOriginal(ctx, arguments)
}

// newJSONMerge returns a function that folds its arguments with merge, which changes neither operand.
func newJSONMerge(merge func(left, right any) any) computeFunc {
	return func(ctx *sql.Context, call *correctedCall, arguments []any) (any, error) {
		var merged any
		for index, argument := range arguments {
			document, err := ReadJSONDocument(ctx, argument, call.FunctionName(), index+1)
			if err != nil {
				return nil, err
			} else if index == 0 {
				merged = document
			} else {
				merged = merge(merged, document)
			}
		}
		return types.JSONDocument{Val: merged}, nil
	}
}

// combineJSONValues merges the members of two objects, and concatenates any other values as arrays.
func combineJSONValues(left, right any) any {
	leftMembers, isLeftObject := left.(map[string]any)
	rightMembers, isRightObject := right.(map[string]any)
	if !isLeftObject || !isRightObject {
		return append(append([]any{}, listJSONElements(left)...), listJSONElements(right)...)
	}
	combined := make(map[string]any, len(leftMembers))
	maps.Copy(combined, leftMembers)
	for name, member := range rightMembers {
		if earlier, hasMember := combined[name]; hasMember {
			member = combineJSONValues(earlier, member)
		}
		combined[name] = member
	}
	return combined
}

// listJSONElements takes any other value than an array for an array of itself.
func listJSONElements(node any) []any {
	if elements, isArray := node.([]any); isArray {
		return elements
	}
	return []any{node}
}

// applyJSONPatch follows RFC 7396, and changes neither operand.
func applyJSONPatch(target, patch any) any {
	members, isObject := patch.(map[string]any)
	if !isObject {
		return patch
	}
	patched := map[string]any{}
	if original, isObject := target.(map[string]any); isObject {
		maps.Copy(patched, original)
	}
	for name, member := range members {
		if member == nil {
			delete(patched, name)
		} else {
			patched[name] = applyJSONPatch(patched[name], member)
		}
	}
	return patched
}

// searchedOperand is the document of one of the library's functions that take a path. Its value has MySQL's paths.
type searchedOperand struct{ sql.Expression }

// alignSearchedOperand returns nil if the first argument of call is a searchedOperand already.
func alignSearchedOperand(ctx *sql.Context, call sql.Expression) sql.Expression {
	return convertChildren(ctx, call, func(index int, operand sql.Expression) sql.Expression {
		if _, isSearched := operand.(*searchedOperand); index == 0 && !isSearched {
			return &searchedOperand{operand}
		}
		return operand
	})
}

func (s *searchedOperand) Children() []sql.Expression { return []sql.Expression{s.Expression} }

func (s *searchedOperand) WithChildren(_ *sql.Context, children ...sql.Expression) (sql.Expression, error) {
	return &searchedOperand{children[0]}, nil
}

func (s *searchedOperand) Eval(ctx *sql.Context, row sql.Row) (any, error) {
	operand, err := s.Expression.Eval(ctx, row)
	if err != nil || operand == nil {
		return nil, err
	}
	if document, err := ReadJSONDocument(ctx, operand, "", 1); err == nil { // else the function reports it under its name
		return MakeSearchable(ctx, types.JSONDocument{Val: document}), nil
	}
	return operand, nil
}

// MakeSearchable returns document with MySQL's paths, for a function of the library.
func MakeSearchable(ctx *sql.Context, document types.JSONDocument) sql.JSONWrapper {
	return searchedDocument{document, ctx}
}

// searchedDocument is a types.SearchableJSON.
type searchedDocument struct {
	types.JSONDocument
	ctx *sql.Context
}

func (d searchedDocument) Lookup(_ context.Context, path string) (sql.JSONWrapper, error) {
	return extractPaths(d.ctx, d.Val, path)
}

// jsonTypeName is JSON_TYPE, whose result in go-mysql-server is the text 'NULL' for NULL, and 'DECIMAL' for a whole double.
type jsonTypeName struct{ sql.FunctionExpression }

func (n *jsonTypeName) WithChildren(ctx *sql.Context, children ...sql.Expression) (sql.Expression, error) {
	return rebuildWrapper(ctx, n.FunctionExpression, children, func(_ *sql.Context, original sql.Expression) sql.Expression {
		return &jsonTypeName{original.(sql.FunctionExpression)}
	})
}

func (n *jsonTypeName) Eval(ctx *sql.Context, row sql.Row) (any, error) {
	name, err := n.FunctionExpression.Eval(ctx, row)
	conversion, isCast := n.Children()[0].(*expression.Convert)
	if name != "NULL" && (name != "DECIMAL" || isCast && types.IsDecimal(conversion.Child.Type(ctx))) {
		return name, err
	}
	operand, err := n.Children()[0].Eval(ctx, row)
	if operand == nil {
		return nil, err
	} else if document, isDocument := operand.(types.JSONDocument); isDocument {
		if _, isDouble := value.GetWholeDouble(document.Val); isDouble {
			return "DOUBLE", nil
		}
	}
	return name, nil
}
