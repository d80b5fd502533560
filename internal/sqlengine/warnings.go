package sqlengine

import (
	"strings"

	"github.com/dolthub/go-mysql-server/sql"
)

// MySQL's default max_error_count, and its limit on a message, which can quote a value.
const maxWarningCount, maxWarningBytes = 1024, 512

// storeWarning keeps the first maxWarningCount warnings for SHOW WARNINGS.
func (s *sessionState) storeWarning(warning *sql.Warning) {
	storedCount := int(s.BaseSession.WarningCount())
	if storedCount == 0 { // SET resets the count, and keeps the warnings
		storedCount = len(s.Warnings())
	}
	if storedCount >= maxWarningCount {
		return
	}
	if len(warning.Message) > maxWarningBytes {
		warning.Message = strings.Clone(strings.ToValidUTF8(warning.Message[:maxWarningBytes], ""))
	}
	s.BaseSession.Warn(warning)
}
