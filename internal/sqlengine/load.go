package sqlengine

import (
	"context"
	"errors"
	"iter"

	"github.com/dolthub/go-mysql-server/sql"

	"meshdb/internal/sqlengine/backend"
	"meshdb/internal/store"
)

// The input and the error of LoadRows.
type (
	Field       = backend.Field
	Record      = backend.Record
	RecordError = backend.RecordError
)

// LoadRows inserts records into a table of the session's database as one commit, or changes nothing.
// Omitted columns get their defaults. Loads of different sessions can run in parallel. An error of
// records is returned as it is, and that of one record as a *RecordError.
func (s *Session) LoadRows(ctx context.Context, table string, columns []string, records iter.Seq2[Record, error]) (result store.CommitResult, loadErr error) {
	err := s.runCommand(ctx, "", func(ctx *sql.Context) error {
		if !s.engine.accounts.hasPrivilege(ctx, sql.PrivilegeCheckSubject{Database: ctx.GetCurrentDatabase(), Table: table}, sql.PrivilegeType_Insert) {
			return sql.ErrPrivilegeCheckFailed.New(ctx.Client().User)
		}
		if err := s.commitImplicitly(ctx); err != nil {
			return err
		}
		defer s.rollback()
		s.transaction.Statement = backend.Statement{}
		var load *backend.Load
		if load, loadErr = backend.LoadRows(ctx, table, columns, records); loadErr != nil {
			return nil
		}
		committed, err := s.commit(ctx)
		result = store.CommitResult{Commit: committed.Commit, RowCount: committed.RowCount}
		if recordErr := load.ExplainFailure(ctx, err); recordErr != nil {
			loadErr = recordErr
			return nil
		}
		return err
	})
	return result, errors.Join(err, loadErr)
}
