package syntax

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"strconv"
	"strings"

	"github.com/dolthub/go-mysql-server/sql/planbuilder"
	"github.com/dolthub/vitess/go/vt/sqlparser"

	"meshdb/internal/model/expression"
)

// This file edits the text of a view so that a later schema change cannot give a name another meaning. As in MySQL, each column gets
// its table, each star becomes columns, and USING and NATURAL become ON. The rules for an alias repeat those of package binder.

// ColumnNames describes a table, view or query. The name of a column is empty if only the plan builder knows it.
type ColumnNames struct {
	Names []string
	// DatabaseName is that of a table or view, without a branch.
	DatabaseName string
	// FormerNames lists those that the author of the view may have seen instead.
	FormerNames []string
	// IsIncomplete is true if Names lacks columns that no schema change affects, such as those of a system table.
	IsIncomplete bool
	// CapturableName is, for a view, a name in one of its subqueries that a later column of that subquery's table would take over.
	CapturableName string
}

// ResolveView returns such a text for a CREATE VIEW, and the columns of the view. It keeps a name that is unknown or ambiguous, for the
// plan builder to report.
func ResolveView(
	ctx context.Context, text string, options sqlparser.ParserOptions, listColumns func(sqlparser.TableName) (ColumnNames, error),
) (string, ColumnNames, error) {
	tree, text, _, err := Parse(ctx, newTokenEditor(text, options).expandTableStatements(), ';', false, options)
	if err != nil {
		return "", ColumnNames{}, err
	}
	resolver := &viewResolver{tokenEditor: newTokenEditor(text, options), listColumns: listColumns}
	resolver.indexes, err = resolver.locateNamedNodes(tree, func(encoded string) (sqlparser.Statement, error) {
		encodedTree, _, _, err := Parse(ctx, encoded, ';', false, options)
		return encodedTree, err
	})
	if err != nil {
		return "", ColumnNames{}, err
	}
	view := tree.(*sqlparser.DDL).ViewSpec
	columns := renameColumns(resolver.resolveQuery(view.ViewExpr, &nameScope{}, useNames), view.Columns)
	columns.CapturableName = resolver.capturableName
	return resolver.String(), columns, resolver.err
}

// expandTableStatements returns the text of a CREATE VIEW with SELECT * FROM for each TABLE, so that it has a star to expand.
func (e *tokenEditor) expandTableStatements() string {
	for index := range e.tokens {
		if e.hasToken(index, "table") && !e.hasToken(index-1, ".", "@") && !e.hasToken(index+1, ".") {
			e.replacements[index] = "SELECT * FROM"
		}
	}
	if len(e.tokens) == 0 {
		return e.text
	}
	return e.String() + e.text[e.tokens[len(e.tokens)-1].GetEnd():] // the suffix can close a versioned comment of formats 1 and 2
}

// viewResolver keeps the first error, after which its results are meaningless.
type viewResolver struct {
	*tokenEditor
	indexes     map[any]int
	listColumns func(sqlparser.TableName) (ColumnNames, error)
	err         error
	// capturableName is the ColumnNames.CapturableName.
	capturableName string
}

// resultUse is what the enclosing query reads of a query's select list.
type resultUse int

const (
	useNothing resultUse = iota // EXISTS
	useValues
	useNames
)

// nameScope is what a name can mean in one clause of one query.
type nameScope struct {
	joinedTables
	parent      *nameScope
	definitions []namedSource // of WITH, of which the last hides the others
	// selected is the part of the select list that the clause can name, and prefersSelected is true if that hides the tables' columns.
	selected        []selectedColumn
	prefersSelected bool
}

// selectedColumn has the syntax of an element of a select list, or nil if it is part of a star.
type selectedColumn struct {
	name   string
	syntax *sqlparser.AliasedExpr
}

// hidesColumn reports whether c has an alias, and is anything but column, which has that name.
func (c selectedColumn) hidesColumn(column sourceColumn) bool {
	if c.syntax == nil || c.syntax.As.IsEmpty() {
		return false
	}
	named, isColumn := c.syntax.Expr.(*sqlparser.ColName)
	return !isColumn || !named.Name.EqualString(column.name) ||
		!named.Qualifier.IsEmpty() && (column.source.needsDatabase || !strings.EqualFold(named.Qualifier.Name.String(), column.source.alias))
}

func (s *nameScope) findSelected(name string) (index int) {
	return slices.IndexFunc(s.selected, func(column selectedColumn) bool { return strings.EqualFold(column.name, name) })
}

// groupsBySelected reports whether name, in GROUP BY, means an element of the select list: one that no table has, or the other side's column of USING.
func (s *nameScope) groupsBySelected(name string) bool {
	index, columns := s.findSelected(name), s.findColumns(name)
	if index < 0 || s.hasIncompleteSource() {
		return false
	} else if selected := s.selected[index].syntax; len(columns) == 1 && selected != nil {
		column, isColumn := selected.Expr.(*sqlparser.ColName)
		return isColumn && column.Name.EqualString(name) && !column.Qualifier.IsEmpty() && !strings.EqualFold(column.Qualifier.Name.String(), columns[0].source.alias)
	}
	return len(columns) == 0
}

func (r *viewResolver) resolveQuery(query sqlparser.SelectStatement, parent *nameScope, use resultUse) ColumnNames {
	switch query := query.(type) {
	case *sqlparser.ParenSelect:
		return r.resolveQuery(query.Select, parent, use)
	case *sqlparser.SetOp:
		parent = r.resolveDefinitions(query.With, parent)
		result := r.resolveQuery(query.Left, parent, useNames)
		r.resolveQuery(query.Right, parent, useValues)
		r.resolveNames(query.OrderBy, nameScope{parent: parent, joinedTables: joinSource(&namedSource{ColumnNames: ColumnNames{IsIncomplete: true}})})
		return result
	case *sqlparser.Select:
		return r.resolveSelect(query, r.resolveDefinitions(query.With, parent), use)
	default:
		r.resolveNames(query, nameScope{parent: parent})
		return ColumnNames{IsIncomplete: true}
	}
}

func (r *viewResolver) resolveDefinitions(with *sqlparser.With, parent *nameScope) *nameScope {
	if with == nil {
		return parent
	}
	scope := &nameScope{parent: parent}
	for _, definition := range with.Ctes {
		query, defined := definition.Expr.(*sqlparser.Subquery).Select, namedSource{alias: definition.As.String(), isDerived: true}
		if with.Recursive { // its columns are those of its first query, so a resolver whose edits are discarded finds them
			probe := *r
			probe.tokenEditor = &tokenEditor{text: r.text, tokens: r.tokens, replacements: map[int]string{}}
			probe.listColumns = func(name sqlparser.TableName) (ColumnNames, error) {
				columns, _ := r.listColumns(name) // the second pass reports the error
				return columns, nil
			}
			defined.ColumnNames = renameColumns(probe.resolveQuery(query, scope, useNames), definition.Columns)
			scope.definitions = append(scope.definitions, defined)
		}
		defined.ColumnNames = renameColumns(r.resolveQuery(query, scope, useNames), definition.Columns)
		scope.definitions = append(scope.definitions, defined)
	}
	return scope
}

func renameColumns(columns ColumnNames, names sqlparser.Columns) ColumnNames {
	if len(names) > 0 {
		columns = ColumnNames{}
	}
	for _, name := range names {
		columns.Names = append(columns.Names, name.String())
	}
	return columns
}

func (r *viewResolver) resolveSelect(query *sqlparser.Select, parent *nameScope, use resultUse) (result ColumnNames) {
	scope := nameScope{parent: parent, joinedTables: r.resolveTables(query.From, parent, joinedTables{})}
	r.resolveNames(query.Where, scope)
	for _, selected := range query.SelectExprs {
		if aliased, isAliased := selected.(*sqlparser.AliasedExpr); isAliased {
			scope.selected = append(scope.selected, selectedColumn{r.resolveSelected(aliased, scope, use), aliased})
		} else if star, isStar := selected.(*sqlparser.StarExpr); isStar && (use != useNothing || len(query.GroupBy) > 0 || query.Having != nil || query.QueryOpts.Distinct) {
			columns := r.expandStar(star, scope.joinedTables)
			for _, name := range columns.Names {
				scope.selected = append(scope.selected, selectedColumn{name: name})
			}
			result.IsIncomplete = result.IsIncomplete || columns.IsIncomplete
		}
	}
	r.resolveNames(query.Window, scope)
	for _, key := range query.GroupBy {
		if name := getUnqualifiedName(key); name != nil && scope.groupsBySelected(name.Name.String()) {
			r.replacements[r.indexes[name]] = " " + strconv.Itoa(scope.findSelected(name.Name.String())+1) + " "
		} else {
			r.resolveNames(key, scope)
		}
	}
	for _, key := range query.OrderBy {
		if name := getUnqualifiedName(key.Expr); name == nil || scope.findSelected(name.Name.String()) < 0 {
			r.resolveNames(key, scope)
		}
	}
	scope.prefersSelected = true
	r.resolveNames(query.Having, scope)
	for _, column := range scope.selected {
		result.Names = append(result.Names, column.name)
	}
	return result
}

// getUnqualifiedName returns nil if key is anything else.
func getUnqualifiedName(key sqlparser.Expr) *sqlparser.ColName {
	if parenthesized, isParenthesized := key.(*sqlparser.ParenExpr); isParenthesized {
		return getUnqualifiedName(parenthesized.Expr)
	} else if name, isName := key.(*sqlparser.ColName); isName && name.Qualifier.IsEmpty() && !strings.HasPrefix(name.Name.String(), "@") {
		return name
	}
	return nil
}

// resolveSelected returns the name of an element of a select list. An expression that is named by its text keeps that name as an alias.
func (r *viewResolver) resolveSelected(selected *sqlparser.AliasedExpr, scope nameScope, use resultUse) string {
	editCount := len(r.replacements)
	r.resolveNames(selected.Expr, scope)
	if column, isColumn := selected.Expr.(*sqlparser.ColName); isColumn {
		return cmp.Or(selected.As.String(), column.Name.String())
	} else if call, isCall := selected.Expr.(*sqlparser.FuncExpr); !selected.As.IsEmpty() || isCall && call.Name.EqualString("name_const") {
		return selected.As.String()
	}
	if use == useNames && selected.InputExpression != "" && len(r.replacements) > editCount {
		_, end := r.findSelectedTokens(selected)
		if r.tokens[end-1].GetEnd() > selected.EndParsePos || end < len(r.tokens) && r.tokens[end].Offset < selected.EndParsePos {
			r.err = cmp.Or(r.err, fmt.Errorf("the expression %s needs an alias", selected.InputExpression))
		}
		r.encloseTokens(end-1, end, "", " AS "+expression.QuoteIdentifier(selected.InputExpression))
	}
	return selected.InputExpression
}

// resolveNames takes a clause or an expression.
func (r *viewResolver) resolveNames(root any, scope nameScope) {
	visitNodes(root, func(node any) bool {
		switch node := node.(type) {
		case *sqlparser.ColName:
			if index, isUnqualified := r.indexes[node]; isUnqualified {
				r.replacements[index] = cmp.Or(r.formatReference(node.Name.String(), &scope), r.tokens[index].Text)
			} else if node.Qualifier.DbQualifier.IsEmpty() {
				r.checkRepeatedAlias(node.Qualifier.Name.String(), node.Name.String(), &scope)
			}
		case *sqlparser.ExistsExpr:
			r.resolveQuery(node.Subquery.Select, &scope, useNothing)
		case *sqlparser.Subquery:
			r.resolveQuery(node.Select, &scope, useValues)
		default:
			if !scope.prefersSelected || !isAggregateCall(node) {
				return true
			}
			inner := scope
			inner.prefersSelected = false
			r.resolveNames(node, inner)
		}
		return false
	})
}

func isAggregateCall(node any) bool {
	if call, isCall := node.(*sqlparser.FuncExpr); isCall {
		isAggregate, _ := planbuilder.IsMySQLAggregateFuncName(nil, call.Name.Lowered()) // it ignores its context
		return isAggregate || call.Over != nil
	}
	_, isConcatenation := node.(*sqlparser.GroupConcatExpr)
	return isConcatenation
}

// formatReference returns the replacement of an unqualified name, or nothing to keep it.
func (r *viewResolver) formatReference(name string, innermost *nameScope) string {
	var innerAliases []string
	passesStoredTable := false
	recordIfKept := func(replacement string) string {
		if replacement == "" && passesStoredTable {
			r.capturableName = name
		}
		return replacement
	}
	for scope := innermost; scope != nil; scope = scope.parent {
		columns, index := scope.findColumns(name), scope.findSelected(name)
		switch {
		case len(columns) > 1, index >= 0 && scope.prefersSelected && (scope == innermost || len(columns) > 0 && scope.selected[index].hidesColumn(columns[0])):
			return recordIfKept("")
		case len(columns) == 1:
			if !columns[0].source.needsDatabase {
				r.checkRepeatedAlias(columns[0].source.alias, name, innermost)
			}
			return sourceColumn{columns[0].source, name}.String()
		case scope.hasIncompleteSource():
			return ""
		case index >= 0:
			return recordIfKept(r.formatSelected(scope.selected[index].syntax, scope != innermost, func(alias string) bool {
				return slices.Contains(innerAliases, strings.ToLower(alias))
			}, scope.sources))
		}
		for _, source := range scope.sources {
			if slices.ContainsFunc(source.FormerNames, func(former string) bool { return strings.EqualFold(former, name) }) {
				return sourceColumn{source, name}.String()
			}
			innerAliases = append(innerAliases, strings.ToLower(source.alias))
			passesStoredTable = passesStoredTable || !source.isDerived
		}
	}
	return ""
}

// checkRepeatedAlias sets capturableName if alias.name means an outer table only because an inner one with that alias lacks the column.
func (r *viewResolver) checkRepeatedAlias(alias, name string, innermost *nameScope) {
	passesStoredTable := false
	for scope := innermost; scope != nil; scope = scope.parent {
		hasAlias := func(source *namedSource) bool { return strings.EqualFold(source.alias, alias) }
		if slices.ContainsFunc(scope.sources, func(source *namedSource) bool {
			return hasAlias(source) && len(joinSource(source).findColumns(name)) > 0
		}) {
			if passesStoredTable {
				r.capturableName = name
			}
			return
		}
		passesStoredTable = passesStoredTable || slices.ContainsFunc(scope.sources, func(source *namedSource) bool { return hasAlias(source) && !source.isDerived })
	}
}

// formatSelected returns the expression of an alias, or nothing if a copy of it could have another value at the place of the reference.
func (r *viewResolver) formatSelected(selected *sqlparser.AliasedExpr, isInSubquery bool, isHidden func(alias string) bool, sources []*namedSource) string {
	if selected == nil || slices.ContainsFunc(sources, func(source *namedSource) bool { return isHidden(source.alias) }) {
		return ""
	}
	_, differs := selected.Expr.(*sqlparser.SQLVal) // an integer can be taken for a position
	visitNodes(selected.Expr, func(node any) bool {
		call, isCall := node.(*sqlparser.FuncExpr)
		differs = differs || isInSubquery && isAggregateCall(node) || isCall && slices.Contains([]string{"rand", "uuid", "uuid_short", "random_bytes"}, call.Name.Lowered())
		return !differs
	})
	if differs {
		return ""
	}
	return fmt.Sprintf("(%s)", r.formatTokens(r.findSelectedTokens(selected)))
}
