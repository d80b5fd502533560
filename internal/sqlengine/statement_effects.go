package sqlengine

import "github.com/dolthub/go-mysql-server/sql"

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
	return s.BaseSession.SetUserVariable(ctx, name, value, variableType)
}

// saveStatementEffects returns a function that undoes what a statement does to the session.
func (s *sessionState) saveStatementEffects() (restore func()) {
	clear(s.replacedVariables)
	info := s.GetLastQueryInfo()
	lastInsertID, rowCount := info.LastInsertId.Load(), info.RowCount.Load()
	return func() {
		info.LastInsertId.Store(lastInsertID)
		info.RowCount.Store(rowCount)
		s.ClearWarnings()
		for _, variable := range s.replacedVariables {
			_ = s.BaseSession.SetUserVariable(nil, variable.name, variable.value, variable.variableType) // it only stores
		}
	}
}
