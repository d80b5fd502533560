package fleet

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"net/http"
	"time"

	"meshdb/internal/base/concurrent"
	"meshdb/internal/history/feed"
	"meshdb/internal/testing/bench/client"
	"meshdb/internal/testing/bench/record"
)

// recordPastRead copies the counters, applies a second of the change feed to the copy, and reads them AS OF the last change.
// It uses one connection, so a restart of the node fails it.
func (d *driver) recordPastRead(ctx context.Context) {
	operation := d.newOperation(record.KindReadPast)
	d.performOperation(ctx, operation, func(ctx context.Context, _ sendFunction) error {
		connection, err := d.database.Conn(ctx)
		if err != nil {
			return err
		}
		defer connection.Close()
		copied, expected, page := map[string]string{}, map[string]string{}, feed.Page{HasMore: true}
		readRows := func(counters map[string]string, suffix string) error {
			return client.ScanRows(ctx, connection, "SELECT session_id, sequence_number, mesh_change_cursor() FROM counters"+suffix, func(row []string) error {
				counters[row[0]], page.Cursor = row[1], row[2]
				return nil
			})
		}
		if err := cmp.Or(readRows(copied, ""), concurrent.Sleep(ctx, time.Second)); err != nil || page.Cursor == "" {
			return err
		}
		var lastTime time.Time
		for page.HasMore {
			page.Changes = nil
			if err := d.HTTP.Call(ctx, http.MethodGet, "/changes?tables=counters&cursor="+page.Cursor, nil, &page); err != nil {
				return err
			}
			for _, change := range page.Changes {
				if lastTime, err = change.Time, applyCounterChange(copied, change); err != nil {
					return err
				}
			}
		}
		if lastTime.IsZero() {
			return nil
		}
		err = readRows(expected, " AS OF '"+lastTime.Format(time.RFC3339Nano)+"'")
		operation.Results = []string{fmt.Sprint(copied), fmt.Sprint(expected)}
		return err
	})
}

func applyCounterChange(counters map[string]string, change feed.Change) error {
	var before, after *struct {
		Session  string      `json:"session_id"`
		Sequence json.Number `json:"sequence_number"`
	}
	err := cmp.Or(json.Unmarshal(change.Before, &before), json.Unmarshal(change.After, &after))
	if before != nil {
		delete(counters, before.Session)
	}
	if after != nil {
		counters[after.Session] = after.Sequence.String()
	}
	return err
}
