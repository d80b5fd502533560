package repair_test

import (
	"errors"
	"fmt"
	"log/slog"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"meshdb/internal/model/causal"
	"meshdb/internal/recovery/repair"
	"meshdb/internal/storage/damage/damagetest"
	"meshdb/internal/storage/encryption/encryptiontest"
	"meshdb/internal/storage/store"
	"meshdb/internal/storage/store/storetest"
)

// fixture is a laptop with unsent commits in flushed tables, in ingested tables and in its write-ahead log.
type fixture struct {
	server, laptop *storetest.Node
	// writers lists, by primary key, the laptop's commits that changed a row.
	writers map[string][]causal.Dot
}

func newFixture(t *testing.T) *fixture {
	f := &fixture{server: storetest.NewNode(t, "server"), writers: map[string][]causal.Dot{}}
	f.laptop = storetest.NewNode(t, "laptop", func(options *store.Options) {
		options.MaxBatchEntryCount, options.MaxGroupedRowCount, options.StepBytes = 100, 100, 64<<10
	})
	f.server.ChangeSchema("CREATE TABLE notes (id INT PRIMARY KEY, body VARCHAR(200), KEY by_body (body))")
	f.server.Write(func(writer *storetest.Writer) {
		for id := range 20 {
			writer.Insert("notes", id, formatBody("shared", id))
		}
	})
	f.laptop.Pull(f.server)
	f.laptop.CollectAll()
	f.insertNotes(1000, 400, "ingested")
	f.editNotes(0, "flushed")
	f.laptop.Restart()
	f.editNotes(10, "logged")
	return f
}

func formatBody(label string, id int) string {
	return fmt.Sprintf("%s-%d-%s", label, id, strings.Repeat("x", 150))
}

func (f *fixture) writeNotes(firstID, count int, write func(writer *storetest.Writer, id int)) {
	dot := f.laptop.Write(func(writer *storetest.Writer) {
		for index := range count {
			write(writer, firstID+index)
		}
	})
	for index := range count {
		key := fmt.Sprint(firstID + index)
		f.writers[key] = append(f.writers[key], dot)
	}
}

func (f *fixture) insertNotes(firstID, count int, label string) {
	f.writeNotes(firstID, count, func(writer *storetest.Writer, id int) { writer.Insert("notes", id, formatBody(label, id)) })
}

// editNotes updates five shared rows from firstID on and deletes the next five. It inserts and updates five more.
func (f *fixture) editNotes(firstID int, label string) {
	update := func(writer *storetest.Writer, id int) {
		writer.Update("notes", id, "body", formatBody(label+"-update", id))
	}
	for id := firstID; id < firstID+5; id++ {
		f.insertNotes(100+id, 1, label)
		f.writeNotes(id, 1, update)
		f.writeNotes(id+5, 1, func(writer *storetest.Writer, id int) { writer.Remove("notes", id) })
		f.writeNotes(100+id, 1, update)
	}
}

func getStoreOptions(disk vfs.FS) store.Options {
	return store.Options{
		Directory: "store", Node: "laptop", FileSystem: encryptiontest.EncryptIfEnabled(disk), Logger: slog.New(slog.DiscardHandler),
		CacheBytes: 1 << 20, WorkerCount: 1, DisableBackgroundWork: true,
	}
}

// getStoppedDisk returns the laptop's disk after a clean stop.
func (f *fixture) getStoppedDisk() *vfs.MemFS {
	stopped := f.laptop.Disk
	f.laptop.Restore(damagetest.CloneDisk(stopped))
	return stopped
}

func (f *fixture) getBackupDisk(t *testing.T) *vfs.MemFS {
	require.NoError(t, f.laptop.Backup(t.Context(), "backup"))
	disk := damagetest.CloneDisk(f.laptop.Disk)
	require.NoError(t, disk.RemoveAll("store"))
	require.NoError(t, disk.Rename("backup", "store"))
	return disk
}

// repairDisk repairs the laptop's store on disk, with the help of server unless that is nil.
func repairDisk(t *testing.T, disk *vfs.MemFS, server *storetest.Node) (repair.Report, error) {
	return repairStore(t, getRepairOptions(t, disk, server))
}

func getRepairOptions(t *testing.T, disk *vfs.MemFS, server *storetest.Node) repair.Options {
	options := repair.Options{Store: getStoreOptions(disk), KeptDirectory: "damaged/store"}
	if server != nil {
		options.Sync = func(target *store.Store) error {
			storetest.WrapStore(t, target).CatchUp(server)
			return nil
		}
	}
	return options
}

// repairStore allows partial results after the refusal of a repair without IsOffline, and requires that exactly such a repair reports them.
func repairStore(t *testing.T, options repair.Options) (repair.Report, error) {
	replacement, err := repair.Prepare(t.Context(), options)
	if options.AllowsPartialResults = errors.Is(err, repair.ErrPartialResult) && !options.IsOffline; options.AllowsPartialResults {
		replacement, err = repair.Prepare(t.Context(), options)
	}
	if replacement == nil {
		return repair.Report{}, err
	}
	require.Equal(t, options.AllowsPartialResults, len(replacement.Report.PartialResults) > 0)
	return replacement.Report, replacement.Install()
}
