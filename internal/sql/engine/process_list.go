package engine

import (
	"context"
	"sync"
	"time"

	"github.com/dolthub/go-mysql-server/sql"

	"meshdb/internal/sql/syntax"
)

// activity is what other sessions can see and cancel of a session.
type activity struct {
	mutex        sync.Mutex
	process      sql.Process
	isTerminated bool
}

// start records a command, and returns false if the session was terminated.
func (a *activity) start(text string, cancel context.CancelFunc) bool {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	a.process.Command, a.process.Query, a.process.Kill, a.process.StartedAt = sql.ProcessCommandQuery, text, cancel, time.Now()
	return !a.isTerminated
}

func (a *activity) finish(state sql.Session) {
	client := state.Client()
	a.mutex.Lock()
	defer a.mutex.Unlock()
	a.process = sql.Process{
		Connection: state.ID(), Command: sql.ProcessCommandSleep, StartedAt: time.Now(),
		User: client.User, Host: client.Address, Database: state.GetCurrentDatabase(),
	}
}

// cancelCommand cancels the running command and, if terminates is set, refuses later ones.
func (a *activity) cancelCommand(terminates bool) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	a.isTerminated = a.isTerminated || terminates
	if a.process.Kill != nil {
		a.process.Kill()
	}
}

func (a *activity) getProcess() sql.Process {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	return a.process
}

// processList serves SHOW PROCESSLIST and KILL for one session. go-mysql-server's own list cancels a
// statement's context when its rows end, which is before its commit.
type processList struct {
	sql.EmptyProcessList
	session *Session
}

// Processes shows other accounts' statements, which hold their values, only with the PROCESS privilege.
func (l processList) Processes() (processes []sql.Process) {
	engine := l.session.engine
	seesAll := engine.accounts.hasPrivilege(l.session.newContext(context.Background(), ""), sql.PrivilegeCheckSubject{}, sql.PrivilegeType_Process)
	for _, session := range engine.listSessions() {
		if process := session.activity.getProcess(); process.User == l.session.state.Client().User || seesAll && process.User != "" {
			process.Query = syntax.RedactPasswords(process.Query)
			processes = append(processes, process)
		}
	}
	return processes
}

func (l processList) Kill(id uint32) {
	if session := l.session.engine.findSession(id); session != nil {
		session.activity.cancelCommand(false)
	}
}

func (e *Engine) findSession(id uint32) *Session {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	return e.sessions[id]
}

func (e *Engine) killSession(id uint32) error {
	if session := e.findSession(id); session != nil {
		session.terminate()
	}
	return nil
}
