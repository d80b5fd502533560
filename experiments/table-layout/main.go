// Command table-layout rewrites each kind of key of a stopped store with several encodings, block sizes and
// compressions, and prints the size and the time to write and to scan. See journal/table-layout.md.
//
//	go run ./experiments/table-layout DATA_DIRECTORY/store
package main

import (
	"bytes"
	"context"
	"fmt"
	"log"
	"os"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/objstorage"
	"github.com/cockroachdb/pebble/v2/sstable"

	"meshdb/internal/storage/kv"
)

func exitOnError(err error) {
	if err != nil {
		log.Fatal(err)
	}
}

func main() {
	options := &pebble.Options{ReadOnly: true}
	options.EnsureDefaults()
	database, err := pebble.Open(os.Args[1], options)
	exitOnError(err)
	for level, metrics := range database.Metrics().Levels {
		fmt.Printf("L%d: %d MB in %d tables, %d sublevels\n", level, metrics.TablesSize/1e6, metrics.TablesCount, metrics.Sublevels)
	}
	// BalancedCompression itself uses MinLZ wherever zstd gains less than a fifth.
	zstdLevel1, zstdLevel3 := *sstable.BalancedCompression, *sstable.GoodCompression
	zstdLevel1.Name, zstdLevel1.AdaptiveReductionCutoffPercent = "zstd 1", 0
	zstdLevel3.Name, zstdLevel3.AdaptiveReductionCutoffPercent = "zstd 3", 0
	minLZLevel2 := *sstable.MinLZCompression
	minLZLevel2.Name, minLZLevel2.DataBlocks.Level, minLZLevel2.MinReductionPercent = "MinLZ 2", 2, 5
	for _, kind := range []byte("riaBL") {
		iterator, err := database.NewIter(&pebble.IterOptions{LowerBound: []byte{kind}, UpperBound: []byte{kind + 1}})
		exitOnError(err)
		var entries kv.Run
		for valid := iterator.First(); valid; valid = iterator.Next() {
			entries.Add(iterator.Key(), append([]byte{}, iterator.Value()...))
		}
		exitOnError(iterator.Close())
		fmt.Printf("kind %c: %d entries, %d MB\n", kind, len(entries.Entries), len(entries.Data)/1e6)
		for _, candidate := range encodingsByKind[kind] {
			fmt.Println(" " + candidate.name)
			rewritten, blockSizes := rewriteEntries(&entries, candidate), []int{16 << 10}
			if candidate.name == currentEncoding.name {
				blockSizes = []int{4 << 10, 16 << 10, 64 << 10}
			}
			for _, blockBytes := range blockSizes {
				for _, profile := range []*sstable.CompressionProfile{sstable.NoCompression, sstable.MinLZCompression, &minLZLevel2, &zstdLevel1, &zstdLevel3} {
					writerOptions := options.MakeWriterOptions(0, database.TableFormat())
					writerOptions.BlockSize, writerOptions.Compression = blockBytes, profile
					measureTable(rewritten, writerOptions)
				}
			}
		}
	}
}

// rewriteEntries omits the few entries whose new keys are out of order.
func rewriteEntries(entries *kv.Run, candidate encoding) *kv.Run {
	var rewritten kv.Run
	var previous []byte
	for _, entry := range entries.Entries {
		if key, stored := candidate.rewrite(entries.GetKey(entry), entries.GetValue(entry)); bytes.Compare(key, previous) > 0 {
			rewritten.Add(key, stored)
			previous = key
		}
	}
	return &rewritten
}

func measureTable(entries *kv.Run, options sstable.WriterOptions) {
	var table objstorage.MemObj
	start, writer := time.Now(), sstable.NewWriter(&table, options)
	for _, entry := range entries.Entries {
		exitOnError(writer.Set(entries.GetKey(entry), entries.GetValue(entry)))
	}
	exitOnError(writer.Close())
	written := time.Now()
	reader, err := sstable.NewReader(context.Background(), &table, sstable.ReaderOptions{KeySchemas: sstable.MakeKeySchemas(options.KeySchema)})
	exitOnError(err)
	iterator, err := reader.NewIter(sstable.NoTransforms, nil, nil, sstable.AssertNoBlobHandles)
	exitOnError(err)
	for entry := iterator.First(); entry != nil; {
		entry = iterator.Next()
	}
	exitOnError(iterator.Close())
	fmt.Printf("  %5d %-14s %4d MB, write %.2f s, scan %.2f s\n",
		options.BlockSize, options.Compression.Name, table.Size()/1e6, written.Sub(start).Seconds(), time.Since(written).Seconds())
}
