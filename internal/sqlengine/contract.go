// Package sqlengine runs SQL on a store, in process and over the MySQL protocol.
package sqlengine

import (
	"context"
	"crypto/tls"
	"errors"
	"io"
	"iter"
	"log/slog"
	"net"

	"github.com/dolthub/vitess/go/sqltypes"
	"github.com/dolthub/vitess/go/vt/proto/query"

	"meshdb/internal/causal"
	"meshdb/internal/store"
)

// RootAccount is the account whose password is Options.RootPassword. It has every privilege.
const RootAccount = "root"

// ErrAccessDenied reports a wrong account name or password.
var ErrAccessDenied = errors.New("access denied")

// Options configures an Engine. Store and RootPassword are required.
type Options struct {
	Store        *store.Store
	RootPassword string
	// Branches will be a *branch.Manager.
	Branches any
	// WaitForReplicas is called after each commit of a session whose mesh_min_replicas is above zero. It
	// returns nil once replicaCount other nodes hold the commit durably, or the error of ctx.
	WaitForReplicas func(ctx context.Context, commit causal.Dot, replicaCount int) error
	Logger          *slog.Logger
}

// Engine runs SQL on a store and its branches. It is safe for concurrent use.
type Engine struct{}

// New returns an engine. It must be closed before the store and the branches.
func New(options Options) (*Engine, error) { panic("unimplemented") }

// Serve accepts MySQL connections until the engine closes, which closes listener. tlsConfig can be nil;
// clients that are not on loopback must use TLS.
func (e *Engine) Serve(listener net.Listener, tlsConfig *tls.Config) error { panic("unimplemented") }

// Close stops the listeners, cancels running statements and ends every session.
func (e *Engine) Close() error { panic("unimplemented") }

// Account describes an authenticated account.
type Account struct {
	Name string
	// IsAdministrator is true if the account has every privilege on every database.
	IsAdministrator bool
}

// Authenticate verifies a password. It fails with ErrAccessDenied.
func (e *Engine) Authenticate(account, password string) (Account, error) { panic("unimplemented") }

// Session is an in-process connection. It is not safe for concurrent use, and must be closed.
type Session struct{}

// NewSession opens a session of account, without checking a password. database can be "main@NAME".
func (e *Engine) NewSession(account, database string) (*Session, error) { panic("unimplemented") }

// Close rolls back the open transaction, if any, and ends the session.
func (s *Session) Close() { panic("unimplemented") }

// Column describes a column of a result set.
type Column struct {
	Name string
	Type query.Type
}

// RowHandler receives a result set as it is produced. Either function can be nil.
type RowHandler struct {
	// HandleColumns is called once, before the rows, and only if the statement has a result set.
	HandleColumns func(columns []Column) error
	// HandleRow receives MySQL's text of each value (IsNull, Raw, ToString), valid during the call.
	HandleRow func(row []sqltypes.Value) error
}

// Result summarizes a statement.
type Result struct {
	HasResultSet bool
	RowCount     uint64 // rows returned or affected
	LastInsertID uint64
	Warnings     []string
}

// Execute runs one statement. A SQL error is a *mysql.SQLError of github.com/dolthub/vitess/go/mysql.
func (s *Session) Execute(ctx context.Context, statement string, handler RowHandler) (Result, error) {
	panic("unimplemented")
}

// Statement is one statement of a script.
type Statement struct {
	Text string
	Line int // where it starts, from 1
}

// SplitScript yields the statements of a script or mysqldump file as soon as each is complete. It
// follows DELIMITER, and needs no delimiter after the last statement.
func SplitScript(script io.Reader) iter.Seq2[Statement, error] { panic("unimplemented") }

// Field is one field of a record to load.
type Field struct {
	Text   string
	IsNull bool
}

// Record is one row to load. Number identifies it in errors; use its line in the file.
type Record struct {
	Number int
	Fields []Field // parallel to the column names; not retained
}

// RecordError reports the record, and the column if there is one, that failed a load.
type RecordError struct {
	Number int
	Column string
	Err    error
}

func (e *RecordError) Error() string { panic("unimplemented") }

// LoadRows inserts records into a table of the session's database as one commit, or changes nothing.
// Omitted columns get their defaults. Loads of different sessions can run in parallel.
func (s *Session) LoadRows(ctx context.Context, table string, columns []string, records iter.Seq2[Record, error]) (store.CommitResult, error) {
	panic("unimplemented")
}
