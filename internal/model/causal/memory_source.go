package causal

import (
	"iter"
	"sort"
	"sync"
)

// scanBlocks is EpochSource.ScanPath for the blocks of one path.
func scanBlocks(blocks []PathBlock, position uint64, visit func(PathBlock) bool) {
	for _, block := range blocks[sort.Search(len(blocks), func(index int) bool { return blocks[index].End > position }):] {
		if !visit(block) {
			return
		}
	}
}

// extendedSource is a source with an extension that is not stored yet.
type extendedSource struct {
	base      EpochSource
	extension *Extension
}

// NewGraph returns the graph that results from the extension. base has the epochs that it extends.
func (e *Extension) NewGraph(base EpochSource) *Graph {
	return NewGraph(e.ApplyTo(e.base), extendedSource{base, e})
}

// FindRecord implements EpochSource.
func (s extendedSource) FindRecord(epoch Epoch) (*LocatedRecord, error) {
	if record := s.extension.FindRecord(epoch); record != nil {
		return record, nil
	}
	return s.base.FindRecord(epoch)
}

// ScanPath implements EpochSource.
func (s extendedSource) ScanPath(path PathID, position uint64, visit func(PathBlock) bool) error {
	needsMore := true
	err := s.base.ScanPath(path, position, func(block PathBlock) bool { needsMore = visit(block); return needsMore })
	if err == nil && needsMore {
		scanBlocks(s.extension.Blocks[path], position, visit)
	}
	return err
}

// ScanRecords implements EpochSource.
func (s extendedSource) ScanRecords(visit func(LocatedRecord)) error {
	for _, record := range s.extension.Records {
		visit(record)
	}
	for record := range s.extension.IterateRunRecords() {
		visit(record)
	}
	return s.base.ScanRecords(func(record LocatedRecord) {
		if s.extension.FindRecord(record.Epoch) == nil {
			visit(record)
		}
	})
}

// MemoryGraph is a Graph that holds all epochs in memory, for replicas without a store.
type MemoryGraph struct {
	*Graph
	memory memorySource
}

type memorySource struct {
	mutex   sync.RWMutex
	records map[Epoch]*LocatedRecord
	blocks  map[PathID][]PathBlock
}

// NewMemoryGraph returns the graph of the empty commit set.
func NewMemoryGraph() *MemoryGraph {
	graph := &MemoryGraph{memory: memorySource{records: map[Epoch]*LocatedRecord{}, blocks: map[PathID][]PathBlock{}}}
	graph.Graph = NewGraph(NewPaths(nil), &graph.memory)
	return graph
}

// Update adds or replaces records atomically, in any order. It panics unless the result is causally closed.
func (g *MemoryGraph) Update(records iter.Seq[EpochRecord]) {
	g.memory.mutex.Lock()
	defer g.memory.mutex.Unlock()
	var added []LocatedRecord
	for record := range records {
		added = append(added, LocatedRecord{EpochRecord: record})
	}
	extension, err := g.GetPaths().Extend(func(epoch Epoch) *LocatedRecord { return g.memory.records[epoch] }, added, nil)
	if err != nil {
		panic(err)
	}
	for index, record := range extension.Records {
		g.memory.records[record.Epoch] = &extension.Records[index]
	}
	for id, blocks := range extension.Blocks {
		g.memory.blocks[id] = append(g.memory.blocks[id], blocks...)
	}
	g.SetPaths(extension.ApplyTo(g.GetPaths()))
}

// FindRecord implements EpochSource.
func (s *memorySource) FindRecord(epoch Epoch) (*LocatedRecord, error) {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	return s.records[epoch], nil
}

// ScanPath implements EpochSource.
func (s *memorySource) ScanPath(path PathID, position uint64, visit func(PathBlock) bool) error {
	s.mutex.RLock()
	blocks := s.blocks[path]
	s.mutex.RUnlock()
	scanBlocks(blocks, position, visit)
	return nil
}

// ScanRecords implements EpochSource.
func (s *memorySource) ScanRecords(visit func(LocatedRecord)) error {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	for _, record := range s.records {
		visit(*record)
	}
	return nil
}
