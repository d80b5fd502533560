package engine

import (
	"bufio"
	"errors"
	"fmt"
	"io"
	"iter"
	"strings"

	"github.com/dolthub/vitess/go/vt/sqlparser"

	"meshdb/internal/model/lexer"
)

// Statement is one statement of a script.
type Statement struct {
	Text string
	Line int // where it starts, from 1
}

// SplitScript yields the statements of a script or mysqldump file as soon as each is complete. It
// follows DELIMITER, and needs no delimiter after the last statement. It drops comments before a
// statement, MariaDB's /*M! ones among them, and keeps MySQL's /*! ones, which are code.
func SplitScript(script io.Reader) iter.Seq2[Statement, error] {
	return func(yield func(Statement, error) bool) {
		splitter := scriptSplitter{delimiter: ";"}
		for lines := bufio.NewReader(script); ; {
			line, err := lines.ReadString('\n')
			if splitter.lineNumber++; splitter.lineNumber == 1 {
				line = strings.TrimPrefix(line, "\ufeff")
			}
			statements := splitter.addLine(line)
			if errors.Is(err, io.EOF) {
				statements = splitter.finishStatement(statements)
			} else if splitter.text.Len() > MaxPacketBytes {
				err = fmt.Errorf("line %d: %w", splitter.firstLine, errPacketTooLarge)
			}
			for _, statement := range statements {
				if !yield(statement, nil) {
					return
				}
			}
			if err != nil {
				if !errors.Is(err, io.EOF) {
					yield(Statement{Line: splitter.lineNumber}, err)
				}
				return
			}
		}
	}
}

type scriptSplitter struct {
	delimiter             string
	lineNumber, firstLine int
	text                  strings.Builder // the unfinished statement
	// opener starts the quotation or comment that the previous line left open, and is otherwise empty.
	opener string
}

// addLine returns the statements that end on line.
func (s *scriptSplitter) addLine(line string) (statements []Statement) {
	if s.text.Len() == 0 && s.opener == "" && len(line) < bufio.MaxScanTokenSize {
		if words := strings.Fields(line); len(words) >= 2 && strings.EqualFold(words[0], "DELIMITER") {
			s.delimiter = words[1]
			return nil
		}
	}
	for hasDelimiter := true; hasDelimiter; {
		if line, hasDelimiter = s.addUntilDelimiter(line); hasDelimiter {
			statements = s.finishStatement(statements)
		}
	}
	return statements
}

// addUntilDelimiter adds line to the statement, up to the first delimiter outside quotations and comments.
func (s *scriptSplitter) addUntilDelimiter(line string) (remainder string, hasDelimiter bool) {
	start, line := len(s.opener), s.opener+line
	s.opener = ""
	for current := range lexer.ScanTokens(line, sqlparser.ParserOptions{}) {
		isComment := strings.HasPrefix(current.Text, "/*")
		end := current.GetEnd()
		if current.Kind == lexer.Word || current.Kind == lexer.Symbol && !isComment { // a word can contain a delimiter, as in END$$
			if index := strings.Index(line[current.Offset:min(len(line), end+len(s.delimiter)-1)], s.delimiter); index >= 0 {
				end, hasDelimiter = current.Offset+index, true
			}
		} else if current.Offset >= start && strings.HasPrefix(line[current.Offset:], s.delimiter) {
			end, hasDelimiter = current.Offset, true
		}
		isCode := current.IsCode() && !isComment || strings.HasPrefix(current.Text, "/*!")
		if isCode && s.text.Len() == 0 {
			s.firstLine = s.lineNumber
		}
		if isCode || s.text.Len() > 0 {
			s.text.WriteString(line[max(start, current.Offset):end])
		}
		if hasDelimiter {
			return line[end+len(s.delimiter):], true
		} else if current.IsUnclosed && isComment {
			s.opener = "/* "
		} else if current.IsUnclosed {
			s.opener = current.Text[:1]
		}
	}
	return "", false
}

func (s *scriptSplitter) finishStatement(statements []Statement) []Statement {
	if s.text.Len() > 0 {
		statements = append(statements, Statement{strings.TrimSpace(s.text.String()), s.firstLine})
		s.text.Reset()
	}
	return statements
}
