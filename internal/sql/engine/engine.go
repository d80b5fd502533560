// Package engine runs SQL on a store and its branches, in process and over the MySQL protocol.
//
// Invariants:
//   - Every statement of every interface goes through Session.runStatement, which alone begins, commits
//     and retries transactions. go-mysql-server never does.
//   - The result of a statement that writes is held back until its commit is durable.
//   - No store lock is held between statements, or while a client reads a result.
//   - No SQL text and no value is logged.
package engine

import (
	"context"
	"errors"
	"log/slog"
	"net"
	"sync"
	"time"

	sqle "github.com/dolthub/go-mysql-server"
	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/expression/function"

	"meshdb/internal/history/branch"
	"meshdb/internal/model/causal"
	"meshdb/internal/model/hooks"
	"meshdb/internal/model/schema"
	"meshdb/internal/model/scope"
	"meshdb/internal/sql/backend"
	"meshdb/internal/sql/operator"
	"meshdb/internal/sql/planner"
	"meshdb/internal/storage/autoincrement"
	"meshdb/internal/storage/store"
	"meshdb/internal/storage/valuestore"
)

// ErrClosed reports the use of a closed engine or session.
var ErrClosed = errors.New("the SQL engine is closed")

// The memory for the retained rows of one statement and of all. With a large merge, a node then fits in 4 GB.
const maxStatementMemoryBytes, maxTotalMemoryBytes = 1024 << 20, 1536 << 20

// maxSpilledBytes bounds the temporary files of one statement.
const maxSpilledBytes = 16 << 30

// Options configures an Engine. Store, Accounts, RootPassword and Branches are required.
type Options struct {
	Store        *store.Store
	Accounts     AccountRegistry
	RootPassword string
	Branches     *branch.Manager
	// Keys is closed with the engine. Without it, the engine claims ranges of its own.
	Keys *autoincrement.Generator
	// WaitForReplicas is called after each commit of a session whose mesh_min_replicas is above zero. It
	// returns nil once replicaCount other nodes hold the commit durably, or the error of ctx.
	WaitForReplicas func(ctx context.Context, commit causal.Dot, replicaCount int) error
	// WaitForValueHolders follows it, for the lazy values that the transaction has assigned.
	WaitForValueHolders func(ctx context.Context, keys []valuestore.Key, serverCount int) error
	// Scopes is required on a scoped node, and by the procedures that change scopes.
	Scopes scope.Authority
	// FetchRow implements mesh_fetch_row on a scoped node. An empty databaseName is that of the root table.
	FetchRow func(ctx context.Context, databaseName, tableName, columnName, value string) error
	// HasOtherMembers, if set, reports whether a drop needs mesh_drop_cutoff.
	HasOtherMembers func() (bool, error)
	// CheckReady, if set, is called before each command and each commit, which fails with its error.
	CheckReady func() error
	Logger     *slog.Logger
}

// Engine runs SQL on a store and its branches. It is safe for concurrent use.
type Engine struct {
	options  Options
	provider *backend.Provider
	executor *sqle.Engine
	accounts *accounts

	loginLimiter          loginLimiter
	memory                operator.MemoryPool
	sessionMemory         sessionMemoryPool
	longStatementDuration time.Duration

	mutex         sync.Mutex
	isClosed      bool
	listeners     []net.Listener
	sessions      map[uint32]*Session
	lastSessionID uint32
	openSessions  sync.WaitGroup
}

// init sets the process-wide state of go-mysql-server and vitess. Both log SQL text. It cannot wait for the first engine,
// because a store that evaluates a check reads that state too.
func init() {
	hooks.DiscardLogs()
	registerVariables()
}

// New returns an engine. It must be closed before the store and the branches.
func New(options Options) (_ *Engine, err error) {
	if options.RootPassword == "" {
		return nil, errors.New("the SQL engine needs a root password")
	}
	if options.Logger == nil {
		options.Logger = slog.Default()
	}
	if options.Keys == nil {
		if options.Keys, err = autoincrement.Open(options.Store, autoincrement.Options{}); err != nil {
			return nil, err
		}
	}
	e := &Engine{options: options, provider: backend.NewProvider(options.Store, options.Branches, options.Keys), sessions: map[uint32]*Session{}}
	e.memory.MaxStatementBytes, e.memory.MaxTotalBytes = maxStatementMemoryBytes, maxTotalMemoryBytes
	e.provider.SetScopeAuthority(options.Scopes)
	e.provider.RequireDropCutoffs(options.HasOtherMembers)
	e.memory.MaxSpilledBytes, e.memory.NewSorter = maxSpilledBytes, options.Store.NewRecordSorter
	e.sessionMemory.maxSessionBytes, e.sessionMemory.maxTotalBytes = maxSessionBytes, maxTotalSessionBytes
	e.longStatementDuration = defaultLongStatementDuration
	analyzer := planner.NewAnalyzer(extendedProvider{e.provider})
	// sqle.New would reset the process's status variables under the sessions of other engines.
	e.executor = &sqle.Engine{
		Analyzer: analyzer, Parser: analyzer.Parser, LS: sql.NewLockSubsystem(), MemoryManager: sql.NewMemoryManager(sql.ProcessMemory),
	}
	ctx := sql.NewEmptyContext()
	analyzer.Catalog.RegisterFunction(ctx, append(listNamedLockFunctions(), sql.FunctionN{Name: "version", Fn: function.NewVersion("")})...)
	analyzer.ExecBuilder.PriorityBuilder = nodeInterceptor{}
	analyzer.Catalog.AuthHandler = authorizationHandler{analyzer.Catalog.AuthHandler}
	e.accounts = newAccounts(options, analyzer.Catalog.MySQLDb, e.releaseDroppedAccountLocks)
	return e, e.accounts.refresh()
}

// Close stops the listeners, cancels running statements and ends every session.
func (e *Engine) Close() error {
	e.mutex.Lock()
	e.isClosed = true
	for _, listener := range e.listeners {
		_ = listener.Close() // its owner may have closed it
	}
	e.mutex.Unlock()
	for _, session := range e.listSessions() {
		session.terminate()
	}
	e.openSessions.Wait()
	e.options.Keys.Close()
	return nil
}

func (e *Engine) listSessions() (sessions []*Session) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	for _, session := range e.sessions {
		sessions = append(sessions, session)
	}
	return sessions
}

// GenerateKey is backend.Provider.GenerateKey.
func (e *Engine) GenerateKey(ctx context.Context, transaction *store.Transaction, table *schema.Table) (uint64, error) {
	return e.provider.GenerateKey(ctx, transaction, table)
}
