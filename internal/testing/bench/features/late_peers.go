package features

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"strings"

	"meshdb/internal/app/cluster"
	"meshdb/internal/storage/store"
)

// measureCopyAndCollection joins a third node, whose confirmation lets the server collect its whole backlog.
func (s *suite) measureCopyAndCollection() error {
	archive, err := s.nodes.AddNode("archive")
	if err != nil {
		return err
	}
	invitation, err := s.server.CreateInvitation(s.ctx, archive.Name)
	if err != nil {
		return err
	}
	laptopCores := s.ListCores(1)
	join := func() error {
		arguments := cluster.PinCommand(laptopCores, []string{
			s.Binary, "join", "--data", archive.Directory, "--invite", "-", "--peer", s.server.SyncAddress,
		})
		command := exec.CommandContext(s.ctx, arguments[0], arguments[1:]...)
		command.Stdin = strings.NewReader(invitation)
		if output, err := command.CombinedOutput(); err != nil {
			return fmt.Errorf("meshdb join: %w: %s", err, output)
		}
		return nil
	}
	before, err := s.server.GetClient().GetStatus(s.ctx)
	if err != nil {
		return err
	}
	result := &Result{Name: "first_copy", Count: before.RowCount}
	countBytes := func() error {
		after, err := s.server.GetClient().GetStatus(s.ctx)
		result.WireBytes = after.BytesSent + after.BytesReceived - before.BytesSent - before.BytesReceived
		return err
	}
	startArchive := func() error { return archive.Start(s.ctx, cluster.ServeOptions{CPUs: laptopCores}) }
	return runSteps(
		func() error { return s.measureRequest(result, join, countBytes, startArchive, s.checkDigests(archive)) },
		func() error { return s.measureCollection(archive, before.Tombstones) },
		archive.Kill, func() error { return os.RemoveAll(archive.Directory) })
}

func (s *suite) measureCollection(archive *cluster.Node, tombstoneCount int64) error {
	result := &Result{Name: "gc", Count: tombstoneCount}
	if err := runSteps(s.waitUntilIdle, s.readDiskSize(&result.DiskBytesBefore)); err != nil {
		return err
	}
	var collected store.CollectionResult
	return s.measureRequest(result, s.post("/gc", map[string]string{"older_than": "0s"}, &collected),
		func() error {
			return checkEqual("the number of collected tombstones", collected.TombstonesCollected, tombstoneCount)
		},
		s.waitUntilIdle, s.readDiskSize(&result.DiskBytesAfter), s.checkDigests(archive))
}

// readDiskSize returns a step that stores the total size of the server's files in byteCount.
func (s *suite) readDiskSize(byteCount *int64) func() error {
	return func() error {
		return filepath.Walk(s.server.Directory, func(_ string, file fs.FileInfo, err error) error {
			if errors.Is(err, fs.ErrNotExist) { // a compaction has just removed it
				return nil
			} else if err == nil && file.Mode().IsRegular() {
				*byteCount += file.Size()
			}
			return err
		})
	}
}

// measureStateSync returns the laptop to a server that has pruned the commits which it lacks.
func (s *suite) measureStateSync() error {
	result := &Result{Name: "state_sync", Count: int64(s.fixture.OperationsUp + s.fixture.OperationsDown)}
	checkRows := func() error {
		members := map[*cluster.Node]member{s.server.Node: s.server, s.laptop.Node: s.laptop}
		return cluster.ForEach(s.ctx, []*cluster.Node{s.server.Node, s.laptop.Node}, func(ctx context.Context, node *cluster.Node) error {
			return s.fixture.Expectation.Check(ctx, members[node].database, s.edits)
		})
	}
	return s.measureRequest(result, s.syncWithServer(s.laptop.Node, &result.WireBytes), s.syncLaptop, checkRows)
}
