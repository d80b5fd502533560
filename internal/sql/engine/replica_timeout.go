package engine

import (
	"errors"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/vitess/go/mysql"
)

// Error 1180 tells a client not to repeat its statement. One can commit before it is complete, as a procedure or a schema change after an
// open transaction does, so it must go on after a failed wait for replicas.

// replicaTimeout is the state of the client's running statement.
type replicaTimeout struct {
	isDeferred bool
	// err is the first error 1180, after which the statement waits no more.
	err *mysql.SQLError
}

// deferError returns err unless runStatement will.
func (r *replicaTimeout) deferError(err *mysql.SQLError) error {
	if !r.isDeferred {
		return err
	}
	r.err = err
	return nil
}

// runStatement runs a statement. Only a query that a client reads is still running on return.
func (s *Session) runStatement(ctx *sql.Context, statement parsedStatement) (resultSet, error) {
	if s.replicaTimeout.isDeferred {
		return s.dispatchCheckingViews(ctx, statement)
	}
	s.replicaTimeout.isDeferred = true
	defer func() { s.replicaTimeout = replicaTimeout{} }()
	result, err := s.dispatchCheckingViews(ctx, statement)
	timeoutErr := s.replicaTimeout.err
	if timeoutErr == nil {
		return result, err
	} else if err == nil {
		_ = result.rows.Close(ctx) // timeoutErr replaces the result
		return resultSet{}, timeoutErr
	} else if failure, isSQL := errors.AsType[*mysql.SQLError](convertError(err)); isSQL {
		err = mysql.NewSQLError(failure.Num, failure.State, "%s. Before this error, %s", failure.Message, timeoutErr.Message)
	}
	return resultSet{}, err
}
