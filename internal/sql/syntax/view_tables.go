package syntax

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"github.com/dolthub/vitess/go/vt/sqlparser"

	"meshdb/internal/model/expression"
)

// This file resolves the FROM clauses and stars of a view, for ResolveView. ExpandJoinedStars shares its rules.

// namedSource is a table of a FROM clause, or a definition of WITH.
type namedSource struct {
	ColumnNames
	alias string
	// isDerived is true if the view's own text determines the columns.
	isDerived bool
	// needsDatabase is true if a table of another database has the same name.
	needsDatabase bool
}

func (s *namedSource) formatQualifier() string {
	if s.needsDatabase {
		return expression.QuoteIdentifier(s.DatabaseName) + "." + expression.QuoteIdentifier(s.alias) + "."
	}
	return expression.QuoteIdentifier(s.alias) + "."
}

// markEqualNames takes the scope of the tables that precede s.
func (s *namedSource) markEqualNames(scope *nameScope) {
	for ; scope != nil; scope = scope.parent {
		for _, other := range scope.sources {
			if strings.EqualFold(other.alias, s.alias) && other.DatabaseName != "" && s.DatabaseName != "" && !strings.EqualFold(other.DatabaseName, s.DatabaseName) {
				s.needsDatabase, other.needsDatabase = true, true
			}
		}
	}
}

// sourceColumn has the name "*" for the columns that its source does not list.
type sourceColumn struct {
	source *namedSource
	name   string
}

func (c sourceColumn) String() string {
	return c.source.formatQualifier() + expression.QuoteIdentifier(c.name)
}

// joinedTables is a part of a FROM clause.
type joinedTables struct {
	sources []*namedSource
	// columns has the order of a star, and each column of USING once.
	columns []sourceColumn
}

func joinSource(source *namedSource) joinedTables {
	joined := joinedTables{sources: []*namedSource{source}}
	for _, name := range source.Names {
		joined.columns = append(joined.columns, sourceColumn{source, name})
	}
	if source.IsIncomplete {
		joined.columns = append(joined.columns, sourceColumn{source, "*"})
	}
	return joined
}

func (j joinedTables) concatenateTables(right joinedTables) joinedTables {
	return joinedTables{slices.Concat(j.sources, right.sources), slices.Concat(j.columns, right.columns)}
}

func (j joinedTables) findColumns(name string) (found []sourceColumn) {
	for _, column := range j.columns {
		if strings.EqualFold(column.name, name) {
			found = append(found, column)
		}
	}
	return found
}

func (j joinedTables) hasIncompleteSource() bool {
	return slices.ContainsFunc(j.sources, func(source *namedSource) bool { return source.IsIncomplete })
}

// resolveTables takes the tables that precede from in its clause, which LATERAL and JSON_TABLE can name.
func (r *viewResolver) resolveTables(from sqlparser.TableExprs, parent *nameScope, preceding joinedTables) (joined joinedTables) {
	for _, table := range from {
		joined = joined.concatenateTables(r.resolveTable(table, parent, preceding.concatenateTables(joined)))
	}
	return joined
}

func (r *viewResolver) resolveTable(table sqlparser.TableExpr, parent *nameScope, preceding joinedTables) joinedTables {
	lateral := nameScope{parent: parent, joinedTables: preceding}
	switch table := table.(type) {
	case *sqlparser.ParenTableExpr:
		return r.resolveTables(table.Exprs, parent, preceding)
	case *sqlparser.JoinTableExpr:
		left := r.resolveTable(table.LeftExpr, parent, preceding)
		right := r.resolveTable(table.RightExpr, parent, preceding.concatenateTables(left))
		if _, hasCommonColumns := r.indexes[table]; hasCommonColumns {
			return r.resolveCommonColumns(table, left, right)
		}
		joined := left.concatenateTables(right)
		r.resolveNames(table.Condition.On, nameScope{parent: parent, joinedTables: joined})
		return joined
	case *sqlparser.JSONTableExpr:
		r.resolveNames(table.Data, lateral)
		return joinSource(&namedSource{ColumnNames: ColumnNames{Names: listJSONColumns(table.Spec)}, alias: table.Alias.String(), isDerived: true})
	case *sqlparser.AliasedTableExpr:
		if table.Lateral {
			parent = &lateral
		}
		source := r.resolveSource(table.Expr, parent)
		if source.alias = GetAlias(table); source.alias == "" || table.As.IsEmpty() && strings.EqualFold(source.alias, "dual") && len(source.Names) == 0 {
			return joinedTables{}
		} else if !table.As.IsEmpty() {
			source.DatabaseName = ""
		}
		source.markEqualNames(&lateral)
		return joinSource(&source)
	default:
		r.err = cmp.Or(r.err, fmt.Errorf("the table %s has no fixed columns", sqlparser.String(table)))
		return joinedTables{}
	}
}

func (r *viewResolver) resolveSource(table sqlparser.SimpleTableExpr, parent *nameScope) namedSource {
	switch table := table.(type) {
	case sqlparser.TableName:
		for scope := parent; scope != nil && table.DbQualifier.IsEmpty(); scope = scope.parent {
			for _, defined := range slices.Backward(scope.definitions) {
				if MayBeSameName(defined.alias, table.Name.String()) {
					return defined
				}
			}
		}
		if table.DbQualifier.IsEmpty() && strings.EqualFold(table.Name.String(), "dual") {
			return namedSource{}
		}
		columns, err := r.listColumns(table)
		r.err = cmp.Or(r.err, err)
		return namedSource{ColumnNames: columns}
	case *sqlparser.Subquery:
		return namedSource{ColumnNames: renameColumns(r.resolveQuery(table.Select, parent, useNames), table.Columns), isDerived: true}
	case *sqlparser.ValuesStatement:
		r.resolveNames(table.Rows, nameScope{parent: parent})
		var columns ColumnNames
		for position := range table.Rows[0] {
			columns.Names = append(columns.Names, fmt.Sprint("column_", position))
		}
		return namedSource{ColumnNames: renameColumns(columns, table.Columns), isDerived: true}
	}
	return namedSource{ColumnNames: ColumnNames{IsIncomplete: true}}
}

func listJSONColumns(table *sqlparser.JSONTableSpec) (names []string) {
	for _, column := range table.Columns {
		if column.Spec != nil {
			names = append(names, listJSONColumns(column.Spec)...)
		} else {
			names = append(names, column.Name.String())
		}
	}
	return names
}

// resolveCommonColumns replaces the USING or NATURAL of join by ON.
func (r *viewResolver) resolveCommonColumns(join *sqlparser.JoinTableExpr, left, right joinedTables) joinedTables {
	joined, conditions, err := mergeCommonColumns(join, left, right)
	r.err = cmp.Or(r.err, err)
	condition := "ON " + cmp.Or(strings.Join(conditions, " AND "), "TRUE")
	if index := r.indexes[join]; isNaturalJoin(join) {
		r.convertNaturalJoin(index, condition)
	} else {
		r.replaceTokens(index-len([]string{"using", "("}), r.findToken(index, ")")+1, condition+" ")
	}
	return joined
}

// mergeCommonColumns returns the result of a join with USING or NATURAL, and the equalities that it stands for.
func mergeCommonColumns(join *sqlparser.JoinTableExpr, left, right joinedTables) (joined joinedTables, conditions []string, err error) {
	joined = left.concatenateTables(right)
	var names []string
	for _, name := range join.Condition.Using {
		if !isNaturalJoin(join) { // else the plan builder has filled it
			names = append(names, name.String())
		}
	}
	for _, column := range left.columns {
		if isNaturalJoin(join) && column.name != "" && len(right.findColumns(column.name)) > 0 {
			names = append(names, column.name)
		}
	}
	if isNaturalJoin(join) && joined.hasIncompleteSource() {
		err = fmt.Errorf("the columns of a table of a %s are unknown", strings.ToUpper(join.Join))
	}
	if strings.Contains(strings.ToLower(join.Join), "right") {
		left, right = right, left
	}
	var shown, merged []sourceColumn
	for _, name := range names {
		first, firstErr := left.findCommonColumn(name)
		second, secondErr := right.findCommonColumn(name)
		shown, merged, err = append(shown, first), append(merged, first, second), cmp.Or(err, firstErr, secondErr)
		conditions = append(conditions, first.String()+" = "+second.String())
	}
	joined.columns = slices.Concat(
		slices.DeleteFunc(slices.Clone(left.columns), func(column sourceColumn) bool { return !slices.Contains(shown, column) }),
		slices.DeleteFunc(slices.Concat(left.columns, right.columns), func(column sourceColumn) bool { return slices.Contains(merged, column) }))
	return joined, conditions, err
}

func (j joinedTables) findCommonColumn(name string) (sourceColumn, error) {
	if found := j.findColumns(name); len(found) == 1 {
		return found[0], nil
	} else if len(j.sources) == 1 { // the plan builder reports a missing column
		return sourceColumn{j.sources[0], name}, nil
	}
	return sourceColumn{new(namedSource), name}, fmt.Errorf("column %s of a join is ambiguous or unknown", name)
}

// listStarColumns returns nothing if star names an unknown table.
func (j joinedTables) listStarColumns(star *sqlparser.StarExpr) (columns []sourceColumn) {
	if star.TableName.IsEmpty() {
		return j.columns
	}
	databaseName, _, _ := strings.Cut(star.TableName.DbQualifier.String(), "@")
	for _, source := range j.sources {
		sourceDatabaseName, _, _ := strings.Cut(source.DatabaseName, "@")
		if MayBeSameName(source.alias, star.TableName.Name.String()) && (!source.needsDatabase || databaseName == "" || MayBeSameName(sourceDatabaseName, databaseName)) {
			columns = append(columns, joinSource(source).columns...)
		}
	}
	return columns
}

// expandStar keeps table.* for a source whose columns cannot change, if the star has all of them.
func (r *viewResolver) expandStar(star *sqlparser.StarExpr, from joinedTables) (result ColumnNames) {
	columns := from.listStarColumns(star)
	var texts []string
	for len(columns) > 0 {
		source, count := columns[0].source, 1
		if all := joinSource(source).columns; (source.isDerived || source.IsIncomplete) && slices.Equal(all, columns[:min(len(all), len(columns))]) {
			texts, count = append(texts, expression.QuoteIdentifier(source.alias)+".*"), len(all)
		} else if texts = append(texts, columns[0].String()); columns[0].name == "" || source.IsIncomplete {
			r.err = cmp.Or(r.err, fmt.Errorf("a column of %s has no name", source.alias))
		}
		for _, column := range columns[:count] {
			if column.name != "*" || !source.IsIncomplete {
				result.Names = append(result.Names, column.name)
			}
		}
		columns, result.IsIncomplete = columns[count:], result.IsIncomplete || source.IsIncomplete
	}
	if index := r.indexes[star]; len(texts) > 0 { // else the plan builder reports the error
		start, _ := r.findStarStart(index)
		r.replaceTokens(start, index+1, strings.Join(texts, ", "))
	}
	return result
}
