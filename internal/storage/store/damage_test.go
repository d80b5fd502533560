package store_test

import (
	"bytes"
	"crypto/sha256"
	"encoding/base64"
	"fmt"
	"math/rand/v2"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"meshdb/internal/storage/damage"
	"meshdb/internal/storage/damage/damagetest"
	"meshdb/internal/storage/kv"
	"meshdb/internal/storage/store"
	"meshdb/internal/storage/store/storetest"
)

const noteCount = 600

// formatNote returns text that does not compress, so that a test can find it in a table.
func formatNote(id int) string {
	random := make([]byte, 96)
	_, _ = rand.NewChaCha8(sha256.Sum256(fmt.Append(nil, id))).Read(random)
	return fmt.Sprintf("%04d-%s", id, base64.StdEncoding.EncodeToString(random))
}

// openDamagedLaptop returns a node with unsent commits, in whose only table a sector is zeroed. That table holds
// the log, the index and the rows, in this order.
func openDamagedLaptop(t *testing.T, server *storetest.Node, findOffset func(table []byte) int) *storetest.Node {
	server.ChangeSchema("CREATE TABLE notes (id INT PRIMARY KEY, body VARBINARY(200), UNIQUE KEY by_body (body))")
	laptop := storetest.NewNode(t, "laptop")
	laptop.Pull(server)
	for id := range noteCount {
		laptop.Write(func(writer *storetest.Writer) { writer.Insert("notes", id, formatNote(id)) })
	}
	server.Write(func(writer *storetest.Writer) { writer.Insert("notes", noteCount, formatNote(0)) })
	laptop.Pull(server)
	restartWithDamage(t, laptop, damagetest.ZeroSector, findOffset)
	return laptop
}

func restartWithDamage(t *testing.T, laptop *storetest.Node, kind damagetest.Kind, findOffset func(table []byte) int) {
	disk := laptop.Disk
	laptop.Restore(vfs.NewCrashableMem())
	for _, path := range damagetest.ListFiles(t, disk, "store") {
		if strings.HasSuffix(path, ".sst") {
			damagetest.DamageAt(t, disk, path, kind, findOffset(damagetest.ReadFile(t, disk, path)))
		}
	}
	laptop.Restore(disk)
}

func TestDamagedIndexIsRebuiltWhileViewsAreOpen(t *testing.T) {
	server := storetest.NewNode(t, "server")
	laptop := openDamagedLaptop(t, server, func(table []byte) int {
		suffix := []byte(formatNote(noteCount / 2)[4:])
		return bytes.LastIndex(table[:bytes.LastIndex(table, suffix)], suffix)
	})
	older, table := laptop.AcquireView(), laptop.GetTable("notes")
	defer older.Release()
	scanOlderIndex := func() error {
		return older.GetState().ScanPrefix(kv.GetIndexSpace(table, table.Indexes[0]), nil, func(_, _ []byte) error { return nil })
	}
	require.Error(t, scanOlderIndex())
	require.Len(t, laptop.GetDamage().ListFindings(), 1)

	require.NoError(t, laptop.CheckFiles(t.Context()))
	require.Empty(t, laptop.GetDamage().ListFindings())
	require.ErrorIs(t, scanOlderIndex(), damage.ErrDamaged)
	storetest.Sync(server, laptop)
	require.Len(t, laptop.ListConflicts(), 2)
}

func TestRowsOfUnreadableCommitsTravelByStateSync(t *testing.T) {
	server := storetest.NewNode(t, "server")
	laptop := openDamagedLaptop(t, server, func([]byte) int { return 40000 })
	require.NoError(t, laptop.CheckFiles(t.Context()))
	laptop.CutPower()
	finding, isReported := laptop.GetDamage().Find(damage.EffectUnverified)
	require.True(t, isReported)
	require.Contains(t, finding.Problem, "pruned early")
	server.CatchUp(laptop)
	storetest.RequireConverged(server, laptop)
	require.Len(t, server.ListRows("notes"), noteCount+1)
}

// The block of a large body also holds the small entry of another space that precedes it.
func TestFlippedBitInALargeLogBodyIsCorrected(t *testing.T) {
	laptop := storetest.NewNode(t, "laptop")
	laptop.ChangeSchema("CREATE TABLE notes (id INT PRIMARY KEY, body VARBINARY(200))")
	require.NoError(t, laptop.RecordArrivals())
	laptop.Write(func(writer *storetest.Writer) {
		for id := range 3000 {
			writer.Insert("notes", id, formatNote(id))
		}
	})
	expected := laptop.GetDigest()
	restartWithDamage(t, laptop, damagetest.FlipBit, func([]byte) int { return 40000 })
	require.NoError(t, laptop.CheckFiles(t.Context()))
	require.Equal(t, expected, laptop.GetDigest())
	require.Contains(t, laptop.GetDamage().ListFindings()[0].Problem, "corrected")
}

func TestVerifyFailsWithoutReportingDamageWhenFilesCannotBeOpened(t *testing.T) {
	var isExhausted atomic.Bool
	node := newWard(t, "clinic", 300, func(options *store.Options) {
		options.FileSystem = errorfs.Wrap(options.FileSystem, errorfs.InjectorFunc(func(operation errorfs.Op) error {
			if isExhausted.Load() && strings.HasSuffix(operation.Path, ".sst") {
				return syscall.EMFILE
			}
			return nil
		}))
	})
	node.Restart()
	view := node.AcquireView()
	defer view.Release()
	isExhausted.Store(true)
	defer isExhausted.Store(false)
	report, err := view.Verify(t.Context(), nil)
	require.ErrorIs(t, err, syscall.EMFILE)
	require.Empty(t, report.Problems)
}

func TestCompactionOfADamagedTableFailsInsteadOfWaiting(t *testing.T) {
	laptop := storetest.NewNode(t, "laptop")
	laptop.ChangeSchema("CREATE TABLE notes (id INT PRIMARY KEY, body VARBINARY(200))")
	for id := range noteCount {
		laptop.Write(func(writer *storetest.Writer) { writer.Insert("notes", id, formatNote(id)) })
	}
	restartWithDamage(t, laptop, damagetest.FlipBit, func(table []byte) int { return bytes.LastIndex(table, []byte(formatNote(noteCount / 2)[20:60])) })
	for id := range 3 { // overlapping tables, which an automatic compaction takes first
		laptop.Write(func(writer *storetest.Writer) { writer.Update("notes", 0, "body", formatNote(noteCount+id)) })
		require.NoError(t, laptop.GetDatabase().Flush())
	}
	require.Error(t, laptop.GetDatabase().CompactRange(t.Context(), []byte{0}, []byte{0xff}))
	require.NoError(t, laptop.CheckFiles(t.Context()))
	require.Len(t, laptop.ListRows("notes"), noteCount)
}
