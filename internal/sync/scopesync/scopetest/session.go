package scopetest

import (
	"context"
	"errors"
	"strings"
	"testing"

	"github.com/dolthub/vitess/go/sqltypes"
	"github.com/stretchr/testify/require"

	"meshdb/internal/history/branch"
	"meshdb/internal/model/scope"
	"meshdb/internal/sql/engine"
	"meshdb/internal/storage/store"
	"meshdb/internal/storage/store/storetest"
)

// Session is the only session of an engine.
type Session struct {
	// CloseSession also closes the engine.
	CloseSession func()
	t            testing.TB
	session      *engine.Session
	hasDatabase  bool // the session has selected main
}

// OpenSession starts an engine on source.
func OpenSession(t testing.TB, source *store.Store, authority scope.Authority) *Session {
	branches, err := branch.OpenManager(source, source.GetOptions().Directory+"-branches")
	require.NoError(t, err)
	started, err := engine.New(engine.Options{Store: source, Accounts: storetest.UnsignedAccounts{Store: source}, Branches: branches, RootPassword: "test", Scopes: authority})
	require.NoError(t, err)
	session, err := started.NewSession(engine.RootAccount, "")
	require.NoError(t, err)
	return &Session{t: t, session: session, CloseSession: func() {
		session.Close()
		require.NoError(t, errors.Join(started.Close(), branches.Close()))
	}}
}

// TryRun runs one statement in the database main, if that exists. It returns rows like "1|text|NULL".
func (s *Session) TryRun(statement string) (rows []string, _ error) {
	if !s.hasDatabase {
		_, err := s.session.Execute(context.Background(), "USE main", engine.RowHandler{})
		s.hasDatabase = err == nil
	}
	_, err := s.session.Execute(context.Background(), statement, engine.RowHandler{HandleRow: func(row []sqltypes.Value) error {
		var fields []string
		for _, field := range row {
			if fields = append(fields, field.ToString()); field.IsNull() {
				fields[len(fields)-1] = "NULL"
			}
		}
		rows = append(rows, strings.Join(fields, "|"))
		return nil
	}})
	return rows, err
}

// Run is TryRun for statements that are separated by ";\n" and must succeed. It returns the rows of the last.
func (s *Session) Run(script string) (rows []string) {
	s.t.Helper()
	for statement := range strings.SplitSeq(script, ";\n") {
		var err error
		rows, err = s.TryRun(statement)
		require.NoError(s.t, err, statement)
	}
	return rows
}
