package derive

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"sync"
	"sync/atomic"

	"meshdb/internal/base/concurrent"
	"meshdb/internal/model/causal"
	"meshdb/internal/model/commit"
	"meshdb/internal/model/merge"
	"meshdb/internal/storage/extsort"
	"meshdb/internal/storage/kv"
)

// samplesPerStep trades the time to sort the samples against what a step reads outside its key range: up to
// two sample intervals of every run.
const samplesPerStep = 256

// maxRowOperationBytes is the size of one row's operations at which a merge takes no more. They cannot be divided
// among steps, and folding them takes about ten times their size in memory.
const maxRowOperationBytes = 16 << 20

// OperationSpill is an external sort of operations by row. Each segment's operations are one sorted run of a
// temporary file, so a merge of any number of segments reads the stored rows once, and holds in memory only the
// steps that are running. The file normally never leaves the page cache.
type OperationSpill struct {
	file *extsort.File
	size StepSize
	runs []OperationRun // in causal order

	mutex     sync.Mutex // guards the fields below
	byteCount int64
	// operationCounts is by table.
	operationCounts map[commit.TableID]int
	// rowBytes sums the records of each row over the runs in which they are longer than a sample interval.
	rowBytes        map[RowID]int
	HasOversizedRow atomic.Bool // set once one of those sums reaches maxRowOperationBytes
}

// OperationRun is a sequence of records in the order of their rows, and causally within a row.
//
//	record = epoch, sequence, clock (8 bytes each), commit kind (1 byte), operation
type OperationRun struct {
	samples []operationSample // the first is the first record
	end     int64
}

const recordStampBytes = 25

type operationSample struct {
	row       rowPosition
	offset    int64
	byteCount int // up to the next sample
}

// rowPosition orders the rows of all tables, like their keys in Pebble.
type rowPosition struct {
	table  commit.TableID
	prefix uint64 // extsort.GetSortPrefix(key)
	key    []byte
}

func (p *rowPosition) compare(other *rowPosition) int {
	switch {
	case p.table != other.table:
		return cmp.Compare(p.table, other.table)
	case p.prefix != other.prefix:
		return cmp.Compare(p.prefix, other.prefix)
	}
	return bytes.Compare(p.key, other.key)
}

// stepBuffers is the memory of a worker that writes a run or reads a step.
type stepBuffers struct {
	records    []byte
	list       operationList
	operations []stampedOperation
}

// reserveRecords returns an empty buffer for byteCount bytes. Its margin saves most reallocations.
func (b *stepBuffers) reserveRecords(byteCount int) []byte {
	if cap(b.records) < byteCount {
		b.records = make([]byte, 0, byteCount+byteCount/8)
	}
	return b.records[:0]
}

var stepBuffersPool = sync.Pool{New: func() any { return new(stepBuffers) }}

func NewOperationSpill(directory extsort.Directory, size StepSize) *OperationSpill {
	return &OperationSpill{file: (&extsort.File{Directory: directory}).Retain(), size: size, rowBytes: map[RowID]int{}, operationCounts: map[commit.TableID]int{}}
}

// Remove deletes the file.
func (p *OperationSpill) Remove() { p.file.Release() }

// AddRuns adds count empty runs, which the caller sets before it adds more.
func (p *OperationSpill) AddRuns(count int) []OperationRun {
	p.runs = append(p.runs, make([]OperationRun, count)...)
	return p.runs[len(p.runs)-count:]
}

// WriteRun writes the operations of commits to the file. It is safe for concurrent use.
func (p *OperationSpill) WriteRun(pool concurrent.Pool, commits []*commit.Commit) (OperationRun, error) {
	sorter, buffers := operationSorter(commits), stepBuffersPool.Get().(*stepBuffers)
	defer stepBuffersPool.Put(buffers)
	tables, err := sorter.sortOperations(pool, &buffers.list)
	if err != nil {
		return OperationRun{}, err
	}
	byteCount := 0
	for _, measured := range commits {
		byteCount += len(measured.Body) + measured.OperationCount*recordStampBytes
	}
	records, sampleBytes := buffers.reserveRecords(byteCount), p.size.getFoldStepBytes()/samplesPerStep
	var samples []operationSample
	for _, sorted := range tables {
		rowStart := len(records)
		for index, location := range sorted.locations {
			kv.PrefetchAhead(sorted.locations, index, sorter.getBytes)
			operation := sorter.getOperation(location.Item)
			if len(samples) == 0 || samples[len(samples)-1].byteCount > sampleBytes {
				row := rowPosition{sorted.table, location.Prefix, bytes.Clone(getOperationKey(operation.encoded))}
				samples = append(samples, operationSample{row: row, offset: int64(len(records))})
			}
			samples[len(samples)-1].byteCount += recordStampBytes + len(operation.encoded)
			records = append(appendRecordStamp(records, operation.stamp), operation.encoded...)
			if next := sorted.locations[index+1:]; len(next) == 0 || !isSameRow(location, next[0], sorter.getKey) {
				if len(records)-rowStart > sampleBytes {
					p.addRowBytes(sorted.table, getOperationKey(operation.encoded), len(records)-rowStart)
				}
				rowStart = len(records)
			}
		}
	}

	start, err := p.file.AppendBytes(records)
	for index := range samples {
		samples[index].offset += start
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.byteCount += int64(len(records))
	for _, sorted := range tables {
		p.operationCounts[sorted.table] += len(sorted.locations)
	}
	return OperationRun{samples, start + int64(len(records))}, err
}

func (p *OperationSpill) addRowBytes(table commit.TableID, key []byte, byteCount int) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	row := RowID{table, string(key)}
	if p.rowBytes[row] += byteCount; p.rowBytes[row] >= maxRowOperationBytes {
		p.HasOversizedRow.Store(true)
	}
}

func appendRecordStamp(record []byte, stamp merge.Stamp) []byte {
	for _, word := range [...]uint64{uint64(stamp.Dot.Epoch), stamp.Dot.Sequence, uint64(stamp.Clock)} {
		record = binary.LittleEndian.AppendUint64(record, word)
	}
	return append(record, byte(stamp.Kind))
}

func decodeRecordStamp(record []byte) merge.Stamp {
	dot := causal.Dot{Epoch: causal.Epoch(binary.LittleEndian.Uint64(record)), Sequence: binary.LittleEndian.Uint64(record[8:])}
	return merge.Stamp{Dot: dot, Clock: causal.Clock(binary.LittleEndian.Uint64(record[16:])), Kind: commit.Kind(record[24])}
}
