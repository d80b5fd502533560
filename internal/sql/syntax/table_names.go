package syntax

import (
	"strings"

	"github.com/dolthub/vitess/go/vt/sqlparser"

	"meshdb/internal/model/typing"
)

// This file refuses the uses of a table's name in which the plan builder would ignore the database.

// checkStars refuses database.table.* if query reads another table of that name.
func checkStars(query *sqlparser.Select) error {
	for _, selected := range query.SelectExprs {
		star, isStar := selected.(*sqlparser.StarExpr)
		if !isStar || star.TableName.DbQualifier.IsEmpty() {
			continue
		}
		matchCount := 0
		_ = sqlparser.Walk(func(node sqlparser.SQLNode) (bool, error) {
			table, isTable := node.(*sqlparser.AliasedTableExpr)
			if isTable {
				name, _ := table.Expr.(sqlparser.TableName)
				if !table.As.IsEmpty() {
					name.Name = table.As
				}
				if strings.EqualFold(name.Name.String(), star.TableName.Name.String()) {
					matchCount++
				}
			}
			_, isCondition := node.(sqlparser.JoinCondition)
			return !isTable && !isCondition, nil
		}, query.From)
		if matchCount > 1 {
			return NewUnsupportedError(sqlparser.String(star)+" in a join of two tables with that name", "give each table an alias")
		}
	}
	return nil
}

// checkDefinitionNames refuses database.table in owner where a common table expression of with has that table's name.
func checkDefinitionNames(owner any, with *sqlparser.With) error {
	if with == nil {
		return nil
	}
	referenceCounts := map[string]int{} // of those that can see the current definition
	hasAsOf := map[string]bool{}
	addReferences := func(root any, increment int) {
		typing.RewriteSyntax(root, func(node any) any {
			if name, isName := node.(sqlparser.TableName); isName && !name.DbQualifier.IsEmpty() {
				referenceCounts[strings.ToLower(name.Name.String())] += increment
			} else if table, isTable := node.(*sqlparser.AliasedTableExpr); isTable && table.AsOf != nil {
				name, _ := table.Expr.(sqlparser.TableName)
				hasAsOf[strings.ToLower(name.Name.String())] = true
			}
			return node
		})
	}
	addReferences(owner, 1)
	for _, definition := range with.Ctes {
		if !with.Recursive {
			addReferences(definition, -1)
		}
		if name := definition.As.String(); referenceCounts[strings.ToLower(name)] > 0 {
			return NewUnsupportedError("a common table expression with the name of the qualified table "+name, "rename it")
		} else if hasAsOf[strings.ToLower(name)] {
			return NewUnsupportedError("AS OF on "+name+", which is the name of a common table expression,", "rename that, or use AS OF inside it")
		}
	}
	return nil
}
