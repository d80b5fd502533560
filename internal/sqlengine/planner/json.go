package planner

import (
	"regexp"
	"slices"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/analyzer"
	"github.com/dolthub/go-mysql-server/sql/expression"
	"github.com/dolthub/go-mysql-server/sql/expression/function/json"
	"github.com/dolthub/go-mysql-server/sql/plan"
	"github.com/dolthub/go-mysql-server/sql/transform"
	"github.com/dolthub/go-mysql-server/sql/types"

	"meshdb/internal/typing"
	"meshdb/internal/value"
)

const allArguments = -1

// documentArgumentCounts gives, for each function that reads JSON text, the number of leading arguments that
// are documents.
var documentArgumentCounts = map[string]int{
	"json_array_append": 1, "json_array_insert": 1, "json_extract": 1, "json_insert": 1, "json_pretty": 1,
	"json_remove": 1, "json_replace": 1, "json_set": 1, "json_value": 1,
	"json_merge_patch": allArguments, "json_merge_preserve": allArguments,
}

// parseJSONExactly parses JSON text before go-mysql-server does, because it reads every number as a float64
// and so rounds integers above 2^53.
func parseJSONExactly(
	ctx *sql.Context, _ *analyzer.Analyzer, root sql.Node, _ *plan.Scope, _ analyzer.RuleSelector, _ *sql.QueryFlags,
) (sql.Node, transform.TreeIdentity, error) {
	return addJSONParsers(ctx, root)
}

func addJSONParsers(ctx *sql.Context, root sql.Node) (sql.Node, transform.TreeIdentity, error) {
	return transform.NodeWithOpaque(ctx, root, func(ctx *sql.Context, node sql.Node) (sql.Node, transform.TreeIdentity, error) {
		node, identity, err := transform.OneNodeExpressions(ctx, node, addOperandParsers)
		if table, isTable := node.(*plan.JSONTable); isTable && err == nil {
			parsed := *table
			parsed.DataExpr = &jsonParser{table.DataExpr}
			return &parsed, transform.NewTree, nil
		}
		insert, isInsert := node.(*plan.InsertInto)
		if err != nil || !isInsert {
			return node, identity, err
		}
		source, sourceIdentity, err := addJSONParsers(ctx, insert.Source)
		if err != nil {
			return nil, identity, err
		}
		source, columnIdentity, err := rewriteColumnProjection(ctx, source, func(project *plan.Project) (sql.Node, transform.TreeIdentity, error) {
			return addColumnParsers(ctx, project)
		})
		return insert.WithSource(source), identity && sourceIdentity && columnIdentity, err
	})
}

func addColumnParsers(ctx *sql.Context, project *plan.Project) (sql.Node, transform.TreeIdentity, error) {
	var projections []sql.Expression
	for position, projection := range project.Projections {
		if _, isField := projection.(*expression.GetField); isField && types.IsJSON(projection.Type(ctx)) {
			if projections == nil {
				projections = slices.Clone(project.Projections)
			}
			projections[position] = &jsonParser{projection}
		}
	}
	if projections == nil {
		return project, transform.SameTree, nil
	}
	rewritten, err := project.WithExpressions(ctx, projections...)
	return rewritten, transform.NewTree, err
}

func addOperandParsers(ctx *sql.Context, candidate sql.Expression) (sql.Expression, transform.TreeIdentity, error) {
	switch candidate := candidate.(type) {
	case *plan.Subquery:
		return rewriteSubquery(ctx, candidate, addJSONParsers)
	case *expression.SetField:
		if types.IsJSON(candidate.LeftChild.Type(ctx)) {
			return wrapChildren(ctx, candidate, 1, 2)
		}
	case *sql.ColumnDefaultValue:
		if candidate != nil {
			return wrapStoredExpression(ctx, candidate)
		}
	case *expression.Convert:
		if types.IsJSON(candidate.Type(ctx)) {
			return wrapChildren(ctx, candidate, 0, 1)
		}
	case *json.JSONContains, *json.JSONOverlaps, *expression.Like: // the last needs no traversal of its own
		return makeCancellable(candidate), transform.NewTree, nil
	case sql.FunctionExpression:
		if count := documentArgumentCounts[candidate.FunctionName()]; count == allArguments {
			return wrapChildren(ctx, candidate, 0, len(candidate.Children()))
		} else if count > 0 {
			return wrapChildren(ctx, candidate, 0, count)
		}
	}
	return candidate, transform.SameTree, nil
}

// wrapStoredExpression takes a default or a generated column.
func wrapStoredExpression(ctx *sql.Context, declared *sql.ColumnDefaultValue) (sql.Expression, transform.TreeIdentity, error) {
	if _, isWrapped := declared.Expr.(*typing.StoredExpression); isWrapped {
		return declared, transform.SameTree, nil
	} else if !readsInput(declared.Expr) && types.IsJSON(declared.OutType) {
		return wrapChildren(ctx, declared, 0, 1)
	} else if !readsInput(declared.Expr) {
		return declared, transform.SameTree, nil
	}
	wrapped := *declared
	if types.IsJSON(declared.OutType) {
		wrapped.Expr = &jsonParser{wrapped.Expr}
	}
	wrapped.Expr = &typing.StoredExpression{Expression: wrapped.Expr}
	return &wrapped, transform.NewTree, nil
}

// wrapChildren puts a jsonParser around the children from index start up to end.
func wrapChildren(ctx *sql.Context, parent sql.Expression, start, end int) (sql.Expression, transform.TreeIdentity, error) {
	children := slices.Clone(parent.Children())
	for index := start; index < end; index++ {
		if _, isWrapped := children[index].(*jsonParser); !isWrapped {
			children[index] = &jsonParser{children[index]}
		}
	}
	rewritten, err := parent.WithChildren(ctx, children...)
	return rewritten, transform.NewTree, err
}

// longDigitRun matches every integer from 2^53 on.
var longDigitRun = regexp.MustCompile(`\d{16}`)

// jsonParser parses JSON text that can hold a large integer. Any other value, invalid text included, is left
// to its consumer, which has MySQL's error for it.
type jsonParser struct{ sql.Expression }

func (p *jsonParser) Children() []sql.Expression { return []sql.Expression{p.Expression} }

func (p *jsonParser) WithChildren(_ *sql.Context, children ...sql.Expression) (sql.Expression, error) {
	return &jsonParser{children[0]}, nil
}

func (p *jsonParser) Eval(ctx *sql.Context, row sql.Row) (any, error) {
	operand, err := p.Expression.Eval(ctx, row)
	if text, isText := value.GetStringBytes(operand); isText && longDigitRun.Match(text) {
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
	return types.JSONDocument{Val: maskNumbers(ctx, document)}, err
}

func maskNumbers(ctx *sql.Context, node any) any {
	switch node := node.(type) {
	case nil, bool, string:
		return node
	case types.JsonArray:
		masked := make(types.JsonArray, len(node))
		for i, element := range node {
			masked[i] = maskNumbers(ctx, element)
		}
		return masked
	case types.JsonObject:
		masked := make(types.JsonObject, len(node))
		for name, member := range node {
			masked[name] = maskNumbers(ctx, member)
		}
		return masked
	default:
		const invalidUTF8 = 0xff                                       // so that no JSON string equals the key
		key, _ := typing.AppendJSONKey(ctx, []byte{invalidUTF8}, node) // fails only on a document
		return string(key)
	}
}
