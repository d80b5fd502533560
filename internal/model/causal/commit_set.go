package causal

import (
	"encoding/binary"
	"maps"
	"slices"

	"meshdb/internal/base/wire"
)

// Coverer is a set of commits that can only be tested.
type Coverer interface {
	// Covers reports whether dot is in the set. The zero Dot is always covered.
	Covers(dot Dot) bool
}

// Set is a Coverage or a CommitSet. A nil Set is empty as an argument.
type Set interface {
	Coverer
	// GetLast returns the last sequence number of epoch in the set, or zero.
	GetLast(epoch Epoch) uint64
}

// GetLast implements Set.
func (c Coverage) GetLast(epoch Epoch) uint64 { return c[epoch] }

// CommitSet is a set of commits that has a prefix of each epoch, in memory proportional to the paths of a graph. It stays valid while
// the graph grows. Two CommitSets in one operation must be of the same graph. Only reading is safe for concurrent use.
type CommitSet struct {
	graph *Graph
	// positions has the length of the set's prefix of each path, and positionSum their sum.
	positions   []uint64
	positionSum uint64
	// exceptions replaces what positions say of some epochs, which the graph need not know. It can hold zeros.
	exceptions Coverage
}

// NewSet returns a copy of source, as a set of the graph.
func (g *Graph) NewSet(source Set) *CommitSet { return g.convertSet(source).Clone() }

// convertSet is NewSet without the copy.
func (g *Graph) convertSet(source Set) *CommitSet {
	if set, _ := source.(*CommitSet); set != nil {
		if set.graph != g {
			panic("causal: the commit set belongs to another graph")
		}
		return set
	}
	coverage, _ := source.(Coverage)
	return &CommitSet{graph: g, exceptions: coverage}
}

// selectPrefixes returns the commits of paths, which are the graph's at any time so far, through getPosition of each.
func (g *Graph) selectPrefixes(paths *Paths, getPosition func(*Path) uint64) *CommitSet {
	set := &CommitSet{graph: g, positions: make([]uint64, paths.count)}
	for id, path := range paths.Iterate() {
		set.raisePosition(id, getPosition(path))
	}
	return set
}

// SelectPaths returns all commits of paths, which are the graph's at any time so far.
func (g *Graph) SelectPaths(paths *Paths) *CommitSet {
	return g.selectPrefixes(paths, func(path *Path) uint64 { return path.Length })
}

// SelectExpired returns the commits through the ExpiredThrough of each of paths.
func (g *Graph) SelectExpired(paths *Paths) *CommitSet {
	return g.selectPrefixes(paths, func(path *Path) uint64 { return path.ExpiredThrough })
}

// SelectAll returns the commits that the graph has now.
func (g *Graph) SelectAll() *CommitSet { return g.SelectPaths(g.GetPaths()) }

// Expand returns the commits of vector and their predecessors. An epoch that the graph has no record of has none.
func (g *Graph) Expand(vector Vector) *CommitSet {
	set := g.NewSet(nil)
	for _, dot := range vector {
		set.AddWithPredecessors(dot)
	}
	return set
}

// Clone returns an independent copy.
func (s *CommitSet) Clone() *CommitSet {
	return &CommitSet{s.graph, slices.Clone(s.positions), s.positionSum, maps.Clone(s.exceptions)}
}

func (s *CommitSet) getPosition(id PathID) uint64 {
	if int(id) < len(s.positions) {
		return s.positions[id]
	}
	return 0
}

func (s *CommitSet) raisePosition(id PathID, position uint64) {
	if previous := s.getPosition(id); position > previous {
		s.positions = append(s.positions, make([]uint64, max(0, int(id)+1-len(s.positions)))...)
		s.positions[id], s.positionSum = position, s.positionSum+position-previous
	}
}

// getLastOnPaths is GetLast without the exceptions.
func (s *CommitSet) getLastOnPaths(epoch Epoch) (last uint64) {
	if s.positionSum == 0 {
		return 0
	}
	record := s.graph.FindRecord(epoch)
	if record == nil {
		return 0
	}
	paths := s.graph.GetPaths() // at least as new as record
	for _, part := range appendParts(make([]epochPart, 0, 2), record, paths.splits[epoch], paths.Get) {
		if position := s.getPosition(part.path); last == part.skipped && position > part.offset {
			last += min(position-part.offset, part.count)
		}
	}
	return last
}

// GetLast implements Set.
func (s *CommitSet) GetLast(epoch Epoch) uint64 {
	if last, isException := s.exceptions[epoch]; isException {
		return last
	}
	return s.getLastOnPaths(epoch)
}

// Covers implements Coverer.
func (s *CommitSet) Covers(dot Dot) bool { return dot.Sequence <= s.GetLast(dot.Epoch) }

// SetLast makes the set hold the commits of epoch through last. It changes no other epoch.
func (s *CommitSet) SetLast(epoch Epoch, last uint64) {
	if last == s.getLastOnPaths(epoch) {
		delete(s.exceptions, epoch)
	} else if s.exceptions == nil {
		s.exceptions = Coverage{epoch: last}
	} else {
		s.exceptions[epoch] = last
	}
}

// Add extends the epoch of dot through it.
func (s *CommitSet) Add(dot Dot) {
	if !s.Covers(dot) {
		s.SetLast(dot.Epoch, dot.Sequence)
	}
}

// Truncate removes the commits in ranges, and the later ones of their epochs.
func (s *CommitSet) Truncate(ranges []Range) {
	for _, removed := range ranges {
		s.SetLast(removed.Epoch, min(s.GetLast(removed.Epoch), removed.First-1))
	}
}

// AddWithPredecessors adds dot and the earlier commits of its node, except in other epochs that SetLast, Add or Truncate has changed.
func (s *CommitSet) AddWithPredecessors(dot Dot) {
	for next := dot; !next.IsZero(); {
		record := s.graph.FindRecord(next.Epoch)
		if record == nil || next.Sequence == 0 {
			break
		}
		paths := s.graph.GetPaths()
		id, position := locateCommit(record, min(next.Sequence, record.Last), paths.splits[next.Epoch], paths.Get)
		hasPathStart := s.getPosition(id) > 0
		if s.raisePosition(id, position); hasPathStart {
			break
		}
		next = paths.Get(id).Continues
	}
	s.Add(dot)
}

// Unite adds the commits of other.
func (s *CommitSet) Unite(other Set) {
	added, lasts := s.graph.convertSet(other), Coverage{}
	for epoch := range s.listExceptions(added) {
		lasts[epoch] = max(s.GetLast(epoch), added.GetLast(epoch))
	}
	for id, position := range added.positions {
		s.raisePosition(PathID(id), position)
	}
	for epoch, last := range lasts {
		s.SetLast(epoch, last)
	}
}

// listExceptions returns a map whose keys are the epochs with an exception in either set.
func (s *CommitSet) listExceptions(other *CommitSet) Coverage {
	epochs := Coverage{}
	maps.Copy(epochs, s.exceptions)
	maps.Copy(epochs, other.exceptions)
	return epochs
}

// SelectNodes returns the commits of the selected nodes in s, which is a result of the graph's Select methods.
func (s *CommitSet) SelectNodes(isSelected func(node string) bool) *CommitSet {
	selected, paths := s.graph.NewSet(nil), s.graph.GetPaths()
	for id, position := range s.positions {
		if isSelected(paths.Get(PathID(id)).Last.Node) {
			selected.raisePosition(PathID(id), position)
		}
	}
	return selected
}

// CountCommits returns the size of the set.
func (s *CommitSet) CountCommits() int64 {
	count := s.positionSum
	for epoch, last := range s.exceptions {
		count += last - s.getLastOnPaths(epoch)
	}
	return int64(count)
}

// IsEmpty reports whether the set has no commit.
func (s *CommitSet) IsEmpty() bool { return s.CountCommits() == 0 }

// CountMissing returns the number of commits of s that other lacks, without reading their epochs.
func (s *CommitSet) CountMissing(other Set) int64 {
	held, count := s.graph.convertSet(other), uint64(0)
	subtract := func(left, right uint64) uint64 { return left - min(left, right) }
	for id, position := range s.positions {
		count += subtract(position, held.getPosition(PathID(id)))
	}
	for epoch := range s.listExceptions(held) {
		count += subtract(s.GetLast(epoch), held.GetLast(epoch)) - subtract(s.getLastOnPaths(epoch), held.getLastOnPaths(epoch))
	}
	return int64(count)
}

// ScanMissing visits the commits of s that other lacks, once for each epoch. It passes most to visitOnPath, path by path
// and in order, and then the others to visitOther, ordered by epoch.
func (s *CommitSet) ScanMissing(other Set, visitOnPath func(PathRange), visitOther func(Range)) {
	held := s.graph.convertSet(other)
	irregular, splits := s.listExceptions(held), s.graph.GetPaths().splits
	for id, position := range s.positions {
		if low := held.getPosition(PathID(id)); low < position {
			s.graph.scanPath(PathID(id), low, position, func(missing PathRange) {
				if _, isException := irregular[missing.Epoch]; isException || splits[missing.Epoch] != nil {
					irregular[missing.Epoch] = 0
				} else {
					visitOnPath(missing)
				}
			})
		}
	}
	for _, epoch := range slices.Sorted(maps.Keys(irregular)) {
		if first, last := held.GetLast(epoch)+1, s.GetLast(epoch); first <= last {
			visitOther(Range{epoch, first, last})
		}
	}
}

// ListMissing returns the commits of s that other lacks, ordered by epoch.
func (s *CommitSet) ListMissing(other Set) (ranges []Range) {
	addRange := func(missing Range) { ranges = append(ranges, missing) }
	s.ScanMissing(other, func(missing PathRange) { addRange(missing.Range) }, addRange)
	SortRanges(ranges)
	return ranges
}

// ToCoverage returns the set without its graph. It reads all of the set's epochs, so it is for repairs and tests.
func (s *CommitSet) ToCoverage() Coverage {
	coverage := Coverage{}
	for _, held := range s.ListMissing(nil) {
		coverage[held.Epoch] = held.Last
	}
	return coverage
}

// complement covers every commit but those after the sequence number that it has for their epoch.
type complement map[Epoch]uint64

// Covers implements Coverer.
func (c complement) Covers(dot Dot) bool {
	last, isPartial := c[dot.Epoch]
	return !isPartial || dot.Sequence <= last
}

// IndexWithin returns a set that equals s on the commits of universe, and whose tests read no epoch. Its size is that of their difference.
func (s *CommitSet) IndexWithin(universe *CommitSet) Coverer {
	if s.positionSum == 0 {
		return maps.Clone(s.exceptions)
	}
	index := complement{}
	exclude := func(missing Range) { index[missing.Epoch] = missing.First - 1 }
	universe.ScanMissing(s, func(missing PathRange) { exclude(missing.Range) }, exclude)
	return index
}

// Append appends an encoding that only the same graph can read.
func (s *CommitSet) Append(buffer []byte) []byte {
	buffer = binary.AppendUvarint(buffer, uint64(len(s.positions)))
	for _, position := range s.positions {
		buffer = binary.AppendUvarint(buffer, position)
	}
	var exceptions []Dot
	for _, epoch := range slices.Sorted(maps.Keys(s.exceptions)) {
		exceptions = append(exceptions, Dot{epoch, s.exceptions[epoch]})
	}
	return AppendDots(buffer, exceptions)
}

// ReadSet reads a set written by CommitSet.Append.
func (g *Graph) ReadSet(reader *wire.Reader) *CommitSet {
	set := &CommitSet{graph: g, exceptions: Coverage{}}
	for id := range reader.ReadNumber(g.GetPaths().count) {
		set.raisePosition(PathID(id), reader.ReadUvarint())
	}
	for _, exception := range ReadDots(reader) {
		set.exceptions[exception.Epoch] = exception.Sequence
	}
	return set
}
