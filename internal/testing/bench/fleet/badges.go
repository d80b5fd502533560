package fleet

import (
	"context"
	"net/http"
	"strconv"
	"time"

	"meshdb/internal/testing/bench/record"
)

// issueBadge inserts a row whose UNIQUE value is the current second, so that nodes insert duplicates.
func (d *driver) issueBadge(ctx context.Context) {
	operation := d.newOperation(record.KindIssueBadge)
	operation.Target = strconv.FormatInt(time.Now().Unix(), 10)
	d.executeStatement(ctx, operation, "INSERT INTO badges VALUES (?, ?)", operation.ID, operation.Target)
}

// deleteDuplicateBadge resolves a unique conflict. Nodes that do so concurrently can each delete the row that the other keeps.
func (d *driver) deleteDuplicateBadge(ctx context.Context) {
	d.performOperation(ctx, d.newOperation(record.KindDeleteDuplicate), func(ctx context.Context, send sendFunction) error {
		var conflictID string
		query := "SELECT id FROM mesh_conflicts WHERE table_name = 'badges' AND kind = 'unique' ORDER BY RAND() LIMIT 1"
		if err := d.database.QueryRowContext(ctx, query).Scan(&conflictID); err != nil {
			return err
		}
		return send(func() error {
			return d.HTTP.Call(ctx, http.MethodPost, "/conflicts/"+conflictID+"/resolve", map[string]string{"action": "delete"}, nil)
		})
	})
}
