package engine

import (
	"slices"
	"strings"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/vitess/go/vt/sqlparser"

	"meshdb/internal/sql/plancache"
)

// parseStatement is parseText, but does not parse a recurring statement again.
func (s *Session) parseStatement(ctx *sql.Context, text string, allowsMore bool) (_ parsedStatement, remainder string, _ error) {
	reusable, ok := s.state.plans.Parameterize(text, func(template string) (sqlparser.Statement, error) {
		parsed, _, err := s.parseText(ctx, template, false)
		return parsed.tree, err
	})
	if !ok {
		return s.parseText(ctx, text, allowsMore)
	}
	return parsedStatement{text: text, tree: reusable.Template.Tree, reusable: reusable, isParameterized: true}, "", nil
}

// restoreLiterals returns statement as it is without the plan cache.
func (s *Session) restoreLiterals(ctx *sql.Context, statement parsedStatement) (_ parsedStatement, err error) {
	if statement.isParameterized {
		statement, _, err = s.parseText(ctx, statement.text, false)
	}
	statement.reusable = plancache.Statement{}
	return statement, err
}

// transactionVariables are those that clients set for each transaction. No plan depends on them.
var transactionVariables = []string{sql.AutoCommitSessionVar, messageVariable, applicationUserVariable, minReplicasVariable, replicaTimeoutVariable}

// SetSessionVariable also forgets the plans, on which variables such as sql_mode and collation_connection act.
func (s *sessionState) SetSessionVariable(ctx *sql.Context, name string, value any) error {
	if err := checkCharacterSetVariable(strings.ToLower(name), value); err != nil {
		return err
	}
	if !slices.Contains(transactionVariables, strings.ToLower(name)) {
		s.plans.Clear()
	}
	s.hasChosenCollation = s.hasChosenCollation || strings.EqualFold(name, connectionCollationVariable)
	if synonym := variableSynonyms[strings.ToLower(name)]; synonym != "" {
		if err := s.replaceSetting(ctx, synonym, value); err != nil {
			return err
		}
	}
	return s.replaceSetting(ctx, name, value)
}
