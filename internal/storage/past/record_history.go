package past

import (
	"bytes"
	"slices"

	"meshdb/internal/model/causal"
	"meshdb/internal/model/commit"
	"meshdb/internal/model/merge"
	"meshdb/internal/storage/arrivallog"
	"meshdb/internal/storage/derive"
	"meshdb/internal/storage/kv"
)

// maxSearchedSpanCount is the number of superseded versions above which a record indexes them.
const maxSearchedSpanCount = 32

// span is a version, and the states from one ordinal until before another.
type span struct {
	merge.Version
	from, until uint64
}

// recordHistory is one record in every state of a window. It owns its memory, which loading reuses.
type recordHistory struct {
	present merge.Record
	// writtenAt is parallel to present.Versions.
	writtenAt  []uint64
	superseded []span
	// spanIndexes is empty until superseded is long.
	spanIndexes map[commit.Reference]int
	notes       arrivallog.RowNotes

	key, stored, inlineHistory []byte
	rewound                    merge.Record
}

// loadRecord sets history to that of the record at key, whose stored value can be empty.
func (r *tableReader) loadRecord(history *recordHistory, key, stored []byte, mayHaveNotes bool) error {
	history.key, history.stored = append(history.key[:0], key...), append(history.stored[:0], stored...)
	history.writtenAt, history.superseded, history.spanIndexes, history.notes = history.writtenAt[:0], history.superseded[:0], nil, arrivallog.RowNotes{}
	if mayHaveNotes {
		if err := r.readNotes(&history.notes, history.key); err != nil {
			return err
		}
	}
	if err := derive.DecodeRow(&history.present, &r.state, r.tableID, history.key, history.stored, r.needsValue); err != nil {
		return err
	}
	previous, ordinal := causal.Dot{}, r.first
	for index := range history.present.Versions {
		if dot := history.present.Versions[index].Dot; dot != previous {
			previous, ordinal = dot, r.getOrdinal(dot)
		}
		history.writtenAt = append(history.writtenAt, ordinal)
	}
	if history.inlineHistory = history.present.History.Append(history.inlineHistory[:0]); len(history.inlineHistory) == 0 && !history.present.History.HasArchive {
		return nil
	}
	return r.loadSuperseded(history)
}

// loadSuperseded sets history.superseded. A version ends with the first write that names it. Only one record has its value, and none
// does if the version was already gone before the window.
func (r *tableReader) loadSuperseded(history *recordHistory) error {
	hasEarlierRecord := false
	err := r.visitHistory(history, func(supersededAt uint64, versions []merge.Version, isArchived bool) {
		hasEarlierRecord = hasEarlierRecord || supersededAt == r.first
		for index := 0; index < len(versions) && supersededAt > r.first; index++ {
			if version := &versions[index]; !version.IsLastValue() {
				if writtenAt := r.getOrdinal(version.Dot); writtenAt <= r.last {
					if isArchived {
						version.Value = bytes.Clone(version.Value)
					}
					history.addSpan(version, writtenAt, supersededAt)
				}
			}
		}
	})
	for _, reference := range history.notes.Superseded {
		history.removeSpan(reference)
	}
	if err != nil || !hasEarlierRecord || len(history.superseded) == 0 {
		return err
	}
	return r.visitHistory(history, func(supersededAt uint64, versions []merge.Version, _ bool) {
		for index := 0; index < len(versions) && supersededAt == r.first; index++ {
			if !versions[index].IsLastValue() {
				history.removeSpan(versions[index].GetReference())
			}
		}
	})
}

// visitHistory visits each record of a history. The values of an archived one are valid during the call.
func (r *tableReader) visitHistory(history *recordHistory, visit func(supersededAt uint64, versions []merge.Version, isArchived bool)) error {
	visitPart := func(encoded []byte, isArchived bool) error {
		return kv.MarkCorrupt(merge.VisitHistory(encoded, &r.versions, func(by causal.Dot, versions []merge.Version) { visit(r.getOrdinal(by), versions, isArchived) }))
	}
	if history.present.History.HasArchive {
		if err := scanRowEntries(&r.archives, history.key, func(_, encoded []byte) error { return visitPart(encoded, true) }); err != nil {
			return err
		}
	}
	return visitPart(history.inlineHistory, false)
}

func (h *recordHistory) findSpan(reference commit.Reference) *span {
	if h.spanIndexes == nil {
		for index := range h.superseded {
			if found := &h.superseded[index]; found.Column == reference.Column && found.GetID() == reference.ID {
				return found
			}
		}
	} else if index, isFound := h.spanIndexes[reference]; isFound {
		return &h.superseded[index]
	}
	return nil
}

func (h *recordHistory) addSpan(version *merge.Version, from, until uint64) {
	if found := h.findSpan(version.GetReference()); found != nil {
		if found.until = min(found.until, until); version.Value != nil {
			found.Version = *version
		}
		return
	}
	if h.superseded = append(h.superseded, span{*version, from, until}); len(h.superseded) > maxSearchedSpanCount && h.spanIndexes == nil {
		h.spanIndexes = map[commit.Reference]int{}
	}
	for index := len(h.spanIndexes); h.spanIndexes != nil && index < len(h.superseded); index++ {
		h.spanIndexes[h.superseded[index].GetReference()] = index
	}
}

func (h *recordHistory) removeSpan(reference commit.Reference) {
	if found := h.findSpan(reference); found != nil {
		found.until = 0
	}
}

// mayDiffer is false if the record is the same in the states at two ordinals.
func (h *recordHistory) mayDiffer(earlier, later uint64) bool {
	isBetween := func(ordinal uint64) bool { return earlier < ordinal && ordinal <= later }
	for index := range h.superseded {
		if isBetween(h.superseded[index].from) || isBetween(h.superseded[index].until) {
			return true
		}
	}
	return slices.ContainsFunc(h.writtenAt, isBetween) || !h.notes.IsEmpty()
}

// rewind returns the record of the state at ordinal. It is valid until the next call.
func (h *recordHistory) rewind(ordinal uint64) *merge.Record {
	if !h.mayDiffer(ordinal, presentOrdinal) {
		return &h.present
	}
	record := &h.rewound
	record.Reset()
	record.BirthKey, record.Verdicts = h.key, h.present.Verdicts
	for index, writtenAt := range h.writtenAt {
		if writtenAt <= ordinal {
			record.Versions = append(record.Versions, h.present.Versions[index])
		}
	}
	for index := range h.superseded {
		if version := &h.superseded[index]; version.from <= ordinal && ordinal < version.until && version.Value != nil {
			record.AddVersion(version.Version)
		}
	}
	record.SetSuppressed(h.notes.GetSuppressed(ordinal, h.present.ListSuppressed()))
	return record
}
