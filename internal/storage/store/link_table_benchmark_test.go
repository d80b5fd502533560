package store_test

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"meshdb/internal/model/value"
	"meshdb/internal/storage/store"
	"meshdb/internal/storage/store/storetest"
)

// BenchmarkLinkTable reads a table of patients' allergies, a share of which a key update has given to another patient.
func BenchmarkLinkTable(b *testing.B) {
	const patientCount, allergenCount = 20_000, 10
	encodeKey := func(numbers ...int) (key []byte) {
		for _, number := range numbers {
			key = value.AppendReversibleKey(key, value.FromInteger(int64(number)))
		}
		return key
	}
	for _, movedPercent := range []int{0, 1, 100} {
		node := storetest.NewNode(b, "clinic", func(options *store.Options) { options.CacheBytes = 256 << 20 })
		node.ChangeSchema("CREATE TABLE allergies (patient INT, allergen INT, severity VARCHAR(20), PRIMARY KEY (patient, allergen))")
		table, random := node.GetTable("allergies"), rand.New(rand.NewPCG(1, 1))
		keys := make([][]byte, patientCount*allergenCount)
		node.Write(func(writer *storetest.Writer) {
			for index := range keys {
				writer.Insert("allergies", index/allergenCount, index%allergenCount, "mild")
				keys[index] = encodeKey(index/allergenCount, index%allergenCount)
			}
		})
		node.Write(func(writer *storetest.Writer) {
			for _, index := range random.Perm(len(keys))[:len(keys)*movedPercent/100] {
				values, err := writer.Get(table, keys[index])
				require.NoError(b, err)
				values[0], values[1] = value.FromInteger(random.Int64N(patientCount)), value.FromInteger(int64(allergenCount+index))
				require.NoError(b, writer.Move(table, keys[index], values))
				keys[index] = table.AppendKey(nil, table.Primary, values)
			}
		})
		require.NoError(b, node.GetDatabase().Compact(b.Context(), []byte{0}, []byte{0xff}, true))
		reader := node.Begin()
		scanRange := func(keys store.KeyRange) error {
			rows := reader.NewIterator(table, table.Primary, nil)
			for rows.SetRange(keys); rows.Next(); {
			}
			return rows.Close()
		}
		for _, test := range []struct {
			name string
			read func() error
		}{
			{"lookup", func() error { _, err := reader.Get(table, keys[random.IntN(len(keys))]); return err }},
			{"prefix_scan", func() error { return scanRange(store.GetPrefixRange(encodeKey(random.IntN(patientCount)))) }},
			{"full_scan", func() error { return scanRange(store.KeyRange{}) }},
		} {
			b.Run(fmt.Sprintf("moved=%d%%/%s", movedPercent, test.name), func(b *testing.B) {
				for b.Loop() {
					if err := test.read(); err != nil {
						b.Fatal(err)
					}
				}
			})
		}
		reader.Rollback()
	}
}
