package workload

import (
	"bytes"
	"context"
	"encoding/csv"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"meshdb/internal/app/cluster"
	"meshdb/internal/testing/bench/client"
)

const (
	importConcurrency = 8
	// importPartBytes keeps the commit of each import below the limit of a transaction, also with collated keys.
	importPartBytes = 128 << 20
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
	for _, tables := range w.groupTablesByDepth() {
		group, ctx := errgroup.WithContext(ctx)
		group.SetLimit(importConcurrency)
		for _, table := range tables {
			group.Go(func() error {
				return splitCSV(w.GetCSVPath(table), importPartBytes, func(partPath string) error {
					_, err := node.RunCommand(ctx, "import", table.Name, partPath)
					return err
				})
			})
		}
		if err := group.Wait(); err != nil {
			return err
		}
	}
	slog.Info("imported the base rows", "duration", time.Since(start).Round(time.Millisecond))
	return nil
}

// splitCSV calls visit with files that each hold the header of the file at path, and about partBytes of its records.
func splitCSV(path string, partBytes int64, visit func(partPath string) error) error {
	content, err := os.ReadFile(path)
	if err != nil {
		return err
	}
	size := int64(len(content))
	if size <= partBytes {
		return visit(path)
	}
	directory, err := os.MkdirTemp("", "meshbench")
	if err != nil {
		return err
	}
	defer os.RemoveAll(directory)
	reader, partPath := csv.NewReader(bytes.NewReader(content)), filepath.Join(directory, filepath.Base(path))
	var header []byte
	for start := int64(0); start < size; {
		if _, err := reader.Read(); errors.Is(err, io.EOF) && reader.InputOffset() < size || err != nil && !errors.Is(err, io.EOF) {
			return fmt.Errorf("read %s: %w", path, err)
		}
		end := reader.InputOffset()
		if header == nil {
			header, start = content[:end], end
		} else if end-start >= partBytes || end == size {
			if err := os.WriteFile(partPath, slices.Concat(header, content[start:end]), 0o600); err != nil {
				return err
			}
			if err := visit(partPath); err != nil {
				return err
			}
			start = end
		}
	}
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
