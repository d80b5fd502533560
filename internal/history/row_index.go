package history

import (
	"cmp"
	"context"
	"maps"
	"slices"

	"meshdb/internal/model/causal"
	"meshdb/internal/model/commit"
	"meshdb/internal/model/merge"
	"meshdb/internal/model/schema"
	"meshdb/internal/storage/derive"
	"meshdb/internal/storage/store"
)

// A page of a row's history ends at either limit.
const (
	maxPageCommitCount = 2048
	maxPageValueBytes  = 4 << 20
)

// rowIndex lists the commits of one row, newest first, so that its history can be read in pages. It takes about 35 bytes
// for each commit, and holds no superseded value.
type rowIndex struct {
	view  *store.View
	table *schema.Table
	key   []byte
	rows  *store.RowReader
	row   *merge.Record // at key
	// namedRow is the row that the request's key names. If that key is the birth key, the history is that of all rows of the record.
	namedRow      *merge.Row
	isWholeRecord bool
	parts         []historyPart
	// entries is ordered by descending clock and dot.
	entries []indexEntry
}

// historyPart is one argument of store.RowReader.ScanHistory. The last one is the inline part.
type historyPart struct {
	archiveSuffix [derive.ArchiveSuffixBytes]byte
	valueBytes    int
}

// indexEntry says that a part has a record or a version of the commit dot.
type indexEntry struct {
	dot       causal.Dot
	clock     causal.Clock
	partIndex int
}

// readRowIndex is readNamedRow with a complete index.
func readRowIndex(ctx context.Context, view *store.View, selector RowSelector, read func(*rowIndex) error) error {
	return readNamedRow(view, selector, func(index *rowIndex) error {
		err := index.rows.ScanHistory(index.key, index.row, func(archiveKey []byte, records []merge.Supersession) error {
			index.addPart(archiveKey, records)
			return ctx.Err()
		})
		if err != nil {
			return err
		}
		index.sortEntries()
		return read(index)
	})
}

// selectEffects returns the parts of effect that belong to the history, newest row first.
func (r *rowIndex) selectEffects(effect *merge.Effect) []*merge.Effect {
	if len(effect.Written.Versions) == 0 { // they are not retained
		return []*merge.Effect{effect}
	}
	if generation := r.namedRow.GetGeneration(); !r.isWholeRecord {
		effect.Written, effect.Superseded = *selectOwnVersions(&effect.Written, generation).AsRecord(), *selectOwnVersions(&effect.Superseded, generation).AsRecord()
		if effect.Kind != commit.KindResolution && effect.Written.HasDeletion() && effect.Superseded.HasDeletion() {
			return nil // the commit has only changed the range of the deletion
		}
	}
	parts := splitEffect(r.row, effect)
	slices.Reverse(parts)
	return parts
}

func (r *rowIndex) addPart(archiveKey []byte, records []merge.Supersession) {
	var part historyPart
	addStamp := func(stamp merge.Stamp) {
		if added := (indexEntry{stamp.Dot, stamp.Clock, len(r.parts)}); len(r.entries) == 0 || r.entries[len(r.entries)-1] != added {
			r.entries = append(r.entries, added)
		}
	}
	mayBelong := func(version merge.Version) bool { // a version without a value lacks its generation too
		return r.isWholeRecord || version.Value == nil || version.Generation == r.namedRow.GetGeneration()
	}
	addVersions := func(versions []merge.Version) {
		for index := range versions {
			if version := &versions[index]; version.Value != nil && mayBelong(*version) {
				addStamp(version.Stamp)
				part.valueBytes += len(version.Value)
			}
		}
	}
	for _, record := range records {
		if addVersions(record.Versions); r.isWholeRecord || slices.ContainsFunc(record.Versions, mayBelong) {
			addStamp(record.By)
		}
	}
	if archiveKey == nil {
		addVersions(r.row.Versions)
	} else {
		copy(part.archiveSuffix[:], archiveKey[len(r.key):])
	}
	r.parts = append(r.parts, part)
}

func (r *rowIndex) sortEntries() {
	// A deletion marker has no clock, but another entry of its commit can have it.
	clocks := map[causal.Dot]causal.Clock{}
	for _, entry := range r.entries {
		if entry.clock <= merge.MaxMarkerChecksum {
			clocks[entry.dot] = 0
		}
	}
	for _, entry := range r.entries {
		if clock, isMissing := clocks[entry.dot]; isMissing {
			clocks[entry.dot] = max(clock, entry.clock)
		}
	}
	for index := range r.entries {
		r.entries[index].clock = max(r.entries[index].clock, clocks[r.entries[index].dot])
	}
	slices.SortFunc(r.entries, func(left, right indexEntry) int {
		return cmp.Or(cmp.Compare(right.clock, left.clock), right.dot.Compare(left.dot))
	})
}

// scanPages calls visit for each page, with its commits and the parts that hold their effects.
func (r *rowIndex) scanPages(ctx context.Context, visit func(commits []Commit, partIndexes map[int]bool) error) error {
	for entries := r.entries; len(entries) > 0; {
		var dots []causal.Dot
		partIndexes, valueBytes := map[int]bool{}, 0
		for ; len(entries) > 0; entries = entries[1:] {
			if len(dots) == 0 || dots[len(dots)-1] != entries[0].dot {
				if len(dots) == maxPageCommitCount || valueBytes >= maxPageValueBytes {
					break
				}
				dots = append(dots, entries[0].dot)
			}
			if partIndex := entries[0].partIndex; !partIndexes[partIndex] {
				// The first commit's parts are not counted: one of format 1 can hold any number of commits.
				if partIndexes[partIndex] = true; len(dots) > 1 {
					valueBytes += r.parts[partIndex].valueBytes
				}
			}
		}
		described, err := DescribeCommits(ctx, r.view, dots)
		if err = cmp.Or(err, ctx.Err()); err != nil {
			return err
		}
		commits := make([]Commit, len(dots))
		for index, dot := range dots {
			commits[index] = described[dot]
		}
		if err := visit(commits, partIndexes); err != nil {
			return err
		}
	}
	return nil
}

// loadEffects returns the effects of the page that has partIndexes, and incomplete ones of other commits.
func (r *rowIndex) loadEffects(partIndexes map[int]bool) (map[causal.Dot]*merge.Effect, error) {
	records, err := r.appendRecords(nil, partIndexes)
	if err != nil {
		return nil, err
	}
	// The value that a record lacks is in a part with an entry for the version's commit.
	writers, otherParts := map[causal.Dot]bool{}, map[int]bool{}
	for _, record := range records {
		for index := range record.Versions {
			if version := &record.Versions[index]; version.Value == nil {
				writers[version.Dot] = true
			}
		}
	}
	for index := 0; index < len(r.entries) && len(writers) > 0; index++ {
		if entry := r.entries[index]; writers[entry.dot] && !partIndexes[entry.partIndex] {
			otherParts[entry.partIndex] = true
		}
	}
	if records, err = r.appendRecords(records, otherParts); err != nil {
		return nil, err
	}
	timeline, effects := merge.NewTimeline(r.row, records), map[causal.Dot]*merge.Effect{}
	for _, effect := range timeline.ListEffects() {
		effects[effect.Dot] = effect
	}
	return effects, nil
}

func (r *rowIndex) appendRecords(records []merge.Supersession, partIndexes map[int]bool) (_ []merge.Supersession, err error) {
	for _, partIndex := range slices.Sorted(maps.Keys(partIndexes)) {
		var archiveKey []byte
		if partIndex < len(r.parts)-1 {
			archiveKey = slices.Concat(r.key, r.parts[partIndex].archiveSuffix[:])
		}
		if records, err = r.rows.AppendHistoryPart(records, r.row, archiveKey); err != nil {
			return nil, err
		}
	}
	return records, nil
}

// vectorScanner yields the version vectors of a row's commits, newest first.
type vectorScanner struct {
	index *rowIndex
	// pending holds, by node, the index of the first entry of each commit that has not been yielded.
	pending    map[string][]int32
	hasYielded bool
}

// newVectorScanner returns a scanner at the newest commit.
func (r *rowIndex) newVectorScanner() *vectorScanner {
	scanner := &vectorScanner{index: r, pending: map[string][]int32{}}
	for index, entry := range r.entries {
		if index == 0 || r.entries[index-1].dot != entry.dot {
			node := r.view.GetNodeName(entry.dot)
			scanner.pending[node] = append(scanner.pending[node], int32(index))
		}
	}
	return scanner
}

// maxRepeatedVectorLength keeps the history of a row that many nodes wrote linear in its versions.
const maxRepeatedVectorLength = 16

// takeVector returns the vector of the next commit, which node wrote. After the first call, it returns nil in place of a long one.
func (s *vectorScanner) takeVector(node string) (vector map[string]causal.Dot) {
	if !s.hasYielded || len(s.pending) <= maxRepeatedVectorLength {
		vector, s.hasYielded = map[string]causal.Dot{}, true
		for name, pending := range s.pending {
			vector[name] = s.index.entries[pending[0]].dot
		}
	}
	if s.pending[node] = s.pending[node][1:]; len(s.pending[node]) == 0 {
		delete(s.pending, node)
	}
	return vector
}
