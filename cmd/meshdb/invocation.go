package main

import (
	"bufio"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net/http"
	"net/url"
	"os"

	"github.com/spf13/cobra"

	"meshdb/internal/app/node"
	"meshdb/internal/app/server"
	"meshdb/internal/base/terminal"
)

// invocation is one run of a command.
type invocation struct {
	ctx       context.Context
	command   *cobra.Command
	arguments []string
	// output is standard output. It keeps its first write error, which fails the command.
	output *bufio.Writer
	isJSON bool
	// directory is set in a data command, and client in a client command.
	directory string
	client    *server.Connection
}

// newCommand gives command the flag --json and makes it call run.
func newCommand(command *cobra.Command, run func(*invocation) error) *cobra.Command {
	isJSON := command.Flags().Bool("json", false, "print JSON")
	if command.Args == nil {
		command.Args = acceptArguments(0, 0)
	}
	command.RunE = func(command *cobra.Command, arguments []string) error {
		current := &invocation{
			ctx: command.Context(), command: command, arguments: arguments,
			output: bufio.NewWriter(command.OutOrStdout()), isJSON: *isJSON,
		}
		err := run(current)
		if flushErr := current.output.Flush(); err == nil {
			err = flushErr
		}
		return err
	}
	return command
}

// newDataCommand is newCommand with the required flag --data.
func newDataCommand(command *cobra.Command, run func(*invocation) error) *cobra.Command {
	directory := addDataFlag(command)
	return newCommand(command, func(current *invocation) error {
		if current.directory = *directory; current.directory == "" {
			return addUsageHint(command, errMissingDirectory)
		}
		return run(current)
	})
}

// newClientCommand is newDataCommand for a command that calls the node's API.
func newClientCommand(command *cobra.Command, run func(*invocation) error) *cobra.Command {
	return newConnectingCommand(command, node.Open, run)
}

// newInspectingCommand is newClientCommand for a command that leaves a directory of an earlier format as it is.
func newInspectingCommand(command *cobra.Command, run func(*invocation) error) *cobra.Command {
	return newConnectingCommand(command, node.OpenWithoutMigration, run)
}

func newConnectingCommand(command *cobra.Command, open func(node.Options) (*node.Node, error), run func(*invocation) error) *cobra.Command {
	return newDataCommand(command, func(current *invocation) (err error) {
		if current.client, err = server.ConnectWith(current.ctx, current.getNodeOptions(), open); err != nil {
			return err
		}
		if flag := command.Flags().Lookup(userFlagName); flag != nil {
			current.client.User = flag.Value.String()
		}
		return errors.Join(run(current), current.client.Close())
	})
}

var errMissingDirectory = errors.New("--data DIR is required")

// addDataFlag adds --data, and --key-file for getCredentials.
func addDataFlag(command *cobra.Command) *string {
	directory := command.Flags().String("data", "", "the node's data directory `DIR`")
	_ = command.MarkFlagDirname("data")
	command.Flags().String(keyFileFlag, "", "the file `PATH` with the key of an encrypted directory, or with the recovery key (default $"+keyFileVariable+")")
	return directory
}

func markRequired(command *cobra.Command, flagNames ...string) {
	for _, name := range flagNames {
		_ = command.MarkFlagRequired(name)
	}
}

// getNodeOptions returns the options of a node that is open only for this command.
func (i *invocation) getNodeOptions() node.Options {
	logger := slog.New(slog.NewTextHandler(os.Stderr, &slog.HandlerOptions{Level: slog.LevelWarn}))
	return node.Options{Directory: i.directory, Logger: logger, Credentials: getCredentials(i.ctx, i.command.Flags())}
}

// getArgument returns a positional argument, or "" if it was omitted.
func (i *invocation) getArgument(index int) string {
	if index < len(i.arguments) {
		return i.arguments[index]
	}
	return ""
}

// printLine prints a formatted line with its control characters escaped.
func (i *invocation) printLine(format string, arguments ...any) {
	fmt.Fprintln(i.output, terminal.Escape(fmt.Sprintf(format, arguments...)))
}

// printResult prints result under --json, and otherwise calls printText.
func (i *invocation) printResult(result any, printText func()) error {
	if !i.isJSON {
		printText()
		return nil
	}
	encoder := json.NewEncoder(i.output)
	encoder.SetIndent("", "  ")
	encoder.SetEscapeHTML(false)
	return encoder.Encode(result)
}

// callAPI makes one request, which is shown as activity if it takes long, and prints its result.
func callAPI[Result any](i *invocation, activity, method, path string, request any, printText func(Result)) error {
	var result Result
	stopProgress := terminal.ShowProgress(func() string { return activity })
	err := i.client.Call(i.ctx, method, path, request, &result)
	stopProgress()
	if err != nil {
		return err
	}
	return i.printResult(result, func() { printText(result) })
}

// readAPI is callAPI for a GET request.
func readAPI[Result any](i *invocation, path string, query url.Values, printText func(Result)) error {
	return callAPI(i, "Reading", http.MethodGet, path+"?"+query.Encode(), nil, printText)
}

// openInput opens a file, or standard input for "-".
func (i *invocation) openInput(path string) (io.ReadCloser, error) {
	if path == "-" {
		return readUntilCanceled(i.ctx, i.command.InOrStdin()), nil
	}
	return os.Open(path)
}

// readUntilCanceled returns a reader of input whose blocked Read returns when ctx ends.
func readUntilCanceled(ctx context.Context, input io.Reader) io.ReadCloser {
	reader, writer := io.Pipe()
	context.AfterFunc(ctx, func() { writer.CloseWithError(ctx.Err()) })
	go func() {
		_, err := io.Copy(writer, input)
		writer.CloseWithError(err)
	}()
	return reader
}
