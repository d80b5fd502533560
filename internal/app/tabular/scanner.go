package tabular

import (
	"bufio"
	"errors"
	"io"
)

// maxRecordBytes bounds a record, so that an unclosed quote does not read the whole file into memory.
const maxRecordBytes = 64 << 20

type field struct {
	text     string
	isQuoted bool
}

func (f field) isAbsent() bool { return f.text == "" && !f.isQuoted }

// scanner splits RFC 4180 text into records. encoding/csv cannot do this job: it does not tell a quoted empty
// field from an unquoted one, and it rewrites CRLF inside quotes.
type scanner struct {
	input     *bufio.Reader
	delimiter byte
	// isSpaced is true if a space belongs to each delimiter.
	isSpaced bool
	line     int // of the next byte, from 1

	// The current record.
	recordLine int
	fields     []field
	text       []byte // the content of all fields
	ends       []int  // where each field ends in text
}

func newScanner(input *bufio.Reader, delimiter byte) *scanner {
	return &scanner{input: input, delimiter: delimiter, line: 1}
}

// scanRecord reads the next record into s.fields, or returns io.EOF.
func (s *scanner) scanRecord() error {
	s.recordLine, s.fields, s.text, s.ends = s.line, s.fields[:0], s.text[:0], s.ends[:0]
	if _, err := s.input.Peek(1); err != nil {
		return err
	}
	for isLast := false; !isLast; {
		var isQuoted bool
		var err error
		if isQuoted, isLast, err = s.scanField(); err != nil {
			return err
		}
		s.fields, s.ends = append(s.fields, field{isQuoted: isQuoted}), append(s.ends, len(s.text))
	}
	text, start := string(s.text), 0
	for index, end := range s.ends {
		s.fields[index].text, start = text[start:end], end
	}
	return nil
}

// scanField appends one field's content to s.text and consumes its terminator.
func (s *scanner) scanField() (isQuoted, isLast bool, err error) {
	if isQuoted = s.skipByte('"'); isQuoted {
		if err := s.scanQuotedText(); err != nil {
			return false, false, err
		}
	}
	for {
		if !isQuoted {
			s.copyBufferedText(s.delimiter)
		}
		character, err := s.readByte()
		switch {
		case errors.Is(err, io.EOF):
			return isQuoted, true, nil
		case err != nil:
			return false, false, err
		case character == s.delimiter:
			if s.isSpaced {
				s.skipByte(' ')
			}
			return isQuoted, false, nil
		case character == '\r' || character == '\n':
			if character == '\r' {
				s.skipByte('\n')
			}
			s.line++
			return isQuoted, true, nil
		case !isQuoted:
			s.text = append(s.text, character)
		case character != ' ':
			return false, false, newFieldError(s.line, len(s.fields), `text follows the closing quote; write a quote inside a field as ""`)
		}
	}
}

func (s *scanner) scanQuotedText() error {
	for startLine := s.line; ; {
		s.copyBufferedText('"')
		character, err := s.readByte()
		switch {
		case errors.Is(err, io.EOF):
			return newFieldError(startLine, len(s.fields), "the quote is never closed")
		case err != nil:
			return err
		case character == '"' && !s.skipByte('"'):
			return nil
		case character == '\n':
			s.line++
		}
		s.text = append(s.text, character)
	}
}

// copyBufferedText moves the buffered bytes before the next terminator or line break to s.text at once.
func (s *scanner) copyBufferedText(terminator byte) {
	buffered, _ := s.input.Peek(s.input.Buffered())
	length := 0
	for length < len(buffered) && buffered[length] != terminator && buffered[length] > '\r' {
		length++
	}
	s.text = append(s.text, buffered[:length]...)
	_, _ = s.input.Discard(length)
}

func (s *scanner) readByte() (byte, error) {
	// A field costs tens of bytes even when it is empty.
	const fieldOverheadBytes = 32
	if len(s.text)+len(s.fields)*fieldOverheadBytes > maxRecordBytes {
		return 0, newFieldError(s.recordLine, len(s.fields), "the record exceeds %d MiB; look for an unclosed quote", maxRecordBytes>>20)
	}
	return s.input.ReadByte()
}

// skipByte consumes the next byte if it is the expected one. A read error recurs in the next read.
func (s *scanner) skipByte(expected byte) bool {
	if next, _ := s.input.Peek(1); len(next) == 0 || next[0] != expected {
		return false
	}
	_, _ = s.input.Discard(1)
	return true
}
