package merge

import (
	"bytes"
	"encoding/binary"
	"slices"

	"meshdb/internal/base/wire"
	"meshdb/internal/model/commit"
	"meshdb/internal/model/schema"
)

// Verdict tells a scoped node what a full node has derived for a row from versions or rows that the scoped node lacks. It is stored with
// the record until a download replaces that, and is in no commit. A full node has none.
type Verdict struct {
	Generation uint32
	Kind       VerdictKind
	// Conflict is set for VerdictConflict and VerdictUncertainParent. One of a foreign key or UNIQUE index is open only while the row shows ConstraintValue.
	Conflict        Conflict
	ConstraintValue []byte
}

// VerdictKind classifies a verdict. The numbers are part of the disk and wire formats.
type VerdictKind uint8

const (
	// VerdictOutside is on a row of which the node has only the presence. It is not visible, and in no conflict.
	VerdictOutside VerdictKind = iota
	// VerdictDisplaced is on a hidden duplicate of an outside row.
	VerdictDisplaced
	// VerdictPartial is on a row that lacks versions. It has exactly the conflicts of its other verdicts.
	VerdictPartial
	// VerdictSuppressed stands for Row.IsSuppressed.
	VerdictSuppressed
	// VerdictConflict holds an open conflict.
	VerdictConflict
	// VerdictUncertainParent holds the foreign_key conflict of a row for which HasUncertainParent is true.
	VerdictUncertainParent
	verdictKindCount
)

// HasVerdict reports whether the row has a verdict of the given kind.
func (r *Row) HasVerdict(kind VerdictKind) bool {
	return slices.ContainsFunc(r.Verdicts, func(verdict Verdict) bool { return verdict.Kind == kind && verdict.Generation == r.GetGeneration() })
}

// FindConflictVerdict returns the row's verdict that holds conflict for constraintValue, or nil.
func (r *Row) FindConflictVerdict(conflict Conflict, constraintValue []byte) *Verdict {
	for index, verdict := range r.Verdicts {
		if verdict.Kind >= VerdictConflict && verdict.Generation == r.GetGeneration() && verdict.Conflict == conflict &&
			bytes.Equal(verdict.ConstraintValue, constraintValue) {
			return &r.Verdicts[index]
		}
	}
	return nil
}

// ListVerdictGenerations returns the rows of the record that have a verdict of the given kind.
func (r *Record) ListVerdictGenerations(kind VerdictKind) (generations []uint32) {
	for _, verdict := range r.Verdicts {
		if verdict.Kind == kind {
			generations = append(generations, verdict.Generation)
		}
	}
	return generations
}

func (r *Row) isHiddenByVerdict() bool {
	return r.Verdicts != nil && (r.HasVerdict(VerdictOutside) || r.HasVerdict(VerdictDisplaced))
}

// appendVerdictConflicts is AppendConflicts for a row with VerdictPartial. A download changes the schema before it replaces the row, so a
// verdict can name a column that table has lost.
func (r *Row) appendVerdictConflicts(conflicts []Conflict, table *schema.Table, isShown bool) []Conflict {
	for _, verdict := range r.Verdicts {
		conflict := verdict.Conflict
		isCurrent := conflict.Kind == ConflictDelete || conflict.Kind == ConflictSchema && table.GetPosition(commit.ColumnID(conflict.Subject)) < 0 || isShown
		if verdict.Kind == VerdictConflict && verdict.Generation == r.GetGeneration() && len(verdict.ConstraintValue) == 0 && isCurrent {
			conflicts = append(conflicts, conflict)
		}
	}
	return conflicts
}

// verdictSubject marks the index entries of a row whose record has verdicts. No other entry has a mark with this subject.
const verdictSubject = restoreSubject

// HasVerdicts reports whether the row with these entry marks can have a verdict.
func (m ReferenceMarks) HasVerdicts() bool {
	return slices.ContainsFunc(m, func(mark commit.Mark) bool { return mark.Subject == verdictSubject })
}

// AppendVerdicts appends the encoding of verdicts.
func AppendVerdicts(buffer []byte, verdicts []Verdict) []byte {
	buffer = binary.AppendUvarint(buffer, uint64(len(verdicts)))
	for _, verdict := range verdicts {
		if buffer = append(binary.AppendUvarint(buffer, uint64(verdict.Generation)), byte(verdict.Kind)); verdict.Kind >= VerdictConflict {
			buffer = binary.AppendUvarint(append(buffer, byte(verdict.Conflict.Kind)), verdict.Conflict.Subject)
			buffer = wire.AppendBytes(buffer, verdict.ConstraintValue)
		}
	}
	return buffer
}

// ReadVerdicts is the inverse of AppendVerdicts. The result aliases the reader's buffer.
func ReadVerdicts(reader *wire.Reader) (verdicts []Verdict) {
	for count := reader.ReadCount(); count > 0 && reader.Err() == nil; count-- {
		verdict := Verdict{Generation: uint32(reader.ReadUvarint()), Kind: VerdictKind(reader.ReadNumber(int(verdictKindCount) - 1))}
		if verdict.Kind >= VerdictConflict {
			verdict.Conflict = Conflict{ConflictKind(reader.ReadNumber(int(ConflictKindCount) - 1)), reader.ReadUvarint()}
			verdict.ConstraintValue = reader.ReadBytes()
		}
		verdicts = append(verdicts, verdict)
	}
	return verdicts
}

// storedVerdictsPrefix follows the flags of a record with verdicts, in place of its suppressed generations, which the verdicts then hold.
const storedVerdictsPrefix = "\x00\x00"

// readStoredVerdicts reads the verdicts of a record with the given flags.
func readStoredVerdicts(reader *wire.Reader, flags byte) []Verdict {
	if flags&flagSuppressed == 0 || !bytes.HasPrefix(reader.Remaining(), []byte(storedVerdictsPrefix)) {
		return nil
	}
	reader.ReadFixed(len(storedVerdictsPrefix))
	return ReadVerdicts(reader)
}
