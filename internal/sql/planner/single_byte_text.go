package planner

import (
	"strings"
	"unicode"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/types"
	"github.com/dolthub/vitess/go/mysql"
)

// isSingleByteText reports whether columnType is text in a character set such as latin1, whose characters have one byte but
// can have more in UTF-8.
func isSingleByteText(columnType sql.Type) bool {
	text, isString := columnType.(sql.StringType)
	return isString && text.CharacterSet().MaxLength() == 1 && text.CharacterSet() != sql.CharacterSet_ascii && types.IsTextOnly(text)
}

// checkSingleByteLength refuses text whose first characters fill no more than the column in MySQL, but exceed it in
// go-mysql-server, which counts their UTF-8 bytes. Truncating it to those bytes would store another value than MySQL does.
func checkSingleByteLength(assigned any, columnType sql.Type) error {
	text, isText := assigned.(string)
	if !isText || !isSingleByteText(columnType) {
		return nil
	}
	maxLength := int(columnType.(sql.StringType).MaxCharacterLength())
	if len(text) <= maxLength {
		return nil
	}
	if !strings.ContainsFunc(text[:maxLength], func(character rune) bool { return character > unicode.MaxASCII }) {
		return nil
	}
	return mysql.NewSQLError(mysql.ERDataTooLong, "22001",
		"the text is too long for the type %s, whose length counts UTF-8 bytes; widen the column, or convert it to utf8mb4", columnType)
}
