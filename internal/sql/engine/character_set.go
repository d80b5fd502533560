package engine

import (
	"cmp"
	"context"
	"strings"
	"unicode"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/vitess/go/mysql"

	"meshdb/internal/sql/backend"
)

const clientCharacterSetVariable, resultsCharacterSetVariable = "character_set_client", "character_set_results"

// applyHandshakeCharacterSet gives a new session the character set of the collation that its client named.
func (s *Session) applyHandshakeCharacterSet(connection *mysql.Conn) error {
	ctx, characterSet := s.newContext(context.Background(), ""), sql.CollationID(connection.CharacterSet).CharacterSet()
	if isReadAsUTF8(characterSet) {
		return nil
	}
	resultsCharacterSet := characterSet
	if characterSet.Encoder() == nil { // the client can still send SET NAMES
		resultsCharacterSet = sql.CharacterSet_ascii
	}
	return cmp.Or(ctx.SetSessionVariable(ctx, clientCharacterSetVariable, characterSet.Name()),
		ctx.SetSessionVariable(ctx, resultsCharacterSetVariable, resultsCharacterSet.Name()))
}

const connectionCollationVariable = "collation_connection"

// applyInitialCollation gives utf8mb4_0900_bin to a connection that starts in a database with that collation, which was the
// default of both until format 3. Any other connection starts with MySQL's default.
func (s *Session) applyInitialCollation(ctx *sql.Context, database sql.Database) error {
	if collated, isCollated := database.(sql.CollatedDatabase); s.state.hasRunStatement || !isCollated || collated.GetCollation(ctx) != sql.Collation_utf8mb4_0900_bin {
		return nil
	}
	return ctx.SetSessionVariable(ctx, connectionCollationVariable, sql.Collation_utf8mb4_0900_bin.Name())
}

func isReadAsUTF8(characterSet sql.CharacterSetID) bool {
	switch characterSet {
	case sql.CharacterSet_utf8mb4, sql.CharacterSet_utf8mb3, sql.CharacterSet_binary, sql.CharacterSet_Unspecified:
		return true
	default:
		return false
	}
}

// checkCharacterSetVariable refuses a character set that is unknown, or in which results cannot be encoded.
func checkCharacterSetVariable(name string, setting any) error {
	text, isText := setting.(string)
	if !isText || name != clientCharacterSetVariable && name != resultsCharacterSetVariable || text == "" {
		return nil
	}
	characterSet, err := sql.ParseCharacterSet(strings.ToLower(text))
	if err != nil {
		return mysql.NewSQLError(mysql.ERUnknownCharacterSet, mysql.SSClientError, "Unknown character set: '%s'", text)
	} else if name == resultsCharacterSetVariable && characterSet.Encoder() == nil {
		return backend.NewUnsupportedError("the character set "+text, "use utf8mb4")
	}
	return nil
}

// checkClientText refuses text that the connection's character set and UTF-8 can read differently. Converting a
// statement instead would corrupt the bytes of its binary strings.
func checkClientText(ctx *sql.Context, text string) error {
	name := getVariable[string](ctx, clientCharacterSetVariable)
	characterSet, _ := sql.ParseCharacterSet(strings.ToLower(name)) // checkCharacterSetVariable has accepted it
	if isReadAsUTF8(characterSet) || !strings.ContainsFunc(text, func(character rune) bool { return character > unicode.MaxASCII }) {
		return nil
	}
	return backend.NewUnsupportedError("non-ASCII text on a connection with the character set "+name,
		"send UTF-8, and connect with utf8mb4 or run SET NAMES utf8mb4")
}

// newResultEncodingError refuses a result value in which MySQL would replace a character with '?'.
func newResultEncodingError(ctx *sql.Context) error {
	return mysql.NewSQLError(mysql.ERTruncatedWrongValueForField, "",
		"a result has a character that %s = %s cannot encode; connect with utf8mb4 or run SET NAMES utf8mb4",
		resultsCharacterSetVariable, getVariable[string](ctx, resultsCharacterSetVariable))
}

// GetCollation implements sql.Session. A stored program runs in the collation of its creator's connection.
func (s *sessionState) GetCollation() sql.CollationID {
	if collation := s.owner.triggers.collation; collation != sql.Collation_Unspecified {
		return collation
	}
	return s.BaseSession.GetCollation()
}

// ReplaceCollation implements routine.Runner.
func (r routineRunner) ReplaceCollation(collation sql.CollationID) (restore func()) {
	enclosing := r.session.triggers.collation
	r.session.triggers.collation = collation
	return func() { r.session.triggers.collation = enclosing }
}

// GetConnectionCollation implements backend.CollationSession.
func (s *sessionState) GetConnectionCollation() (_ sql.CollationID, isChosen bool) {
	return s.BaseSession.GetCollation(), s.hasChosenCollation
}
