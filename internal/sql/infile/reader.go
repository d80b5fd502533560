// Package infile turns the file of a LOAD DATA into INSERT statements of bounded size. It opens no file.
package infile

import (
	"bufio"
	"cmp"
	"errors"
	"io"

	"github.com/dolthub/vitess/go/mysql"
	"github.com/dolthub/vitess/go/vt/sqlparser"

	"meshdb/internal/sql/syntax"
)

// maxRecordBytes bounds one record, as max_allowed_packet does one statement. maxDelimiterBytes is below the size of a bufio.Reader.
const maxRecordBytes, maxDelimiterBytes = 64 << 20, 255

// format holds the FIELDS and LINES clauses.
type format struct{ fieldEnd, enclosure, escape, lineStart, lineEnd string }

func readFormat(load *sqlparser.Load) (format, error) {
	read := format{fieldEnd: "\t", escape: `\`, lineEnd: "\n"}
	fields, lines := cmp.Or(load.Fields, &sqlparser.Fields{}), cmp.Or(load.Lines, &sqlparser.Lines{})
	for option, declared := range map[*string]*sqlparser.SQLVal{
		&read.fieldEnd: fields.TerminatedBy, &read.enclosure: cmp.Or(fields.EnclosedBy, &sqlparser.EnclosedBy{}).Delim, &read.escape: fields.EscapedBy,
		&read.lineStart: lines.StartingBy, &read.lineEnd: lines.TerminatedBy,
	} {
		if declared != nil {
			*option = string(declared.Val)
		}
	}
	if max(len(read.enclosure), len(read.escape)) > 1 || max(len(read.fieldEnd), len(read.lineStart), len(read.lineEnd)) > maxDelimiterBytes {
		return read, mysql.NewSQLError(mysql.ERWrongFieldTerminators, "42000", "ENCLOSED BY and ESCAPED BY take at most 1 byte, and the other separators %d", maxDelimiterBytes)
	} else if read.fieldEnd == "" || read.lineEnd == "" {
		return read, syntax.NewUnsupportedError("an empty terminator in LOAD DATA", "load each line into a variable, and SET the columns from it")
	}
	return read, nil
}

// reader reads records. Its source must repeat an error, which only readByte reports.
type reader struct {
	format
	source *bufio.Reader
	// recordBytes counts the bytes of the current record.
	recordBytes int
}

// skipText consumes text, unless that is empty, if it comes next.
func (r *reader) skipText(text string) bool {
	if next, _ := r.source.Peek(len(text)); text == "" || string(next) != text {
		return false
	}
	_, _ = r.source.Discard(len(text)) // those bytes are buffered
	return true
}

func (r *reader) isAtEnd() bool {
	_, err := r.source.Peek(1)
	return errors.Is(err, io.EOF)
}

func (r *reader) readByte() (byte, error) {
	if r.recordBytes++; r.recordBytes > maxRecordBytes {
		return 0, mysql.NewSQLError(mysql.ERNetPacketTooLarge, "08S01", "a record of LOAD DATA exceeds the limit of %d MiB; check its terminators", maxRecordBytes>>20)
	}
	return r.source.ReadByte()
}

// skipPast consumes the input up to the end of the next text. It fails with io.EOF if there is none.
func (r *reader) skipPast(text string) (err error) {
	for r.recordBytes = 0; err == nil && !r.skipText(text); {
		if text == r.lineEnd && r.escape != r.enclosure {
			r.skipText(r.escape)
		}
		_, err = r.readByte()
	}
	return err
}

// readRecord returns the first maxFieldCount fields of the next record as literals, or io.EOF.
func (r *reader) readRecord(maxFieldCount int) (fields []sqlparser.Expr, hasExcess bool, err error) {
	if r.recordBytes = 0; r.lineStart != "" {
		err = r.skipPast(r.lineStart)
	} else if r.isAtEnd() {
		err = io.EOF
	}
	for isLast := false; !isLast && err == nil; {
		var field sqlparser.Expr
		if field, isLast, err = r.readField(); len(fields) < maxFieldCount {
			fields = append(fields, field)
		} else {
			hasExcess = true
		}
	}
	return fields, hasExcess, err
}

var escapedBytes = map[byte]byte{'0': 0, 'b': '\b', 'n': '\n', 'r': '\r', 't': '\t', 'Z': 0x1a}

func (r *reader) readField() (_ sqlparser.Expr, isLast bool, _ error) {
	text, isEnclosed, hasNullEscape := []byte{}, r.skipText(r.enclosure), false
	for {
		isClosed := isEnclosed && r.skipText(r.enclosure)
		if isClosed && r.skipText(r.enclosure) {
			text = append(text, r.enclosure...)
			continue
		}
		if isClosed || !isEnclosed {
			if isLast = r.skipText(r.lineEnd) || r.isAtEnd(); isLast || r.skipText(r.fieldEnd) {
				break
			} else if isClosed {
				text = append(text, r.enclosure...)
				continue
			}
		} else if r.isAtEnd() {
			text, isLast = append([]byte(r.enclosure), text...), true
			break
		}
		next, err := r.readByte()
		if r.escape != "" && next == r.escape[0] && r.escape == r.enclosure {
			r.skipText(r.escape)
		} else if r.escape != "" && next == r.escape[0] && err == nil && !r.isAtEnd() {
			next, err = r.readByte()
			if unescaped, isSpecial := escapedBytes[next]; isSpecial {
				next = unescaped
			}
			hasNullEscape = next == 'N'
		}
		if text = append(text, next); err != nil {
			return nil, true, err
		}
	}
	if hasNullEscape && len(text) == 1 || r.enclosure != "" && !isEnclosed && string(text) == "NULL" {
		return &sqlparser.NullVal{}, isLast, nil
	}
	return sqlparser.NewStrVal(text), isLast, nil
}
