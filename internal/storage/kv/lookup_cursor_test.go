package kv

import (
	"bytes"
	"math/rand/v2"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
)

func TestLookupCursorFindsKeysAtAnyDistanceAndInAnyOrder(t *testing.T) {
	const keyCount = 2000
	database, err := pebble.Open("", &pebble.Options{FS: vfs.NewMem()})
	if err != nil {
		t.Fatal(err)
	}
	defer database.Close()
	random, target, stored := rand.New(rand.NewPCG(1, 2)), GetRowSpace(1), map[int][]byte{}
	for number := range keyCount {
		if random.IntN(2) == 0 {
			stored[number] = EncodeNumbers(uint64(number))
			if err := database.Set(target.GetKey(stored[number]), stored[number], pebble.NoSync); err != nil {
				t.Fatal(err)
			}
		}
	}
	for _, maxDistance := range []int{3, 20, 200} {
		cursor, number := State{Snapshot: database}.NewLookupCursor(target, keyCount, keyCount), 0
		for range 5 * keyCount {
			if random.IntN(50) == 0 {
				cursor.Seek(EncodeNumbers(random.Uint64N(keyCount)))
			}
			number = max(0, number+random.IntN(maxDistance+2)-1) % (keyCount + 100)
			if actual := cursor.Lookup(EncodeNumbers(uint64(number))); !bytes.Equal(actual, stored[number]) {
				t.Fatalf("key %d at distances up to %d has value %x, expected %x", number, maxDistance, actual, stored[number])
			}
		}
		if err := cursor.Close(); err != nil {
			t.Fatal(err)
		}
	}
}
