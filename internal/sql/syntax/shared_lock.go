package syntax

import (
	"fmt"
	"regexp"
	"slices"
	"strings"

	"github.com/dolthub/vitess/go/vt/sqlparser"
)

// This file reads FOR SHARE, and the options of a shared lock, as FOR UPDATE OF a table named sharedLockMarker.

// The options with which the Type of a sqlparser.Lock can end.
const (
	NoWaitSuffix     = " nowait"
	SkipLockedSuffix = " skip locked"
)

const (
	sharedLockMarker       = "*"
	sharedLockSubstitution = "for update of`" + sharedLockMarker + "`"
)

var sharedLockPattern = regexp.MustCompile(`(?i)\b(?:for\s+share\b(\s+of\b)?|lock\s+in\s+share\s+mode\b) *`)

// padSharedLocks adds the spaces to query that substituteSharedLocks needs.
func padSharedLocks(query string, options sqlparser.ParserOptions) string {
	for _, match := range slices.Backward(sharedLockPattern.FindAllStringIndex(maskQuotations(query, options), -1)) {
		query = fmt.Sprintf("%s%-*s%s", query[:match[0]], len(sharedLockSubstitution)+1, query[match[0]:match[1]], query[match[1]:])
	}
	return query
}

func substituteSharedLocks(substituted []byte, masked string) {
	for _, match := range sharedLockPattern.FindAllStringSubmatchIndex(masked, -1) {
		replacement := sharedLockSubstitution
		if hasTables := match[2] >= 0; hasTables {
			replacement += ","
		}
		copy(substituted[match[0]:match[1]], fmt.Sprintf("%-*s", match[1]-match[0], replacement))
	}
}

func restoreSharedLock(lock *sqlparser.Lock) {
	if len(lock.Tables) > 0 && lock.Tables[0].Name.String() == sharedLockMarker {
		lock.Type, lock.Tables = sqlparser.ShareModeStr+strings.TrimPrefix(lock.Type, sqlparser.ForUpdateStr), lock.Tables[1:]
	}
}
