package causal

import (
	"iter"
	"maps"
	"slices"
	"sync"
)

// PathID is the index of a path in one store. Another store can divide the same commits into other paths.
type PathID uint32

// Path is a sequence of one node's commits, each the predecessor of the next. A commit has one path and one position there,
// counted from 1, and neither ever changes. A node has one path, and one more for each fork.
type Path struct {
	// First is the commit at position 1. It is not the first of its epoch if that grew after another had continued it, as the
	// original of a cloned disk does.
	First Dot
	// Continues is the predecessor of First, which is on another path, or zero.
	Continues Dot
	Length    uint64
	// Last is the record of the last epoch, whose last commit is at position Length.
	Last LocatedRecord
	// IsContinued means that a path of another node name continues the last commit.
	IsContinued bool
	// The log holds no commit through position ExpiredThrough, nor the one at LastExpired. Both are lower bounds.
	ExpiredThrough, LastExpired uint64
}

// getTipDigest returns the path's share of Paths.GetTipDigest.
func (p *Path) getTipDigest() Hash {
	if p.IsContinued {
		return Hash{}
	}
	return p.Last.Hash.Xor(p.Last.Hash.Abbreviate())
}

// LocatedRecord is the record of an epoch whose first commit is at position Offset+1 of Path.
type LocatedRecord struct {
	EpochRecord
	Path   PathID
	Offset uint64
}

// pathsPerPage balances the two slices that a change of one path copies.
const pathsPerPage = 64

// Paths is the paths of a causally closed commit set. It is immutable, and shares pages with the value that it was derived from.
type Paths struct {
	pages       []*[pathsPerPage]*Path
	count       int
	commitCount uint64
	tipDigest   Hash
	// splits has, in ascending order, the paths that start inside each epoch.
	splits map[Epoch][]PathID
	// getLastEpochs maps the last epoch of each path to that path.
	getLastEpochs func() map[Epoch]PathID
	// getEpochOrder lists the paths by their last epochs.
	getEpochOrder func() []PathID
}

// NewPaths returns the paths of list, which is indexed by PathID.
func NewPaths(list []*Path) *Paths {
	paths := &Paths{}
	for id, path := range list {
		paths.setPath(PathID(id), path)
	}
	return paths.finishChanges()
}

// Get returns a path, which the caller must not modify.
func (p *Paths) Get(id PathID) *Path { return p.pages[id/pathsPerPage][id%pathsPerPage] }

// Iterate yields the paths in the order of their IDs.
func (p *Paths) Iterate() iter.Seq2[PathID, *Path] {
	return func(yield func(PathID, *Path) bool) {
		for id := range PathID(p.count) {
			if !yield(id, p.Get(id)) {
				return
			}
		}
	}
}

// FindLastRecord returns the record of epoch if that is the last of a path, or else nil. The caller must not modify it.
func (p *Paths) FindLastRecord(epoch Epoch) *LocatedRecord {
	if id, isLast := p.getLastEpochs()[epoch]; isLast {
		return &p.Get(id).Last
	}
	return nil
}

// CountCommits returns the total length of the paths.
func (p *Paths) CountCommits() uint64 { return p.commitCount }

// GetTipDigest returns the XOR of the hashes of the version vector's commits, with zeros in the first HashPrefixBytes.
func (p *Paths) GetTipDigest() Hash { return p.tipDigest }

// IterateTips yields the paths that end with a commit of the version vector, ordered by its epoch.
func (p *Paths) IterateTips() iter.Seq[*Path] {
	return func(yield func(*Path) bool) {
		for _, id := range p.getEpochOrder() {
			if path := p.Get(id); !path.IsContinued && !yield(path) {
				return
			}
		}
	}
}

// CountPaths returns the number of paths.
func (p *Paths) CountPaths() int { return p.count }

// GetVector returns the version vector of the set.
func (p *Paths) GetVector() Vector {
	vector := make(Vector, 0, p.count)
	for path := range p.IterateTips() {
		vector = append(vector, path.Last.GetTip())
	}
	return vector
}

// startChanges returns a copy that accepts setPath until finishChanges.
func (p *Paths) startChanges() *Paths {
	changed := *p
	changed.pages = slices.Clone(p.pages)
	return &changed
}

// setPath replaces a path, or adds one if id is the number of paths.
func (p *Paths) setPath(id PathID, path *Path) {
	previous, page := &Path{}, [pathsPerPage]*Path{}
	if int(id/pathsPerPage) == len(p.pages) {
		p.pages = append(p.pages, nil)
	} else {
		page = *p.pages[id/pathsPerPage]
	}
	if int(id) < p.count {
		previous = p.Get(id)
	} else if p.count++; path.First.Sequence > 1 {
		splits := map[Epoch][]PathID{}
		maps.Copy(splits, p.splits)
		splits[path.First.Epoch] = append(slices.Clip(splits[path.First.Epoch]), id)
		p.splits = splits
	}
	page[id%pathsPerPage], p.pages[id/pathsPerPage] = path, &page
	p.commitCount += path.Length - previous.Length
	p.tipDigest = p.tipDigest.Xor(previous.getTipDigest()).Xor(path.getTipDigest())
	if path.Last.Epoch != previous.Last.Epoch {
		p.getLastEpochs = nil
	}
}

func (p *Paths) finishChanges() *Paths {
	if p.getLastEpochs == nil {
		p.getLastEpochs = sync.OnceValue(func() map[Epoch]PathID {
			lastEpochs := make(map[Epoch]PathID, p.count)
			for id, path := range p.Iterate() {
				lastEpochs[path.Last.Epoch] = id
			}
			return lastEpochs
		})
		p.getEpochOrder = sync.OnceValue(func() []PathID {
			order, lastEpochs := make([]PathID, 0, p.count), p.getLastEpochs()
			for _, epoch := range slices.Sorted(maps.Keys(lastEpochs)) {
				order = append(order, lastEpochs[epoch])
			}
			return order
		})
	}
	return p
}

// epochPart is the commits of one epoch on one path: count of them, after the sequence number skipped and the position offset.
type epochPart struct {
	path                   PathID
	offset, skipped, count uint64
}

// appendParts appends the parts of an epoch in ascending order. splits has the paths that start inside the epoch.
func appendParts(parts []epochPart, record *LocatedRecord, splits []PathID, getPath func(PathID) *Path) []epochPart {
	part := epochPart{path: record.Path, offset: record.Offset}
	for _, id := range splits {
		skipped := min(getPath(id).First.Sequence-1, record.Last)
		part.count = skipped - part.skipped
		parts, part = append(parts, part), epochPart{path: id, skipped: skipped}
	}
	part.count = record.Last - part.skipped
	return append(parts, part)
}

// locateCommit returns the path and position of a commit of record. The last two parameters are those of appendParts.
func locateCommit(record *LocatedRecord, sequence uint64, splits []PathID, getPath func(PathID) *Path) (id PathID, position uint64) {
	for _, part := range appendParts(make([]epochPart, 0, 2), record, splits, getPath) {
		if sequence > part.skipped {
			id, position = part.path, part.offset+sequence-part.skipped
		}
	}
	return id, position
}
