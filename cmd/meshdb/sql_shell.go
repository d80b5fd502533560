package main

import (
	"errors"
	"fmt"
	"io"
	"os"
	"strings"
	"unicode/utf8"

	"golang.org/x/term"

	"meshdb/internal/app/api"
	"meshdb/internal/base/terminal"
	"meshdb/internal/sql/engine"
)

const (
	statementPrompt    = "meshdb> "
	continuationPrompt = "     -> "
)

// runShell runs the statements typed at the terminal, and continues after a SQL error.
func runShell(runner *statementRunner) error {
	runner.printsSummaries = true
	fmt.Fprintln(os.Stderr, `End a statement with ";". Leave with "exit" or Ctrl-D.`)
	descriptor := int(os.Stdin.Fd())
	state, err := term.GetState(descriptor)
	if err != nil {
		return err
	}
	defer term.Restore(descriptor, state) //nolint:errcheck // It fails only if the terminal is gone.
	if err := disableLineMode(descriptor); err != nil {
		return err
	}
	input := newShellInput(struct {
		io.Reader
		io.Writer
	}{readUntilCanceled(runner.ctx, os.Stdin), os.Stderr})
	for statement, err := range engine.SplitScript(input) {
		if errors.Is(err, errShellClosed) {
			return nil
		}
		if err != nil {
			return err
		}
		input.isContinuing = false
		if err := runner.runStatement(statement.Text); err != nil {
			if _, isRefusal := errors.AsType[*api.Error](err); !isRefusal {
				return err
			}
			fmt.Fprintln(os.Stderr, terminal.EscapeLines(err.Error()))
		}
	}
	return nil
}

// errShellClosed ends the input instead of io.EOF, which would run an unfinished statement.
var errShellClosed = errors.New("the shell was closed")

// shellInput reads lines with editing and history. The history stays in memory, because it holds row values.
type shellInput struct {
	editor       *term.Terminal
	pending      strings.Reader
	isContinuing bool
	// lineStart is the text of the current line that no longer fits the editor, which shows lineStartMarker in its place.
	lineStart string
}

// maxEditedLength is the number of characters after which term.Terminal ignores keys.
const maxEditedLength = 4096

const lineStartMarker = "\uFFFC"

func newShellInput(console io.ReadWriter) *shellInput {
	input := &shellInput{editor: term.NewTerminal(console, statementPrompt)}
	input.editor.AutoCompleteCallback = input.insertKey
	return input
}

// insertKey inserts the keys that the editor would drop: a tab, and any character of a full line.
func (s *shellInput) insertKey(line string, cursor int, key rune) (newLine string, newCursor int, isHandled bool) {
	isFull := len(line) >= maxEditedLength && utf8.RuneCountInString(line) >= maxEditedLength
	if key != '\t' && (!isFull || key < ' ' || !utf8.ValidRune(key)) {
		return "", 0, false
	}
	before, after := line[:cursor], line[cursor:]
	if isFull {
		before, after, s.lineStart = lineStartMarker, s.expandLineStart(after), s.expandLineStart(before)
	}
	before += string(key)
	return before + after, len(before), true
}

// expandLineStart replaces the marker in text. Erasing the marker thus erases what it stands for.
func (s *shellInput) expandLineStart(text string) string {
	if s.lineStart == "" {
		return text
	}
	return strings.Replace(text, lineStartMarker, s.lineStart, 1)
}

// readEditedLine returns a whole line, of any length.
func (s *shellInput) readEditedLine() (string, error) {
	s.lineStart = ""
	line, err := s.editor.ReadLine()
	return s.expandLineStart(line), err
}

func (s *shellInput) Read(buffer []byte) (int, error) {
	if s.pending.Len() == 0 {
		line, err := s.readLine()
		word := strings.ToLower(strings.Trim(line, "; \t"))
		if errors.Is(err, io.EOF) || !s.isContinuing && (word == "exit" || word == "quit" || word == `\q`) {
			return 0, errShellClosed
		}
		if err != nil {
			return 0, err
		}
		s.isContinuing = s.isContinuing || word != ""
		s.pending.Reset(line + "\n")
	}
	return s.pending.Read(buffer)
}

// readLine keeps the terminal raw only while it reads, so that Ctrl-C interrupts a running statement.
func (s *shellInput) readLine() (string, error) {
	descriptor := int(os.Stdin.Fd())
	state, err := term.MakeRaw(descriptor)
	if err != nil {
		return "", err
	}
	defer term.Restore(descriptor, state) //nolint:errcheck // It fails only if the terminal is gone.
	if width, height, err := term.GetSize(descriptor); err == nil && width > 0 {
		_ = s.editor.SetSize(width, height)
	}
	s.editor.SetPrompt(statementPrompt)
	if s.isContinuing {
		s.editor.SetPrompt(continuationPrompt)
	}
	return s.readEditedLine()
}
