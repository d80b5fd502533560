package causal

import (
	"cmp"
	"errors"
	"fmt"
	"hash/maphash"
)

// VerifyPaths checks that the paths and their blocks list exactly the commits of the records, each after its predecessor. It reads
// every epoch in bounded memory, so the source must not change. It calls visit for each record.
func (g *Graph) VerifyPaths(visit func(EpochRecord)) error {
	// The two sides are compared by the sum of the hashes of their parts.
	type describedPart struct {
		commits     Range
		path        PathID
		end         uint64
		predecessor Dot
		node        string
	}
	paths, seed, checkReads := g.GetPaths(), maphash.MakeSeed(), g.WatchReads()
	var difference uint64
	var mismatch error
	err := g.source.ScanRecords(func(record LocatedRecord) {
		visit(record.EpochRecord)
		predecessor := record.Continues
		for _, part := range appendParts(make([]epochPart, 0, 2), &record, paths.splits[record.Epoch], paths.Get) {
			commits := Range{record.Epoch, part.skipped + 1, part.skipped + part.count}
			difference += maphash.Comparable(seed, describedPart{commits, part.path, part.offset + part.count, predecessor, record.Node})
			if predecessor = (Dot{record.Epoch, commits.Last}); int(part.path) >= paths.count || !paths.Get(part.path).agreesWith(record, part) {
				mismatch = fmt.Errorf("path %d disagrees with the record of epoch %016x", part.path, uint64(record.Epoch))
			}
		}
	})
	for id, path := range paths.Iterate() {
		predecessor := path.Continues
		g.scanPath(id, 0, path.Length, func(listed PathRange) {
			difference -= maphash.Comparable(seed, describedPart{listed.Range, id, listed.End, predecessor, path.Last.Node})
			predecessor = Dot{listed.Epoch, listed.Last}
		})
	}
	if mismatch == nil && difference != 0 {
		mismatch = errors.New("the paths list other commits than the epoch records")
	}
	return cmp.Or(err, checkReads(), mismatch)
}

// agreesWith reports whether the path's copy of its last record, and its expired prefix, are true of one part of record.
func (p *Path) agreesWith(record LocatedRecord, part epochPart) bool {
	return (p.Last.Epoch != record.Epoch || p.Last == record) &&
		(p.ExpiredThrough <= part.offset || part.skipped+min(p.ExpiredThrough-part.offset, part.count) <= record.GetLastExpired())
}
