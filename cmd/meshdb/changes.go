package main

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"net/http"
	"net/url"

	"github.com/spf13/cobra"

	"meshdb/internal/app/server"
	"meshdb/internal/history/feed"
)

func newChangesCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "changes --data DIR [--cursor CURSOR] [--follow]",
		Short: "Print the changes of rows, in the order in which this node showed them",
		Long: `Print each change after the cursor as a line of JSON, with the row before and after it. A line with only a "cursor"
follows each page; pass the last one to continue. Without --cursor, the changes start now.`,
		Example: `  meshdb changes --data north --tables patients,visits --follow`,
	}
	query := url.Values{}
	addParameterFlag(command, query, "cursor", "start after this `CURSOR`, from an earlier run or SELECT mesh_change_cursor()")
	addParameterFlag(command, query, "tables", "only these comma-separated `TABLES`")
	follows := command.Flags().Bool("follow", false, "wait for more changes until interrupted; the node must be serving")
	return newClientCommand(command, func(i *invocation) error {
		if query.Set("cursor", cmp.Or(query.Get("cursor"), feed.PresentCursor)); *follows && server.CheckNotServed(i.directory) == nil {
			return errors.New("--follow needs a serving node; run meshdb serve first")
		} else if *follows {
			query.Set("wait", "30s")
		}
		query.Set("limit", "10000")
		encoder := json.NewEncoder(i.output)
		for encoder.SetEscapeHTML(false); ; {
			var page feed.Page
			err := i.client.Call(i.ctx, http.MethodGet, "/changes?"+query.Encode(), nil, &page)
			if *follows && errors.Is(err, context.Canceled) {
				return nil //nolint:nilerr // an interrupt is the normal end
			}
			for index := 0; index < len(page.Changes) && err == nil; index++ {
				err = encoder.Encode(page.Changes[index])
			}
			if err == nil && (!*follows || page.Cursor != query.Get("cursor")) {
				err = encoder.Encode(map[string]string{"cursor": page.Cursor})
			}
			if err = cmp.Or(err, i.output.Flush()); err != nil || !page.HasMore && !*follows {
				return err
			}
			query.Set("cursor", page.Cursor)
		}
	})
}
