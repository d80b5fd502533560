// Command meshbench measures a meshdb executable through its public interfaces and checks its answers.
package main

import (
	"context"
	"encoding/json"
	"fmt"
	"os"
	"os/signal"
	"syscall"

	"github.com/spf13/cobra"
)

// globalOptions holds the flags that every command takes.
type globalOptions struct {
	binary string
	isJSON bool
}

// printResult prints result as text, or as one line of JSON.
func (o *globalOptions) printResult(command *cobra.Command, result fmt.Stringer) error {
	if o.isJSON {
		return json.NewEncoder(command.OutOrStdout()).Encode(result)
	}
	_, err := fmt.Fprint(command.OutOrStdout(), result)
	return err
}

func newRootCommand() *cobra.Command {
	options := &globalOptions{}
	root := &cobra.Command{Use: "meshbench", Short: "Measure meshdb and check its answers", SilenceUsage: true}
	root.PersistentFlags().StringVar(&options.binary, "meshdb", "bin/meshdb", "path of the meshdb executable")
	root.PersistentFlags().BoolVar(&options.isJSON, "json", false, "print each result as one line of JSON")
	root.AddCommand(newReturnCommand(options), newTargetCommand(options), newFeaturesCommand(options), newFleetCommand(options), newSQLCommand(options))
	return root
}

func main() {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	err := newRootCommand().ExecuteContext(ctx)
	stop()
	if err != nil {
		os.Exit(1)
	}
}
