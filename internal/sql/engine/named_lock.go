package engine

import (
	"fmt"
	"strings"
	"time"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/types"
)

const namedLockRetryInterval = time.Millisecond

// namedLockCall is GET_LOCK or a related function. It keeps sessionState.namedLockCounts current.
type namedLockCall struct {
	name      string
	arguments []sql.Expression
}

func listNamedLockFunctions() (functions []sql.Function) {
	for name, argumentCount := range map[string]int{"get_lock": 2, "release_lock": 1, "is_free_lock": 1, "is_used_lock": 1, "release_all_locks": 0} {
		functions = append(functions, sql.FunctionN{Name: name, Fn: func(_ *sql.Context, arguments ...sql.Expression) (sql.Expression, error) {
			if len(arguments) != argumentCount {
				return nil, sql.ErrInvalidArgumentNumber.New(name, argumentCount, len(arguments))
			}
			return &namedLockCall{name, arguments}, nil
		}})
	}
	return functions
}

func (c *namedLockCall) FunctionName() string       { return c.name }
func (*namedLockCall) Description() string          { return "uses the named locks of the node" }
func (*namedLockCall) Resolved() bool               { return true }
func (*namedLockCall) IsNonDeterministic() bool     { return true }
func (*namedLockCall) IsNullable(*sql.Context) bool { return true }
func (c *namedLockCall) Children() []sql.Expression { return c.arguments }

func (c *namedLockCall) String() string {
	texts := make([]string, len(c.arguments))
	for index, argument := range c.arguments {
		texts[index] = argument.String()
	}
	return fmt.Sprintf("%s(%s)", c.name, strings.Join(texts, ", "))
}

func (c *namedLockCall) Type(*sql.Context) sql.Type {
	if c.name == "is_used_lock" || c.name == "release_all_locks" {
		return types.Uint32
	}
	return types.Int8
}

func (c *namedLockCall) WithChildren(_ *sql.Context, children ...sql.Expression) (sql.Expression, error) {
	return &namedLockCall{c.name, children}, nil
}

func (c *namedLockCall) Eval(ctx *sql.Context, row sql.Row) (any, error) {
	session := getSession(ctx)
	if c.name == "release_all_locks" {
		releasedCount := 0
		for _, count := range session.state.namedLockCounts {
			releasedCount += count
		}
		session.state.restoreNamedLocks(ctx, nil)
		return uint32(releasedCount), nil
	}
	argument, err := evaluateAs(ctx, c.arguments[0], row, types.LongText)
	if err != nil || argument == nil {
		return nil, err
	}
	name := strings.ToLower(argument.(string)) // as in MySQL
	state, ownerID := session.engine.executor.LS.GetLockState(name)
	switch {
	case c.name == "get_lock":
		return c.waitForLock(ctx, row, name)
	case c.name == "is_free_lock":
		return formatFlag(state != sql.LockInUse), nil
	case state != sql.LockInUse:
		return nil, nil
	case c.name == "is_used_lock":
		return ownerID, nil
	}
	return formatFlag(session.state.releaseNamedLock(ctx, name)), nil
}

func evaluateAs(ctx *sql.Context, argument sql.Expression, row sql.Row, target sql.Type) (any, error) {
	result, err := argument.Eval(ctx, row)
	if err == nil && result != nil {
		result, _, err = target.Convert(ctx, result)
	}
	return result, err
}

func formatFlag(isSet bool) int8 {
	if isSet {
		return 1
	}
	return 0
}

// waitForLock repeats an attempt that does not wait, because go-mysql-server's wait ignores its context. A negative timeout never ends.
func (c *namedLockCall) waitForLock(ctx *sql.Context, row sql.Row, name string) (any, error) {
	timeout, err := evaluateAs(ctx, c.arguments[1], row, types.Float64)
	if err != nil || timeout == nil {
		return nil, err
	}
	for start, seconds := time.Now(), timeout.(float64); ctx.Err() == nil; time.Sleep(namedLockRetryInterval) {
		if isAcquired := getSession(ctx).state.tryNamedLock(ctx, name); isAcquired || seconds >= 0 && time.Since(start).Seconds() >= seconds {
			return formatFlag(isAcquired), nil
		}
	}
	return nil, ctx.Err()
}

func (s *sessionState) tryNamedLock(ctx *sql.Context, name string) (isAcquired bool) {
	if isAcquired, _ = s.owner.engine.executor.LS.TryLock(ctx, name); isAcquired { // only a session's AddLock could fail
		if s.namedLockCounts == nil {
			s.namedLockCounts = map[string]int{}
		}
		if s.namedLockCounts[name]++; s.namedLockCounts[name] == 1 {
			s.owner.transaction.NoteNamedLock()
		}
	}
	return isAcquired
}

func (s *sessionState) releaseNamedLock(ctx *sql.Context, name string) (wasHeld bool) {
	if s.namedLockCounts[name] == 0 {
		return false
	}
	_ = s.owner.engine.executor.LS.Unlock(ctx, name) // it cannot fail for the holder
	if s.namedLockCounts[name]--; s.namedLockCounts[name] == 0 {
		delete(s.namedLockCounts, name)
	}
	return true
}

// restoreNamedLocks returns to saved, a copy of namedLockCounts. A released lock that another session has acquired stays released.
func (s *sessionState) restoreNamedLocks(ctx *sql.Context, saved map[string]int) {
	for name, count := range s.namedLockCounts {
		for range count - saved[name] {
			s.releaseNamedLock(ctx, name)
		}
	}
	for name, count := range saved {
		for range count - s.namedLockCounts[name] {
			s.tryNamedLock(ctx, name)
		}
	}
}
