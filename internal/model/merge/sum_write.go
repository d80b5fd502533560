package merge

import (
	"slices"

	"meshdb/internal/model/causal"
	"meshdb/internal/model/commit"
	"meshdb/internal/model/schema"
	"meshdb/internal/model/value"
)

// This file holds what SQL and resolutions do to the terms of a cell.

// TermWriter is the process that makes a commit. No two processes write under one epoch, even from copies of one disk.
type TermWriter interface {
	GetLocalEpoch() causal.Epoch
	// GenerateTermID returns a number that is not zero, and that no earlier commit of any process has got.
	GenerateTermID() uint64
	// IsOnOwnPath reports whether the process, or one that used its disk before it, made the commit.
	IsOnOwnPath(causal.Dot) bool
}

// addDifference writes the update of column to after as a term. It returns false if the update must replace the base.
func (b *writeBuilder) addDifference(column *schema.Column, after value.Value) bool {
	if column.Policy != schema.PolicySum || b.Writer == nil {
		return false
	}
	register, base := b.row.GetTerms(column), b.row.findBase(b.table, column)
	terms := decodeTerms(register)
	total, _ := addTerms(column, &base, terms.computeSum().amount)
	before, wasNumber := normalize(column, total).ToAmount()
	result, isNumber := after.ToAmount()
	if !wasNumber || !isNumber || b.row.hasUnfitValue(b.table, column) {
		return false
	}
	// The difference is from the bound that its author saw. Correcting the total by a base counts once, however many nodes do it.
	if bound, isOutOfRange := b.row.getShownTotal(b.table, column); isOutOfRange {
		b.addBound(column, bound)
		before, _ = bound.ToAmount()
	}
	written, folded := b.continueChain(terms)
	written.termChange = termChange{1, result.Subtract(before), result}
	written.end, written.amount = written.end+1, written.amount.Add(written.difference)
	for index := range register {
		var held term
		if held.decode(&register[index]) && (compareTermIdentities(&held, &written) == 0 || folded.includesTerm(&held)) {
			b.operation.Supersedes = append(b.operation.Supersedes, register[index].GetReference())
		}
	}
	b.markSeenGuards(column, terms, &written, b.addWrite(column.ID.GetTermRegister(), written.encode()))
	return true
}

// continueChain returns the term that takes the writer's next update, and the terms that its prefix replaces. A chain ends at a fork, and when
// its writer sees another insert of the row, so that a separation can move its terms.
func (b *writeBuilder) continueChain(terms termList) (_ term, folded termList) {
	epoch := b.Writer.GetLocalEpoch()
	for _, isOfEpoch := range [...]bool{true, false} {
		for rest := terms; len(rest) > 0 && rest[0].kind == termUpdate; {
			var chain termList
			chain, rest = rest.cutChain()
			last := chain[len(chain)-1]
			switch origin := last.version.GetOrigin(); {
			case isOfEpoch != (origin.Epoch == epoch) || !chain.isLinear() || b.row.HasTags() && !slices.Equal(b.row.ListTagsOf(last.version), b.row.GetTags()):
			case isOfEpoch:
				return *last, nil
			case b.Writer.IsOnOwnPath(origin):
				next := term{id: b.Writer.GenerateTermID(), chain: last.chain, start: last.end, end: last.end, previous: last.id, prefix: last.prefix.Add(last.amount)}
				return next, chain[:max(0, len(chain)+1-maxChainLength)]
			}
		}
	}
	id := b.Writer.GenerateTermID()
	return term{id: id, chain: id}, nil
}

// isLinear reports whether each term of a chain names the present state of the one before it.
func (l termList) isLinear() bool {
	for index, t := range l[1:] {
		if t.previous != l[index].id || t.start != l[index].end {
			return false
		}
	}
	return true
}

// markBase completes write, a new base of column. Two equal numbers of different origins would count once, so they compete.
func (r *Row) markBase(column *schema.Column, write *commit.Write) {
	if column.MayHaveTerms {
		r.markSeenTerms(column, &write.Annotation)
		amount, _ := write.Value.ToAmount()
		write.IsComputed = write.IsComputed || column.Policy == schema.PolicySum && amount.GetSign() != 0
	}
}

// supersedeTerms adds references to the terms that the deletion of a shown row removes.
func (b *writeBuilder) supersedeTerms(column *schema.Column) {
	for _, version := range b.row.GetTerms(column) {
		if column.Drop == nil || !b.row.IsInDropConflict(column, &version) {
			b.supersede(&version)
		}
	}
}

// isTermUnseenByDrop is isUnseenByDrop for a term that the drop does not cover. A row that returns takes its terms along.
func (r *Row) isTermUnseenByDrop(column *schema.Column, version *Version) bool {
	return r.findCreation(version.Dot) == nil || version.Origin.IsZero() || version.Kind == commit.KindMerge && !column.Drop.Seen.Covers(version.Origin)
}

// listTermColumns returns the live and dropped columns that can have terms.
func listTermColumns(table *schema.Table) (columns []*schema.Column) {
	for _, candidates := range [...][]*schema.Column{table.Columns, table.DroppedColumns} {
		for _, column := range candidates {
			if column.MayHaveTerms {
				columns = append(columns, column)
			}
		}
	}
	return columns
}

// readTerms returns the terms of the selected row. They stay valid when it changes.
func (d *Draft) readTerms(column *schema.Column) termList {
	return decodeTerms(slices.Clone(d.row.GetTerms(column)))
}

// supersedeTerms removes the versions of terms, and their earlier states.
func (d *Draft) supersedeTerms(column *schema.Column, terms termList) {
	d.supersede(func(version *Version) bool {
		return version.Column == column.ID.GetTermRegister() && terms.includesVersion(version)
	})
}

// copyTerms writes those of terms that the selected row lacks.
func (d *Draft) copyTerms(column *schema.Column, terms termList) {
	terms = slices.DeleteFunc(slices.Clone(terms), d.readTerms(column).includesTerm)
	d.supersedeTerms(column, terms)
	for _, t := range terms {
		d.rewrite(*t.version, commit.Derived)
	}
}

// returnTerms gives the selected row, which returns, the terms in removed. It writes its surviving ones again, so that the total is whole even
// if a concurrent resolution discards those. A surviving state that contradicts the latest is written as a first write, so that its conflict opens.
func (d *Draft) returnTerms(column *schema.Column, removed []Version) {
	terms := decodeTerms(slices.Concat(d.row.GetTerms(column), removed))
	var contradicting []Version
	if column.Drop == nil {
		for _, t := range terms.selectTerms(func(t *term) bool { return t.kind == termRevert }) {
			for _, open := range listContradictions(d.row.GetTerms(column), t) {
				state := *open.terms[1]
				state.updateCount = 0
				version := Version{Column: state.version.Column, Value: state.encode()}
				version.Marks = state.version.Marks
				contradicting = append(contradicting, version)
			}
		}
		d.supersedeRegister(column.ID.GetTermRegister())
	}
	d.copyTerms(column, terms)
	for _, version := range contradicting {
		d.rewrite(version, commit.Pending)
	}
}

// listRemovedTerms returns the terms among removed, which are versions that the deletions of row removed or discarded. It omits a term that its
// writer has folded meanwhile.
func (t *Tombstone) listRemovedTerms(row *Row, removed []Version) []Version {
	removed = slices.DeleteFunc(removed, func(version Version) bool { return !version.Column.IsTermRegister() })
	if len(removed) == 0 {
		return nil
	}
	latest := Row{Versions: slices.DeleteFunc(slices.Concat(row.Versions, removed), func(version Version) bool { return t.overwritten[version.GetReference()] })}
	sortVersions(latest.Versions)
	return slices.DeleteFunc(removed, func(version Version) bool {
		var earlier term
		if !t.overwritten[version.GetReference()] || !earlier.decode(&version) {
			return false
		}
		chain := decodeTerms(latest.GetRegister(version.Column)).selectChain(&earlier)
		return len(chain) >= maxChainLength && chain.mayHaveFolded(&earlier)
	})
}

// acceptDoubts closes the update conflict over the terms of column.
func (d *Draft) acceptDoubts(column *schema.Column) {
	var acceptances []term
	for _, open := range d.row.listDoubts(d.table, column) {
		acceptances = append(acceptances, term{kind: termAcceptance, id: open.getFingerprint()})
	}
	for _, acceptance := range acceptances {
		d.writeOutcome(Version{Column: column.ID.GetTermRegister(), Value: acceptance.encode()})
	}
}

// KeepBound adds a step that makes the bound which column shows its total.
func (d *Draft) KeepBound(column *schema.Column) {
	var operation commit.Operation
	builder := Intent{}.startOperation(&operation, d.table, &d.row)
	bound, _ := d.row.getShownTotal(d.table, column)
	write := builder.addBound(column, bound)
	write.Marks = commit.NewMarks(append(write.Marks.GetList(), d.row.markSeenTags(tagSubject, 0)...))
	d.applyToRow(&operation)
}

// addBound writes bound, which column shows, as a base that includes all terms.
func (b *writeBuilder) addBound(column *schema.Column, bound value.Value) *commit.Write {
	b.supersedeShown(column)
	write := b.addWrite(column.ID, bound)
	b.row.markSeenTerms(column, &write.Annotation)
	return write
}
