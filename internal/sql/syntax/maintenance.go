package syntax

import (
	"slices"
	"strings"

	"github.com/dolthub/vitess/go/vt/sqlparser"
)

// The values of Analyze.Action that Parse adds.
const (
	OptimizeAction = "optimize"
	CheckAction    = "check"
	RepairAction   = "repair"
	ChecksumAction = "checksum"
)

// IsMaintenance reports whether statement is OPTIMIZE, CHECK, REPAIR or CHECKSUM TABLE.
func IsMaintenance(statement *sqlparser.Analyze) bool {
	return slices.Contains(maintenanceActions, statement.Action)
}

var maintenanceActions = []string{OptimizeAction, CheckAction, RepairAction, ChecksumAction}

// convertMaintenance edits such a statement into ANALYZE TABLE, and returns nil for any other.
func (e *tokenEditor) convertMaintenance() restoreFunc {
	keyword := e.skipSequence(1, "no_write_to_binlog", "local")
	if !e.hasToken(0, maintenanceActions...) && !e.hasToken(0, "analyze") || !e.hasToken(keyword, "table", "tables") {
		return nil
	}
	e.replaceTokens(0, keyword+1, "ANALYZE TABLE")
	end := e.skipName(keyword + 1)
	for e.hasToken(end, ",") {
		end = e.skipName(end + 1)
	}
	for ; e.hasToken(end, "quick", "fast", "medium", "extended", "changed", "use_frm", "for", "upgrade"); end++ {
		e.replacements[end] = ""
	}
	return func(tree sqlparser.Statement) {
		if statement := tree.(*sqlparser.Analyze); !e.hasToken(0, "analyze") {
			statement.Action = strings.ToLower(e.tokens[0].Text)
		}
	}
}
