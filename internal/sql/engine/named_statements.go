package engine

import (
	"strings"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/types"
	"github.com/dolthub/vitess/go/vt/sqlparser"

	"meshdb/internal/sql/backend"
	"meshdb/internal/sql/binder"
	"meshdb/internal/sql/syntax"
)

// This file completes PREPARE and EXECUTE. go-mysql-server keeps only the tree of a prepared statement.

// preparedSource is the text of a PREPARE, and the database that was current then.
type preparedSource struct{ text, database string }

// runPrepare gives the library the text that the offsets of its tree refer to.
func (s *Session) runPrepare(ctx *sql.Context, statement parsedStatement, prepare *sqlparser.Prepare) (resultSet, error) {
	text := prepare.Expr
	if name, isVariable := strings.CutPrefix(text, "@"); isVariable {
		_, setting, err := ctx.GetUserVariable(ctx, name)
		if text = "NULL"; err == nil && setting != nil {
			text, _, err = types.ConvertToCollatedString(ctx, setting, types.LongText)
		}
		if err != nil {
			return resultSet{}, err
		}
	}
	prepared, _, err := s.parseText(ctx, text, false)
	if err != nil {
		return resultSet{}, err
	}
	key := namedStatementKey(prepare.Name)
	if err := s.state.keptMemory.reserveStatement(key, prepared.text); err != nil {
		return resultSet{}, err
	}
	if !s.transaction.HasSnapshot() {
		defer s.transaction.Rollback() // PREPARE opens no transaction
	}
	statement.tree = &sqlparser.Prepare{Name: prepare.Name, Expr: prepared.text}
	result := newOkResult()
	if _, branchName := backend.SplitDatabaseName(ctx.GetCurrentDatabase()); branchName != "" && s.transaction.ProcedureDepth > 0 && !isStoredDefinition(prepared.tree) {
		err = prepareOnBranch(ctx, prepare.Name, prepared.text)
	} else {
		result, err = s.storePrepared(ctx, statement, statement.tree)
	}
	if err == nil {
		s.state.preparedSources[prepare.Name] = preparedSource{prepared.text, ctx.GetCurrentDatabase()}
	} else {
		s.state.keptMemory.setBytes(key, preparedBytesPerCharacter*int64(len(s.state.preparedSources[prepare.Name].text)))
	}
	return result, err
}

func isStoredDefinition(tree sqlparser.Statement) bool {
	definition, isDDL := tree.(*sqlparser.DDL)
	return isDDL && definition.SubStatementPositionEnd > 0
}

// prepareOnBranch runs a PREPARE of a branch's procedure, whose names mean that branch. It leaves the binding to each execution.
func prepareOnBranch(ctx *sql.Context, name, text string) error {
	tree, _, _, err := syntax.Parse(ctx, text, ';', false, sql.LoadSqlMode(ctx).ParserOptions())
	if err == nil {
		syntax.QualifyWithBranch(&tree, ctx.GetCurrentDatabase())
		ctx.PrepareQuery(name, binder.RewriteStatement(tree))
	}
	return err
}

// resolveExecute makes the database of its PREPARE current for an EXECUTE, until restoreDatabase. It replaces the EXECUTE
// of a view or trigger by that statement, whose text the catalog stores.
func (s *Session) resolveExecute(ctx *sql.Context, statement parsedStatement) (_ parsedStatement, restoreDatabase func(), err error) {
	execute, isExecute := statement.tree.(*sqlparser.Execute)
	if _, isUse := statement.getExecutedTree(ctx).(*sqlparser.Use); !isExecute || isUse {
		return statement, func() {}, nil
	}
	source, current := s.state.preparedSources[execute.Name], ctx.GetCurrentDatabase()
	if isStoredDefinition(statement.getExecutedTree(ctx)) {
		statement, _, err = s.parseText(ctx, source.text, false)
	}
	if source.database == "" || source.database == current {
		return statement, func() {}, err
	}
	ctx.SetCurrentDatabase(source.database)
	return statement, func() { ctx.SetCurrentDatabase(current) }, err
}
