package fleet

import (
	"bytes"
	"context"
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"slices"

	"meshdb/internal/app/cluster"
	"meshdb/internal/base/concurrent"
	"meshdb/internal/recovery/repair"
	"meshdb/internal/testing/bench/record"
)

const sectorBytes = 512

// RecordDiskLoss records loss as a record.KindDiskLoss that ends now. Its node has not yet restarted.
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
	// An encrypted backup has its own token, and each Endpoint keeps the node's.
	if err := os.WriteFile(filepath.Join(getBackupDirectory(node), filepath.Base(node.GetTokenPath())), []byte(node.GetToken()), 0o600); err != nil {
		return err
	}
	if err := i.replaceDirectory(node, loss); err != nil {
		return err
	}
	// Only a durable record tells the second process that the node has lost commits.
	err := i.runPartitioned([]*cluster.Node{node}, func() error {
		// A node without that record would serve once it has waited for its peers.
		return errors.Join(i.relaunchNode(node), i.relaunchNode(node), concurrent.Sleep(ctx, maximumFaultDuration))
	})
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
	var damageTime record.Time
	// The partition leaves commits that only the damaged disk holds.
	err := i.runPartitioned([]*cluster.Node{node}, func() error {
		i.waitRandomly()
		damageTime = record.GetTime()
		return errors.Join(node.Kill(), zeroLogSector(node))
	})
	if err != nil {
		return err
	}
	if err := errors.Join(i.relaunchNode(node), node.Kill()); err != nil {
		return err
	}
	// A peer can be failing too. A repair that fails in its last sync has still printed its report.
	err = cluster.WaitUntil(ctx, func() error {
		output, err := node.RunCommand(ctx, "repair", "--json", "--allow-partial", "--peer", i.nodes[i.random.IntN(len(i.links))].SyncAddress)
		if err != nil {
			slog.Info("repeating a repair", "node", node.Name, "error", err)
		}
		return errors.Join(err, RecordRepair(i.recorder, node.Name, damageTime, []byte(output)))
	})
	if err != nil {
		return err
	}
	return i.startNode(ctx, node)
}

// RecordRepair records a disk loss if output, that of "meshdb repair --json", reports that commits can be lost.
func RecordRepair(recorder *record.Recorder, node string, damageTime record.Time, output []byte) error {
	var report repair.Report
	if err := json.Unmarshal(output, &report); err != nil {
		return fmt.Errorf("parsing the repair report of %s: %w", node, err)
	}
	loss := record.Operation{Node: node, Start: damageTime, ListsEveryLoss: !report.MayOmitLostCommits}
	for _, commits := range report.Lost {
		for dot := commits.First; dot.Sequence <= commits.Last.Sequence; dot.Sequence++ {
			loss.LostCommits = append(loss.LostCommits, dot.String())
		}
	}
	for _, rewritten := range report.Rewritten {
		if !rewritten.IsComplete {
			loss.IncompleteCommits = append(loss.IncompleteCommits, rewritten.Original.String())
		}
	}
	loss.LostCommits = append(loss.LostCommits, loss.IncompleteCommits...)
	slog.Info("repaired a node", "node", node, "problems", report.Problems, "rewritten", len(report.Rewritten),
		"lost", len(loss.LostCommits), "incomplete", len(loss.IncompleteCommits))
	if len(loss.LostCommits) > 0 || report.MayOmitLostCommits {
		RecordDiskLoss(recorder, loss)
	}
	return nil
}

// zeroLogSector overwrites the sector in which one of the last records of a stopped node's write-ahead log starts.
func zeroLogSector(node *cluster.Node) error {
	const followingRecordCount, wholeRecordType = 8, 9
	paths, err := filepath.Glob(filepath.Join(node.Directory, "store", "*.log"))
	if err != nil || len(paths) == 0 {
		return errors.Join(err, fmt.Errorf("%s has no write-ahead log", node.Directory))
	}
	path, logNumber := slices.Max(paths), uint32(0)
	_, parseErr := fmt.Sscanf(filepath.Base(path), "%d.log", &logNumber)
	content, contentErr := readContent(node, path)
	stored, err := os.ReadFile(path)
	if err := errors.Join(parseErr, contentErr, err); err != nil {
		return err
	}
	// Pebble reuses log files, so only the log number in a header tells a current record from a stale one.
	header, offset := binary.LittleEndian.AppendUint32([]byte{wholeRecordType}, logNumber), len(content)
	for range followingRecordCount + 1 {
		offset = max(0, bytes.LastIndex(content[:offset], header))
	}
	encryptionHeaderBytes := len(stored) - len(content)
	copy(stored[encryptionHeaderBytes+offset-offset%sectorBytes:], make([]byte, sectorBytes))
	return os.WriteFile(path, stored, 0o600)
}
