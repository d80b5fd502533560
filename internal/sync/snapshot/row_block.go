package snapshot

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"slices"
	"sync"

	"github.com/cespare/xxhash/v2"

	"meshdb/internal/base/wire"
	"meshdb/internal/model/commit"
	"meshdb/internal/model/commit/entropy"
	"meshdb/internal/model/merge"
)

const (
	// A frame holds at most MaxBlockRowCount rows. Unless it holds a single row, their keys and stored
	// encodings total at most MaxBlockBytes. Typical rows then fill most of one chunk.
	MaxBlockRowCount = 16384
	MaxBlockBytes    = 4 << 20

	// maxDecodedBlockBytes allows for the metadata, which can be longer than the stored encoding.
	maxDecodedBlockBytes = 4 * MaxBlockBytes
	// maxBlockVersionCount bounds the versions and history records, because a short block can repeat a long shape.
	maxBlockVersionCount = MaxBlockBytes / 2
	// maxMetadataBytes bounds one row at several million versions.
	maxMetadataBytes = 256 << 20
	// stampBytes is the weight of a distinct stamp in RowBlock.metadataBytes, above its count of integers.
	stampBytes = 8
)

// RowBlock is consecutive rows of one table, compressed. Each row's key and values form one
// commit.Operation, so that they get the column-oriented coding of segments. The rest is the metadata: the
// block's distinct stamps in sorted order, then each row's shape and the indexes of its stamps.
type RowBlock struct {
	Table             commit.TableID
	FirstKey, LastKey []byte
	RowCount          int
	// IsHistory is true if the block has one row, of which only the history counts. It is part of the history of the next
	// block without IsHistory, and alone in its frame.
	IsHistory bool

	// valueBytes is the length of the operations. metadataBytes bounds the integers and bytes in metadata.
	valueBytes, metadataBytes int
	values, metadata          []byte
}

// blockSize is what a decoder bounds of a block. Encoders end a block by the same measure.
type blockSize struct{ rowCount, valueBytes, metadataBytes, versionCount int }

func (s blockSize) isWithinLimits() bool {
	if s.rowCount == 1 {
		return s.valueBytes <= commit.MaxBodyBytes && s.metadataBytes <= maxMetadataBytes
	}
	return s.rowCount <= MaxBlockRowCount && max(s.valueBytes, s.metadataBytes) <= maxDecodedBlockBytes && s.versionCount <= maxBlockVersionCount
}

// GetLastRow returns the position of the block's last row.
func (b *RowBlock) GetLastRow() RowPosition { return RowPosition{b.Table, b.LastKey} }

// GetDecodedBytes estimates the memory that the block's rows take.
func (b *RowBlock) GetDecodedBytes() int { return b.valueBytes + b.metadataBytes }

// metadataModel is the series of a block's metadata.
type metadataModel struct {
	counts, shapeCodes       entropy.Series
	epochs, sequences, kinds entropy.Series
	// milliseconds is indexed by the bit length of the step in sequence numbers.
	milliseconds                         [65]entropy.Series
	epochStarts, counters                entropy.Series
	firstStampIndexes, laterStampIndexes entropy.Series
	skipCodes, keyChecksums              entropy.Series
	rankChecksums                        entropy.Series
	shapes                               shapeModel
}

// getStampSeries separates a row's first stamp, which is mostly that of its insert or import.
func (m *metadataModel) getStampSeries(slot int) *entropy.Series {
	if slot == 0 {
		return &m.firstStampIndexes
	}
	return &m.laterStampIndexes
}

// RowEncoder builds row blocks. Its zero value is ready, and it reuses its buffers.
type RowEncoder struct {
	// RankedColumns can be set before a block's first row. Decoding then needs the same columns.
	RankedColumns []RankedColumn

	block      RowBlock
	operations []byte
	row        shapeEncoder

	shapeIndexes map[string]int
	shapes       []string
	rows         []encodedRow
	rowStamps    []merge.Stamp
	stampRanks   []int32 // parallel to rowStamps
	keyChecksum  uint64  // of the omitted keys
	rankCodes    []rankCode
	rankChecksum uint64
	versionCount int
}

type encodedRow struct{ shapeIndex, stampCount, skipCount, rankCodeCount int }

// Reserve makes room for rows whose stored encodings total byteCount.
func (e *RowEncoder) Reserve(byteCount int) { e.operations = slices.Grow(e.operations, byteCount) }

// Add appends a row, whose key follows the previous one and stays valid until Finish. The row has at least one version with a
// value. It returns false, and adds nothing, if the block has rows and a decoder would refuse it with this one.
func (e *RowEncoder) Add(key []byte, delta *merge.RowDelta) bool {
	return e.AddAfter(FullKey, key, delta)
}

// AddAfter is Add for a row that the receiver has, skipCount of the sender's rows after the previous one. It omits the key
// unless skipCount is FullKey.
func (e *RowEncoder) AddAfter(skipCount int, key []byte, delta *merge.RowDelta) bool {
	if len(e.rows) == 0 {
		skipCount = FullKey
		e.block.FirstKey, e.shapeIndexes = key, map[string]int{}
	}
	before := *e
	if e.block.LastKey = key; skipCount != FullKey {
		e.keyChecksum, key = e.keyChecksum+xxhash.Sum64(key), omittedKey
	}
	e.row.split(delta)
	e.replaceParentKeys()
	e.operations = commit.AppendOperation(e.operations, &commit.Operation{Key: key, Writes: e.row.values})
	shapeIndex, found := e.shapeIndexes[string(e.row.encoded)]
	if !found {
		shapeIndex, e.shapes = len(e.shapes), append(e.shapes, string(e.row.encoded))
		e.block.metadataBytes += 2 + len(e.row.encoded)
	}
	e.rowStamps, e.versionCount = append(e.rowStamps, e.row.stamps...), e.versionCount+e.row.versionCount
	e.rows = append(e.rows, encodedRow{shapeIndex, len(e.row.stamps), skipCount, len(e.rankCodes) - len(before.rankCodes)})
	if len(e.rows) > 1 && !e.measureBlock(len(e.rowStamps)).isWithinLimits() {
		*e = before
		return false
	}
	if !found {
		e.shapeIndexes[e.shapes[shapeIndex]] = shapeIndex
	}
	return true
}

// measureBlock returns the size of the rows added so far, if they have distinctStampCount distinct stamps.
func (e *RowEncoder) measureBlock(distinctStampCount int) blockSize {
	metadataBytes := e.block.metadataBytes + 4 + stampBytes*distinctStampCount + 2*len(e.rows) + len(e.rowStamps) + len(e.rankCodes)
	return blockSize{len(e.rows), len(e.operations), metadataBytes, e.versionCount}
}

// Finish returns the block of the rows added since the last call.
func (e *RowEncoder) Finish(table commit.TableID) RowBlock {
	var model metadataModel
	writer := entropy.NewWriter()
	writer.WriteCount(&model.counts, 0)
	e.writeStamps(writer, &model)
	e.writeSkipCounts(writer, &model)
	shapeCount, stampRanks := 0, e.stampRanks
	rankCodes, rankSeries := e.rankCodes, make([]entropy.Series, len(e.RankedColumns))
	for _, row := range e.rows {
		if row.shapeIndex < shapeCount {
			writer.WriteCount(&model.shapeCodes, row.shapeIndex+1)
		} else {
			writer.WriteCount(&model.shapeCodes, 0)
			model.shapes.write(writer, []byte(e.shapes[shapeCount]))
			shapeCount++
		}
		for slot, rank := range stampRanks[:row.stampCount] {
			writer.WriteCount(model.getStampSeries(slot), int(rank))
		}
		for _, rank := range rankCodes[:row.rankCodeCount] {
			writer.WriteCount(&rankSeries[rank.columnIndex], int(rank.code))
		}
		stampRanks, rankCodes = stampRanks[row.stampCount:], rankCodes[row.rankCodeCount:]
	}
	if len(e.RankedColumns) > 0 {
		writer.WriteInteger(&model.rankChecksums, int64(e.rankChecksum))
	}
	block, size := e.block, e.measureBlock(int(slices.Max(e.stampRanks)+1))
	block.Table, block.RowCount, block.valueBytes, block.metadataBytes = table, size.rowCount, size.valueBytes, size.metadataBytes
	block.metadata = writer.Finish(nil)
	block.values = commit.EncodeBodies([]commit.Commit{{Header: commit.Header{OperationCount: len(e.rows)}, Body: e.operations}})
	*e = RowEncoder{operations: e.operations[:0], stampRanks: e.stampRanks[:0], rows: e.rows[:0], rowStamps: e.rowStamps[:0], rankCodes: e.rankCodes[:0]}
	return block
}

// ErrInvalidBlock is wrapped by the errors of RowBlock.Decode that do not come from its visit function.
var ErrInvalidBlock = errors.New("invalid row block")

// Decode calls visit for each row, in ascending key order from FirstKey to LastKey, until visit returns an
// error. Keys and values stay valid; the delta is reused, and visit can modify it.
func (b *RowBlock) Decode(visit func(key []byte, delta *merge.RowDelta) error) error {
	return b.DecodeWithKeys(func([]byte, int) []byte { return nil }, nil, visit)
}

// DecodeWithKeys is Decode for a block that can omit keys, and rank the values of columns. If it fails with
// ErrKeyMismatch, visit can have received wrong values.
func (b *RowBlock) DecodeWithKeys(findKey KeyFinder, columns []RankedColumn, visit func(key []byte, delta *merge.RowDelta) error) error {
	operations, err := commit.DecodeBodies(b.values, b.RowCount, b.valueBytes)
	if err != nil {
		return fmt.Errorf("%w: values: %w", ErrInvalidBlock, err)
	}
	input := wire.NewReader(b.metadata)
	decoder := rowDecoder{metadata: entropy.NewReader(&input, b.metadataBytes, b.metadataBytes), operations: wire.NewReader(operations)}
	decoder.rankedColumns, decoder.rankSeries = columns, make([]entropy.Series, len(columns))
	stamps := stampPool.Get().(*[]merge.Stamp)
	defer func() {
		*stamps = decoder.stamps[:0]
		stampPool.Put(stamps)
	}()
	decoder.stamps = readStamps(*stamps, decoder.metadata, &decoder.model, b.metadataBytes/stampBytes, true)
	keys := make([][]byte, b.RowCount)
	// Version 2 starts with an empty list of stamps, which version 1 cannot have.
	if decoder.isVersion1 = len(decoder.stamps) > 0; !decoder.isVersion1 {
		decoder.stamps = readStamps(*stamps, decoder.metadata, &decoder.model, b.metadataBytes/stampBytes, false)
		if !decoder.findOmittedKeys(keys, findKey) {
			if decoder.metadata.HasFailed() {
				return fmt.Errorf("%w: metadata: %w", ErrInvalidBlock, decoder.metadata.Finish())
			}
			return ErrKeyMismatch
		}
	}
	isValid := b.RowCount > 0
	for index := 0; index < b.RowCount && isValid && err == nil; index++ {
		previousKey := decoder.operation.Key
		if isValid = decoder.readRow(); keys[index] != nil {
			decoder.operation.Key = keys[index]
		}
		if key := decoder.operation.Key; index == 0 {
			isValid = isValid && bytes.Equal(key, b.FirstKey)
		} else {
			isValid = isValid && bytes.Compare(previousKey, key) < 0
		}
		if isValid {
			err = visit(decoder.operation.Key, &decoder.delta)
		}
	}
	if decoder.hasUnknownKey ||
		isValid && err == nil && len(columns) > 0 && uint64(decoder.metadata.ReadInteger(&decoder.model.rankChecksums)) != decoder.rankChecksum {
		return ErrKeyMismatch
	}
	if metadataErr := cmp.Or(decoder.metadata.Finish(), input.Finish()); err == nil &&
		(metadataErr != nil || !isValid || !bytes.Equal(decoder.operation.Key, b.LastKey)) {
		return fmt.Errorf("%w: the metadata does not match the values, or the keys are out of order", ErrInvalidBlock)
	}
	return err
}

var stampPool = sync.Pool{New: func() any { return new([]merge.Stamp) }}

type rowDecoder struct {
	isVersion1 bool
	model      metadataModel
	metadata   *entropy.Reader
	operations wire.Reader
	stamps     []merge.Stamp
	shapes     []*shape
	rankDecoder

	operation commit.Operation
	delta     merge.RowDelta
	rowStamps []merge.Stamp
	versions  []merge.Version
	// size counts the rows and versions that have been read.
	size blockSize
}

// readRow sets d.operation and d.delta, and returns false if the block is malformed.
func (d *rowDecoder) readRow() bool {
	shapeIndex := d.metadata.ReadCount(&d.model.shapeCodes, len(d.shapes))
	if !d.isVersion1 {
		shapeIndex = (shapeIndex + len(d.shapes)) % (len(d.shapes) + 1) // code 0 introduces a shape
	}
	if shapeIndex == len(d.shapes) {
		added, err := decodeShape(d.model.shapes.read(d.metadata, d.isVersion1))
		if err != nil {
			return false
		}
		d.shapes = append(d.shapes, added)
	}
	rowShape := d.shapes[shapeIndex]
	d.size.rowCount++
	d.size.versionCount += len(rowShape.versions) + len(rowShape.records)
	if d.operation.Read(&d.operations) != nil || len(d.operation.Writes) != len(rowShape.valuedVersions) ||
		len(d.stamps) == 0 || !d.size.isWithinLimits() {
		return false
	}
	d.rowStamps = d.rowStamps[:0]
	for slot := range rowShape.stampCount {
		d.rowStamps = append(d.rowStamps, d.stamps[d.metadata.ReadCount(d.model.getStampSeries(slot), len(d.stamps)-1)])
	}
	d.restoreParentKeys()
	d.versions = rowShape.assemble(&d.delta, d.versions, d.rowStamps, d.operation.Writes)
	return !d.metadata.HasFailed() && !d.hasUnknownKey
}
