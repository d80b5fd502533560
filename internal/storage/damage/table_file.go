package damage

import (
	"bytes"
	"context"
	"hash/crc32"
	"slices"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/sstable/block"
	"github.com/cockroachdb/pebble/v2/sstable/colblk"
	"github.com/cockroachdb/pebble/v2/sstable/valblk"
	"github.com/cockroachdb/pebble/v2/vfs"
)

// keySchema is Pebble's default.
var keySchema = colblk.DefaultKeySchema(pebble.DefaultComparer, 16)

// tableFile is the content of a sorted table. A block is its data, a compression byte and a checksum of both.
type tableFile []byte

func getBlockRegion(handle block.Handle) checkedRegion {
	end := int(handle.Offset+handle.Length) + 1
	return checkedRegion{int(handle.Offset), end, end}
}

// tableLayout is the blocks that a table's footer and index name.
type tableLayout struct{ data, filters, others []checkedRegion }

// listBlocks returns the data blocks first.
func (l tableLayout) listBlocks() []checkedRegion { return slices.Concat(l.data, l.filters, l.others) }

// readLayout fails if the table's footer or index is damaged.
func (t tableFile) readLayout() (result tableLayout, _ error) {
	readable, err := sstable.NewSimpleReadable(vfs.NewMemFile(t))
	if err != nil {
		return result, err
	}
	reader, err := sstable.NewReader(context.Background(), readable, sstable.ReaderOptions{})
	if err != nil {
		return result, err
	}
	defer reader.Close()
	layout, err := reader.Layout()
	if err != nil {
		return result, err
	}
	for _, data := range layout.Data {
		result.data = append(result.data, getBlockRegion(data.Handle))
	}
	others := slices.Concat(layout.ValueBlock, []block.Handle{layout.RangeDel, layout.ValueIndex, layout.Properties})
	for _, filter := range layout.Filter {
		result.filters = append(result.filters, getBlockRegion(filter.Handle))
	}
	for _, handle := range others {
		if handle.Length > 0 {
			result.others = append(result.others, getBlockRegion(handle))
		}
	}
	return result, nil
}

// findLeadingBlocks returns the blocks before the first damaged one, without the index: a block ends where the
// checksum of its bytes follows them.
func (t tableFile) findLeadingBlocks() (blocks []checkedRegion) {
	start, checksum := 0, uint32(0)
	for end := 1; end+checksumBytes <= len(t); end++ {
		if checksum = crc32.Update(checksum, castagnoliTable, t[end-1:end]); checksum == decodeChecksum(t[end:]) {
			blocks = append(blocks, checkedRegion{start, end, end})
			end += checksumBytes
			start, checksum = end, 0
		}
	}
	return blocks
}

// Entry is a key and value that a file holds. Other entries can have replaced it.
type Entry struct {
	Key, Value []byte
	Kind       pebble.InternalKeyKind
	// SequenceNumber is higher in a later write of the key. It is zero for an ingested or the oldest one.
	SequenceNumber uint64
	// IsUnconfirmed means that a bit was inverted to match the checksum. The entry can be wrong unless it has a hash of its own.
	IsUnconfirmed bool
	// FileName is set by Directory.ScanEntries.
	FileName string
}

// HasValue reports whether the entry sets its key.
func (e Entry) HasValue() bool {
	return e.Kind == pebble.InternalKeyKindSet || e.Kind == pebble.InternalKeyKindSetWithDelete
}

// decodeBlock returns the entries of a data block, or none if region is damaged or another kind of block. An
// older value of a repeated key is stored elsewhere, and its entry has InternalKeyKindInvalid.
func (t tableFile) decodeBlock(region checkedRegion) (entries []Entry) {
	if !region.isValid(t) {
		return nil
	}
	// Pebble's decoder panics on a block that has other columns.
	defer func() {
		if recover() != nil {
			entries = nil
		}
	}()
	data, err := decompressBlock(block.CompressionIndicator(t[region.end-1]), t[region.start:region.end-1])
	if err != nil {
		return nil
	}
	decoder, iterator := new(colblk.DataBlockDecoder), new(colblk.DataBlockIter)
	decoder.Init(&keySchema, data)
	iterator.InitOnce(&keySchema, pebble.DefaultComparer, new(valblk.Reader))
	if iterator.Init(decoder, block.IterTransforms{}) != nil {
		return nil
	}
	for pair := iterator.First(); pair != nil; pair = iterator.Next() {
		entry := Entry{Key: bytes.Clone(pair.K.UserKey), Kind: pebble.InternalKeyKindInvalid, SequenceNumber: uint64(pair.K.SeqNum())}
		if value := pair.V.LazyValue(); value.Fetcher == nil {
			entry.Kind, entry.Value = pair.Kind(), value.ValueOrHandle
		}
		entries = append(entries, entry)
	}
	return entries
}

// decompressBlock always returns a new buffer, because Pebble's decoder needs an aligned one.
func decompressBlock(compression block.CompressionIndicator, stored []byte) ([]byte, error) {
	if compression == block.NoCompressionIndicator {
		return bytes.Clone(stored), nil
	}
	length, err := block.DecompressedLen(compression, stored)
	if err != nil {
		return nil, err
	}
	data := make([]byte, length)
	return data, block.DecompressInto(compression, stored, data)
}
