package syntax

import (
	"slices"
	"strings"

	"github.com/dolthub/go-mysql-server/sql/planbuilder"
	"github.com/dolthub/vitess/go/vt/sqlparser"

	"meshdb/internal/model/hooks"
)

// This file reads the statements of stored functions as those of procedures. In the tree of CREATE or DROP FUNCTION, the last
// parameter has resultDirection, and in the former the type of the result.

const resultDirection sqlparser.ProcedureParamDirection = "returns"

// ShowCreateFunction is the value of Show.Type that Parse adds.
const ShowCreateFunction = "create function"

// IsFunction reports whether definition creates or drops a stored function.
func IsFunction(definition *sqlparser.DDL) bool {
	return definition != nil && definition.ProcedureSpec != nil &&
		slices.ContainsFunc(definition.ProcedureSpec.Params, func(declared sqlparser.ProcedureParam) bool { return declared.Direction == resultDirection })
}

// convertFunction edits CREATE, DROP or SHOW CREATE FUNCTION, and returns nil for any other statement.
func (e *tokenEditor) convertFunction() restoreFunc {
	switch keyword := e.findToken(0, "function", "procedure", "trigger", "view", "event", ";"); {
	case !e.hasToken(keyword, "function"):
		return nil
	case e.skipSequence(0, "show create function") > 0:
		e.replacements[keyword] = "PROCEDURE"
		return func(tree sqlparser.Statement) { tree.(*sqlparser.Show).Type = ShowCreateFunction }
	case e.skipSequence(0, "drop function") > 0:
		e.replacements[keyword] = "PROCEDURE"
		return func(tree sqlparser.Statement) {
			tree.(*sqlparser.DDL).ProcedureSpec.Params = []sqlparser.ProcedureParam{{Direction: resultDirection}}
		}
	case e.hasToken(0, "create") && e.hasToken(e.skipSequence(1, "or replace"), "definer", "function"):
		return e.convertFunctionCreation(keyword)
	default:
		return nil
	}
}

// convertFunctionCreation takes the index of FUNCTION. It returns nil if the header is malformed.
func (e *tokenEditor) convertFunctionCreation(keyword int) restoreFunc {
	replaceEnd, name := e.skipSequence(1, "or replace"), e.skipSequence(keyword+1, "if not exists")
	closing, typeEnd, _ := e.findFunctionParts(name)
	if !e.hasToken(closing+1, "returns") || e.findToken(e.skipName(name)+1, "out", "inout") < closing {
		return nil
	}
	restoreCollations := e.removeCollations(e.skipName(name)+1, typeEnd)
	result := "`returns ` " + e.formatTokens(closing+2, typeEnd) + ")"
	if !e.hasToken(closing-1, "(") {
		result = ", " + result
	}
	e.replaceTokens(1, replaceEnd, "")
	e.replaceTokens(keyword, name, "PROCEDURE")
	e.replaceTokens(closing, typeEnd, result)
	// After RETURN, vitess accepts a comparison only in parentheses.
	for index := e.findToken(typeEnd, "return"); index < len(e.tokens); {
		end := index + 1
		if !e.hasToken(index-1, ".", "@") {
			end = e.findToken(index, ";")
			e.encloseTokens(index+1, end, "(", ")")
		}
		index = e.findToken(end, "return")
	}
	return func(tree sqlparser.Statement) {
		restoreCollations(tree)
		definition := tree.(*sqlparser.DDL)
		definition.OrReplace, definition.IfNotExists = replaceEnd > 1, name > keyword+1
		definition.ProcedureSpec.Params[len(definition.ProcedureSpec.Params)-1].Direction = resultDirection
	}
}

// findFunctionParts takes the index of a function's name. It returns those of the parenthesis after its parameters, of the
// token after its result type, and of its body.
func (e *tokenEditor) findFunctionParts(name int) (closing, typeEnd, body int) {
	closing = e.findToken(e.skipName(name)+1, ")")
	typeEnd = e.findToken(closing+2, "comment", "language", "not", "deterministic", "contains", "no", "reads", "modifies", "sql",
		"return", "begin", "if", "case", "loop", "while", "repeat", ":")
	if e.hasToken(typeEnd, ":") { // it follows a label
		typeEnd--
	}
	if body = e.findToken(typeEnd, "return", "begin", "if", "case", "loop", "while", "repeat", ":"); e.hasToken(body, ":") {
		body--
	}
	return closing, typeEnd, body
}

// GetFunctionBody returns the text after the characteristics of a function.
func (d *Definition) GetFunctionBody() string {
	_, _, body := d.findFunctionParts(d.nameIndex)
	return d.formatTokens(body, len(d.tokens))
}

// CallsStoredFunction reports whether call names no built-in function. Names that start with "mesh_" are reserved.
func CallsStoredFunction(call *sqlparser.FuncExpr) bool {
	name := call.Name.Lowered()
	return !call.Qualifier.IsEmpty() || !hooks.IsBuiltInFunction(name) && !strings.HasPrefix(name, "mesh_") && call.Over == nil
}

// QualifyStoredCall gives call a database, if it has none and is that of a stored function.
func QualifyStoredCall(call *sqlparser.FuncExpr, database sqlparser.TableIdent) {
	if isAggregate, _ := planbuilder.IsMySQLAggregateFuncName(nil, call.Name.Lowered()); call.Qualifier.IsEmpty() && !isAggregate && CallsStoredFunction(call) {
		call.Qualifier = database
	}
}
