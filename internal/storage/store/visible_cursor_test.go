package store_test

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"runtime"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"meshdb/internal/storage/kv"
	"meshdb/internal/storage/store"
	"meshdb/internal/storage/store/storetest"
)

const queueSchema = "CREATE TABLE queue (id INT PRIMARY KEY, position INT, INDEX (position))"

// The column position equals id, so that one model and one key range serve the primary key and the index.
func TestScansMatchAModelWhileDeletedRangesAreCachedAndRefilled(t *testing.T) {
	t.Parallel()
	const keyCount = 1500
	random := rand.New(rand.NewPCG(1, 0))
	server := storetest.NewNode(t, "server", func(options *store.Options) { options.MaxBatchEntryCount = 600 })
	laptop := storetest.NewNode(t, "laptop")
	server.ChangeSchema(queueSchema)
	type reader struct {
		*storetest.Writer
		isShown map[int]bool
	}
	var readers []reader
	defer func() { // Store.Close waits for open views, also after a failed assertion
		for _, open := range readers {
			open.Rollback()
		}
	}()
	isShown := map[int]bool{}
	for round := range 120 {
		author, first, count, isInsert := server, random.IntN(keyCount), 1+random.IntN(3), random.IntN(3) > 0
		if round%3 == 0 {
			count, isInsert = random.IntN(700), round%2 == 0
		}
		if random.IntN(4) == 0 {
			author = laptop
			laptop.CatchUp(server)
		}
		author.Write(func(w *storetest.Writer) {
			for id := first; id < first+count; id++ {
				if isShown[id] = isInsert; isInsert {
					w.Insert("queue", id, id)
				} else {
					w.Remove("queue", id)
				}
			}
		})
		if author == laptop && random.IntN(2) == 0 {
			server.PullSnapshot(laptop)
		} else if author == laptop {
			server.Pull(laptop)
		}
		if readers = append(readers, reader{server.BeginWriter(), maps.Clone(isShown)}); len(readers) > 4 {
			readers[0].Rollback()
			readers = readers[1:]
		}
		for range 8 {
			scanner, lower, upper := readers[random.IntN(len(readers))], 0, 2*keyCount
			table, keys := scanner.GetTable("queue"), store.KeyRange{Reverse: random.IntN(2) == 0}
			if random.IntN(2) == 0 {
				lower = random.IntN(keyCount)
				upper = lower + random.IntN(keyCount)
				keys.Lower, keys.Upper = scanner.EncodeKey("queue", lower), scanner.EncodeKey("queue", upper)
			}
			var expected []string
			for id := lower; id < upper; id++ {
				if scanner.isShown[id] {
					expected = append(expected, fmt.Sprintf("%d|%d", id, id))
				}
			}
			if keys.Reverse {
				slices.Reverse(expected)
			}
			require.Equal(t, expected, scanner.ScanRows(table, table.Primary, keys), "round %d", round)
			require.Equal(t, expected, scanner.ScanRows(table, table.Indexes[0], keys), "round %d", round)
		}
	}
}

func TestScanCachesTheRangeOfDeletedRows(t *testing.T) {
	t.Parallel()
	const lastID = 400
	node := storetest.NewNode(t, "server")
	node.ChangeSchema(queueSchema)
	node.Write(func(w *storetest.Writer) {
		for id := range lastID + 1 {
			w.Insert("queue", id, id)
		}
	})
	node.Write(func(w *storetest.Writer) {
		for id := range lastID {
			w.Remove("queue", id)
		}
	})
	reader := node.BeginWriter()
	defer reader.Rollback()
	table := reader.GetTable("queue")
	for _, index := range append(slices.Clip(table.Indexes), table.Primary) {
		require.Equal(t, []string{"400|400"}, reader.ScanRows(table, index, store.KeyRange{}))
		target := kv.GetIndexSpace(table, index)
		_, upper := target.GetBounds()
		next, _ := kv.GetEmptyRanges(reader.GetView().GetState().Snapshot).SkipForward(target.GetKey(reader.EncodeKey("queue", 0)), upper)
		require.GreaterOrEqual(t, next, target.GetKey(reader.EncodeKey("queue", lastID)))
	}
}

// Each commit moves a block of rows to other keys, and stores its first ID in the table head. So each snapshot has its own expected rows.
func TestScansAndLookupsMatchTheirSnapshotDuringCommits(t *testing.T) {
	t.Parallel()
	const keyCount, blockRowCount, readerCount, roundCount = 900, 20, 3, 60
	random := rand.New(rand.NewPCG(1, 0))
	// The server ingests the commits of the laptop as tables.
	server := storetest.NewNode(t, "server", func(options *store.Options) { options.MaxBatchEntryCount = blockRowCount })
	laptop := storetest.NewNode(t, "laptop")
	server.ChangeSchema(queueSchema)
	server.ChangeSchema("CREATE TABLE head (id INT PRIMARY KEY)")
	server.Write(func(w *storetest.Writer) {
		for id := range keyCount {
			w.Insert("queue", id, id)
		}
		w.Insert("head", 0)
	})
	firstID, endID := 0, keyCount
	moveBlock := func(w *storetest.Writer) {
		for id := firstID; id < endID; id++ {
			w.Remove("queue", id)
		}
		w.Remove("head", firstID)
		firstID = random.IntN(keyCount - blockRowCount)
		for endID = firstID; endID < firstID+blockRowCount; endID++ {
			w.Insert("queue", endID, endID)
		}
		w.Insert("head", firstID)
	}
	server.Write(moveBlock)

	checkSnapshot := func(isReverse bool) {
		reader := server.BeginWriter()
		defer reader.Rollback()
		head, table := reader.GetTable("head"), reader.GetTable("queue")
		storedFirstID, err := strconv.Atoi(strings.Join(reader.ScanRows(head, head.Primary, store.KeyRange{}), ","))
		assert.NoError(t, err)
		var expected []string
		for id := storedFirstID; id < storedFirstID+blockRowCount; id++ {
			expected = append(expected, fmt.Sprintf("%d|%d", id, id))
			values, err := reader.Get(table, reader.EncodeKey("queue", id))
			assert.NoError(t, err)
			assert.NotNil(t, values, "id=%d", id)
		}
		if isReverse {
			slices.Reverse(expected)
		}
		runtime.Gosched() // lets a commit supersede the snapshot before its scans
		assert.Equal(t, expected, reader.ScanRows(table, table.Primary, store.KeyRange{Reverse: isReverse}))
		assert.Equal(t, expected, reader.ScanRows(table, table.Indexes[0], store.KeyRange{Reverse: isReverse}))
	}
	var readers sync.WaitGroup
	var isStopped atomic.Bool
	defer readers.Wait()
	defer isStopped.Store(true)
	for range readerCount {
		readers.Go(func() {
			for isLast := false; !isLast && !t.Failed(); {
				isLast = isStopped.Load()
				checkSnapshot(false)
				checkSnapshot(true)
			}
		})
	}
	for round := range roundCount {
		if round%3 > 0 {
			server.Write(moveBlock)
			continue
		}
		laptop.CatchUp(server)
		laptop.Write(moveBlock)
		if round%2 == 0 {
			server.PullSnapshot(laptop)
		} else {
			server.Pull(laptop)
			server.ReleaseMemory(t.Context())
		}
	}
}
