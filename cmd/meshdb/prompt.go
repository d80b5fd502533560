package main

import (
	"context"
	"errors"
	"io"
	"os"
	"sync"

	"golang.org/x/term"
)

// getTerminalEditor returns the one editor of all prompts, since an editor reads ahead.
var getTerminalEditor = sync.OnceValue(func() *term.Terminal {
	return term.NewTerminal(struct {
		io.Reader
		io.Writer
	}{os.Stdin, os.Stderr}, "")
})

// promptForSecrets reads a line for each prompt from the terminal of standard input, without an echo. It returns as many
// answers also if it fails.
func promptForSecrets(ctx context.Context, prompts ...string) ([]string, error) {
	descriptor, answers := int(os.Stdin.Fd()), make([]string, len(prompts))
	state, err := term.MakeRaw(descriptor)
	if err != nil {
		return answers, err
	}
	defer func() { _ = term.Restore(descriptor, state) }()
	// readUntilCanceled would go on reading, and take the first line of a later prompt or of the SQL shell.
	finished := make(chan error, 1)
	go func() {
		var err error
		for index := 0; index < len(prompts) && err == nil; index++ {
			if answers[index], err = getTerminalEditor().ReadPassword(prompts[index]); errors.Is(err, io.EOF) {
				err = errors.New("interrupted")
			}
		}
		finished <- err
	}()
	select {
	case err := <-finished:
		return answers, err
	case <-ctx.Done():
		return make([]string, len(prompts)), ctx.Err()
	}
}
