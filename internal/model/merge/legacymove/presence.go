package legacymove

import (
	"bytes"
	"cmp"
	"math"
	"slices"

	"meshdb/internal/model/causal"
	"meshdb/internal/model/commit"
)

// The subjects of the marks that moves wrote. A row's name under a key is commit.GetDefaultIdentity of that key and its generation there.
const (
	// returnSubject marks a presence by which a revert gave a row another generation. It holds an earlier one of the row, plus one.
	returnSubject = math.MaxUint32 - 6
	// removalSubject marks a presence that follows the SQL deletion or replacement of a row that had moved. It holds that row's first name.
	removalSubject = math.MaxUint32 - 5
	// firstGenerationSubject holds the lowest generation under which the row has held its key.
	firstGenerationSubject = math.MaxUint32 - 4
	// DepartureSubject marks a presence whose Record is about a row that had moved before. It holds the row's first name plus its generation.
	DepartureSubject = math.MaxUint32 - 2
	// ContentSubject holds a hash of an arrival's values.
	ContentSubject = math.MaxUint32 - 1
	// SourceSubject holds an arrival's names under its last keys, and last under its first.
	SourceSubject = math.MaxUint32
)

// IsMoveMark reports whether mark has one of these subjects.
func IsMoveMark(mark commit.Mark) bool {
	return mark.Subject >= DepartureSubject || mark.Subject >= returnSubject && mark.Subject <= firstGenerationSubject
}

// Version is what this package reads of a presence version.
type Version struct {
	Dot, Origin causal.Dot
	Kind        commit.Kind
	Priority    commit.Priority
	Generation  uint32
	Marks       []commit.Mark
	Record      Record
	IsDeletion  bool
	// IsLosingInsert is true for a pending live version that repeats an effective one.
	IsLosingInsert bool
	// IsExact is true for a version of format 4 that has a generation or a closed range.
	IsExact bool
	// IsLaterInsert is true for a live version that format 4 or a later one is known to have written first. No move has brought its row.
	IsLaterInsert bool
}

// Presence is the presence versions of a record or of one of its rows, highest first.
type Presence []Version

func (v *Version) getOrigin() causal.Dot { return cmp.Or(v.Origin, v.Dot) }

func (v *Version) isEffectiveDeletion() bool { return v.IsDeletion && v.Priority != commit.Pending }

func (v *Version) listMarked(subject uint32) (identities []uint32) {
	for _, mark := range v.Marks {
		if mark.Subject == subject {
			identities = append(identities, mark.Identity)
		}
	}
	return identities
}

func (v *Version) hasMark(subject uint32, identities ...uint32) bool {
	return slices.ContainsFunc(v.Marks, func(mark commit.Mark) bool {
		return mark.Subject == subject && slices.Contains(identities, mark.Identity)
	})
}

// getFirstSource returns the first name of the row that has v as its presence, or zero if it has not moved.
func (v *Version) getFirstSource() uint32 {
	if sources := v.listMarked(SourceSubject); len(sources) > 0 {
		return sources[len(sources)-1]
	}
	return 0
}

// GetMovedGeneration returns the generation of the row that v sent to destination, which is nil if
// it records no move. A revert that gives a removed row its previous key has seen the removal, and does not count.
func (v *Version) GetMovedGeneration() (generation uint32, destination []byte) {
	if v.Kind == commit.KindRevert && v.Priority == commit.Pending && v.Origin.IsZero() {
		return 0, nil
	}
	header, _ := v.Record.decode()
	return uint32(header), v.Record.GetDestination(uint32(header))
}

// HasReturnedFrom reports whether v is the presence of a row that had the given generation before a move and its revert.
func (v *Version) HasReturnedFrom(generation uint32) bool {
	return v.hasMark(returnSubject, generation+1)
}

// ListArrivals returns the effective versions of the highest generation.
func (p Presence) ListArrivals() Presence {
	return slices.DeleteFunc(slices.Clone(p), func(version Version) bool {
		return version.Generation < p[0].Generation || version.Priority == commit.Pending
	})
}

// ListSources returns the names of the row under its previous keys.
func (p Presence) ListSources() (names []uint32) {
	for _, arrival := range p.ListArrivals() {
		names = append(names, arrival.listMarked(SourceSubject)...)
	}
	return names
}

// HasCompetingMoves reports whether a move is concurrent with a deletion, or with a move to another key.
func (p Presence) HasCompetingMoves() bool {
	return slices.ContainsFunc(p, func(version Version) bool { return !bytes.Equal(version.Record, p[0].Record) })
}

// HasEqualArrivals reports whether concurrent moves gave the key to different rows with equal values, of which no update conflict tells.
func (p Presence) HasEqualArrivals() bool {
	arrivals := append(p.ListArrivals(), slices.DeleteFunc(slices.Clone(p), func(version Version) bool { return !version.IsLosingInsert })...)
	return slices.ContainsFunc(arrivals, func(left Version) bool {
		return slices.ContainsFunc(arrivals, func(right Version) bool {
			return left.hasMark(ContentSubject, right.listMarked(ContentSubject)...) && !left.hasMark(SourceSubject, right.listMarked(SourceSubject)...)
		})
	})
}

// GetLatestRecord returns the record that stands for all of p, which is not empty.
func (p Presence) GetLatestRecord() Record {
	return slices.MaxFunc(p, func(left, right Version) int {
		leftHeader, leftKey := left.Record.decode()
		rightHeader, rightKey := right.Record.decode()
		return cmp.Or(cmp.Compare(uint32(leftHeader), uint32(rightHeader)), cmp.Compare(min(len(leftKey), 1), min(len(rightKey), 1)),
			cmp.Compare(rightHeader&flagCopied, leftHeader&flagCopied), bytes.Compare(leftKey, rightKey))
	}).Record
}

// RepeatRecord returns the record and its marks for a new presence version. That removes a row or follows its removal, so
// it takes the record of a version that suppresses and that it supersedes, or else one that makes it suppress nothing.
func (p Presence) RepeatRecord() (record Record, marks []commit.Mark) {
	if len(p) == 0 {
		return nil, nil
	}
	rest := p.omitLastingRemovals()
	if index := slices.IndexFunc(rest, func(version Version) bool { return rest.IsSuppressing(&version) }); index >= 0 {
		record = rest[index].Record
	} else {
		record = rest.GetLatestRecord()
	}
	for _, version := range p {
		if record != nil && len(marks) == 0 && bytes.Equal(version.Record, record) {
			marks = toMarks(DepartureSubject, version.listMarked(DepartureSubject)...)
		}
	}
	return record, marks
}

// MarkRemoval returns the marks for a deletion of the row.
func (p Presence) MarkRemoval() []commit.Mark {
	if arrivals := p.ListArrivals(); len(arrivals) == 0 {
		return nil
	} else if first := arrivals[0].getFirstSource(); first != 0 {
		return toMarks(removalSubject, first)
	}
	return toMarks(removalSubject, p[0].listMarked(removalSubject)...)
}

func toMarks(subject uint32, identities ...uint32) (marks []commit.Mark) {
	for _, identity := range identities {
		marks = append(marks, commit.Mark{Subject: subject, Identity: identity})
	}
	return marks
}
