package kv

import (
	"bytes"
	"cmp"
	"errors"
	"maps"
	"slices"
	"sync"

	"meshdb/internal/base/concurrent"
	"meshdb/internal/storage/extsort"
)

// Spill is a layer too large for memory. It is kept as sorted tables in the staging directory, which a
// state can read as part of the database, and which Pebble finally ingests as they are.
//
// The tables of a space can overlap while they are added, the later ones taking precedence. After
// MergeOverlaps they are ascending and disjoint, and only then may a state refer to the spill.
type Spill struct {
	mutex  sync.Mutex // guards files and tables while tables are added
	files  Ingestion
	Tables map[Space][]StagedRange
	// TableBytes is small enough to give several workers a table in every step of a join.
	TableBytes int
}

func NewSpill(database *DB, tableBytes int, isUncompressed bool) *Spill {
	return &Spill{files: Ingestion{Database: database, IsUncompressed: isUncompressed}, Tables: map[Space][]StagedRange{}, TableBytes: tableBytes}
}

// AddLayer writes a layer to new tables, in parallel.
func (p *Spill) AddLayer(pool concurrent.Pool, writes Layer) error {
	ranges, err := p.WriteLayer(pool, writes)
	p.AddRanges(ranges)
	return err
}

// WriteLayer is AddLayer for a caller that passes the result to AddRanges later.
func (p *Spill) WriteLayer(pool concurrent.Pool, writes Layer) ([]StagedRange, error) {
	var planned [][]TablePart
	for _, target := range writes.listSpaces() {
		planned = append(planned, splitLayer(Layer{target: writes[target]}, p.TableBytes, nil)...)
	}
	written := make([][]StagedRange, len(planned))
	err := pool.Run(len(planned), func(index int) (err error) {
		written[index], err = p.files.writeTable(p.addPath(), planned[index])
		return err
	})
	return slices.Concat(written...), err
}

// addPath returns the path for a new table. It is safe for concurrent use.
func (p *Spill) addPath() string {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.files.addPath()
}

func (p *Spill) AddRanges(ranges []StagedRange) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for _, added := range ranges {
		p.Tables[added.target] = append(p.Tables[added.target], added)
	}
}

// TakeTables moves the tables and files of source to p. It is safe for concurrent use of p.
func (p *Spill) TakeTables(source *Spill) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for target, tables := range source.Tables {
		p.Tables[target] = append(p.Tables[target], tables...)
	}
	p.files.Paths, source.files.Paths = append(p.files.Paths, source.files.Paths...), nil
	clear(source.Tables)
}

// LoadTable returns the writes in one range.
func (p *Spill) LoadTable(table StagedRange) (*Run, error) {
	loaded := &Run{Data: make([]byte, 0, table.ByteCount), Entries: make([]Entry, 0, table.EntryCount)}
	reader := spillReader{database: p.files.Database, target: table.target, tables: []StagedRange{table}}
	for valid := reader.Seek(nil); valid; valid = reader.Next() {
		loaded.Add(reader.key, reader.value)
	}
	return loaded, reader.Close()
}

// MergeOverlaps completes the external sort of each space whose tables overlap, and divides each table between whose spaces another lies.
func (p *Spill) MergeOverlaps(pool concurrent.Pool) error {
	if err := p.MergeSpaces(pool, slices.Collect(maps.Keys(p.Tables))); err != nil {
		return err
	}
	return p.replaceTables(p.findInterleavedPaths())
}

// findInterleavedPaths returns the tables whose ranges are not adjacent in key order. Pebble ingests no table that spans another.
func (p *Spill) findInterleavedPaths() map[string]bool {
	interleaved, isVisited, previous := map[string]bool{}, map[string]bool{}, ""
	for _, target := range slices.SortedFunc(maps.Keys(p.Tables), Space.compare) {
		for _, table := range p.Tables[target] {
			if table.path != previous && isVisited[table.path] {
				interleaved[table.path] = true
			}
			isVisited[table.path], previous = true, table.path
		}
	}
	return interleaved
}

// MergeSpaces is MergeOverlaps for the given spaces.
func (p *Spill) MergeSpaces(pool concurrent.Pool, spaces []Space) error {
	targets := slices.DeleteFunc(slices.Clone(spaces), func(target Space) bool { return !hasOverlap(p.Tables[target]) })
	// The largest merges start first, so that the workers finish together.
	slices.SortFunc(targets, func(left, right Space) int { return cmp.Compare(len(p.Tables[right]), len(p.Tables[left])) })
	merged := make([][]StagedRange, len(targets))
	err := pool.Run(len(targets), func(index int) (err error) {
		merged[index], err = p.mergeTables(targets[index], p.Tables[targets[index]])
		return err
	})
	replacedPaths := map[string]bool{}
	for index, target := range targets {
		for _, input := range p.Tables[target] {
			replacedPaths[input.path] = true
		}
		p.Tables[target] = merged[index]
	}
	if err != nil {
		return err
	}
	return p.replaceTables(replacedPaths)
}

// replaceTables is copyRanges, and deletes the tables in paths.
func (p *Spill) replaceTables(paths map[string]bool) error {
	err := p.copyRanges(paths)
	for path := range paths {
		err = errors.Join(err, p.files.Database.Options.FileSystem.Remove(path))
	}
	return err
}

func hasOverlap(tables []StagedRange) bool {
	for index := 1; index < len(tables); index++ {
		if bytes.Compare(tables[index-1].lastKey, tables[index].firstKey) >= 0 {
			return true
		}
	}
	return false
}

// copyRanges moves the ranges that remain in paths to new tables, each of one space.
func (p *Spill) copyRanges(paths map[string]bool) error {
	for target, tables := range p.Tables {
		for index, table := range slices.Backward(tables) {
			if paths[table.path] {
				copied, err := p.mergeTables(target, []StagedRange{table})
				if err != nil {
					return err
				}
				p.Tables[target] = slices.Replace(p.Tables[target], index, index+1, copied...)
			}
		}
	}
	return nil
}

func (p *Spill) mergeTables(target Space, tables []StagedRange) (merged []StagedRange, err error) {
	var inputs []extsort.Input
	// Ascending and disjoint tables are one input, which keeps one file open.
	for start, end := 0, 0; start < len(tables); start = end {
		for end++; end < len(tables) && bytes.Compare(tables[end-1].lastKey, tables[end].firstKey) < 0; {
			end++
		}
		reader := &spillReader{database: p.files.Database, target: target, tables: tables[start:end]}
		defer func() { err = errors.Join(err, reader.Close()) }()
		inputs = append(inputs, reader.readNext)
	}
	slices.Reverse(inputs) // the latest write to a key is the first
	output := Run{Data: make([]byte, 0, p.TableBytes), Entries: make([]Entry, 0, p.TableBytes/EntryCostBytes)}
	writeOutput := func() error {
		written, err := p.files.writeTable(p.addPath(), []TablePart{{target, &output, output.Entries}})
		merged = append(merged, written...)
		output.Reset()
		return err
	}
	for key, value := range extsort.MergeDistinct(inputs) {
		if len(output.Entries) > 0 && len(output.Data)+len(output.Entries)*EntryCostBytes >= p.TableBytes {
			if err := writeOutput(); err != nil {
				return nil, err
			}
		}
		output.Add(key, value)
	}
	if len(output.Entries) > 0 {
		err = writeOutput()
	}
	return merged, err
}

// newReader returns a reader of the writes to target, or nil if there are none. p can be nil.
func (p *Spill) newReader(target Space) *spillReader {
	if p == nil || len(p.Tables[target]) == 0 {
		return nil
	}
	return &spillReader{database: p.files.Database, target: target, tables: p.Tables[target]}
}

// ListPaths returns the tables to ingest.
func (p *Spill) ListPaths() (paths []string) {
	for tables := range maps.Values(p.Tables) {
		for _, table := range tables {
			paths = append(paths, table.path)
		}
	}
	slices.Sort(paths)
	return slices.Compact(paths)
}

// RemoveFiles deletes the tables unless Pebble took them.
func (p *Spill) RemoveFiles() { p.files.RemoveFiles() }

// CreateTable starts a table, whose ranges the caller passes to AddRanges. It is safe for concurrent use.
func (p *Spill) CreateTable() (*TableWriter, error) {
	return p.files.createTable(p.addPath(), true)
}
