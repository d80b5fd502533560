package engine

import (
	"maps"
	"strings"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/vitess/go/vt/sqlparser"

	"meshdb/internal/sql/operator"
)

// userVariable is the value of a user variable before a statement assigned it.
type userVariable struct {
	name         string
	value        any
	variableType sql.Type
}

// SetUserVariable remembers the old value, so that a retried statement does not apply @n := @n + 1 twice.
func (s *sessionState) SetUserVariable(ctx *sql.Context, name string, value any, variableType sql.Type) error {
	if _, isSaved := s.replacedVariables[name]; !isSaved {
		oldType, oldValue, err := s.GetUserVariable(ctx, name)
		if err != nil {
			return err
		}
		s.replacedVariables[name] = userVariable{name, oldValue, oldType}
	}
	if err := s.keptMemory.reserveBytes(measureUserVariable(name, value)); err != nil {
		return err
	}
	s.owner.transaction.NoteOutput(value)
	return s.BaseSession.SetUserVariable(ctx, name, value, variableType)
}

// measureUserVariable returns the arguments of sessionMemory.setBytes.
func measureUserVariable(name string, value any) (key any, byteCount int64) {
	return userVariableKey(strings.ToLower(name)), int64(operator.EstimateRowBytes([]any{name, value}))
}

// replaceSetting assigns a session variable. It remembers the old value, so that a SET that fails assigns nothing.
func (s *sessionState) replaceSetting(ctx *sql.Context, name string, value any) error {
	oldValue, err := s.GetSessionVariable(ctx, name)
	if err == nil {
		err = s.BaseSession.SetSessionVariable(ctx, name, value)
	}
	if _, isSaved := s.replacedSettings[name]; err == nil && !isSaved {
		s.replacedSettings[name] = oldValue
	}
	return err
}

// saveGlobalVariables returns a function that undoes the global assignments of set.
func saveGlobalVariables(ctx *sql.Context, set *sqlparser.Set) (restore func()) {
	saved := map[string]any{}
	for _, assignment := range set.Exprs {
		if name := assignment.Name.Name.Lowered(); assignment.Scope == sqlparser.SetScope_Global {
			if _, value, exists := sql.SystemVariables.GetGlobal(name); exists {
				saved[name] = value
			}
		}
	}
	return func() {
		for name, value := range saved {
			_ = sql.SystemVariables.SetGlobal(ctx, name, value) // it fails only for a variable that nothing can have changed
		}
	}
}

// saveStatementEffects returns a function that undoes what a statement does to the session.
func (s *sessionState) saveStatementEffects(ctx *sql.Context) (restore func()) {
	clear(s.replacedVariables)
	clear(s.replacedSettings)
	info := s.GetLastQueryInfo()
	lastInsertID, rowCount := info.LastInsertId.Load(), info.RowCount.Load()
	namedLockCounts := maps.Clone(s.namedLockCounts)
	return func() {
		s.restoreNamedLocks(ctx, namedLockCounts)
		info.LastInsertId.Store(lastInsertID)
		info.RowCount.Store(rowCount)
		s.ClearWarnings()
		for _, variable := range s.replacedVariables {
			s.keptMemory.setBytes(measureUserVariable(variable.name, variable.value))
			_ = s.BaseSession.SetUserVariable(nil, variable.name, variable.value, variable.variableType) // it only stores
		}
		for name, value := range s.replacedSettings {
			_ = s.BaseSession.SetSessionVariable(ctx, name, value) // the variable has held it
		}
	}
}
