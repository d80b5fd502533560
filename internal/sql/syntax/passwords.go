package syntax

import (
	"regexp"
	"strings"

	"github.com/dolthub/vitess/go/vt/sqlparser"

	"meshdb/internal/model/lexer"
)

// CurrentAccount stands for USER() or CURRENT_USER in ALTER USER. No client has its host.
var CurrentAccount = sqlparser.AccountName{Name: " ", Host: " "}

// replaceMarker precedes the password of a REPLACE clause in DDL.SubStatementStr.
const replaceMarker = "replace "

// GetReplacedPassword returns the password of the REPLACE clause of an ALTER USER.
func GetReplacedPassword(alteration *sqlparser.DDL) (_ string, hasClause bool) {
	return strings.CutPrefix(alteration.SubStatementStr, replaceMarker)
}

// NewPasswordChange returns the tree of ALTER USER USER() IDENTIFIED BY newPassword REPLACE currentPassword.
func NewPasswordChange(currentPassword, newPassword string) *sqlparser.DDL {
	return &sqlparser.DDL{
		Action: sqlparser.AlterStr, User: CurrentAccount, Authentication: &sqlparser.Authentication{Password: newPassword},
		SubStatementStr: replaceMarker + currentPassword, Auth: ownAccountAuthorization,
	}
}

var ownAccountAuthorization = sqlparser.AuthInformation{AuthType: sqlparser.AuthType_IGNORE, TargetType: sqlparser.AuthTargetType_Ignore}

// isSetPassword reports whether vitess has taken SET PASSWORD for the assignment of a variable.
func isSetPassword(tree sqlparser.Statement, text string, options sqlparser.ParserOptions) bool {
	set, isSet := tree.(*sqlparser.Set)
	return isSet && len(set.Exprs) > 0 && set.Exprs[0].Name != nil && set.Exprs[0].Name.Name.EqualString("password") &&
		newTokenEditor(text, options).hasToken(1, "password")
}

// convertPasswordChange edits SET PASSWORD, or ALTER USER with USER() or REPLACE, into a plain ALTER USER. It returns nil for
// any other statement.
func (e *tokenEditor) convertPasswordChange() restoreFunc {
	accountIndex := e.skipSequence(0, "alter user if exists", "alter user", "set password for", "set password")
	if accountIndex == 0 {
		return nil
	}
	isSet, omitsAccount := e.hasToken(0, "set"), e.hasToken(accountIndex-1, "password")
	accountEnd := e.skipSequence(accountIndex, "user ( )", "current_user ( )", "current_user")
	passwordIndex := e.findToken(accountEnd, "=", "by", ";") + 1
	isCurrentAccount := omitsAccount || accountEnd > accountIndex
	hasReplace := e.hasToken(passwordIndex+1, "replace") && passwordIndex+2 < len(e.tokens) && e.tokens[passwordIndex+2].Kind == lexer.String
	if isSet && !e.hasToken(passwordIndex-1, "=") || !isSet && !isCurrentAccount && !hasReplace {
		return nil
	}
	e.replaceTokens(accountIndex, accountEnd, "'current' ")
	if isSet {
		e.replaceTokens(0, accountIndex, "ALTER USER ")
		e.replacements[passwordIndex-1] = " IDENTIFIED BY "
	}
	if omitsAccount {
		e.replacements[1] = "'current'"
	}
	if hasReplace {
		e.replaceTokens(passwordIndex+1, passwordIndex+3, " WITH MAX_USER_CONNECTIONS 0 ") // keeps a further string from joining the password
	}
	return func(tree sqlparser.Statement) {
		alteration := tree.(*sqlparser.DDL)
		if isCurrentAccount {
			alteration.User, alteration.Auth = CurrentAccount, ownAccountAuthorization
		}
		if hasReplace {
			_, replaced := sqlparser.NewStringTokenizer(e.tokens[passwordIndex+2].Text).Scan()
			alteration.SubStatementStr = replaceMarker + string(replaced)
		}
	}
}

// secretPattern also matches inside a string, which can be the text of a PREPARE, and in a statement with a syntax error.
var secretPattern = regexp.MustCompile(`(?is)(?:\b|\d)identified\b|set(?:\s|/\*.*?\*/|/\*!\d*|(?:--|#)[^\n]*)+password\b`)

// RedactPasswords returns text up to the first keyword that can precede a password.
func RedactPasswords(text string) string {
	if match := secretPattern.FindStringIndex(text); match != nil {
		return text[:match[1]] + " <secret>"
	}
	return text
}
