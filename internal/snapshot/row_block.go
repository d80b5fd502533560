package snapshot

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"slices"

	"meshdb/internal/causal"
	"meshdb/internal/commit"
	"meshdb/internal/commit/entropy"
	"meshdb/internal/merge"
	"meshdb/internal/wire"
)

const (
	// A frame holds at most MaxBlockRowCount rows. Unless it holds a single row, their keys and stored
	// encodings total at most MaxBlockBytes. Typical rows then fill most of one chunk.
	MaxBlockRowCount = 16384
	MaxBlockBytes    = 4 << 20

	// maxDecodedBlockBytes allows for the metadata, which can be longer than the stored encoding.
	maxDecodedBlockBytes = 4 * MaxBlockBytes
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

	// valueBytes is the length of the operations. metadataBytes bounds the integers and bytes in metadata.
	valueBytes, metadataBytes int
	values, metadata          []byte
}

// GetLastRow returns the position of the block's last row.
func (b *RowBlock) GetLastRow() RowPosition { return RowPosition{b.Table, b.LastKey} }

// GetDecodedBytes estimates the memory that the block's rows take.
func (b *RowBlock) GetDecodedBytes() int { return b.valueBytes + b.metadataBytes }

// metadataModel is the series of a block's metadata.
type metadataModel struct {
	counts, shapeCodes, shapeLengths     entropy.Series
	epochs, sequences, kinds             entropy.Series
	milliseconds, counters               entropy.Series
	firstStampIndexes, laterStampIndexes entropy.Series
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
	block      RowBlock
	operations []byte
	row        shapeEncoder

	shapeIndexes map[string]int
	shapes       []string
	stampIndexes map[merge.Stamp]int32
	stamps       []merge.Stamp
	rows         []encodedRow
	rowStamps    []int32 // indexes into stamps
}

type encodedRow struct{ shapeIndex, stampCount int }

// Reserve makes room for rows whose stored encodings total byteCount.
func (e *RowEncoder) Reserve(byteCount int) { e.operations = slices.Grow(e.operations, byteCount) }

// Add appends a row, whose key follows the previous one and stays valid until Finish. The row has at
// least one version with a value.
func (e *RowEncoder) Add(key []byte, delta *merge.RowDelta) {
	if len(e.rows) == 0 {
		e.block.FirstKey, e.shapeIndexes, e.stampIndexes = key, map[string]int{}, map[merge.Stamp]int32{}
	}
	e.block.LastKey = key
	e.row.split(delta)
	e.operations = commit.AppendOperation(e.operations, &commit.Operation{Key: key, Writes: e.row.values})
	shapeIndex, found := e.shapeIndexes[string(e.row.encoded)]
	if !found {
		shapeIndex, e.shapes = len(e.shapes), append(e.shapes, string(e.row.encoded))
		e.shapeIndexes[e.shapes[shapeIndex]] = shapeIndex
		e.block.metadataBytes += 1 + len(e.row.encoded)
	}
	for _, stamp := range e.row.stamps {
		stampIndex, found := e.stampIndexes[stamp]
		if !found {
			stampIndex, e.stamps = int32(len(e.stamps)), append(e.stamps, stamp)
			e.stampIndexes[stamp] = stampIndex
		}
		e.rowStamps = append(e.rowStamps, stampIndex)
	}
	e.rows = append(e.rows, encodedRow{shapeIndex, len(e.row.stamps)})
}

// Finish returns the block of the rows added since the last call.
func (e *RowEncoder) Finish(table commit.TableID) RowBlock {
	var model metadataModel
	writer := entropy.NewWriter()
	ranks := e.writeStamps(writer, &model)
	shapeCount, rowStamps := 0, e.rowStamps
	for _, row := range e.rows {
		if writer.WriteCount(&model.shapeCodes, row.shapeIndex); row.shapeIndex == shapeCount {
			writer.WriteString(&model.shapeLengths, e.shapes[shapeCount])
			shapeCount++
		}
		for slot, stampIndex := range rowStamps[:row.stampCount] {
			writer.WriteCount(model.getStampSeries(slot), ranks[stampIndex])
		}
		rowStamps = rowStamps[row.stampCount:]
	}
	block := e.block
	block.Table, block.RowCount, block.valueBytes = table, len(e.rows), len(e.operations)
	block.metadataBytes += 1 + stampBytes*len(e.stamps) + len(e.rows) + len(e.rowStamps)
	block.metadata = writer.Finish(nil)
	block.values = commit.EncodeBodies([]commit.Commit{{Header: commit.Header{OperationCount: len(e.rows)}, Body: e.operations}})
	*e = RowEncoder{operations: e.operations[:0], stamps: e.stamps[:0], rows: e.rows[:0], rowStamps: e.rowStamps[:0]}
	return block
}

// writeStamps writes the stamps in sorted order, in which sequence numbers and clocks differ little from
// their predecessors. It returns the rank of each.
func (e *RowEncoder) writeStamps(writer *entropy.Writer, model *metadataModel) (ranks []int) {
	slices.SortFunc(e.stamps, func(left, right merge.Stamp) int {
		return cmp.Or(left.Dot.Compare(right.Dot), cmp.Compare(left.Clock, right.Clock), cmp.Compare(left.Kind, right.Kind))
	})
	ranks = make([]int, len(e.stamps))
	writer.WriteCount(&model.counts, len(e.stamps))
	var previous merge.Stamp
	for rank, stamp := range e.stamps {
		ranks[e.stampIndexes[stamp]] = rank
		writer.WriteInteger(&model.epochs, int64(stamp.Dot.Epoch-previous.Dot.Epoch))
		if stamp.Dot.Epoch != previous.Dot.Epoch {
			previous.Dot.Sequence = 0
		}
		writer.WriteInteger(&model.sequences, int64(stamp.Dot.Sequence-previous.Dot.Sequence))
		previous.Dot = stamp.Dot
		// Deletion markers and versions that the base covers have no clock.
		if stamp.Clock == 0 {
			writer.WriteCount(&model.kinds, int(stamp.Kind)<<1)
			continue
		}
		writer.WriteCount(&model.kinds, int(stamp.Kind)<<1|1)
		writer.WriteSigned(&model.milliseconds, int64(stamp.Clock>>causal.ClockCounterBits)-int64(previous.Clock>>causal.ClockCounterBits))
		writer.WriteCount(&model.counters, int(stamp.Clock&maxClockCounter))
		previous.Clock = stamp.Clock
	}
	return ranks
}

const maxClockCounter = 1<<causal.ClockCounterBits - 1

func readStamps(reader *entropy.Reader, model *metadataModel, countLimit int) []merge.Stamp {
	var stamps []merge.Stamp
	var previous merge.Stamp
	for count := reader.ReadCount(&model.counts, countLimit); count > 0 && !reader.HasFailed(); count-- {
		if step := reader.ReadInteger(&model.epochs); step != 0 {
			previous.Dot = causal.Dot{Epoch: previous.Dot.Epoch + causal.Epoch(step)}
		}
		previous.Dot.Sequence += uint64(reader.ReadInteger(&model.sequences))
		code := reader.ReadCount(&model.kinds, int(commit.KindCount)<<1-1)
		stamp := merge.Stamp{Dot: previous.Dot, Kind: commit.Kind(code >> 1)}
		if code&1 != 0 {
			milliseconds := previous.Clock>>causal.ClockCounterBits + causal.Clock(reader.ReadSigned(&model.milliseconds))
			previous.Clock = milliseconds<<causal.ClockCounterBits | causal.Clock(reader.ReadCount(&model.counters, maxClockCounter))
			stamp.Clock = previous.Clock
		}
		if stamp.Dot.Sequence > causal.MaxSequence {
			reader.Fail()
		}
		stamps = append(stamps, stamp)
	}
	return stamps
}

// ErrInvalidBlock is wrapped by the errors of RowBlock.Decode that do not come from its visit function.
var ErrInvalidBlock = errors.New("invalid row block")

// Decode calls visit for each row, in ascending key order from FirstKey to LastKey, until visit returns an
// error. Keys and values stay valid; the delta is reused, and visit can modify it.
func (b *RowBlock) Decode(visit func(key []byte, delta *merge.RowDelta) error) error {
	operations, err := commit.DecodeBodies(b.values, b.RowCount, b.valueBytes)
	if err != nil {
		return fmt.Errorf("%w: values: %w", ErrInvalidBlock, err)
	}
	input := wire.NewReader(b.metadata)
	decoder := rowDecoder{metadata: entropy.NewReader(&input, b.metadataBytes, b.metadataBytes), operations: wire.NewReader(operations)}
	decoder.stamps = readStamps(decoder.metadata, &decoder.model, b.metadataBytes/stampBytes)
	isValid := b.RowCount > 0
	for index := 0; index < b.RowCount && isValid && err == nil; index++ {
		previousKey := decoder.operation.Key
		isValid = decoder.readRow()
		if key := decoder.operation.Key; index == 0 {
			isValid = isValid && bytes.Equal(key, b.FirstKey)
		} else {
			isValid = isValid && bytes.Compare(previousKey, key) < 0
		}
		if isValid {
			err = visit(decoder.operation.Key, &decoder.delta)
		}
	}
	if metadataErr := cmp.Or(decoder.metadata.Finish(), input.Finish()); err == nil &&
		(metadataErr != nil || !isValid || !bytes.Equal(decoder.operation.Key, b.LastKey)) {
		return fmt.Errorf("%w: the metadata does not match the values, or the keys are out of order", ErrInvalidBlock)
	}
	return err
}

type rowDecoder struct {
	model      metadataModel
	metadata   *entropy.Reader
	operations wire.Reader
	stamps     []merge.Stamp
	shapes     []*shape

	operation commit.Operation
	delta     merge.RowDelta
	rowStamps []merge.Stamp
	versions  []merge.Version
	// versionCount is bounded, because a short block can repeat a long shape.
	versionCount int
}

// readRow sets d.operation and d.delta, and returns false if the block is malformed.
func (d *rowDecoder) readRow() bool {
	shapeIndex := d.metadata.ReadCount(&d.model.shapeCodes, len(d.shapes))
	if shapeIndex == len(d.shapes) {
		added, err := decodeShape(d.metadata.ReadBytes(&d.model.shapeLengths))
		if err != nil {
			return false
		}
		d.shapes = append(d.shapes, added)
	}
	rowShape, isFirstRow := d.shapes[shapeIndex], d.versionCount == 0
	d.versionCount += len(rowShape.versions) + len(rowShape.records)
	if d.operation.Read(&d.operations) != nil || len(d.operation.Writes) != len(rowShape.valuedVersions) ||
		len(d.stamps) == 0 || !isFirstRow && d.versionCount > MaxBlockBytes/2 {
		return false
	}
	d.rowStamps = d.rowStamps[:0]
	for slot := range rowShape.stampCount {
		d.rowStamps = append(d.rowStamps, d.stamps[d.metadata.ReadCount(d.model.getStampSeries(slot), len(d.stamps)-1)])
	}
	d.versions = rowShape.assemble(&d.delta, d.versions, d.rowStamps, d.operation.Writes)
	return !d.metadata.HasFailed()
}
