package main

import (
	"errors"
	"fmt"
	"io"
	"strings"
	"sync"

	"github.com/spf13/cobra"

	"meshdb/internal/app/api"
	"meshdb/internal/base/terminal"
	"meshdb/internal/sql/engine"
)

func newSQLCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "sql --data DIR [SQL]",
		Short: "Run SQL from an argument, standard input or a shell",
		Long: `Run SQL as the account root, in one session. Without an argument, read statements from standard input, such as
a mysqldump file, or start a shell on a terminal. A script stops at its first error, and fails if it ends with uncommitted changes.

With --json, each statement prints one line: an object with "row_count" and, for a query, "columns" and "rows".`,
		Example: `  meshdb sql --data north "SELECT COUNT(*) FROM patients"
  meshdb sql --data north --branch study
  meshdb sql --data north < dump.sql`,
		Args: acceptArguments(0, 1),
	}
	var target api.Target
	addTargetFlags(command, &target)
	addUserFlag(command)
	return newClientCommand(command, func(i *invocation) error {
		return runSession(i, target, func(runner *statementRunner) error {
			switch {
			case len(i.arguments) == 1:
				return runner.runScript(strings.NewReader(i.arguments[0]))
			case terminal.IsInteractive(command.InOrStdin()):
				return runShell(runner)
			}
			var counter byteCounter
			runner.stopProgress = sync.OnceFunc(counter.showProgress("Running SQL"))
			defer runner.stopProgress()
			return runner.runScript(io.TeeReader(readUntilCanceled(i.ctx, command.InOrStdin()), &counter))
		})
	})
}

// statementRunner runs statements in one session and prints their results.
type statementRunner struct {
	*invocation
	session *api.Session
	// printsSummaries makes the text format report row counts, as a shell does.
	printsSummaries bool
	// stopProgress is called before the first output, which would mix with a progress line.
	stopProgress func()
	// isUncommitted is api.Summary.IsUncommitted of the last statement.
	isUncommitted bool
}

func runSession(i *invocation, target api.Target, run func(*statementRunner) error) error {
	session, err := i.client.OpenSession(i.ctx, target)
	if err != nil {
		return err
	}
	defer session.Close()
	return run(&statementRunner{invocation: i, session: session, stopProgress: func() {}})
}

func (r *statementRunner) runScript(script io.Reader) error {
	for statement, err := range engine.SplitScript(script) {
		if err != nil {
			return err
		}
		if err := r.runStatement(statement.Text); err != nil {
			return fmt.Errorf("line %d: %w", statement.Line, err)
		}
	}
	if r.isUncommitted {
		return errors.New("the last transaction has no COMMIT or ROLLBACK, so its changes were rolled back")
	}
	return nil
}

func (r *statementRunner) runStatement(statement string) error {
	var printer resultPrinter = &textPrinter{statementRunner: r}
	if r.isJSON {
		r.stopProgress()
		printer = &jsonPrinter{output: r.output}
	}
	summary, err := r.session.Execute(statement, printer)
	if err == nil {
		r.isUncommitted, summary.IsUncommitted = summary.IsUncommitted, false // it is no part of the output
		err = printer.finish(summary)
	}
	return errors.Join(err, r.output.Flush())
}
