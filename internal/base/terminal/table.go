// Package terminal formats output for people. Values come from other nodes and users, so it escapes every
// character that a terminal would act on.
package terminal

import (
	"fmt"
	"io"
	"strconv"
	"strings"
	"text/tabwriter"
	"unicode"
	"unicode/utf8"
)

// Escape writes control characters, direction overrides and invalid bytes as Go escapes, such as \n and \x1b.
func Escape(text string) string {
	if utf8.ValidString(text) && !strings.ContainsFunc(text, isUnsafe) {
		return text
	}
	var escaped strings.Builder
	for len(text) > 0 {
		character, length := utf8.DecodeRuneInString(text)
		if isUnsafe(character) || character == utf8.RuneError {
			escaped.WriteString(strings.Trim(strconv.Quote(text[:length]), `"`))
		} else {
			escaped.WriteString(text[:length])
		}
		text = text[length:]
	}
	return escaped.String()
}

// EscapeLines is Escape for text whose line breaks are meant.
func EscapeLines(text string) string {
	lines := strings.Split(text, "\n")
	for index, line := range lines {
		lines[index] = Escape(line)
	}
	return strings.Join(lines, "\n")
}

func isUnsafe(character rune) bool {
	if character <= unicode.MaxLatin1 {
		return unicode.IsControl(character)
	}
	return unicode.In(character, unicode.Bidi_Control, unicode.Zl, unicode.Zp)
}

// maxAlignedRowCount bounds the rows that a Table holds. It aligns each such group separately.
const maxAlignedRowCount = 10_000

// Table writes aligned columns of escaped text. It must be flushed.
type Table struct {
	writer   *tabwriter.Writer
	rowCount int
}

// NewTable returns a table that starts with a row of headings, if there are any.
func NewTable(output io.Writer, headings ...any) *Table {
	table := &Table{writer: tabwriter.NewWriter(output, 0, 0, 2, ' ', 0)}
	if len(headings) > 0 {
		table.AddRow(headings...)
	}
	return table
}

// AddRow adds cells in the format of fmt.Sprint.
func (t *Table) AddRow(cells ...any) {
	texts := make([]string, len(cells))
	for index, cell := range cells {
		texts[index] = fmt.Sprint(cell)
	}
	t.AddTextRow(texts)
}

// AddTextRow adds cells that are text already.
func (t *Table) AddTextRow(cells []string) {
	for index, cell := range cells {
		if index > 0 {
			fmt.Fprint(t.writer, "\t")
		}
		fmt.Fprint(t.writer, Escape(cell))
	}
	fmt.Fprintln(t.writer)
	if t.rowCount++; t.rowCount%maxAlignedRowCount == 0 {
		t.Flush()
	}
}

// Flush writes the rows added so far. A write error is left for the caller's output to report.
func (t *Table) Flush() { _ = t.writer.Flush() }
