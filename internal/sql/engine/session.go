package engine

import (
	"cmp"
	"context"
	"errors"
	"io"
	"sync"
	"sync/atomic"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/vitess/go/mysql"
	"github.com/dolthub/vitess/go/vt/sqlparser"

	"meshdb/internal/model/causal"
	"meshdb/internal/sql/backend"
	"meshdb/internal/sql/operator"
	"meshdb/internal/sql/plancache"
)

// Session is a connection, in process or of a MySQL client. It runs one command at a time, and must
// be closed.
type Session struct {
	engine *Engine
	id     uint32
	// disconnect closes a client's socket. It is nil in process.
	disconnect func()
	// account is nil until the login has completed.
	account atomic.Pointer[sessionAccount]

	// commandMutex is held while a command runs, and guards the fields below it.
	commandMutex sync.Mutex
	isClosed     bool
	state        *sessionState
	transaction  *backend.Transaction
	explicit     explicitTransaction
	login        sessionLogin
	lastCommit   causal.Dot
	// hasLostTransaction is true after a commit has failed and discarded its changes for another reason than a lost race, until
	// the next statement that is not COMMIT.
	hasLostTransaction bool
	// hasAssignedInsertID is true once the running INSERT or UPDATE has evaluated LAST_INSERT_ID(expression).
	hasAssignedInsertID bool
	// unlockWrittenTables is set from LOCK TABLES ... WRITE until UNLOCK TABLES or BEGIN.
	unlockWrittenTables func()
	// isInStatement is true while a statement that is not a CALL runs, so that those of its triggers join it.
	isInStatement bool
	// refusesFunctionWrites is true after RefuseFunctionWrites.
	refusesFunctionWrites bool
	// requestFile is set while a text query of a MySQL client runs.
	requestFile func(name string, destination io.Writer) error
	// calledDatabase is the database that the running CALL names.
	calledDatabase string
	// rowWrappers holds what nodeInterceptor must put around the rows of the nodes that are about to be built.
	rowWrappers []rowWrapper
	// planRoot is the first node that the last execution built, or the plan that describeResult bound.
	planRoot sql.Node
	// resultColumns has the types of the last result that was sent.
	resultColumns sql.Schema
	// boundRoot is the plan of the statement that is being prepared, also if that returns no rows.
	boundRoot sql.Node
	// hasProcedureRows tells whether the last result that was sent is the result set of a stored procedure.
	hasProcedureRows bool
	triggers         triggerState
	replicaTimeout   replicaTimeout
	memory           operator.MemoryBudget

	activity activity
}

// sessionState is the sql.Session of a Session.
type sessionState struct {
	*accountSession
	owner                 *Session
	replacedVariables     map[string]userVariable
	replacedSettings      map[string]any
	plans                 *plancache.Cache
	preparedSources       map[string]preparedSource
	storedExpressionDepth int
	strictWarning         *sql.Warning
	warningCounts         warningCounts
	keptMemory            sessionMemory
	namedLockCounts       map[string]int // the unreleased GET_LOCK calls for each name
	hasChosenCollation    bool
	hasRunStatement       bool
}

func (s *sessionState) GetBackendTransaction() *backend.Transaction { return s.owner.transaction }

func (s *sessionState) GetMemoryBudget() *operator.MemoryBudget { return &s.owner.memory }

func (s *sessionState) CanSelect(ctx *sql.Context, databaseName, tableName string) bool {
	return s.owner.engine.accounts.hasPrivilege(ctx, sql.PrivilegeCheckSubject{Database: databaseName, Table: tableName}, sql.PrivilegeType_Select)
}

// CanClientSelect implements backend.Session.
func (s *sessionState) CanClientSelect(databaseName, tableName string) bool {
	return s.findPrivileges(getClientAccount(s.Client())).HasPrivilege(sql.PrivilegeType_Select, databaseName, tableName)
}

func getSession(ctx *sql.Context) *Session { return ctx.Session.(*sessionState).owner }

// NewSession opens a session of account, without checking a password. database can be "main@NAME", or empty.
func (e *Engine) NewSession(account, database string) (*Session, error) {
	user, err := e.accounts.findUser(account, "localhost")
	if err != nil {
		return nil, err
	}
	session, err := e.registerSession(nil)
	if err != nil {
		return nil, err
	}
	session.resetState(sql.Client{User: user.User, Address: user.Host})
	if err := cmp.Or(session.resetClientVariables(), session.useDatabase(database)); err != nil {
		session.Close()
		return nil, err
	}
	return session, nil
}

// resetClientVariables undoes the global settings under which a command or an API request would lose its writes or return
// only some rows.
func (s *Session) resetClientVariables() (err error) {
	ctx := s.newContext(context.Background(), "")
	for _, name := range []string{sql.AutoCommitSessionVar, "sql_select_limit"} {
		variable, _, _ := sql.SystemVariables.GetGlobal(name)
		err = cmp.Or(err, ctx.SetSessionVariable(ctx, name, variable.GetDefault()))
	}
	return err
}

func (e *Engine) registerSession(disconnect func()) (*Session, error) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	if e.isClosed {
		return nil, ErrClosed
	}
	e.lastSessionID++
	session := &Session{engine: e, id: e.lastSessionID, disconnect: disconnect, transaction: e.provider.NewTransaction()}
	session.memory.Pool = &e.memory
	session.triggers = triggerState{byDatabase: map[string]*databaseTriggers{}, plans: map[sqlparser.Statement]triggerPlan{}}
	e.sessions[session.id] = session
	e.openSessions.Add(1)
	return session, nil
}

// resetState gives the session the state of a new connection of client.
func (s *Session) resetState(client sql.Client) {
	s.commandMutex.Lock()
	defer s.commandMutex.Unlock()
	s.releaseResources()
	s.transaction.ForgetListings()
	s.transaction.ResetDropCutoff()
	if s.state == nil {
		name := getClientAccount(client)
		s.account.Store(&sessionAccount{name, s.engine.accounts.loadedSettings.Load().getGeneration(name)})
	}
	s.state = &sessionState{
		accountSession: s.engine.newAccountSession(client, s.id), owner: s, replacedVariables: map[string]userVariable{},
		replacedSettings: map[string]any{}, plans: plancache.New(s.engine.executor), preparedSources: map[string]preparedSource{},
		keptMemory: sessionMemory{pool: &s.engine.sessionMemory, byteCounts: map[any]int64{}},
	}
	s.lastCommit, s.hasLostTransaction = causal.Dot{}, false
	s.activity.finish(s.state)
}

func (s *Session) releaseResources() {
	if s.releaseLocks(); s.state != nil {
		s.state.keptMemory.releaseAll()
	}
	s.transaction.DropTemporaryTables()
}

// releaseLocks also rolls back the open transaction.
func (s *Session) releaseLocks() {
	s.rollback()
	s.releaseTableLocks()
	if s.state != nil {
		s.state.restoreNamedLocks(s.newContext(context.Background(), ""), nil)
	}
}

// Close rolls back the open transaction, if any, and ends the session.
func (s *Session) Close() {
	s.commandMutex.Lock()
	defer s.commandMutex.Unlock()
	if s.isClosed {
		return
	}
	s.isClosed = true
	s.releaseResources()
	s.engine.mutex.Lock()
	delete(s.engine.sessions, s.id)
	s.engine.mutex.Unlock()
	s.engine.openSessions.Done()
}

// GetLastCommit returns the session's latest commit, or zero if it has made none.
func (s *Session) GetLastCommit() causal.Dot {
	s.commandMutex.Lock()
	defer s.commandMutex.Unlock()
	return s.lastCommit
}

// terminate ends the session from another goroutine, without waiting for it.
func (s *Session) terminate() {
	s.activity.cancelCommand(true)
	if s.disconnect != nil {
		s.disconnect()
	} else {
		go s.Close()
	}
}

func (s *Session) newContext(ctx context.Context, text string) *sql.Context {
	created := sql.NewContext(ctx, sql.WithSession(s.state), sql.WithQuery(text), sql.WithMemoryManager(s.engine.executor.MemoryManager),
		sql.WithProcessList(processList{session: s}), sql.WithServices(sql.Services{KillConnection: s.engine.killSession}))
	// NOW() reads the clock that stamps the commits.
	created.SetQueryTime(s.engine.options.Store.GetOptions().Now())
	return created
}

// runCommand runs one request of the session's client. Its error is a *mysql.SQLError.
func (s *Session) runCommand(ctx context.Context, text string, run func(*sql.Context) error) (err error) {
	if !s.commandMutex.TryLock() {
		return mysql.NewSQLError(mysql.CRCommandsOutOfSync, "", "the session is still running another command")
	}
	defer s.commandMutex.Unlock()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	if s.isClosed || !s.activity.start(text, cancel) {
		return convertError(ErrClosed)
	}
	defer func() {
		if cause := recover(); cause != nil {
			err = s.recoverFromPanic(cause)
		}
		_ = s.checkAccount() // the next command reports a drop during this one
		s.releaseUnusedSnapshots()
		s.memory.Reset()
		s.activity.finish(s.state)
	}()
	if len(text) > MaxPacketBytes {
		return errPacketTooLarge
	}
	if checkReady := s.engine.options.CheckReady; checkReady != nil {
		if err := checkReady(); err != nil {
			return convertError(err)
		}
	}
	if err := s.refreshPrivileges(); err != nil {
		return convertError(err)
	}
	return convertError(run(s.newContext(ctx, text)))
}

func (s *Session) useDatabase(name string) error {
	if name == "" {
		return nil
	}
	return s.runCommand(context.Background(), "", func(ctx *sql.Context) error {
		database, err := s.engine.executor.Analyzer.Catalog.Database(ctx, name)
		if err != nil {
			return err
		}
		ctx.SetCurrentDatabase(database.Name())
		return s.applyInitialCollation(ctx, database)
	})
}

// parseText parses the only statement of text or, if allowsMore is set, the first.
func (s *Session) parseText(ctx *sql.Context, text string, allowsMore bool) (_ parsedStatement, remainder string, _ error) {
	tree, parsedText, remainder, err := s.engine.executor.Parser.Parse(ctx, text, allowsMore)
	if errors.Is(err, sqlparser.ErrEmpty) || errors.Is(err, io.EOF) {
		return parsedStatement{}, "", nil
	} else if _, isRefusal := errors.AsType[*mysql.SQLError](err); isRefusal {
		return parsedStatement{}, "", err
	} else if err != nil {
		return parsedStatement{}, "", sql.ErrSyntaxError.New(err.Error())
	}
	return parsedStatement{text: parsedText, tree: tree}, remainder, nil
}
