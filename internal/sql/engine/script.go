package engine

import (
	"bufio"
	"errors"
	"fmt"
	"io"
	"iter"
	"strings"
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
	// closer ends the open quotation or comment, and is empty outside one.
	closer string
}

// addLine returns the statements that end on line.
func (s *scriptSplitter) addLine(line string) (statements []Statement) {
	if s.text.Len() == 0 && s.closer == "" && len(line) < bufio.MaxScanTokenSize {
		if words := strings.Fields(line); len(words) >= 2 && strings.EqualFold(words[0], "DELIMITER") {
			s.delimiter = words[1]
			return nil
		}
	}
	for line != "" {
		if s.closer == "" && strings.HasPrefix(line, s.delimiter) {
			statements, line = s.finishStatement(statements), line[len(s.delimiter):]
			continue
		}
		length, isCode := s.scanToken(line)
		if isCode && s.text.Len() == 0 {
			s.firstLine = s.lineNumber
		}
		if isCode || s.text.Len() > 0 {
			s.text.WriteString(line[:length])
		}
		line = line[length:]
	}
	return statements
}

// scanToken returns the length of the start of text, and whether that is neither space nor a comment.
func (s *scriptSplitter) scanToken(text string) (length int, isCode bool) {
	switch closer := s.closer; {
	case closer != "" && strings.HasPrefix(text, closer):
		s.closer = ""
		return len(closer), closer != "*/"
	case (closer == "'" || closer == `"`) && text[0] == '\\':
		return min(2, len(text)), true
	case closer != "":
		return 1, closer != "*/"
	case strings.IndexByte("'\"`", text[0]) >= 0:
		s.closer = text[:1]
		return 1, true
	case strings.HasPrefix(text, "/*") && !strings.HasPrefix(text, "/*!"):
		s.closer = "*/"
		return 2, false
	case text[0] == '#' || strings.HasPrefix(text, "--") && (len(text) == 2 || text[2] <= ' '):
		return len(text), false
	default:
		return 1, text[0] > ' '
	}
}

func (s *scriptSplitter) finishStatement(statements []Statement) []Statement {
	if s.text.Len() > 0 {
		statements = append(statements, Statement{strings.TrimSpace(s.text.String()), s.firstLine})
		s.text.Reset()
	}
	return statements
}
