package workload

import (
	"context"
	"fmt"
	"log/slog"
	"time"

	"meshdb/internal/bench/client"
	"meshdb/internal/cluster"
)

// ImportBase creates the tables on a running node and imports their base rows.
func (w *Workload) ImportBase(ctx context.Context, node *cluster.Node) error {
	start := time.Now()
	statements, err := w.ReadSchema()
	if err != nil {
		return err
	}
	database, err := node.OpenSQL(client.DatabaseName)
	if err != nil {
		return err
	}
	defer database.Close()
	for _, statement := range statements {
		if _, err := database.ExecContext(ctx, statement); err != nil {
			return fmt.Errorf("%s: %w", statement, err)
		}
	}
	for _, table := range w.Tables {
		if _, err := node.RunCommand(ctx, "import", table.Name, w.GetCSVPath(table)); err != nil {
			return fmt.Errorf("table %s: %w", table.Name, err)
		}
	}
	slog.Info("imported the base rows", "duration", time.Since(start).Round(time.Millisecond))
	return nil
}
