package syntax

import (
	"slices"
	"strings"

	"github.com/dolthub/vitess/go/vt/sqlparser"

	"meshdb/internal/model/expression"
	"meshdb/internal/model/lexer"
)

// This file edits the text of CREATE VIEW, TRIGGER, PROCEDURE and FUNCTION, which the catalog stores.

// Definition is such a statement, normalized and without final comments. An edit applies when it is formatted.
type Definition struct {
	*tokenEditor
	// kind is "view", "trigger", "procedure" or "function", and nameIndex is that of the first token of the object's name.
	kind      string
	nameIndex int
}

// ReadDefinition takes text that Parse has accepted.
func ReadDefinition(text string, options sqlparser.ParserOptions) *Definition {
	d := &Definition{tokenEditor: newTokenEditor(NormalizeText(text, options), options)}
	for index, current := range d.tokens {
		if isAccount := d.hasToken(index-1, "=", "@"); !isAccount && d.hasToken(index, "view", "trigger", "procedure", "function") {
			d.kind, d.nameIndex = strings.ToLower(current.Text), d.skipSequence(index+1, "if not exists")
			break
		}
	}
	return d
}

// ConvertSlashComments starts each "//" comment of a stored statement with "#". Only formats 1 and 2 stored such comments:
// NormalizeText separates two slashes.
func ConvertSlashComments(stored string, options sqlparser.ParserOptions) string {
	if !strings.Contains(stored, "//") {
		return stored
	}
	var converted strings.Builder
	for stored != "" {
		rest := ""
		for current := range lexer.ScanTokens(stored, options) {
			if comment, isComment := strings.CutPrefix(stored[current.Offset:], "//"); isComment {
				comment, _, _ = strings.Cut(comment, "\n")
				converted.WriteString("#" + comment)
				rest = stored[current.Offset+len("//")+len(comment):]
				break
			}
			converted.WriteString(current.Text)
		}
		stored = rest
	}
	return converted.String()
}

// findTableName returns the index of the table of a trigger: it follows the time, the event and ON.
func (d *Definition) findTableName() int { return d.skipName(d.nameIndex) + 3 }

func (d *Definition) removeQualifier(index int) {
	if d.hasToken(index+1, ".") {
		d.replacements[index], d.replacements[index+1] = "", ""
	}
}

// Relocate removes what ties the object to one database or sql_mode: the database before its own name and before a
// trigger's table, and double quotes around a name of a view. A branch, a merge and a dump each move the object.
func (d *Definition) Relocate() *Definition {
	d.removeQualifier(d.nameIndex)
	switch d.kind {
	case "trigger":
		d.removeQualifier(d.findTableName())
	case "function":
		d.replaceTokens(1, d.skipSequence(1, "or replace"), "")
	}
	for index, current := range d.tokens {
		if _, isReplaced := d.replacements[index]; d.kind == "view" && current.Kind == lexer.QuotedName && current.Text[0] == '"' && !isReplaced {
			d.replacements[index] = expression.QuoteIdentifier(lexer.UnquoteName(current.Text))
		}
	}
	return d
}

// QualifyName puts a database before the name of a relocated object.
func (d *Definition) QualifyName(databaseName string) *Definition {
	d.encloseTokens(d.nameIndex, d.nameIndex+1, expression.QuoteIdentifier(databaseName)+".", "")
	return d
}

// ReplaceAttributes replaces the ALGORITHM, DEFINER and SQL SECURITY clauses before VIEW or TRIGGER. attributes is empty or
// ends with a space.
func (d *Definition) ReplaceAttributes(attributes string) *Definition {
	end := d.nameIndex - 1
	for end > 0 && !d.hasToken(end, d.kind) { // IF NOT EXISTS
		end--
	}
	if start := slices.IndexFunc(d.tokens[:max(0, end)], func(current lexer.Token) bool {
		return slices.Contains([]string{"algorithm", "definer", "sql"}, strings.ToLower(current.Text))
	}); start >= 0 {
		for index := start; index < end; index++ {
			d.replacements[index] = ""
		}
	}
	d.replacements[end] = attributes + d.tokens[end].Text
	return d
}

// RemoveBranchQualifiers removes each qualifier database@branch. It returns false if one names another database of branch.
func (d *Definition) RemoveBranchQualifiers(database, branch string) bool {
	for index, current := range d.tokens {
		if current.Kind != lexer.QuotedName || !d.hasToken(index+1, ".") {
			continue
		}
		if name, suffix, _ := strings.Cut(lexer.UnquoteName(current.Text), "@"); strings.EqualFold(suffix, branch) && strings.EqualFold(name, database) {
			d.removeQualifier(index)
		} else if strings.EqualFold(suffix, branch) {
			return false
		}
	}
	return true
}

// CutTriggerOrder removes FOLLOWS or PRECEDES from a trigger, and returns it, or nil if it has neither.
func (d *Definition) CutTriggerOrder() *sqlparser.TriggerOrder {
	index := d.skipName(d.findTableName()) + len([]string{"for", "each", "row"})
	if !d.hasToken(index, sqlparser.FollowsStr) && !d.hasToken(index, sqlparser.PrecedesStr) || index+1 == len(d.tokens) {
		return nil
	}
	d.replacements[index], d.replacements[index+1] = "", ""
	order := &sqlparser.TriggerOrder{PrecedesOrFollows: strings.ToLower(d.tokens[index].Text), OtherTriggerName: d.tokens[index+1].Text}
	if d.tokens[index+1].Kind == lexer.QuotedName {
		order.OtherTriggerName = lexer.UnquoteName(order.OtherTriggerName)
	}
	return order
}

// FindTriggerIndex returns the position of a trigger with order, which can be nil, among the earlier ones of its table.
// getName returns the name of one.
func FindTriggerIndex[Trigger any](earlier []Trigger, order *sqlparser.TriggerOrder, getName func(Trigger) string) int {
	index := slices.IndexFunc(earlier, func(trigger Trigger) bool {
		return order != nil && strings.EqualFold(getName(trigger), order.OtherTriggerName)
	})
	if index < 0 {
		return len(earlier)
	} else if order.PrecedesOrFollows == sqlparser.FollowsStr {
		return index + 1
	}
	return index
}

// HasPipes reports whether the statement has the operator ||.
func (d *Definition) HasPipes() bool {
	return slices.ContainsFunc(d.tokens, func(current lexer.Token) bool {
		return current.Text == "|" && strings.HasPrefix(d.text[current.Offset:], "||")
	})
}

// ConvertBlockComments makes them line comments. A dump puts the statement inside a version comment, which the mariadb client
// would end with the first block comment.
func (d *Definition) ConvertBlockComments() *Definition {
	d.convertsBlockComments = true
	return d
}

// findBodyEnd returns the index of a view's WITH CHECK OPTION, or else the number of tokens.
func (d *Definition) findBodyEnd() int {
	end := len(d.tokens)
	if d.kind == "view" && d.hasToken(end-2, "check") && d.hasToken(end-1, "option") {
		if end -= len([]string{"with", "check", "option"}); !d.hasToken(end, "with") { // CASCADED or LOCAL
			end--
		}
	}
	return end
}

// FormatCheckOption returns a space and the WITH CHECK OPTION of a view, or nothing if it has none.
func (d *Definition) FormatCheckOption() string {
	return strings.TrimRight(" "+d.formatTokens(d.findBodyEnd(), len(d.tokens)), " ")
}

// SplitView returns the column list of a view, which is empty or in parentheses, and its query.
func (d *Definition) SplitView() (columns, query string) {
	start := d.skipName(d.nameIndex)
	end := start
	for end < len(d.tokens) && !d.hasToken(end, "as") {
		end++
	}
	return d.formatTokens(start, end), d.formatTokens(end+1, d.findBodyEnd())
}

// trimDefinition removes the final comments and semicolons of text if tree is a view, trigger or procedure, and corrects the end of its
// body. vitess includes the token after it.
func trimDefinition(tree sqlparser.Statement, text string, options sqlparser.ParserOptions) string {
	statement, isDDL := tree.(*sqlparser.DDL)
	if !isDDL || statement.SubStatementPositionEnd == 0 {
		return text
	}
	definition := ReadDefinition(text, options)
	for definition.hasToken(len(definition.tokens)-1, ";") {
		definition.tokens = definition.tokens[:len(definition.tokens)-1]
	}
	statement.SubStatementPositionEnd, statement.SubStatementStr = definition.tokens[definition.findBodyEnd()-1].GetEnd(), ""
	return text[:definition.tokens[len(definition.tokens)-1].GetEnd()]
}
