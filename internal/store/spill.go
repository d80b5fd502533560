package store

import (
	"bytes"
	"cmp"
	"container/heap"
	"errors"
	"maps"
	"slices"
	"sync"
)

// spill is a layer too large for memory. It is kept as sorted tables in the staging directory, which a
// state can read as part of the database, and which Pebble finally ingests as they are.
//
// The tables of a space can overlap while they are added, the later ones taking precedence. After
// mergeOverlaps they are ascending and disjoint, and only then may a state refer to the spill. A table
// that holds several spaces must overlap no other.
type spill struct {
	mutex  sync.Mutex // guards files and tables while tables are added
	files  ingestion
	tables map[space][]stagedRange
	// tableBytes is small enough to give several workers a table in every step of a join.
	tableBytes int
}

func newSpill(s *Store) *spill {
	return &spill{files: ingestion{store: s}, tables: map[space][]stagedRange{}, tableBytes: s.options.StepBytes / 4}
}

// addLayer writes a layer to new tables, in parallel.
func (p *spill) addLayer(pool workerPool, writes layer) error {
	var planned [][]tablePart
	for _, target := range writes.listSpaces() {
		planned = append(planned, splitLayer(layer{target: writes[target]}, p.tableBytes, false)...)
	}
	written := make([][]stagedRange, len(planned))
	err := pool.run(len(planned), func(index int) (err error) {
		written[index], err = p.files.store.writeTable(p.addPath(), planned[index])
		return err
	})
	p.addRanges(slices.Concat(written...))
	return err
}

// addLogBodies moves the large bodies of entries to new tables.
func (p *spill) addLogBodies(pool workerPool, entries []logEntry) error {
	bodies := layer{}
	for index := range entries {
		p.files.store.moveBodies(&entries[index], bodies)
		if _, byteCount := bodies.measure(); byteCount >= p.tableBytes*3/4 || index == len(entries)-1 {
			if err := p.addLayer(pool, bodies); err != nil {
				return err
			}
			clear(bodies)
		}
	}
	return nil
}

// addPath returns the path for a new table. It is safe for concurrent use.
func (p *spill) addPath() string {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.files.addPath()
}

func (p *spill) addRanges(ranges []stagedRange) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for _, added := range ranges {
		p.tables[added.target] = append(p.tables[added.target], added)
	}
}

// loadTable returns the writes in one range.
func (p *spill) loadTable(table stagedRange) (*run, error) {
	loaded := &run{make([]byte, 0, table.byteCount), make([]entry, 0, table.entryCount)}
	reader := spillReader{store: p.files.store, target: table.target, tables: []stagedRange{table}}
	for valid := reader.seek(nil); valid; valid = reader.next() {
		loaded.add(reader.key, reader.value)
	}
	return loaded, reader.close()
}

// mergeOverlaps completes the external sort of each space whose tables overlap.
func (p *spill) mergeOverlaps(pool workerPool) error {
	var targets []space
	for target, tables := range p.tables {
		for index := 1; index < len(tables); index++ {
			if bytes.Compare(tables[index-1].lastKey, tables[index].firstKey) >= 0 {
				targets = append(targets, target)
				break
			}
		}
	}
	// The largest merges start first, so that the workers finish together.
	slices.SortFunc(targets, func(left, right space) int { return cmp.Compare(len(p.tables[right]), len(p.tables[left])) })
	merged := make([][]stagedRange, len(targets))
	err := pool.run(len(targets), func(index int) (err error) {
		merged[index], err = p.mergeTables(targets[index])
		return err
	})
	for index, target := range targets {
		for _, input := range p.tables[target] {
			err = errors.Join(err, p.files.store.options.FileSystem.Remove(input.path))
		}
		p.tables[target] = merged[index]
	}
	return err
}

func (p *spill) mergeTables(target space) (merged []stagedRange, err error) {
	var inputs mergeHeap
	for index := range p.tables[target] {
		input := mergeInput{&spillReader{store: p.files.store, target: target, tables: p.tables[target][index : index+1]}, index}
		defer func() { err = errors.Join(err, input.close()) }()
		if input.seek(nil) {
			inputs = append(inputs, input)
		}
	}
	output := run{make([]byte, 0, p.tableBytes), make([]entry, 0, p.tableBytes/entryCostBytes)}
	var previousKey []byte
	for heap.Init(&inputs); len(inputs) > 0; {
		if first := inputs[0]; previousKey == nil || !bytes.Equal(first.key, previousKey) {
			output.add(first.key, first.value)
			previousKey = append(previousKey[:0], first.key...)
		}
		if inputs[0].next() {
			heap.Fix(&inputs, 0)
		} else {
			heap.Pop(&inputs)
		}
		if len(output.entries) > 0 && (len(inputs) == 0 || len(output.data)+len(output.entries)*entryCostBytes >= p.tableBytes) {
			written, err := p.files.store.writeTable(p.addPath(), []tablePart{{target, &output, output.entries}})
			if err != nil {
				return nil, err
			}
			merged = append(merged, written...)
			output.reset()
		}
	}
	return merged, nil
}

type mergeInput struct {
	*spillReader
	precedence int
}

// mergeHeap orders inputs by their current key, and then the latest first.
type mergeHeap []mergeInput

func (h mergeHeap) Len() int             { return len(h) }
func (h mergeHeap) Swap(left, right int) { h[left], h[right] = h[right], h[left] }
func (h *mergeHeap) Push(input any)      { *h = append(*h, input.(mergeInput)) }

func (h mergeHeap) Less(left, right int) bool {
	return cmp.Or(bytes.Compare(h[left].key, h[right].key), h[right].precedence-h[left].precedence) < 0
}

func (h *mergeHeap) Pop() any {
	last := (*h)[len(*h)-1]
	*h = (*h)[:len(*h)-1]
	return last
}

// newReader returns a reader of the writes to target, or nil if there are none. p can be nil.
func (p *spill) newReader(target space) *spillReader {
	if p == nil || len(p.tables[target]) == 0 {
		return nil
	}
	return &spillReader{store: p.files.store, target: target, tables: p.tables[target]}
}

// listPaths returns the tables to ingest.
func (p *spill) listPaths() (paths []string) {
	for tables := range maps.Values(p.tables) {
		for _, table := range tables {
			paths = append(paths, table.path)
		}
	}
	slices.Sort(paths)
	return slices.Compact(paths)
}
