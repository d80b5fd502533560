package syntax

import (
	"fmt"
	"regexp"
	"strconv"
	"strings"

	"github.com/dolthub/vitess/go/vt/sqlparser"
)

// This file reads MariaDB's WAIT n of a locking read as a last table after OF, whose name is n and a space.

// timeoutInfix precedes the seconds at the end of the Type of a sqlparser.Lock.
const timeoutInfix = " wait "

var lockTimeoutPattern = regexp.MustCompile(`(?i)\b(?:(for\s+update)|for\s+share|share\s+mode)\s+(wait\s+(\d{1,9}))\b`)

// substituteLockTimeouts follows substituteSharedLocks.
func substituteLockTimeouts(substituted []byte, masked string) {
	for _, match := range lockTimeoutPattern.FindAllStringSubmatchIndex(masked, -1) {
		separator, start, end, seconds := ",", match[4], match[5], masked[match[6]:match[7]]
		if isExclusive := match[2] >= 0; isExclusive {
			separator = "of"
		}
		copy(substituted[start:end], fmt.Sprintf("%-*s", end-start, separator+"`"+seconds+" `"))
	}
}

func restoreLockTimeout(lock *sqlparser.Lock) {
	if len(lock.Tables) != 1 {
		return
	} else if seconds, isTimeout := strings.CutSuffix(lock.Tables[0].Name.String(), " "); isTimeout {
		lock.Type, lock.Tables = lock.Type+timeoutInfix+seconds, nil
	}
}

// GetLockTimeout returns the n of WAIT n.
func GetLockTimeout(lock *sqlparser.Lock) (seconds int64, hasTimeout bool) {
	_, text, hasTimeout := strings.Cut(lock.Type, timeoutInfix)
	if !hasTimeout {
		return 0, false
	}
	seconds, err := strconv.ParseInt(text, 10, 64)
	return seconds, err == nil
}
