package engine

import (
	"math"
	"strings"

	"github.com/dolthub/go-mysql-server/sql"
)

// MySQL's default max_error_count, and its limit on a message, which can quote a value.
const maxWarningCount, maxWarningBytes = 1024, 512

// warningCounts counts the warnings that a session holds, and those of the current statement that it has omitted.
type warningCounts struct{ stored, omitted int }

// WarningCount includes the omitted warnings.
func (s *sessionState) WarningCount() uint16 {
	return uint16(min(int(s.BaseSession.WarningCount())+s.warningCounts.omitted, math.MaxUint16))
}

// ClearWarningCount starts a statement, such as SET, that keeps the earlier warnings.
func (s *sessionState) ClearWarningCount() {
	s.BaseSession.ClearWarningCount()
	s.warningCounts.omitted = 0
}

// ClearWarnings does nothing while a trigger has locked the warnings.
func (s *sessionState) ClearWarnings() {
	if s.BaseSession.ClearWarnings(); s.warningCounts.stored > 0 && s.BaseSession.WarningCount() == 0 && len(s.Warnings()) == 0 {
		s.warningCounts = warningCounts{}
	}
}

// storeWarning keeps the first maxWarningCount warnings for SHOW WARNINGS.
func (s *sessionState) storeWarning(warning *sql.Warning) {
	if s.warningCounts.stored == maxWarningCount {
		s.warningCounts.omitted++
		return
	}
	s.warningCounts.stored++
	if len(warning.Message) > maxWarningBytes {
		warning.Message = strings.Clone(strings.ToValidUTF8(warning.Message[:maxWarningBytes], ""))
	}
	s.BaseSession.Warn(warning)
}
