package derive

import (
	"cmp"
	"slices"
	"sort"

	"meshdb/internal/commit"
	"meshdb/internal/kv"
	"meshdb/internal/schema"
	"meshdb/internal/wire"
)

// This file divides an OperationSpill into the steps of a fold, and merges its runs for each.

// rowRange is the rows from lower up to and excluding upper. A nil upper is no bound.
type rowRange struct{ lower, upper *rowPosition }

// PlanOperationSteps divides the rows into ranges that each have about one step of records.
func (p *OperationSpill) PlanOperationSteps(catalog *schema.Catalog) (steps []OperationStep) {
	var samples []*operationSample
	for _, written := range p.runs {
		for index := range written.samples {
			samples = append(samples, &written.samples[index])
		}
	}
	slices.SortFunc(samples, func(left, right *operationSample) int { return left.row.compare(&right.row) })
	for start, end := 0, 0; start < len(samples); start = end {
		for byteCount := 0; end < len(samples) &&
			(byteCount < p.size.getFoldStepBytes() || samples[end].row.compare(&samples[start].row) == 0); end++ {
			byteCount += samples[end].byteCount
		}
		rows := rowRange{lower: &samples[start].row}
		if end < len(samples) {
			rows.upper = &samples[end].row
		}
		steps = append(steps, func(fold OperationFold, run func(FoldTask) error) error { return p.runStep(catalog, rows, fold, run) })
	}
	return steps
}

// findRecords returns the offsets of records that include the run's operations on rows.
func (r *OperationRun) findRecords(rows rowRange) (start, end int64) {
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
func (p *OperationSpill) runStep(catalog *schema.Catalog, rows rowRange, fold OperationFold, run func(FoldTask) error) error {
	buffers := stepBuffersPool.Get().(*stepBuffers)
	defer stepBuffersPool.Put(buffers)
	readers, err := p.loadRecords(buffers, rows)
	if err != nil {
		return err
	}
	for !readers.IsEmpty() {
		first := readers.GetFirst().row
		table, err := findTable(catalog, first.table, readers.GetFirst().operation.stamp.Dot)
		if err != nil {
			return err
		}
		operations := buffers.operations[:0]
		for last := first; !readers.IsEmpty() && readers.GetFirst().row.table == first.table &&
			(len(operations) < FoldTaskOperationCount || readers.GetFirst().row.compare(&last) == 0); {
			operations, last = append(operations, readers.GetFirst().operation), readers.GetFirst().row
			readers.UpdateFirst(readers.GetFirst().advance(rows))
		}
		buffers.operations = operations
		if err := run(FoldTask{Table: table, Run: func(updater *RowUpdater) error { return fold(updater, operations) }}); err != nil {
			return err
		}
	}
	return nil
}

// loadRecords returns a reader at the first operation on rows of each run that has one.
func (p *OperationSpill) loadRecords(buffers *stepBuffers, rows rowRange) (*kv.MergeHeap[*recordReader], error) {
	var readers []*recordReader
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
	return kv.NewMergeHeap(readers, (*recordReader).isBefore), nil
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
		r.row.prefix, r.records = kv.GetSortPrefix(r.row.key), reader.Remaining()
		if r.row.compare(rows.lower) >= 0 {
			r.operation = stampedOperation{decodeRecordStamp(record), record[recordStampBytes : len(record)-len(r.records)]}
			return rows.upper == nil || r.row.compare(rows.upper) < 0
		}
	}
	return false
}

// isBefore orders readers by their row, and then causally.
func (r *recordReader) isBefore(other *recordReader) bool {
	return cmp.Or(r.row.compare(&other.row), r.runIndex-other.runIndex) < 0
}
