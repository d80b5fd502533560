package store_test

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"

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
	for _, open := range readers {
		open.Rollback()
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
