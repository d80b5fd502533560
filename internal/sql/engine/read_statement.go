package engine

import (
	"context"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/vitess/go/vt/sqlparser"
)

// RefuseFunctionWrites makes each write of a stored function fail with error 1792.
func (s *Session) RefuseFunctionWrites() {
	s.commandMutex.Lock()
	defer s.commandMutex.Unlock()
	s.refusesFunctionWrites = true
}

// IsReadStatement reports, without running it, whether statement is a query, SHOW, DESCRIBE or EXPLAIN. Those
// cannot write after RefuseFunctionWrites. Its error is a *mysql.SQLError.
func (s *Session) IsReadStatement(ctx context.Context, statement string) (isRead bool, _ error) {
	err := s.runCommand(ctx, statement, func(ctx *sql.Context) error {
		parsed, _, err := s.parseText(ctx, statement, false)
		switch parsed.tree.(type) {
		case sqlparser.SelectStatement, *sqlparser.Show, *sqlparser.ShowGrants, *sqlparser.ShowPrivileges, *sqlparser.Explain:
			isRead = true
		}
		return err
	})
	return isRead, err
}
