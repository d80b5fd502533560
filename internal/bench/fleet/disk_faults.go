package fleet

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"slices"

	"meshdb/internal/bench/record"
	"meshdb/internal/cluster"
)

const sectorBytes = 512

// RecordDiskLoss records loss, of which the caller sets Node, Start, BackupTime and IsKnownToNode. The node has not yet restarted.
func RecordDiskLoss(recorder *record.Recorder, loss record.Operation) {
	loss.ID, loss.Kind = recorder.NewID(), record.KindDiskLoss
	recorder.RecordResponse(&loss, record.Acknowledged, nil)
}

func getBackupDirectory(node *cluster.Node) string { return node.Directory + "-backup" }

func (i *injector) restoreCopy(ctx context.Context, node *cluster.Node) error {
	loss := record.Operation{Node: node.Name, BackupTime: record.GetTime()}
	if err := node.Kill(); err != nil {
		return err
	}
	if err := cluster.CopyDirectory(node.Directory, getBackupDirectory(node)); err != nil {
		return err
	}
	if err := i.startNode(ctx, node); err != nil {
		return err
	}
	if err := i.replaceDirectory(node, loss); err != nil {
		return err
	}
	return i.startNode(ctx, node)
}

// replaceDirectory lets node run on, then kills it and puts its backup in place.
func (i *injector) replaceDirectory(node *cluster.Node, loss record.Operation) error {
	i.waitRandomly()
	loss.Start = record.GetTime()
	if err := errors.Join(node.Kill(), os.RemoveAll(node.Directory), os.Rename(getBackupDirectory(node), node.Directory)); err != nil {
		return err
	}
	RecordDiskLoss(i.recorder, loss)
	return nil
}

func (i *injector) restoreBackup(ctx context.Context, node *cluster.Node) error {
	loss := record.Operation{Node: node.Name, BackupTime: record.GetTime(), IsKnownToNode: true}
	if _, err := node.RunCommand(ctx, "backup", getBackupDirectory(node)); err != nil {
		return err
	}
	if err := i.replaceDirectory(node, loss); err != nil {
		return err
	}
	// Only a durable record tells the second process that the node has lost commits.
	err := i.runPartitioned([]*cluster.Node{node}, func() error { return errors.Join(i.relaunchNode(node), i.relaunchNode(node)) })
	if err != nil {
		return err
	}
	return node.WaitUntilHealthy(ctx)
}

// relaunchNode lets a new process of node run for a random time, whether or not it becomes healthy.
func (i *injector) relaunchNode(node *cluster.Node) error {
	defer i.waitRandomly()
	return errors.Join(node.Kill(), node.Launch(i.getServeOptions(node)))
}

func (i *injector) damageNode(ctx context.Context, node *cluster.Node) error {
	loss := record.Operation{Node: node.Name}
	// The partition leaves commits that only the damaged disk holds.
	err := i.runPartitioned([]*cluster.Node{node}, func() error {
		i.waitRandomly()
		loss.Start = record.GetTime()
		return errors.Join(node.Kill(), ZeroLogSector(node.Directory))
	})
	if err != nil {
		return err
	}
	if err := errors.Join(i.relaunchNode(node), node.Kill()); err != nil {
		return err
	}
	// A peer can be failing too. A repair that fails in its last sync has still printed its report.
	hasLoss := false
	err = cluster.WaitUntil(ctx, func() error {
		output, err := node.RunCommand(ctx, "repair", "--json", "--peer", i.nodes[i.random.IntN(len(i.links))].SyncAddress)
		hasLoss = hasLoss || reportsLoss(output)
		return err
	})
	if err != nil {
		return err
	}
	if slog.Info("repaired a node", "node", node.Name, "reports_loss", hasLoss); hasLoss {
		RecordDiskLoss(i.recorder, loss)
	}
	return i.startNode(ctx, node)
}

// reportsLoss reports whether the output of "meshdb repair --json" admits that commits can be lost.
func reportsLoss(output string) bool {
	var report struct {
		Lost               []any `json:"lost_commits"`
		MayOmitLostCommits bool  `json:"may_omit_lost_commits"`
	}
	return json.Unmarshal([]byte(output), &report) == nil && (len(report.Lost) > 0 || report.MayOmitLostCommits)
}

// ZeroLogSector overwrites a sector near the end of the newest write-ahead log of a stopped node.
func ZeroLogSector(dataDirectory string) error {
	const followingSectorCount = 4
	paths, err := filepath.Glob(filepath.Join(dataDirectory, "store", "*.log"))
	if err != nil || len(paths) == 0 {
		return errors.Join(err, fmt.Errorf("%s has no write-ahead log", dataDirectory))
	}
	content, err := os.ReadFile(slices.Max(paths))
	if err != nil {
		return err
	}
	// The log is padded with zeros.
	sectors := slices.DeleteFunc(slices.Collect(slices.Chunk(content, sectorBytes)), func(sector []byte) bool {
		return bytes.Count(sector, []byte{0}) == len(sector)
	})
	if len(sectors) > 0 {
		clear(sectors[max(0, len(sectors)-1-followingSectorCount)])
	}
	return os.WriteFile(slices.Max(paths), content, 0o600)
}
