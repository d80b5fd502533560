package syntax

import (
	"strings"

	"github.com/dolthub/vitess/go/vt/sqlparser"
)

// This file reads CHARACTER SET and COLLATE in the type of a parameter, which vitess lacks.

// convertProcedure edits a CREATE PROCEDURE with such a type, and returns nil for any other statement.
func (e *tokenEditor) convertProcedure() restoreFunc {
	keyword := e.findToken(0, "procedure", ";")
	if !e.hasToken(0, "create") || !e.hasToken(1, "definer", "procedure") || !e.hasToken(keyword, "procedure") {
		return nil
	}
	start := e.skipName(keyword+1) + 1
	if restore := e.removeCollations(start, e.findToken(start, ")")); len(e.replacements) > 0 {
		return restore
	}
	return nil
}

// removeCollations takes the range of the parameters, and of a function's result. It keeps the length of the text.
func (e *tokenEditor) removeCollations(start, end int) restoreFunc {
	declared := []sqlparser.ColumnType{{}}
	for index := e.findToken(start, ",", ")", "character", "collate"); index < end; index = e.findToken(index+1, ",", ")", "character", "collate") {
		name, current := e.skipSequence(index, "character set", "collate"), &declared[len(declared)-1]
		if name == index || name >= end {
			if index > start { // an empty list has no parameter before the result
				declared = append(declared, sqlparser.ColumnType{})
			}
			continue
		} else if text := strings.Trim(e.tokens[name].Text, "`'\""); e.hasToken(index, "collate") {
			current.Collate = text
		} else {
			current.Charset = text
		}
		for removed := index; removed <= name; removed++ {
			e.replacements[removed] = strings.Repeat(" ", len(e.tokens[removed].Text))
		}
	}
	return func(tree sqlparser.Statement) {
		definition, isDefinition := tree.(*sqlparser.DDL)
		for index := 0; isDefinition && definition.ProcedureSpec != nil && index < min(len(declared), len(definition.ProcedureSpec.Params)); index++ {
			restored := &definition.ProcedureSpec.Params[index].Type
			restored.Charset, restored.Collate = declared[index].Charset, declared[index].Collate
		}
	}
}
