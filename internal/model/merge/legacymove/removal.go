package legacymove

import (
	"bytes"
	"slices"

	"meshdb/internal/model/commit"
)

// A deletion or a replacement wins over a concurrent move, although it names only the old key: it suppresses the arrival.
//
// A deletion also hides every concurrent insert of its key, which can be the deleted row again. A move is known to bring
// another row, so its arrival has a mark of firstGenerationSubject, and the deletion of an earlier generation does not hide it.

// maxSearchedGenerations limits the generations of a key whose names are computed to find a row among them.
const maxSearchedGenerations = 16

// GetFirstGeneration returns the lowest generation whose deletion hides the row of the highest.
func (p Presence) GetFirstGeneration() uint32 {
	marked := p.getMarkedFirstGeneration()
	first := marked
	for _, version := range p {
		if !version.isEffectiveDeletion() || version.Generation < marked {
			continue
		} else if version.Generation == marked || !p.isDeletionOfOtherMovedRow(&version) {
			return marked
		}
		first = max(first, version.Generation+1)
	}
	return first
}

// isDeletionOfOtherMovedRow reports whether deletion removed a row that held the key while the latest row was away from it, and that a
// concurrent move took away again.
func (p Presence) isDeletionOfOtherMovedRow(deletion *Version) bool {
	removals, arrivals := deletion.listMarked(removalSubject), p.ListArrivals()
	return deletion.Generation < p[0].Generation && len(removals) == 1 && len(arrivals) > 0 && !slices.ContainsFunc(arrivals, func(arrival Version) bool {
		firstSource := arrival.getFirstSource()
		return arrival.IsDeletion || firstSource == 0 || firstSource == removals[0] || !deletion.removesMovedRow(&arrival)
	})
}

// getMarkedFirstGeneration returns the lowest generation under which the latest row with the key can have held it.
func (p Presence) getMarkedFirstGeneration() (first uint32) {
	for index, arrival := range p.ListArrivals() {
		marked := arrival.listMarked(firstGenerationSubject)
		if len(marked) == 0 || arrival.IsDeletion {
			return 0
		} else if generation := min(marked[0], arrival.Generation); index == 0 || generation < first {
			first = generation
		}
	}
	return first
}

func (p Presence) isDeleted() bool {
	first := p.GetFirstGeneration()
	return slices.ContainsFunc(p, func(version Version) bool { return version.isEffectiveDeletion() && version.Generation >= first })
}

// countRemovedRows returns the lowest generation that v neither deletes nor replaces.
func (v *Version) countRemovedRows() uint32 {
	if v.isEffectiveDeletion() {
		return v.Generation + 1
	}
	return v.Generation
}

// isReturnedRow reports whether v is the presence of a row that a revert brought back from another key or generation. That generation
// is the row's own, and was not removed.
func (v *Version) isReturnedRow() bool {
	return v.Kind == commit.KindRevert && !v.IsDeletion && v.getFirstSource() != 0
}

// removesMovedRow reports whether v deleted or replaced the row that move, a concurrent version, gave another key.
func (v *Version) removesMovedRow(move *Version) bool {
	generation, destination := move.GetMovedGeneration()
	// A pending version stands for a removal only if a revert or resolution wrote that again.
	isLaterRow := v.Generation > generation && (v.Priority != commit.Pending || !v.Origin.IsZero() && v.Kind != commit.KindWrite)
	if destination == nil || !isLaterRow && (v.Generation != generation || !v.isEffectiveDeletion()) {
		return false
	}
	if move.isEffectiveDeletion() && v.isReturnedRow() && v.HasReturnedFrom(generation) {
		return false // v is of the moved row itself, which move hides under this key
	}
	// Its record is the one before the move, or follows that one with the move of a later row.
	moveHeader, _ := move.Record.decode()
	header, _ := v.Record.decode()
	return v.Record.isPreviousOf(moveHeader) && !bytes.Equal(v.Record, move.Record) ||
		uint32(header) > generation && header>>checksumShift == moveHeader>>checksumShift
}

// listUnrecordedRemovals returns the generations of the rows that v deleted or replaced, and that the author of move, a concurrent
// version, can have given another key or generation before the move that it records.
func (v *Version) listUnrecordedRemovals(move *Version) (generations []uint32) {
	moveHeader, destination := move.Record.decode()
	if destination == nil || v.Priority == commit.Pending || v.isReturnedRow() {
		return nil
	}
	end := v.countRemovedRows()
	if end > uint32(moveHeader) && (moveHeader>>checksumShift == 0 || v.Record.isPreviousOf(moveHeader)) {
		return nil // see removesMovedRow
	}
	end = min(end, uint32(moveHeader))
	start := end - min(end, maxSearchedGenerations)
	if header, ownDestination := v.Record.decode(); ownDestination != nil {
		start = max(start, uint32(header)+1)
	}
	for generation := start; generation < end; generation++ {
		generations = append(generations, generation)
	}
	return generations
}

// ListRemovedGenerations returns the generations of the rows that removal deleted or replaced while a version of p moved them.
func (p Presence) ListRemovedGenerations(removal *Version) (generations []uint32) {
	for _, move := range p {
		if generation, _ := move.GetMovedGeneration(); removal.removesMovedRow(&move) {
			generations = append(generations, generation)
		}
		generations = append(generations, removal.listUnrecordedRemovals(&move)...)
	}
	return generations
}

// IsSuppressing reports whether ListRemovedGenerations returns any.
func (p Presence) IsSuppressing(removal *Version) bool {
	return len(p.ListRemovedGenerations(removal)) > 0
}

// HasRemovedMovedRow is IsSuppressing for a version that can be superseded, and so can have any record. isCurrent is true if p has it.
func (p Presence) HasRemovedMovedRow(removal *Version, isCurrent bool) bool {
	return removal.Priority != commit.Pending && slices.ContainsFunc(p, func(move Version) bool {
		generation, destination := move.GetMovedGeneration()
		return destination != nil && removal.countRemovedRows() == generation+1 || isCurrent && len(removal.listUnrecordedRemovals(&move)) > 0
	})
}

// IsLastingRemoval reports whether removal stays when a change that does not decide its conflict deletes a row of the key. None does
// if the other versions would not have the row's state.
func (p Presence) IsLastingRemoval(removal *Version) bool {
	return p.outlastsWrites(*removal) && len(p.omitLastingRemovals()) < len(p)
}

func (p Presence) outlastsWrites(removal Version) bool {
	return removal.Priority != commit.Pending && slices.ContainsFunc(p, func(move Version) bool {
		return removal.IsDeletion && removal.removesMovedRow(&move) || len(removal.listUnrecordedRemovals(&move)) > 0
	})
}

func (p Presence) omitLastingRemovals() Presence {
	rest := slices.DeleteFunc(slices.Clone(p), p.outlastsWrites)
	if !p.HasCompetingMoves() || len(rest.ListArrivals()) == 0 || rest.isDeleted() != p.isDeleted() {
		return p
	}
	return rest
}
