package causal

import (
	"cmp"
	"errors"
	"fmt"
	"iter"
	"maps"
	"slices"
	"sort"
)

// ErrInvalidAncestry reports epochs that do not extend a graph.
var ErrInvalidAncestry = errors.New("invalid ancestry of epochs")

// maxBlockBytes keeps the search for a position in a PathBlock to a few microseconds.
const maxBlockBytes = 1 << 10

// Extension is what new and changed epochs add to a graph. It is immutable.
type Extension struct {
	// Records is ordered by epoch. It omits the epochs of runs; see IterateRunRecords.
	Records []LocatedRecord
	// Blocks has the new blocks of each path, in order.
	Blocks map[PathID][]PathBlock
	// Changed has the new and the changed paths.
	Changed map[PathID]*Path
	// HashChange is the XOR of the abbreviated hashes of the epochs, before and after.
	HashChange Hash

	base       *Paths
	findStored func(Epoch) *LocatedRecord
	pathCount  int
	splits     map[Epoch][]PathID // replaces the entries of base.splits
	runs       []locatedRun
	runEpochs  []runEpoch // ordered by epoch
}

type locatedRun struct {
	Run
	path   PathID
	offset uint64
}

// runEpoch finds an epoch in Extension.runs.
type runEpoch struct {
	epoch Epoch
	// offset counts the run's commits before the epoch.
	offset uint64
	run    uint32
	// previousByteOffset is where the previous epoch starts in the run's list, if offset is not zero.
	previousByteOffset uint32
	// index counts the run's epochs before this one.
	index uint32
}

// Extend locates records, which are new or changed and in any order, and runs, whose epochs are new. It takes over records.
// findStored returns the record of an epoch of p, or nil.
func (p *Paths) Extend(findStored func(Epoch) *LocatedRecord, records []LocatedRecord, runs []Run) (*Extension, error) {
	slices.SortFunc(records, func(left, right LocatedRecord) int { return cmp.Compare(left.Epoch, right.Epoch) })
	e := &Extension{Records: records, Changed: map[PathID]*Path{}, base: p, findStored: findStored, pathCount: p.count}
	if err := e.indexRuns(runs); err != nil {
		return nil, err
	}
	// An item is the index of a record, or the number of records plus the index of a run.
	isLocated := make([]bool, len(records)+len(runs))
	e.updateKnownEpochs(isLocated)
	for first := range isLocated {
		for pending := []int{first}; len(pending) > 0 && !isLocated[first]; {
			item := pending[len(pending)-1]
			if parent, isAdded := e.findItem(e.getContinued(item).Epoch); isAdded && !isLocated[parent] {
				if pending = append(pending, parent); len(pending) > len(isLocated) {
					return nil, fmt.Errorf("%w: commit %s is its own predecessor", ErrInvalidAncestry, e.getContinued(item))
				}
				continue
			}
			if err := e.locateItem(item); err != nil {
				return nil, err
			}
			isLocated[item], pending = true, pending[:len(pending)-1]
		}
	}
	return e, nil
}

func (e *Extension) indexRuns(runs []Run) error {
	const minEpochBytes = 9 + HashPrefixBytes
	byteCount := 0
	for _, run := range runs {
		byteCount += len(run.Epochs)
	}
	e.runEpochs = make([]runEpoch, 0, byteCount/minEpochBytes)
	for index, run := range runs {
		e.runs = append(e.runs, locatedRun{Run: run})
		next := runEpoch{run: uint32(index)}
		for remaining := run.Epochs; len(remaining) > 0; {
			last, hash, rest := remaining.cutFirst()
			next.epoch, e.HashChange = last.Epoch, e.HashChange.Xor(hash)
			e.runEpochs = append(e.runEpochs, next)
			next.index++
			next.offset, next.previousByteOffset, remaining = next.offset+last.Sequence, uint32(len(run.Epochs)-len(remaining)), rest
		}
	}
	slices.SortFunc(e.runEpochs, func(left, right runEpoch) int { return cmp.Compare(left.epoch, right.epoch) })
	for index, entry := range e.runEpochs {
		if _, hasRecord := e.findRecordIndex(entry.epoch); hasRecord || index > 0 && e.runEpochs[index-1].epoch == entry.epoch {
			return fmt.Errorf("%w: epoch %016x is repeated", ErrInvalidAncestry, uint64(entry.epoch))
		}
	}
	return nil
}

func (e *Extension) findRecordIndex(epoch Epoch) (int, bool) {
	return sort.Find(len(e.Records), func(index int) int { return cmp.Compare(epoch, e.Records[index].Epoch) })
}

func (e *Extension) findRunEpoch(epoch Epoch) (int, bool) {
	return sort.Find(len(e.runEpochs), func(index int) int { return cmp.Compare(epoch, e.runEpochs[index].epoch) })
}

func (e *Extension) findItem(epoch Epoch) (item int, isFound bool) {
	if index, isFound := e.findRunEpoch(epoch); isFound {
		return len(e.Records) + int(e.runEpochs[index].run), true
	}
	return e.findRecordIndex(epoch)
}

func (e *Extension) getContinued(item int) Dot {
	if item < len(e.Records) {
		return e.Records[item].Continues
	}
	return e.runs[item-len(e.Records)].Continues
}

// FindRecord returns the record of an epoch that the extension adds or changes, or nil.
func (e *Extension) FindRecord(epoch Epoch) *LocatedRecord {
	if index, isFound := e.findRecordIndex(epoch); isFound {
		return &e.Records[index]
	} else if index, isFound := e.findRunEpoch(epoch); isFound {
		return new(e.decodeRunEpoch(e.runEpochs[index]))
	}
	return nil
}

func (e *Extension) decodeRunEpoch(entry runEpoch) LocatedRecord {
	run := e.runs[entry.run]
	run.Epochs = run.Epochs[entry.previousByteOffset:]
	if entry.index > 0 && len(run.HashSuffixes) > 0 {
		run.HashSuffixes = run.HashSuffixes[(entry.index-1)*HashSuffixBytes:]
	}
	record, rest := run.CutFirst()
	if entry.offset > 0 {
		record, _ = rest.CutFirst()
	}
	return LocatedRecord{record, run.path, run.offset + entry.offset}
}

// HasRuns reports whether the extension has epochs that Records omits.
func (e *Extension) HasRuns() bool { return len(e.runs) > 0 }

// IterateRunRecords yields the records of the epochs in runs, ordered by epoch.
func (e *Extension) IterateRunRecords() iter.Seq[LocatedRecord] {
	return func(yield func(LocatedRecord) bool) {
		for _, entry := range e.runEpochs {
			if !yield(e.decodeRunEpoch(entry)) {
				return
			}
		}
	}
}

func (e *Extension) getPath(id PathID) *Path {
	if path := e.Changed[id]; path != nil {
		return path
	}
	return e.base.Get(id)
}

func (e *Extension) editPath(id PathID) *Path {
	if e.Changed[id] == nil {
		e.Changed[id] = new(*e.base.Get(id))
	}
	return e.Changed[id]
}

func (e *Extension) addPath(first, continues Dot) PathID {
	id := PathID(e.pathCount)
	e.Changed[id], e.pathCount = &Path{First: first, Continues: continues}, e.pathCount+1
	return id
}

func (e *Extension) getSplits(epoch Epoch) []PathID {
	if splits := e.splits[epoch]; splits != nil {
		return splits
	}
	return e.base.splits[epoch]
}

// updateKnownEpochs locates the records of the epochs that the base has, and sets their elements of isLocated.
func (e *Extension) updateKnownEpochs(isLocated []bool) {
	var known []*LocatedRecord
	for index := range e.Records {
		record := &e.Records[index]
		e.HashChange = e.HashChange.Xor(record.Hash.Abbreviate())
		stored := e.findStored(record.Epoch)
		if stored == nil {
			continue
		}
		record.Path, record.Offset, isLocated[index] = stored.Path, stored.Offset, true
		known, e.HashChange = append(known, record), e.HashChange.Xor(stored.Hash.Abbreviate())
		id, _ := locateCommit(stored, stored.Last, e.base.splits[record.Epoch], e.base.Get)
		if e.base.Get(id).Last.Epoch != record.Epoch {
			if record.Last == stored.Last {
				continue
			} else if e.splits == nil {
				e.splits = map[Epoch][]PathID{}
			}
			id = e.addPath(Dot{record.Epoch, stored.Last + 1}, stored.GetTip())
			e.splits[record.Epoch] = append(slices.Clip(e.base.splits[record.Epoch]), id)
		}
		path := e.editPath(id)
		path.Last, path.Length, path.IsContinued = *record, path.Length+record.Last-stored.Last, path.IsContinued && record.Last == stored.Last
	}
	slices.SortFunc(known, func(left, right *LocatedRecord) int {
		return cmp.Or(cmp.Compare(left.Path, right.Path), cmp.Compare(left.Offset, right.Offset))
	})
	for _, record := range known {
		for _, part := range appendParts(make([]epochPart, 0, 2), record, e.getSplits(record.Epoch), e.getPath) {
			expiredCount := min(max(record.GetLastExpired(), part.skipped)-part.skipped, part.count)
			path := *e.getPath(part.path)
			if path.setExpired(part.offset, part.count, expiredCount); path != *e.getPath(part.path) {
				*e.editPath(part.path) = path
			}
		}
	}
}

// setExpired records that, of the count commits after position offset, exactly the first expiredCount have expired.
func (p *Path) setExpired(offset, count, expiredCount uint64) {
	end := offset + expiredCount
	if offset <= p.ExpiredThrough && (expiredCount < count || end > p.ExpiredThrough) {
		p.ExpiredThrough = end
	}
	if end < p.LastExpired && p.LastExpired <= offset+count { // a repair has put commits back
		p.LastExpired = p.ExpiredThrough
	}
	if expiredCount > 0 {
		p.LastExpired = max(p.LastExpired, end)
	}
}

// choosePath returns the path at whose end a new epoch goes.
func (e *Extension) choosePath(added EpochRecord) (PathID, error) {
	if continues := added.Continues; !continues.IsZero() {
		parent := e.FindRecord(continues.Epoch)
		if parent == nil {
			parent = e.findStored(continues.Epoch)
		}
		if parent == nil || continues.Sequence == 0 || continues.Sequence > parent.Last {
			return 0, &MissingPredecessorError{Dot{added.Epoch, 1}, continues}
		}
		id, position := locateCommit(parent, continues.Sequence, e.getSplits(continues.Epoch), e.getPath)
		if position == e.getPath(id).Length {
			path := e.editPath(id)
			if path.IsContinued = parent.Node != added.Node; !path.IsContinued {
				e.appendToBlocks(id, continues, parent.Hash)
				return id, nil
			}
		}
	}
	return e.addPath(Dot{added.Epoch, 1}, added.Continues), nil
}

// MissingPredecessorError is ErrInvalidAncestry for an epoch that continues an unknown commit.
type MissingPredecessorError struct{ Commit, Predecessor Dot }

func (e *MissingPredecessorError) Error() string {
	return fmt.Sprintf("%v: commit %s continues the unknown commit %s", ErrInvalidAncestry, e.Commit, e.Predecessor)
}

// Unwrap returns ErrInvalidAncestry.
func (*MissingPredecessorError) Unwrap() error { return ErrInvalidAncestry }

// appendToBlocks lists the epoch that a path ends with, because another is about to follow.
func (e *Extension) appendToBlocks(id PathID, last Dot, hash Hash) {
	blocks := e.Blocks[id]
	if len(blocks) == 0 || len(blocks[len(blocks)-1].Epochs) >= maxBlockBytes-32 {
		if blocks = append(blocks, PathBlock{}); e.Blocks == nil {
			e.Blocks = map[PathID][]PathBlock{}
		}
		e.Blocks[id] = blocks
	}
	block := &blocks[len(blocks)-1]
	block.End, block.Epochs = e.Changed[id].Length, block.Epochs.Append(last, hash)
}

// locateItem appends a new epoch or a run to a path.
func (e *Extension) locateItem(item int) (err error) {
	if item < len(e.Records) {
		record := &e.Records[item]
		if record.Path, err = e.choosePath(record.EpochRecord); err == nil {
			record.Offset = e.appendEpoch(record.Path, record.EpochRecord)
		}
		return err
	}
	run := &e.runs[item-len(e.Records)]
	record, rest := run.CutFirst()
	if run.path, err = e.choosePath(record); err != nil {
		return err
	}
	for run.offset = e.appendEpoch(run.path, record); len(rest.Epochs) > 0; e.appendEpoch(run.path, record) {
		e.appendToBlocks(run.path, record.GetTip(), record.Hash)
		record, rest = rest.CutFirst()
	}
	return nil
}

func (e *Extension) appendEpoch(id PathID, record EpochRecord) (offset uint64) {
	path := e.Changed[id]
	path.Last, path.Length = LocatedRecord{record, id, path.Length}, path.Length+record.Last
	path.setExpired(path.Last.Offset, record.Last, record.GetLastExpired())
	return path.Last.Offset
}

// ApplyTo returns current with the extension. current is the extension's base or a later value. The result is nil if both have
// changed the same path, or both have added one.
func (e *Extension) ApplyTo(current *Paths) *Paths {
	if len(e.Changed) == 0 {
		return current
	}
	result := current.startChanges()
	for _, id := range slices.Sorted(maps.Keys(e.Changed)) {
		if isNew := int(id) >= e.base.count; isNew && current.count != e.base.count || !isNew && current.Get(id) != e.base.Get(id) {
			return nil
		}
		result.setPath(id, e.Changed[id])
	}
	return result.finishChanges()
}
