package sim

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"strings"
	"sync"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"meshdb/internal/history"
	"meshdb/internal/model/commit"
	"meshdb/internal/model/value"
	"meshdb/internal/storage/commitlog"
	"meshdb/internal/storage/store"
	"meshdb/internal/storage/store/storetest"
	"meshdb/internal/sync/snapshot"
)

// storageFixture is a server on a disk that a test can watch or break, and a laptop with unsent commits.
type storageFixture struct {
	*checker
	server, laptop *storetest.Node
	// beforeInstall is the server's Options.BeforeInstall.
	beforeInstall func()
}

// storageOperation is work whose every file system step is a point of failure.
type storageOperation struct {
	name string
	// stepBytes is the server's Options.StepBytes.
	stepBytes int
	// prepare, if set, runs before the faults start.
	prepare func(*storageFixture)
	run     func(*storageFixture) error
}

var storageOperations = []storageOperation{
	{name: "local commit", run: func(f *storageFixture) error { return f.insertPatients(10, 3) }},
	{name: "group commit", run: (*storageFixture).commitInGroups},
	{name: "large local commit", run: func(f *storageFixture) error {
		return f.runWithLocalCommits(func() error { return f.insertPatients(100, 30) })
	}},
	{name: "spilled local commit", stepBytes: 768, run: func(f *storageFixture) error {
		return f.runWithLocalCommits(f.commitSpilledTransaction)
	}},
	{name: "schema change", run: func(f *storageFixture) error {
		return f.runWithLocalCommits(func() error {
			_, err := f.server.TryChangeSchema("ALTER TABLE patients ADD INDEX by_name (name(8)); ALTER TABLE patients DROP INDEX by_code")
			return err
		})
	}},
	{name: "merge in a batch", run: func(f *storageFixture) error {
		return f.runWithLocalCommits(func() error { return f.applyLaptopCommits(1) })
	}},
	{name: "large merges", run: func(f *storageFixture) error {
		if err := f.runWithLocalCommits(func() error { return f.applyLaptopCommits(2) }); err != nil {
			return err
		}
		return f.applyLaptopCommits(4)
	}},
	{name: "merge in steps", stepBytes: 1536, run: func(f *storageFixture) error {
		return f.runWithLocalCommits(func() error { return f.applyLaptopCommits(2) })
	}},
	{name: "merge with spilled indexes", stepBytes: 1536, run: func(f *storageFixture) error {
		return f.runWithLocalCommits(func() error { return f.applyLaptopCommits(4) })
	}},
	{name: "log sealing", prepare: (*storageFixture).appendLargeLogEntry, run: (*storageFixture).sealLog},
	{name: "revert", run: func(f *storageFixture) error {
		// The third commit inserts the prescriptions.
		_, err := history.Revert(context.Background(), f.server.Store, []string{f.commits[2].Dot.String()}, history.CommitOptions{})
		return err
	}},
	{name: "collection", prepare: func(f *storageFixture) { f.server.Pull(f.laptop) }, run: func(f *storageFixture) error {
		_, err := f.server.CollectGarbage(context.Background(), 0)
		return err
	}},
	{name: "state sync", prepare: (*storageFixture).pruneLaptop, run: func(f *storageFixture) error {
		return f.runWithLocalCommits(f.joinLaptopSnapshot)
	}},
}

// newStorageFixture returns a fixture whose server has just restarted, so that its data is in sorted tables.
func newStorageFixture(t testing.TB, operation storageOperation, wrapDisk func(*vfs.MemFS) vfs.FS) *storageFixture {
	f, disk := &storageFixture{checker: newChecker(t), beforeInstall: func() {}}, vfs.NewCrashableMem()
	f.server = storetest.OpenNode(t, "server", disk, func(options *store.Options) {
		options.FileSystem = wrapDisk(disk)
		options.Logger = slog.New(slog.DiscardHandler)
		options.MaxBatchEntryCount, options.MaxGroupedRowCount = 16, 4
		options.StepBytes = operation.stepBytes
		options.BeforeInstall = func() { f.beforeInstall() }
	})
	f.server.ChangeSchema(`
		CREATE TABLE patients (id INT PRIMARY KEY, code INT, name VARCHAR(2000), UNIQUE KEY by_code (code));
		CREATE TABLE prescriptions (id INT PRIMARY KEY, patient INT, FOREIGN KEY (patient) REFERENCES patients (id))`)
	require.NoError(t, f.insertPatients(0, 40))
	f.server.Write(func(writer *storetest.Writer) {
		for id := range 20 {
			writer.Insert("prescriptions", id, id)
		}
	})
	f.server.Write(func(writer *storetest.Writer) { writer.Remove("patients", 39) })
	f.recordCommits(f.server.Store)
	f.writeOnLaptop()
	if operation.prepare != nil {
		operation.prepare(f)
	}
	f.server.Restart()
	f.recordCommits(f.server.Store)
	return f
}

// writeOnLaptop makes commits that conflict with those of runWithLocalCommits in every way.
func (f *storageFixture) writeOnLaptop() {
	f.laptop = storetest.NewNode(f.t, "laptop")
	f.laptop.Pull(f.server)
	f.laptop.Write(func(writer *storetest.Writer) { writer.Update("patients", 1, "name", "laptop") })
	f.laptop.Write(func(writer *storetest.Writer) {
		for id := 20; id < 39; id++ {
			writer.Remove("patients", id)
			writer.Insert("patients", id+200, id+480, "laptop")
		}
	})
	f.laptop.ChangeSchema("ALTER TABLE patients ADD INDEX by_name_and_code (name(8), code)")
	f.laptop.Write(func(writer *storetest.Writer) {
		for id := range 20 {
			writer.Update("patients", id, "name", fmt.Sprint("renamed ", id))
		}
	})
	f.recordCommits(f.laptop.Store)
}

func (f *storageFixture) insertPatients(firstID, count int) error {
	_, err := f.server.TryWrite(func(writer *storetest.Writer) {
		for id := firstID; id < firstID+count; id++ {
			// Wide rows spread the table over several blocks, so that a read can fail in the middle of a scan.
			writer.Insert("patients", id, id, fmt.Sprintf("one of %d %1500s", count, ""))
		}
	})
	return err
}

// runWithLocalCommits makes local commits inside the merge job that run starts.
func (f *storageFixture) runWithLocalCommits(run func() error) (localErr error) {
	f.beforeInstall = func() {
		f.beforeInstall = func() {}
		for _, write := range []func(*storetest.Writer){
			func(writer *storetest.Writer) { writer.Insert("patients", 1, 1, "server") },
			func(writer *storetest.Writer) { writer.Insert("patients", 20, 500, "server") },
			func(writer *storetest.Writer) { writer.Insert("patients", 300, 501, "server") },
			func(writer *storetest.Writer) { writer.Insert("prescriptions", 21, 21) },
		} {
			_, err := f.server.TryWrite(write)
			localErr = errors.Join(localErr, err)
		}
	}
	err := run()
	f.beforeInstall = func() {}
	return errors.Join(err, localErr)
}

// applyLaptopCommits applies the laptop's first commitCount commits.
func (f *storageFixture) applyLaptopCommits(commitCount int) error {
	const serverCommitCount = 4
	var batch commit.Batch
	for _, made := range f.commits[serverCommitCount:][:commitCount] {
		batch.Commits = append(batch.Commits, *made)
	}
	_, err := f.server.Apply(context.Background(), []commit.Batch{batch})
	return err
}

// commitInGroups runs concurrent writers until two of their commits have shared an fsync.
func (f *storageFixture) commitInGroups() error {
	const writerCount = 6
	for firstID := 10; ; firstID += writerCount {
		var writers sync.WaitGroup
		results := make([]error, writerCount)
		for index := range results {
			writers.Go(func() { results[index] = f.insertPatients(firstID+index, 1) })
		}
		writers.Wait()
		if isShared, err := f.hasSharedLogEntry(); isShared || errors.Join(append(results, err)...) != nil {
			return errors.Join(append(results, err)...)
		}
	}
}

func (f *storageFixture) hasSharedLogEntry() (isShared bool, err error) {
	view := f.server.AcquireView()
	defer view.Release()
	err = view.ScanLog(false, func(block *commitlog.Block) error {
		headers, err := block.GetHeaders()
		isShared = isShared || len(headers) > 1
		return err
	})
	return isShared, err
}

// appendLargeLogEntry makes the small entries before it eligible for sealing. A commit's weight counts its bytes.
func (f *storageFixture) appendLargeLogEntry() {
	writer := f.server.BeginWriter()
	writer.Insert("patients", 99, 99, "")
	_, err := writer.Commit(context.Background(), store.CommitOptions{Message: strings.Repeat("m", commit.SegmentOperationCount/2*512)})
	require.NoError(f.t, err)
}

// sealLog commits afterwards, because sealing does not sync its writes.
func (f *storageFixture) sealLog() error {
	if err := errors.Join(f.server.SealLog(context.Background(), 0), f.insertPatients(100, 1)); err != nil {
		return err
	}
	isShared, err := f.hasSharedLogEntry()
	if err == nil && !isShared {
		err = errors.New("SealLog combined no entries")
	}
	return err
}

func (f *storageFixture) pruneLaptop() {
	require.NoError(f.t, f.laptop.Confirm(f.laptop.GetCoverage()))
	require.Positive(f.t, f.laptop.CollectAll().CommitsPruned)
}

func (f *storageFixture) joinLaptopSnapshot() (err error) {
	var progress snapshot.Progress
	for _, chunk := range f.laptop.ExportSnapshot(f.server.GetCoverage()) {
		if progress, err = f.server.StageSnapshotChunk(chunk); err != nil {
			return err
		}
	}
	_, err = f.server.ApplySnapshot(context.Background(), progress.ID)
	return err
}

// commitSpilledTransaction returns the errors of Put, which writes to a file.
func (f *storageFixture) commitSpilledTransaction() error {
	writer := f.server.BeginWriter()
	defer writer.Rollback()
	for id := int64(100); id < 124; id++ {
		values := []value.Value{value.FromInteger(id), value.FromInteger(id), value.FromText("spilled")}
		if err := writer.Put(writer.GetTable("patients"), values); err != nil {
			return err
		}
	}
	_, err := writer.Finish()
	return err
}
