package merge

import (
	"cmp"
	"encoding/binary"
	"slices"

	"github.com/cespare/xxhash/v2"

	"meshdb/internal/base/wire"
	"meshdb/internal/model/commit"
	"meshdb/internal/model/schema"
	"meshdb/internal/model/value"
)

// Whatever its policy is now, a cell shows its base plus the terms that the author of the base had not seen.

// The causes of an update conflict over the terms of a cell.
const (
	CauseMissingTerms       = "missing_differences"
	CauseOverlappingReverts = "overlapping_reverts"
	CauseSharedTerm         = "concurrent_inserts"
	CauseNoNumber           = "difference_without_number"
)

// termSum is what the terms of a cell add up to.
type termSum struct {
	amount value.Amount
	// updateCount counts the updates that are not cancelled.
	updateCount uint64
	doubts      []doubt
}

// doubt is a reason why a total can be wrong.
type doubt struct {
	cause string
	terms termList
}

// getFingerprint changes with any of the doubt's terms.
func (d doubt) getFingerprint() uint64 {
	encoded := []byte(d.cause)
	for _, t := range d.terms {
		for _, number := range [...]uint64{t.id, t.start, t.end, t.revision} {
			encoded = binary.AppendUvarint(encoded, number)
		}
	}
	return xxhash.Sum64(encoded)
}

func (l termList) computeSum() (sum termSum) {
	for len(l) > 0 {
		var chain termList
		switch chain, l = l.cutChain(); chain[0].kind {
		case termUpdate:
			sum.addUpdates(chain)
		case termRevert:
			sum.addReverts(chain)
		}
	}
	return sum
}

// addUpdates adds the terms of a chain, and the prefix of its last root, which is a term without its previous one. Unless all roots follow the same
// term, that prefix may or may not include the earlier terms.
func (s *termSum) addUpdates(chain termList) {
	chain = omitStaleCopies(chain)
	root, hasGap := chain[0], false
	for _, t := range chain {
		if s.amount, s.updateCount = s.amount.Add(t.amount), s.updateCount+t.end-t.start; chain.findPrevious(t) == nil {
			root, hasGap = t, hasGap || t.previous != root.previous
		}
	}
	if s.amount, s.updateCount = s.amount.Add(root.prefix), s.updateCount+root.start; hasGap {
		s.doubts = append(s.doubts, doubt{CauseMissingTerms, slices.DeleteFunc(slices.Clone(chain), func(t *term) bool { return t.start > root.start })})
	}
}

// omitStaleCopies removes each term that is older than the state which its successor names, and the terms before it. That successor's prefix has them.
func omitStaleCopies(chain termList) termList {
	var stale termList
	for _, t := range chain[1:] {
		if previous := chain.findPrevious(t); previous != nil && previous.end < t.start {
			for ; previous != nil && previous.end <= t.start; t, previous = previous, chain.findPrevious(previous) {
				stale = append(stale, previous)
			}
		}
	}
	if stale == nil {
		return chain
	}
	return slices.DeleteFunc(slices.Clone(chain), func(t *term) bool { return slices.Contains(stale, t) })
}

// addReverts subtracts the active reverts of a chain, except those that another contains.
func (s *termSum) addReverts(chain termList) {
	var open termList
	for _, t := range chain {
		open = slices.DeleteFunc(open, func(earlier *term) bool { return earlier.end <= t.start })
		if t.revision%2 == 0 || slices.ContainsFunc(open, func(earlier *term) bool { return earlier.id == t.id && earlier.end >= t.end }) {
			continue
		}
		for _, earlier := range open {
			if earlier.id == t.id || earlier.previous != 0 || t.previous != 0 {
				s.doubts = append(s.doubts, doubt{CauseOverlappingReverts, termList{earlier, t}})
			}
		}
		s.amount, s.updateCount, open = s.amount.Subtract(t.amount), s.updateCount-(t.end-t.start), append(open, t)
	}
}

// GetTerms returns the term register of column.
func (r *Row) GetTerms(column *schema.Column) []Version {
	if !column.MayHaveTerms {
		return nil
	}
	return r.GetRegister(column.ID.GetTermRegister())
}

// seenBytesPerMark is how much of an encoded amount one mark with seenTermsSubject holds, after its index.
const seenBytesPerMark = 3

// getSeenAmount returns the sum of the terms that the author of v, a base, had seen.
func (v *Version) getSeenAmount() value.Amount { return v.readAmountMarks(seenTermsSubject) }

func (v *Version) readAmountMarks(subject uint32) value.Amount {
	if v.Marks.IsEmpty() {
		return value.Amount{}
	}
	var encoded []byte
	for _, part := range v.getMarks().toTags(subject) {
		encoded = append(encoded, byte(part>>16), byte(part>>8), byte(part))
	}
	return readAmount(new(wire.NewReader(encoded)))
}

// markAmount returns the marks with subject that hold amount.
func markAmount(subject uint32, amount value.Amount) (marks ReferenceMarks) {
	for index, part := range slices.Collect(slices.Chunk(amount.Encode(), seenBytesPerMark)) {
		word := [4]byte{byte(index)}
		copy(word[1:], part)
		marks = append(marks, commit.Mark{Subject: subject, Identity: binary.BigEndian.Uint32(word[:])})
	}
	return marks
}

// markShownTerms completes the writes of a revert, merge or resolution, whose result is record. Each base of a shown cell with terms gets their
// sum, which only DescribeTotals reads.
func markShownTerms(table *schema.Table, record *Record, writes []commit.Write) {
	for index, write := range writes {
		if column := FindColumn(table, write.Column); column != nil && column.MayHaveTerms {
			var marks ReferenceMarks
			if row := record.SelectRow(write.Generation); row.IsShown() && len(row.GetTerms(column)) > 0 {
				marks = markAmount(shownTermsSubject, decodeTerms(row.GetTerms(column)).computeSum().amount)
			}
			writes[index].Marks = commit.NewMarks(ReferenceMarks(write.Marks.GetList()).ReplaceSubject(shownTermsSubject, marks...))
		}
	}
}

// markSeenTerms makes the base with annotation, which is being written to column, include the row's terms. It then competes even with an equal one.
func (r *Row) markSeenTerms(column *schema.Column, annotation *commit.Annotation) {
	if len(r.GetTerms(column)) == 0 && (!column.MayHaveTerms || annotation.Marks.IsEmpty()) {
		return
	}
	terms := decodeTerms(r.GetTerms(column))
	marks := ReferenceMarks(annotation.Marks.GetList()).ReplaceSubject(seenTermsSubject).ReplaceSubject(seenStateSubject, terms.selectTerms((*term).isDatedRevert).markSeen()...)
	if seen := terms.computeSum().amount; seen.GetSign() != 0 {
		marks = append(marks, markAmount(seenTermsSubject, seen)...)
	}
	annotation.Marks = commit.NewMarks(marks)
}

// addTerms returns base plus the part of sum that its author had not seen. If that is not zero and base is no number, it returns base and false.
func addTerms(column *schema.Column, base *Version, sum value.Amount) (_ value.Value, isExact bool) {
	unseen := sum.Subtract(base.getSeenAmount())
	if unseen.GetSign() == 0 {
		return base.Value, true
	}
	amount, isNumber := base.Value.ToAmount()
	if !isNumber {
		if amount, isNumber = normalize(column, base.Value).ToAmount(); !isNumber {
			return base.Value, false
		}
	}
	return encodeTotal(column, amount.Add(unseen)), true
}

// encodeTotal returns total as a number, in the column's type if it fits that.
func encodeTotal(column *schema.Column, total value.Amount) value.Value {
	encoded := total.Encode()
	if coerced, _ := column.Type.Coerce(encoded); coerced[0] == value.TagInteger || coerced[0] == value.TagUnsigned || coerced[0] == value.TagDecimal {
		return coerced
	}
	return encoded
}

// GetTotal returns what column holds if base, one of its versions, is the shown one. The result need not fit the column's type. A deleted row
// lacks terms, and gives the value that was written.
func (r *Row) GetTotal(column *schema.Column, base *Version) value.Value {
	if !column.MayHaveTerms || !r.IsShown() {
		return base.Value
	}
	var sum value.Amount
	var only term
	if terms := r.GetTerms(column); len(terms) == 1 && only.decode(&terms[0]) && only.kind == termUpdate {
		sum = only.prefix.Add(only.amount)
	} else if len(terms) > 0 {
		sum = decodeTerms(terms).computeSum().amount
	}
	total, _ := addTerms(column, base, sum)
	return total
}

// findBase is FindShown with a version for the Fill.
func (r *Row) findBase(table *schema.Table, column *schema.Column) Version {
	if shown := r.FindShown(table, column); shown != nil {
		return *shown
	}
	return Version{Column: column.ID, Value: column.WrittenFill}
}

// getShownTotal returns the value of column, which can have terms. A total outside the type's range shows as the nearest bound.
func (r *Row) getShownTotal(table *schema.Table, column *schema.Column) (_ value.Value, isOutOfRange bool) {
	base := r.findBase(table, column)
	total := r.GetTotal(column, &base)
	if slices.Equal(total, base.Value) {
		return coerce(column, total), false
	} else if bound := column.Type.FindExceededBound(total); bound != nil {
		return bound, true
	}
	return column.Type.CoerceForDisplay(total), false
}

// FindTotalOutOfRange returns the total of column if it shows as a bound of its type, or else nil.
func (r *Row) FindTotalOutOfRange(table *schema.Table, column *schema.Column) value.Value {
	if column.MayHaveTerms {
		if _, isOutOfRange := r.getShownTotal(table, column); isOutOfRange {
			return r.GetTotal(column, new(r.findBase(table, column)))
		}
	}
	return nil
}

// isUnfitBase is isUnfit for the total of base, unless that shows as a bound.
func (r *Row) isUnfitBase(column *schema.Column, base *Version) bool {
	if !column.MayHoldOtherTypes {
		return false
	} else if len(column.LocalRetypes) > 0 {
		return isUnfit(column, base.getLocalValue(column))
	}
	total := r.GetTotal(column, base)
	return isUnfit(column, total) && (slices.Equal(total, base.Value) || column.Type.FindExceededBound(total) == nil)
}

// listDoubts returns the doubts of column that no resolution has accepted.
func (r *Row) listDoubts(table *schema.Table, column *schema.Column) []doubt {
	register := r.GetTerms(column)
	if len(register) == 0 {
		return nil
	}
	base := r.findBase(table, column)
	if _, isNumber := base.Value.ToAmount(); isNumber && len(register) == 1 && !r.hasSeparationMarker() {
		return nil
	}
	terms := decodeTerms(register)
	sum := terms.computeSum()
	if _, isExact := addTerms(column, &base, sum.amount); !isExact {
		sum.doubts = append(sum.doubts, doubt{CauseNoNumber, slices.DeleteFunc(slices.Clone(terms), func(t *term) bool { return t.kind == termAcceptance })})
	}
	sum.doubts = append(sum.doubts, listRevertDoubts(register, terms, &base)...)
	for _, t := range terms {
		if t.kind == termUpdate && len(r.ListLateSharedTags(t.version)) > 0 {
			sum.doubts = append(sum.doubts, doubt{CauseSharedTerm, termList{t}})
		}
	}
	return slices.DeleteFunc(sum.doubts, func(open doubt) bool {
		return terms.includesTerm(&term{kind: termAcceptance, id: open.getFingerprint()})
	})
}

// GetDoubtCause returns why the terms of column are in an update conflict, or an empty string.
func (r *Row) GetDoubtCause(table *schema.Table, column *schema.Column) string {
	if doubts := r.listDoubts(table, column); len(doubts) > 0 {
		return doubts[0].cause
	}
	return ""
}

// listDoubtedResults is ListResults for the terms of the update conflict of column. A base that a revert has changed is listed as it was written.
func (r *Row) listDoubtedResults(table *schema.Table, column *schema.Column) []Version {
	var doubted, results []Version
	for _, open := range r.listDoubts(table, column) {
		if open.cause == CauseReplacedValue && results == nil {
			results = []Version{r.findBase(table, column)}
			results[0].Ordinal += uint32(len(r.Versions))
			r.markSeenTerms(column, &results[0].Annotation)
		}
		for _, t := range open.terms {
			doubted = append(doubted, *t.version)
		}
	}
	results = append(results, r.ListResults(column, doubted)...)
	for index := range doubted { // ListResults omits the earlier of two states of one term
		if findWrite(results, doubted[index].GetID()) < 0 {
			results = append(results, slices.DeleteFunc(r.ListResults(column, doubted[index:index+1]), func(result Version) bool { return findWrite(results, result.GetID()) >= 0 })...)
		}
	}
	return results
}

// ListResults returns, for each of the terms of column, a version of that column with the total that its author saw. Choosing one shows that total.
func (r *Row) ListResults(column *schema.Column, terms []Version) (results []Version) {
	for _, t := range decodeTerms(terms) {
		if result := *t.version; t.kind != termAcceptance {
			result.Column, result.Value, result.IsComputed = column.ID, encodeTotal(column, t.result), true
			if bound := column.Type.FindExceededBound(result.Value); bound != nil {
				result.Value = bound
			}
			if bases := r.GetRegister(column.ID); slices.ContainsFunc(bases, func(base Version) bool { return base.Dot == result.Dot }) {
				result.Ordinal += uint32(len(bases))
			}
			r.markSeenTerms(column, &result.Annotation)
			results = append(results, result)
		}
	}
	slices.SortStableFunc(results, func(left, right Version) int { return cmp.Compare(right.Clock, left.Clock) })
	return results
}

// DescribeTotals returns the totals of column before and after a commit, as its author saw them. effect is that on one
// row. A result is nil if the versions of the column itself give it.
func DescribeTotals(table *schema.Table, column *schema.Column, effect *Effect) (before, after value.Value) {
	superseded, written := effect.Superseded.asRow(), effect.Written.asRow()
	if !column.MayHaveTerms {
		return nil, nil
	}
	if superseded.findLiveVersion() != nil && len(superseded.GetTerms(column)) > 0 {
		before = superseded.GetTotal(column, new(superseded.findBase(table, column)))
	}
	if written.findLiveVersion() != nil && len(written.GetTerms(column)) > 0 {
		return before, written.GetTotal(column, new(written.findBase(table, column)))
	}
	if bases := written.GetRegister(column.ID); len(bases) > 0 && (effect.Kind == commit.KindWrite && bases[0].isFirstWrite() || bases[0].hasSubject(shownTermsSubject)) {
		sum := bases[0].readAmountMarks(shownTermsSubject)
		if effect.Kind == commit.KindWrite && bases[0].isFirstWrite() {
			sum = bases[0].getSeenAmount()
		}
		if replaced := superseded.GetRegister(column.ID); before == nil && len(replaced) > 0 {
			before, _ = addTerms(column, &replaced[0], sum)
		}
		after, _ = addTerms(column, &bases[0], sum)
	}
	var difference value.Amount
	for _, t := range decodeTerms(written.GetTerms(column)) {
		if t.updateCount > 0 && (t.version.Origin.IsZero() || t.version.Kind == commit.KindMerge || t.version.Kind == commit.KindWrite) {
			difference = difference.Add(t.difference)
			before, after = encodeTotal(column, t.result.Subtract(difference)), encodeTotal(column, t.result)
		}
	}
	return before, after
}
