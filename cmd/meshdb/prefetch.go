package main

import (
	"fmt"
	"net/http"
	"strings"

	"github.com/spf13/cobra"

	"meshdb/internal/app/api"
	"meshdb/internal/base/terminal"
	"meshdb/internal/storage/valuestore"
	"meshdb/internal/sync/valuesync"
)

func newPrefetchCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "prefetch --data DIR",
		Short: "Fetch the newest lazy values before going offline",
		Long: `Fetch the lazy values that the node's tables and conflicts show, newest first, up to a size limit.
A limit above 1024 MiB also becomes the size of the cache. An interrupted prefetch continues when it is run again.`,
		Example: `  meshdb prefetch --data laptop
  meshdb prefetch --data laptop --limit-mib 4096 --peer north.example:7470`,
	}
	limitMiB := command.Flags().Uint32("limit-mib", 0, "hold the newest values up to this size in `MiB` (default the cache's size, initially 1024)")
	address := command.Flags().String("peer", "", "first sync with the member at `HOST:PORT`, and fetch from it too")
	return newClientCommand(command, func(i *invocation) error {
		var result valuesync.PrefetchProgress
		stopProgress := terminal.ShowProgress(func() string { return describePrefetch(i) })
		err := i.client.Call(i.ctx, http.MethodPost, "/prefetch", api.PrefetchRequest{MaxBytes: int64(*limitMiB) << 20, Peer: *address}, &result)
		if stopProgress(); err != nil {
			return err
		}
		return i.printResult(result, func() {
			i.printLine("Fetched %s.", formatValues(result.Fetched))
			if result.Skipped.Count > 0 {
				i.printLine("Beyond the limit: %s.", formatValues(result.Skipped))
			}
			if result.Unavailable.Count > 0 {
				i.printLine("Not available from a connected peer: %s.", formatValues(result.Unavailable))
			}
		})
	})
}

func formatValues(totals valuestore.Totals) string {
	return fmt.Sprintf("%s (%s)", terminal.FormatCount(totals.Count, "lazy value"), terminal.FormatBytes(totals.Bytes))
}

func describePrefetch(i *invocation) string {
	const barWidth = 20
	status, _ := i.client.GetStatus(i.ctx)
	progress := status.Prefetch
	if progress == nil || progress.Selected.Bytes == 0 {
		return "Selecting values"
	}
	doneWidth := barWidth * (progress.Fetched.Bytes + progress.Unavailable.Bytes) / progress.Selected.Bytes
	return fmt.Sprintf("[%-*s] %d of %s", barWidth, strings.Repeat("#", int(doneWidth)), progress.Fetched.Count, formatValues(progress.Selected))
}
