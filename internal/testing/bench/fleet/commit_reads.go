package fleet

import (
	"context"
	"net/http"
	"time"

	"meshdb/internal/testing/bench/record"
)

const (
	// rewriteMessage is the commit message of each record.KindRewrite.
	rewriteMessage     = "rewrite"
	commitReadInterval = 5 * time.Second
)

// recordRewriteCommit reads the first rows of a retained rewrite, as "meshdb show" does. Their previous values are in no
// table, and a node that received rows first has to rebuild them.
func (d *driver) recordRewriteCommit(ctx context.Context) {
	operation := d.newOperation(record.KindShowRewrite)
	d.performOperation(ctx, operation, func(ctx context.Context, _ sendFunction) error {
		query := "SELECT id FROM mesh_commits WHERE message = ? ORDER BY RAND() LIMIT 1"
		if err := d.database.QueryRowContext(ctx, query, rewriteMessage).Scan(&operation.Target); err != nil {
			return err
		}
		var response struct {
			Rows []struct {
				Columns []struct {
					Column        string
					Before, After any
				}
			}
		}
		err := d.HTTP.Call(ctx, http.MethodGet, "/commits/"+operation.Target+"?limit=10", nil, &response)
		for _, row := range response.Rows {
			for _, change := range row.Columns {
				if change.Column == "revision" {
					before, _ := change.Before.(float64)
					after, _ := change.After.(float64)
					operation.Revisions = append(operation.Revisions, record.RevisionChange{Before: int(before), After: int(after)})
				}
			}
		}
		return err
	})
}
