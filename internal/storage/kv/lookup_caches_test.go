package kv

import (
	"bytes"
	"context"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"strings"
	"sync"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"meshdb/internal/base/atomicfile"
	"meshdb/internal/base/concurrent"
	"meshdb/internal/model/value"
)

const lookupTestKeyCount = 600

var lookupTestSpaces = []Space{{KindIndex, 7}, {KindRow, 1}, {KindRow, 2}}

func encodeInteger(number int64) []byte {
	return value.AppendReversibleKey(nil, value.FromInteger(number))
}

// encodeLookupTestKey returns a key of two components, of which the first is shared by three numbers.
func encodeLookupTestKey(number int) []byte {
	return append(encodeInteger(int64(number/3)), encodeInteger(int64(number%3))...)
}

// lookupFixture is a database whose working set has the rows with even numbers.
type lookupFixture struct {
	*DB
	t         *testing.T
	disk      *vfs.MemFS
	snapshots []pebble.Reader
}

func newLookupFixture(t *testing.T) *lookupFixture {
	f := &lookupFixture{t: t}
	f.open(vfs.NewCrashableMem(), 1<<20)
	t.Cleanup(f.close)
	return f
}

func (f *lookupFixture) open(disk *vfs.MemFS, lookupCacheBytes int64) {
	database, err := Open(Options{Directory: "store", FileSystem: disk, Logger: slog.New(slog.DiscardHandler), CacheBytes: 1 << 20, LookupCacheBytes: lookupCacheBytes}, nil)
	require.NoError(f.t, err)
	require.NoError(f.t, database.RecoverStaging())
	f.DB, f.disk = database, disk
	f.SetRowSelector(func(_ context.Context, visit func(Space, []byte) bool) error {
		for index := 0; index < lookupTestKeyCount && visit(lookupTestSpaces[1+index%2], encodeLookupTestKey(index/2*2)); {
			index++
		}
		return nil
	})
}

func (f *lookupFixture) close() {
	for _, snapshot := range f.snapshots {
		require.NoError(f.t, snapshot.Close())
	}
	f.snapshots = nil
	require.NoError(f.t, f.Close())
}

func (f *lookupFixture) takeSnapshot() pebble.Reader {
	if f.snapshots = append(f.snapshots, f.NewCheckedSnapshot()); len(f.snapshots) > 4 {
		require.NoError(f.t, f.snapshots[0].Close())
		f.snapshots = f.snapshots[1:]
	}
	return f.snapshots[len(f.snapshots)-1]
}

func (f *lookupFixture) writeRow(number int, row []byte) {
	require.NoError(f.t, f.WriteDurably(lookupTestSpaces[1].GetKey(encodeLookupTestKey(number)), row))
}

// lookupRow reads only the lookup caches.
func (f *lookupFixture) lookupRow(number int) (row []byte, isKnown bool) {
	return lookupResidentRow(f.takeSnapshot(), lookupTestSpaces[1], encodeLookupTestKey(number))
}

func (f *lookupFixture) compactAll() {
	require.NoError(f.t, <-f.Disk.Compactions.StartManual(f.DB.DB, []byte{0}, []byte{0xff}))
}

// restoreOnly reads the stored copies, and no row from Pebble.
func (f *lookupFixture) restoreOnly() { require.NoError(f.t, f.lookups.restoreCaches(f.t.Context())) }

// checkRead compares a lookup and a probe with Pebble, and returns what the caches knew.
func (f *lookupFixture) checkRead(snapshot pebble.Reader, target Space, number int) (row []byte, isKnown bool) {
	key, state := encodeLookupTestKey(number), State{Snapshot: snapshot}
	prefix, expected, actual := getFirstComponent(key), state.NewCursor(target), state.NewProbeCursor(target)
	require.Equal(f.t, expected.Seek(prefix) && bytes.HasPrefix(expected.GetKey(), prefix), actual.Seek(prefix) && bytes.HasPrefix(actual.GetKey(), prefix))
	require.NoError(f.t, expected.Close())
	require.NoError(f.t, actual.Close())
	if row, isKnown = lookupResidentRow(snapshot, target, key); isKnown {
		stored, err := readValue(snapshot, target.GetKey(key))
		require.NoError(f.t, err)
		require.Equal(f.t, stored, row)
	}
	return row, isKnown
}

func TestLookupCachesAgreeWithPebbleThroughWritesAndRestarts(t *testing.T) {
	for seed := range uint64(4) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			f, random, presentCount, absentCount := newLookupFixture(t), rand.New(rand.NewPCG(seed, 1)), 0, 0
			drawSpace := func() Space { return lookupTestSpaces[random.IntN(len(lookupTestSpaces))] }
			drawWrites := func() Layer {
				writes := new(Run)
				for range 1 + random.IntN(12) {
					var row []byte
					if random.IntN(3) > 0 {
						row = []byte(strings.Repeat(fmt.Sprint(random.Uint32()), 1+random.IntN(1<<random.IntN(11))))
					}
					writes.Add(encodeLookupTestKey(random.IntN(lookupTestKeyCount)), row)
				}
				return Layer{drawSpace(): {CombineRuns(writes)}}
			}
			var maintenance sync.WaitGroup
			defer maintenance.Wait()
			startMaintenance := func() {
				maintenance.Wait()
				maintenance.Go(func() {
					if err := f.MaintainLookupCaches(t.Context()); err != nil {
						t.Error(err)
					}
				})
			}
			for range 600 {
				batch := f.NewBatch()
				require.NoError(t, drawWrites().WriteTo(batch))
				switch choice := random.IntN(100); {
				case choice < 4: // a budget of 0 is a process that has no caches
					maintenance.Wait()
					disk := f.disk
					if choice < 2 {
						disk = disk.CrashClone(vfs.CrashCloneCfg{})
					}
					f.close()
					if f.open(disk, []int64{0, 1 << 8, 1 << 15, 1 << 20, 1 << 20}[random.IntN(5)]); f.lookups != nil && random.IntN(2) == 0 {
						f.restoreOnly()
					}
				case choice < 7:
					f.compactAll()
				case choice < 20:
					startMaintenance()
				case choice < 32:
					tables := &Ingestion{Database: f.DB}
					require.NoError(t, tables.WriteLayer(concurrent.Pool{Context: t.Context(), Size: 1}, drawWrites()))
					if choice < 23 { // the filter can change between the staging and the ingestion
						startMaintenance()
						maintenance.Wait()
					} else if choice < 27 {
						require.NoError(t, tables.AvoidSyncs())
					}
					require.NoError(t, tables.Commit(batch))
				case choice < 33:
					require.NoError(t, drawSpace().DeleteAll(batch))
					fallthrough
				default:
					require.NoError(t, f.CommitBatch(batch))
				}
				for range 40 {
					if len(f.snapshots) == 0 || random.IntN(20) == 0 {
						f.takeSnapshot()
					}
					if row, isKnown := f.checkRead(f.snapshots[random.IntN(len(f.snapshots))], drawSpace(), random.IntN(lookupTestKeyCount)); row != nil {
						presentCount++
					} else if isKnown {
						absentCount++
					}
				}
				if random.IntN(10) == 0 {
					require.NoError(t, VerifyLookupCaches(t.Context(), f.takeSnapshot()))
				}
			}
			require.Greater(t, min(presentCount, absentCount), 100)
		})
	}
}

func TestStoredCopiesServeAfterAPowerLoss(t *testing.T) {
	f := newLookupFixture(t)
	f.writeRow(0, []byte("unchanged"))
	f.writeRow(2, []byte("saved"))
	require.NoError(t, f.MaintainLookupCaches(t.Context()))
	f.writeRow(2, []byte("later"))
	f.writeRow(99, []byte("inserted"))
	disk := f.disk.CrashClone(vfs.CrashCloneCfg{})
	f.close()
	f.open(disk, 1<<20)
	f.restoreOnly()
	require.NotNil(t, f.lookups.savedFilterTables)
	for number, expected := range map[int][]any{0: {"unchanged", true}, 2: {"", false}, 99: {"", false}, 101: {"", true}} {
		row, isKnown := f.lookupRow(number)
		require.Equal(t, expected, []any{string(row), isKnown}, "row %d", number)
	}
}

func TestStoredCopyLosesARowWhoseDeletionWasCompactedAway(t *testing.T) {
	f := newLookupFixture(t)
	f.writeRow(0, []byte("deleted"))
	require.NoError(t, f.MaintainLookupCaches(t.Context()))
	f.close()
	f.open(f.disk, 0)
	f.writeRow(0, nil)
	f.compactAll()
	f.close()
	f.open(f.disk, 1<<20)
	f.restoreOnly()
	row, _ := f.lookupRow(0)
	require.Nil(t, row)
}

func TestDamagedCopiesAreIgnored(t *testing.T) {
	f := newLookupFixture(t)
	for number := range 50 {
		f.writeRow(number, fmt.Append(nil, "row ", number))
	}
	require.NoError(t, f.MaintainLookupCaches(t.Context()))
	for _, name := range []string{keyFilterFileName, workingSetFileName} {
		intact, err := atomicfile.ReadFile(f.disk, f.getLookupPath(name))
		require.NoError(t, err)
		for offset := 0; offset < len(intact); offset += 1 + len(intact)/9 {
			for _, damaged := range [][]byte{intact[:offset], append(bytes.Clone(intact[:offset]), make([]byte, len(intact)-offset)...)} {
				f.close()
				require.NoError(t, atomicfile.Replace(f.disk, f.getLookupPath(name), damaged))
				f.open(f.disk, 1<<20)
				f.restoreOnly()
				require.NotNil(t, f.lookups.completeFilter.Load())
				require.NoError(t, VerifyLookupCaches(t.Context(), f.takeSnapshot()))
			}
		}
	}
}

func TestVerificationFindsAndDiscardsAStaleCache(t *testing.T) {
	for name, number := range map[string]int{"working set": 0, "filter": 99} {
		t.Run(name, func(t *testing.T) {
			f := newLookupFixture(t)
			f.writeRow(0, []byte("first"))
			require.NoError(t, f.MaintainLookupCaches(t.Context()))
			require.NoError(t, f.Set(lookupTestSpaces[1].GetKey(encodeLookupTestKey(number)), []byte("bypassed"), pebble.NoSync))
			require.ErrorIs(t, VerifyLookupCaches(t.Context(), f.takeSnapshot()), ErrStaleLookupCache)
			require.NoError(t, f.MaintainLookupCaches(t.Context()))
			require.NoError(t, VerifyLookupCaches(t.Context(), f.takeSnapshot()))
		})
	}
}

func TestCompactionOfCollectedDataRemovesTheStoredRows(t *testing.T) {
	f := newLookupFixture(t)
	f.writeRow(0, []byte("secret"))
	require.NoError(t, f.MaintainLookupCaches(t.Context()))
	f.close()
	f.open(f.disk, 0)
	_, err := f.disk.Stat(f.getLookupPath(workingSetFileName))
	require.NoError(t, err)
	require.NoError(t, f.CompactRange(t.Context(), []byte{KindRow}, []byte{KindRow + 1}))
	_, err = f.disk.CrashClone(vfs.CrashCloneCfg{}).Stat(f.getLookupPath(workingSetFileName))
	require.Error(t, err)
}

func TestOverfullFilterIsReplacedByALargerOne(t *testing.T) {
	f := newLookupFixture(t)
	f.close()
	f.open(f.disk, 16<<20)
	require.NoError(t, f.MaintainLookupCaches(t.Context()))
	first, rows := f.lookups.completeFilter.Load(), new(Run)
	for number := range int64(first.maxKeyCount.Load() * 9 / 8) {
		rows.Add(encodeInteger(number), []byte{1})
	}
	tables := &Ingestion{Database: f.DB}
	require.NoError(t, tables.WriteLayer(concurrent.Pool{Context: t.Context(), Size: 2}, Layer{lookupTestSpaces[1]: {rows}}))
	require.NoError(t, tables.Commit(f.NewBatch()))
	require.NoError(t, f.MaintainLookupCaches(t.Context()))
	second, positiveCount := f.lookups.completeFilter.Load(), 0
	require.Greater(t, len(second.words), len(first.words))
	for number := range int64(100_000) {
		if second.mayContain(hashKey(lookupTestSpaces[1], encodeInteger(-1-number))) {
			positiveCount++
		}
	}
	require.Less(t, positiveCount, 1500)
}
