package reference

import (
	"cmp"
	"encoding/binary"
	"fmt"
	"maps"
	"math"
	"slices"

	"github.com/cespare/xxhash/v2"

	"meshdb/internal/base/wire"
	"meshdb/internal/model/commit"
	"meshdb/internal/model/schema"
	"meshdb/internal/model/value"
)

// This file reads the terms of the policy sum; docs/internals/formats/records.md has their encoding.

const (
	kindUpdates, kindRevert, kindAcceptance = 0, 1, 2
	seenTermsSubject                        = math.MaxUint32 - 11
)

type term struct {
	kind                                             byte
	id, chain, previous, start, end, revision, group uint64
	prefix, amount, difference                       value.Amount
	// version is the highest that holds the term.
	version Version
}

func decodeTerm(encoded value.Value) (t term) {
	reader := wire.NewReader(encoded.GetPayload())
	readAmount := func() value.Amount {
		amount, _ := value.Read(&reader).ToAmount()
		return amount
	}
	t.kind, t.id, t.start = reader.ReadUint8(), reader.ReadUint64(), reader.ReadUvarint()
	if t.chain = t.id; t.start > 0 || t.kind != kindUpdates {
		t.chain, t.previous, t.prefix = reader.ReadUint64(), reader.ReadUint64(), readAmount()
	}
	t.end, t.amount, t.revision = t.start+reader.ReadUvarint(), readAmount(), reader.ReadUvarint()
	reader.SkipUvarint()
	t.difference = readAmount()
	if readAmount(); t.kind == kindRevert {
		t.group = reader.ReadUvarint()
	}
	return t
}

// encodeFirstTerm returns a chain of one update, under an ID that no node generates.
func encodeFirstTerm(difference value.Amount) value.Value {
	return value.FromBytes(slices.Concat(make([]byte, 10), []byte{1}, difference.Encode(), []byte{0, 1}, difference.Encode(), value.FromInteger(0)))
}

// listTerms returns the latest state of each term of column.
func (r Row) listTerms(column *schema.Column) []term {
	latest := map[string]term{}
	for _, version := range r[column.ID.GetTermRegister()] {
		t := decodeTerm(version.Value)
		name := fmt.Sprint(t.kind, t.id, t.start, uint64(t.kind)*t.end, t.group)
		if held, isHeld := latest[name]; t.revision >= held.revision && t.end >= held.end && (!isHeld || t.revision+t.end > held.revision+held.end) {
			t.version = version
			latest[name] = t
		}
	}
	return slices.SortedFunc(maps.Values(latest), func(a, b term) int {
		return slices.Compare([]uint64{uint64(a.kind), a.chain, a.start, a.id, b.end, a.group}, []uint64{uint64(b.kind), b.chain, b.start, b.id, a.end, b.group})
	})
}

func filterTerms(terms []term, isSelected func(term) bool) []term {
	return slices.DeleteFunc(slices.Clone(terms), func(t term) bool { return !isSelected(t) })
}

func computeFingerprint(cause string, terms ...term) uint64 {
	encoded := []byte(cause)
	for _, t := range terms {
		encoded = binary.AppendUvarint(binary.AppendUvarint(binary.AppendUvarint(binary.AppendUvarint(encoded, t.id), t.start), t.end), t.revision)
	}
	return xxhash.Sum64(encoded)
}

// isInPrefix reports whether a term of updates is known to have t in its prefix, and cannot build on t.
func isInPrefix(t term, updates []term) bool {
	return slices.ContainsFunc(updates, func(next term) bool {
		return next.start > 0 && next.previous == t.id && (next.start > t.end || next.start == t.end && isInPrefix(next, updates))
	})
}

// sumTerms returns the sum of terms, and the fingerprint of each reason to doubt it.
func sumTerms(terms []term) (sum value.Amount, doubts []uint64) {
	allUpdates := filterTerms(terms, func(t term) bool { return t.kind == kindUpdates })
	chains := map[uint64][]term{}
	for _, t := range filterTerms(allUpdates, func(t term) bool { return !isInPrefix(t, allUpdates) }) {
		sum, chains[t.chain] = sum.Add(t.amount), append(chains[t.chain], t)
	}
	for _, chain := range chains {
		roots := filterTerms(chain, func(t term) bool {
			return t.start == 0 || !slices.ContainsFunc(chain, func(other term) bool { return other.id == t.previous })
		})
		newest := roots[len(roots)-1]
		if sum = sum.Add(newest.prefix); slices.ContainsFunc(roots, func(root term) bool { return root.previous != newest.previous }) {
			doubts = append(doubts, computeFingerprint("missing_differences", filterTerms(chain, func(t term) bool { return t.start <= newest.start })...))
		}
	}
	active := filterTerms(terms, func(t term) bool { return t.kind == kindRevert && t.revision%2 == 1 })
	active = slices.CompactFunc(active, func(a, b term) bool { return a.id == b.id && a.start == b.start && a.end == b.end })
	reverts := filterTerms(active, func(t term) bool {
		return len(filterTerms(active, func(outer term) bool { return outer.id == t.id && outer.start <= t.start && outer.end >= t.end })) == 1
	})
	for index, t := range reverts {
		sum = sum.Subtract(t.amount)
		for _, earlier := range reverts[:index] {
			if earlier.chain == t.chain && earlier.end > t.start && (earlier.id == t.id || cmp.Or(earlier.previous, t.previous) != 0) {
				doubts = append(doubts, computeFingerprint("overlapping_reverts", earlier, t))
			}
		}
	}
	return sum, doubts
}

func getSeenAmount(base Version) (seen value.Amount) {
	var encoded []byte
	for _, part := range slices.Sorted(slices.Values(listIdentities(base, seenTermsSubject))) {
		encoded = append(encoded, binary.BigEndian.AppendUint32(nil, part)[1:]...)
	}
	if encoded != nil {
		seen, _ = value.Read(new(wire.NewReader(encoded))).ToAmount()
	}
	return seen
}

func markSeenAmount(seen value.Amount) commit.Marks {
	var marks []commit.Mark
	for part := range slices.Chunk(seen.Encode(), 3) {
		marks = append(marks, commit.Mark{Subject: seenTermsSubject, Identity: binary.BigEndian.Uint32(slices.Concat([]byte{byte(len(marks))}, part, []byte{0, 0}))})
	}
	return commit.NewMarks(marks)
}

// cellTotal is a base with the terms that its author had not seen.
type cellTotal struct {
	// bound is shown in place of total, unless it is nil.
	total, bound value.Value
	isInDoubt    bool
}

// addTerms takes nil for the Fill.
func (r Row) addTerms(column *schema.Column, base *Version) cellTotal {
	base = cmp.Or(base, &Version{Write: commit.Write{Value: column.WrittenFill}})
	result := cellTotal{total: base.Value}
	if !r.IsShown() || !column.IsStored {
		return result
	}
	terms := r.listTerms(column)
	sum, doubts := sumTerms(terms)
	if unseen := sum.Subtract(getSeenAmount(*base)); unseen.GetSign() != 0 {
		amount, isNumber := base.Value.ToAmount()
		if !isNumber {
			amount, isNumber = convertIfFitting(column, base.Value).ToAmount()
		}
		if isNumber {
			result.total = amount.Add(unseen).Encode()
			result.bound = column.Type.FindExceededBound(result.total)
		} else if len(terms) > 0 { // or else a separation has moved those that the base had seen
			doubts = append(doubts, computeFingerprint("difference_without_number", filterTerms(terms, func(t term) bool { return t.kind != kindAcceptance })...))
		}
	}
	for _, version := range r[column.ID.GetTermRegister()] {
		if t := decodeTerm(version.Value); t.kind == kindUpdates && r.isLateSharedEdit(version) &&
			!slices.ContainsFunc(terms, func(other term) bool { return other.kind == kindUpdates && other.id == t.id && other.end > t.end }) {
			doubts = append(doubts, computeFingerprint("concurrent_inserts", t))
		}
	}
	doubts = append(doubts, r.listRevertDoubts(column, base)...)
	result.isInDoubt = slices.ContainsFunc(doubts, func(fingerprint uint64) bool {
		return !slices.ContainsFunc(terms, func(t term) bool { return t.kind == kindAcceptance && t.id == fingerprint })
	})
	return result
}

func (r Row) hasUnfitTotal(column *schema.Column, base *Version) bool {
	cell := r.addTerms(column, base)
	_, fits := column.Type.Coerce(cell.total)
	return !fits && cell.bound == nil
}

// addDifference returns false if the update replaces the base.
func (b *operationBuilder) addDifference(column *schema.Column, after value.Value) bool {
	base := b.row.FindShown(b.table, column)
	before, wasNumber := convertIfFitting(column, b.row.addTerms(column, base).total).ToAmount()
	result, isNumber := after.ToAmount()
	if column.Policy != schema.PolicySum || !wasNumber || !isNumber || b.row.hasUnfitTotal(column, base) || base == nil && column.HasFillConflict {
		return false
	}
	if bound := b.row.addTerms(column, base).bound; bound != nil {
		b.supersede(column.ID, func(version Version) bool { return b.isShown(column, version) })
		b.write(column.ID, bound)
		b.markBase(column)
		b.Writes[len(b.Writes)-1].IsComputed = false
		b.keepInsertedValues(column.ID, func(version Version) bool { return b.isShown(column, version) })
		before, _ = bound.ToAmount()
	}
	b.write(column.ID.GetTermRegister(), encodeFirstTerm(result.Subtract(before)))
	return true
}

// markBase completes the last write, if that is one of column.
func (b *operationBuilder) markBase(column *schema.Column) {
	if len(b.Writes) > 0 && b.Writes[len(b.Writes)-1].Column == column.ID && column.MayHaveTerms {
		write := &b.Writes[len(b.Writes)-1]
		seen, _ := sumTerms(b.row.listTerms(column))
		amount, _ := write.Value.ToAmount()
		write.Marks, write.IsComputed = markSeenAmount(seen), write.IsComputed || column.Policy == schema.PolicySum && amount.GetSign() != 0
	}
}

// isTermUnseenByDrop is false for a term that a returning row only takes along.
func (r Row) isTermUnseenByDrop(column *schema.Column, version Version) bool {
	isCopy := !version.Origin.IsZero() && (version.Writer.Kind != commit.KindMerge || column.Drop.Seen.Covers(version.Origin))
	return !isCopy || !slices.ContainsFunc(r[commit.PresenceColumn], func(presence Version) bool {
		return presence.ID.Dot == version.ID.Dot && presence.Priority != commit.Pending && !IsDeletion(presence.Write)
	})
}

// listRevertDoubts returns the fingerprints of the updates that a guard doubts, of the reverts that base had not seen, and of contradicted reverts.
func (r Row) listRevertDoubts(column *schema.Column, base *Version) (doubts []uint64) {
	terms := r.listTerms(column)
	hasSeen := func(version Version, t term) bool {
		return haveCommonTag(listIdentities(version, seenStateSubject), []uint32{0, max(1, uint32(computeFingerprint("", t)))})
	}
	for _, t := range terms {
		clock, isDated := t.version.getWriteClock()
		if t.kind == kindUpdates && slices.ContainsFunc(terms, func(guard term) bool {
			return guard.kind == kindAcceptance && guard.start > 0 && uint64(clock) > guard.start && !hasSeen(t.version, guard)
		}) {
			doubts = append(doubts, computeFingerprint("difference_under_other_parent", t))
		}
		if t.kind != kindRevert {
			continue
		}
		if isDated && len(listIdentities(*base, seenTermsSubject)) > 0 && base.Writer != nil && base.Writer.Clock > clock && !hasSeen(*base, t) &&
			(base.Writer.Kind == commit.KindWrite && base.Origin.IsZero() || base.Writer.Kind == commit.KindMerge) {
			doubts = append(doubts, computeFingerprint("revert_of_replaced_difference", t))
		}
		for _, inner := range terms {
			named := inner
			if named.revision = 0; inner.kind == kindRevert && inner.chain == t.chain && inner.start >= t.start && inner.end <= t.end &&
				t.revision%2 == 1 && inner.revision%2 == 0 && hasSeen(t.version, named) {
				doubts = append(doubts, computeFingerprint("revert_and_its_undoing", inner, t))
			}
		}
		var opposite term
		for _, version := range r[column.ID.GetTermRegister()] {
			if other := decodeTerm(version.Value); other.kind == kindRevert && [4]uint64{other.id, other.start, other.end, other.group} == [4]uint64{t.id, t.start, t.end, t.group} &&
				other.revision%2 != t.revision%2 && other.revision > opposite.revision && (version.Origin.IsZero() || version.Writer.Kind == commit.KindMerge) {
				opposite = other
			}
		}
		if opposite.revision > 0 {
			doubts = append(doubts, computeFingerprint("revert_and_its_undoing", t, opposite))
		}
	}
	return doubts
}
