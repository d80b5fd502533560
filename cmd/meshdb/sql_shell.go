package main

import (
	"errors"
	"fmt"
	"io"
	"os"
	"strings"

	"golang.org/x/term"

	"meshdb/internal/api"
	"meshdb/internal/sqlengine"
	"meshdb/internal/terminal"
)

const (
	statementPrompt    = "meshdb> "
	continuationPrompt = "     -> "
)

// runShell runs the statements typed at the terminal, and continues after a SQL error.
func runShell(runner *statementRunner) error {
	runner.printsSummaries = true
	fmt.Fprintln(os.Stderr, `End a statement with ";". Leave with "exit" or Ctrl-D.`)
	input := &shellInput{editor: term.NewTerminal(struct {
		io.Reader
		io.Writer
	}{readUntilCanceled(runner.ctx, os.Stdin), os.Stderr}, statementPrompt)}
	for statement, err := range sqlengine.SplitScript(input) {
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
	return s.editor.ReadLine()
}
