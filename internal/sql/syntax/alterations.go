package syntax

import (
	"slices"

	"github.com/dolthub/vitess/go/vt/sqlparser"
)

// This file reads ALTER VIEW, and MariaDB's ALTER TABLE IF EXISTS.

// tableConditionMarker is the SubStatementStr of a first clause that stands for IF EXISTS.
const tableConditionMarker = "if exists"

func (e *tokenEditor) convertTableCondition() restoreFunc {
	const conditionStart = 2
	end := e.skipSequence(0, "alter table if exists")
	if end == 0 {
		return nil
	}
	e.replaceTokens(conditionStart, end, "")
	return func(tree sqlparser.Statement) {
		if alteration, isAlteration := tree.(*sqlparser.AlterTable); isAlteration {
			marker := &sqlparser.DDL{Action: sqlparser.AlterStr, SubStatementStr: tableConditionMarker}
			alteration.Statements = slices.Insert(alteration.Statements, 0, marker)
		}
	}
}

// CutTableCondition returns the clauses of alteration, and whether it has IF EXISTS before the table's name.
func CutTableCondition(alteration *sqlparser.AlterTable) (clauses []*sqlparser.DDL, isConditional bool) {
	if clauses = alteration.Statements; len(clauses) > 0 && clauses[0].SubStatementStr == tableConditionMarker {
		return clauses[1:], true
	}
	return clauses, false
}

// convertViewAlteration edits ALTER VIEW into CREATE OR REPLACE VIEW, which the catalog stores. It returns false for another statement.
func (e *tokenEditor) convertViewAlteration() bool {
	if !e.hasToken(0, "alter") || !e.hasToken(1, "view", "algorithm", "definer", "sql") {
		return false
	}
	e.replacements[0] = "CREATE OR REPLACE"
	return true
}

// IsViewAlteration reports whether the definition of a view was written as ALTER VIEW.
func IsViewAlteration(definition *sqlparser.DDL) bool {
	return definition.ViewSpec != nil && definition.IfExists
}

// HasAttribute reports whether a clause before the object's name starts with keyword.
func (d *Definition) HasAttribute(keyword string) bool { return d.findToken(0, keyword) < d.nameIndex }
