package derive

import (
	"context"
	"slices"
	"sort"

	"meshdb/internal/base/concurrent"
	"meshdb/internal/model/commit"
	"meshdb/internal/model/schema"
	"meshdb/internal/storage/extsort"
)

// This file divides an OperationSpill into the steps of a fold, and reads its runs for each.

// rowRange is the rows from lower up to and excluding upper. A nil upper is no bound.
type rowRange struct{ lower, upper *rowPosition }

// taperDivisor shortens the last steps to this fraction of the remaining records, so that the workers finish together.
const taperDivisor = 6

// PlanOperationSteps divides the rows into ranges that each have about one step of records.
func (p *OperationSpill) PlanOperationSteps(catalog *schema.Catalog) (steps []OperationStep) {
	var samples []*operationSample
	remainingBytes, maxBytes := int(p.byteCount), p.size.getFoldStepBytes()
	for _, written := range p.runs {
		for index := range written.samples {
			samples = append(samples, &written.samples[index])
		}
	}
	slices.SortFunc(samples, func(left, right *operationSample) int { return left.row.compare(&right.row) })
	for start, end := 0, 0; start < len(samples); start = end {
		for endBytes := remainingBytes - min(max(remainingBytes/taperDivisor, maxBytes/taperDivisor), maxBytes); end < len(samples) &&
			(remainingBytes > endBytes || samples[end].row.compare(&samples[start].row) == 0); end++ {
			remainingBytes -= samples[end].byteCount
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

// runStep sorts the runs' operations on rows, and passes them to run as tasks.
func (p *OperationSpill) runStep(catalog *schema.Catalog, rows rowRange, fold OperationFold, run func(FoldTask) error) error {
	buffers := stepBuffersPool.Get().(*stepBuffers)
	defer stepBuffersPool.Put(buffers)
	records, err := p.loadRecords(buffers, rows)
	if err != nil {
		return err
	}
	tables, err := buffers.list.sortByRow(concurrent.Pool{Context: context.Background(), Size: 1}, records.getKey)
	if err != nil {
		return err
	}
	for _, sorted := range tables {
		table, err := findTable(catalog, sorted.table, records.getOperation(sorted.locations[0].Item).stamp.Dot)
		if err != nil {
			return err
		}
		for _, part := range splitOperations(sorted.locations, records.getKey) {
			operations := buffers.operations[:0]
			for _, location := range part {
				operations = append(operations, records.getOperation(location.Item))
			}
			buffers.operations = operations
			task := FoldTask{Table: table, tableOperationCount: p.operationCounts[sorted.table]}
			task.Run = func(updater *RowUpdater) error { return fold(updater, operations) }
			if err := run(task); err != nil {
				return err
			}
		}
	}
	return nil
}

// stepRecords is the records that one step has read from all runs.
type stepRecords []byte

func (r stepRecords) getOperation(location operationLocation) stampedOperation {
	return stampedOperation{decodeRecordStamp(r[location.offset-recordStampBytes:]), r[location.offset:][:location.length]}
}

func (r stepRecords) getKey(location operationLocation) []byte {
	return getOperationKey(r[location.offset:])
}

// loadRecords reads the operations on rows, and adds them to the list of buffers in causal order.
func (p *OperationSpill) loadRecords(buffers *stepBuffers, rows rowRange) (stepRecords, error) {
	byteCount := 0
	for index := range p.runs {
		start, end := p.runs[index].findRecords(rows)
		byteCount += int(end - start)
	}
	buffers.list.reset(0)
	records := buffers.reserveRecords(byteCount)
	for index := range p.runs {
		start, end := p.runs[index].findRecords(rows)
		if start == end {
			continue
		}
		offset := len(records)
		records = records[:offset+int(end-start)]
		if _, err := p.file.ReadAt(records[offset:], start); err != nil {
			return nil, err
		}
		// The part is parsed while the read has left it in the processor's cache.
		for offset += recordStampBytes; offset < len(records); {
			table, key, length := commit.MeasureOperation(records[offset:])
			if row := (rowPosition{table, extsort.GetSortPrefix(key), key}); rows.upper != nil && row.compare(rows.upper) >= 0 {
				break
			} else if row.compare(rows.lower) >= 0 {
				buffers.list.addOperation(table, key, operationLocation{offset: uint32(offset), length: uint32(length)})
			}
			offset += length + recordStampBytes
		}
	}
	return records, nil
}
