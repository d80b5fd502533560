package workload

import (
	"context"
	"fmt"
	"log/slog"
	"time"

	"golang.org/x/sync/errgroup"

	"meshdb/internal/app/cluster"
	"meshdb/internal/testing/bench/client"
)

const importConcurrency = 8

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
	for _, tables := range w.groupTablesByDepth() {
		group, ctx := errgroup.WithContext(ctx)
		group.SetLimit(importConcurrency)
		for _, table := range tables {
			group.Go(func() error {
				_, err := node.RunCommand(ctx, "import", table.Name, w.GetCSVPath(table))
				return err
			})
		}
		if err := group.Wait(); err != nil {
			return err
		}
	}
	slog.Info("imported the base rows", "duration", time.Since(start).Round(time.Millisecond))
	return nil
}

// groupTablesByDepth returns groups of tables that refer only to tables of earlier groups.
func (w *Workload) groupTablesByDepth() (groups [][]*Table) {
	childDepths := make(map[string]int)
	for _, table := range w.Tables {
		depth := 0
		for _, column := range table.Columns {
			depth = max(depth, childDepths[column.References])
		}
		if depth == len(groups) {
			groups = append(groups, nil)
		}
		groups[depth], childDepths[table.Name] = append(groups[depth], table), depth+1
	}
	return groups
}
