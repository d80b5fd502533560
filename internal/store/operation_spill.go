package store

import (
	"bytes"
	"cmp"
	"container/heap"
	"encoding/binary"
	"slices"
	"sort"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs"

	"meshdb/internal/causal"
	"meshdb/internal/commit"
	"meshdb/internal/merge"
	"meshdb/internal/schema"
	"meshdb/internal/wire"
)

// samplesPerStep trades the time to sort the samples against what a step reads outside its key range: up to
// two sample intervals of every run.
const samplesPerStep = 256

// maxRowOperationBytes is the size of one row's operations at which a merge takes no more. They cannot be divided
// among steps, and folding them takes about ten times their size in memory.
const maxRowOperationBytes = 16 << 20

// operationSpill is an external sort of operations by row. Each segment's operations are one sorted run of a
// temporary file, so a merge of any number of segments reads the stored rows once, and holds in memory only the
// steps that are running. The file is never synced, and normally never leaves the page cache.
type operationSpill struct {
	store *Store
	path  string
	runs  []operationRun // in causal order

	mutex     sync.Mutex // guards appending
	file      vfs.File
	byteCount int64
	// rowBytes sums the records of each row over the runs in which they are longer than a sample interval.
	rowBytes  map[rowID]int
	hasHotRow atomic.Bool // set once one of those sums reaches maxRowOperationBytes
}

// operationRun is a sequence of records in the order of their rows, and causally within a row.
//
//	record = epoch, sequence, clock (8 bytes each), commit kind (1 byte), operation
type operationRun struct {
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
	prefix uint64 // getSortPrefix(key)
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
	operations []stampedOperation
}

var stepBuffersPool = sync.Pool{New: func() any { return new(stepBuffers) }}

func newOperationSpill(s *Store) (*operationSpill, error) {
	path := s.newStagingPath("operations")
	file, err := s.disk.Create(path, stagedWriteCategory)
	return &operationSpill{store: s, path: path, file: file, rowBytes: map[rowID]int{}}, err
}

// remove deletes the file. Open removes one that this leaves.
func (p *operationSpill) remove() {
	_ = p.file.Close()
	_ = p.store.options.FileSystem.Remove(p.path)
}

// addRuns adds count empty runs, which the caller sets before it adds more.
func (p *operationSpill) addRuns(count int) []operationRun {
	p.runs = append(p.runs, make([]operationRun, count)...)
	return p.runs[len(p.runs)-count:]
}

// writeRun writes the operations of commits to the file. It is safe for concurrent use.
func (p *operationSpill) writeRun(pool workerPool, commits []*commit.Commit) (operationRun, error) {
	tables, err := sortOperations(pool, commits)
	if err != nil {
		return operationRun{}, err
	}
	buffers := stepBuffersPool.Get().(*stepBuffers)
	defer stepBuffersPool.Put(buffers)
	byteCount := 0
	for _, measured := range commits {
		byteCount += len(measured.Body) + measured.OperationCount*recordStampBytes
	}
	records, sampleBytes := slices.Grow(buffers.records[:0], byteCount), p.store.options.getFoldStepBytes()/samplesPerStep
	var samples []operationSample
	sorter := operationSorter(commits)
	for _, sorted := range tables {
		rowStart := len(records)
		for index, location := range sorted.locations {
			operation := sorter.getOperation(location.item)
			if len(samples) == 0 || samples[len(samples)-1].byteCount > sampleBytes {
				row := rowPosition{sorted.table, location.prefix, bytes.Clone(getOperationKey(operation.encoded))}
				samples = append(samples, operationSample{row: row, offset: int64(len(records))})
			}
			samples[len(samples)-1].byteCount += recordStampBytes + len(operation.encoded)
			records = append(appendRecordStamp(records, operation.stamp), operation.encoded...)
			if next := sorted.locations[index+1:]; len(next) == 0 || !sorter.isSameRow(location, next[0]) {
				if len(records)-rowStart > sampleBytes {
					p.addRowBytes(sorted.table, getOperationKey(operation.encoded), len(records)-rowStart)
				}
				rowStart = len(records)
			}
		}
	}
	buffers.records = records

	p.mutex.Lock()
	defer p.mutex.Unlock()
	for index := range samples {
		samples[index].offset += p.byteCount
	}
	p.byteCount += int64(len(records))
	_, err = p.file.Write(records)
	return operationRun{samples, p.byteCount}, err
}

func (p *operationSpill) addRowBytes(table commit.TableID, key []byte, byteCount int) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	row := rowID{table, string(key)}
	if p.rowBytes[row] += byteCount; p.rowBytes[row] >= maxRowOperationBytes {
		p.hasHotRow.Store(true)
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

// rowRange is the rows from lower up to and excluding upper. A nil upper is no bound.
type rowRange struct{ lower, upper *rowPosition }

// planSteps divides the rows into ranges that each have about one step of records.
func (p *operationSpill) planSteps(catalog *schema.Catalog) (steps []foldStep) {
	var samples []*operationSample
	for _, written := range p.runs {
		for index := range written.samples {
			samples = append(samples, &written.samples[index])
		}
	}
	slices.SortFunc(samples, func(left, right *operationSample) int { return left.row.compare(&right.row) })
	for start, end := 0, 0; start < len(samples); start = end {
		for byteCount := 0; end < len(samples) &&
			(byteCount < p.store.options.getFoldStepBytes() || samples[end].row.compare(&samples[start].row) == 0); end++ {
			byteCount += samples[end].byteCount
		}
		rows := rowRange{lower: &samples[start].row}
		if end < len(samples) {
			rows.upper = &samples[end].row
		}
		steps = append(steps, func(run func(foldTask) error) error { return p.runStep(catalog, rows, run) })
	}
	return steps
}

// findRecords returns the offsets of records that include the run's operations on rows.
func (r *operationRun) findRecords(rows rowRange) (start, end int64) {
	search := func(row *rowPosition) int {
		return sort.Search(len(r.samples), func(index int) bool { return row != nil && r.samples[index].row.compare(row) >= 0 })
	}
	first, last := max(0, search(rows.lower)-1), search(rows.upper)
	if first == last {
		return 0, 0
	} else if last == len(r.samples) {
		return r.samples[first].offset, r.end
	}
	return r.samples[first].offset, r.samples[last].offset
}

// runStep merges the runs' operations on rows, and passes them to run as tasks.
func (p *operationSpill) runStep(catalog *schema.Catalog, rows rowRange, run func(foldTask) error) error {
	buffers := stepBuffersPool.Get().(*stepBuffers)
	defer stepBuffersPool.Put(buffers)
	readers, err := p.loadRecords(buffers, rows)
	if err != nil {
		return err
	}
	for len(readers) > 0 {
		first := readers[0].row
		table, err := findTable(catalog, first.table, readers[0].operation.stamp.Dot)
		if err != nil {
			return err
		}
		operations := buffers.operations[:0]
		for last := first; len(readers) > 0 && readers[0].row.table == first.table &&
			(len(operations) < foldTaskOperationCount || readers[0].row.compare(&last) == 0); {
			operations, last = append(operations, readers[0].operation), readers[0].row
			if readers[0].advance(rows) {
				heap.Fix(&readers, 0)
			} else {
				heap.Pop(&readers)
			}
		}
		buffers.operations = operations
		if err := run(foldTask{table, func(updater *rowUpdater) error { return foldOperations(updater, operations) }}); err != nil {
			return err
		}
	}
	return nil
}

// loadRecords returns a reader at the first operation on rows of each run that has one.
func (p *operationSpill) loadRecords(buffers *stepBuffers, rows rowRange) (readers recordHeap, err error) {
	byteCount := 0
	for index := range p.runs {
		start, end := p.runs[index].findRecords(rows)
		byteCount += int(end - start)
	}
	buffers.records = slices.Grow(buffers.records[:0], byteCount)
	remaining := buffers.records[:byteCount]
	for index := range p.runs {
		start, end := p.runs[index].findRecords(rows)
		if start == end {
			continue
		}
		reader := &recordReader{runIndex: index, records: remaining[:end-start]}
		if _, err := p.file.ReadAt(reader.records, start); err != nil {
			return nil, err
		}
		if remaining = remaining[end-start:]; reader.advance(rows) {
			readers = append(readers, reader)
		}
	}
	heap.Init(&readers)
	return readers, nil
}

// recordReader is at one operation of a run.
type recordReader struct {
	row       rowPosition
	runIndex  int
	operation stampedOperation
	records   []byte // those after it
}

// advance moves to the next operation on rows, and returns false if there is none.
func (r *recordReader) advance(rows rowRange) bool {
	for len(r.records) > 0 {
		record, reader := r.records, wire.NewReader(r.records[recordStampBytes:])
		r.row.table, r.row.key, _ = commit.ReadEnvelope(&reader)
		r.row.prefix, r.records = getSortPrefix(r.row.key), reader.Remaining()
		if r.row.compare(rows.lower) >= 0 {
			r.operation = stampedOperation{decodeRecordStamp(record), record[recordStampBytes : len(record)-len(r.records)]}
			return rows.upper == nil || r.row.compare(rows.upper) < 0
		}
	}
	return false
}

// recordHeap orders readers by their row, and then causally.
type recordHeap []*recordReader

func (h recordHeap) Len() int             { return len(h) }
func (h recordHeap) Swap(left, right int) { h[left], h[right] = h[right], h[left] }
func (h *recordHeap) Push(reader any)     { *h = append(*h, reader.(*recordReader)) }

func (h recordHeap) Less(left, right int) bool {
	return cmp.Or(h[left].row.compare(&h[right].row), h[left].runIndex-h[right].runIndex) < 0
}

func (h *recordHeap) Pop() any {
	last := (*h)[len(*h)-1]
	*h = (*h)[:len(*h)-1]
	return last
}
