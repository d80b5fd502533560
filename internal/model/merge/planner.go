package merge

import (
	"slices"

	"meshdb/internal/model/causal"
	"meshdb/internal/model/commit"
	"meshdb/internal/model/schema"
)

// Planner applies to one record a change that was made against an older state: the inverse of a commit, or the work of a branch.
// The change replaces only the versions that it expects. Any other is an edit, which stays shown: a write to its cell is pending, and
// the deletion of its row is withheld.
type Planner struct {
	Draft
	birthKey []byte
	// constraints is what the change's other records require of this one.
	constraints []RowConstraint
	outcomes    []RowOutcome
	// before is the selected row before the current step, and getRelation classifies its versions.
	before      Row
	getRelation func(*Version) relation
	// revertedInserts holds the expected versions of rows whose deletion an earlier step has withheld.
	revertedInserts []commit.Reference
	// hasEqualLosers is true if a version that had lost can equal the reverted write, as after a resolution or in a collision.
	hasEqualLosers bool
	// seenCommits is the result of findSeenCommits.
	seenCommits []causal.Dot
	// buffer holds the writes of a branch.
	buffer []Version
}

// relation says what a version is to the change being applied.
type relation uint8

const (
	relationEdit     relation = iota // the change's author had not seen it
	relationKnown                    // the change leaves it in place
	relationExpected                 // the change replaces it
)

// RowConstraint is what the other rows of a change require of one row.
type RowConstraint struct {
	Generation uint32
	// WithholdsDeletion makes the row's deletion pending.
	WithholdsDeletion bool
	// NeedsValues delivers the last values of a row that a branch inserted and deleted.
	NeedsValues bool
	// YieldsKey makes the row's claim of its key pending. DefendsKey writes that claim again, above the change's.
	YieldsKey, DefendsKey bool
	// HasShownCopy applies to a row with RowOutcome.HasMovedAway, whose copy gets the conflict instead. The constraint of that copy
	// has the original's RowOutcome.Causes in OriginalDeletions, or one zero Dot for a revert's own deletion.
	HasShownCopy      bool
	OriginalDeletions []causal.Dot
	// CopyDeletion, unless zero, is the commit by which a branch deleted the copy that its key update of format 2 or 3 had made of the row.
	CopyDeletion causal.Dot
	// DoubtedSubjects holds the GetSubject of each reference that can mean another insert than the one that its parent shows.
	DoubtedSubjects []uint32
	// References holds the cells that are shown instead of the change's NULLs, because the deletion of their parent is withheld.
	// A cell without a value keeps its versions.
	References []Version
}

// RowOutcome is what a change does to one row, besides the versions that it writes.
type RowOutcome struct {
	Generation uint32
	// Causes lists the origins of the change's deletions of the row, withheld or not. A revert's own deletion has none.
	Causes []causal.Dot
	// IsWithheld is true if the row stays live beside a pending deletion.
	IsWithheld bool
	// HasMovedAway is true if the deletion is withheld because a key update of formats 2 and 3 can have copied the row.
	HasMovedAway bool
	// MovedIdentity is the identity that the author of the deletion saw, in a record with such key updates, unless that is the default.
	MovedIdentity uint32
	// DeletedCopySources is set by recordDeletedCopy.
	DeletedCopySources []uint32
	// IsPrivate is true for a row that a branch inserted and deleted.
	IsPrivate bool
	// LastValues holds the branch's versions that its deletion removed, and Nulls the NULLs that the change writes.
	LastValues, Nulls []Version
	// KeyClaim is the highest key or live version that the change writes again, as its author wrote it.
	KeyClaim Version
	// Separated holds what a revert must undo in other records instead.
	Separated []SeparatedEffect
}

// Reset starts a plan for stored, the record at birthKey, which must stay valid and unchanged.
func (p *Planner) Reset(table *schema.Table, birthKey []byte, stored *Record, kind commit.Kind, constraints []RowConstraint) {
	p.Draft.Reset(table, stored, kind)
	p.birthKey, p.constraints, p.outcomes, p.revertedInserts = birthKey, constraints, p.outcomes[:0], nil
	p.hasEqualLosers, p.seenCommits = false, nil
}

// Finish applies the constraints on keys, and returns the outcome of each row that the steps have selected. It is valid until Reset.
func (p *Planner) Finish() []RowOutcome {
	for _, constraint := range p.constraints {
		if p.SelectRow(constraint.Generation); !p.row.IsShown() {
			p.omitMove(constraint.CopyDeletion)
			continue
		}
		p.contestCopy(constraint.OriginalDeletions)
		p.doubtReferences(constraint.DoubtedSubjects)
		if claim := *p.row.GetKeyRank(); constraint.DefendsKey {
			p.rewriteClaims([]Version{claim}, commit.Derived)
		} else if constraint.YieldsKey && claim.Priority != commit.Pending {
			p.rewriteClaims(slices.DeleteFunc(slices.Clone(p.row.GetRegister(claim.Column)), func(version Version) bool {
				return version.Generation != p.generation || !isColumn(version.Column) && !version.isKeyWrite()
			}), commit.Pending)
		}
	}
	return p.outcomes
}

// rewriteClaims adds a step that gives priority to claims, which are key or live versions in rank order.
func (p *Planner) rewriteClaims(claims []Version, priority commit.Priority) {
	p.beginStep()
	for _, claim := range claims {
		p.supersede(func(version *Version) bool { return version.GetReference() == claim.GetReference() })
		p.rewrite(claim, priority)
	}
}

func (p *Planner) getConstraint() (constraint RowConstraint) {
	if index := slices.IndexFunc(p.constraints, func(other RowConstraint) bool { return other.Generation == p.generation }); index >= 0 {
		constraint = p.constraints[index]
	}
	return constraint
}

func (p *Planner) getOutcome() *RowOutcome {
	index := slices.IndexFunc(p.outcomes, func(outcome RowOutcome) bool { return outcome.Generation == p.generation })
	if index < 0 {
		index, p.outcomes = len(p.outcomes), append(p.outcomes, RowOutcome{Generation: p.generation})
	}
	return &p.outcomes[index]
}

func isColumn(id commit.ColumnID) bool { return id != commit.PresenceColumn }

// isExpected reports whether the change replaces version, of the selected row. Effective deletions have their own rules.
func (p *Planner) isExpected(version *Version) bool {
	return version.Generation == p.generation && version.Dot != p.stamp.Dot && (isColumn(version.Column) || !version.isEffectiveDeletion()) &&
		!version.Column.IsTermRegister() && p.getRelation(version) == relationExpected
}

// hasEdit reports whether the selected row has a version that withholds its deletion. For a revert, only a branch's affirmation does.
func (p *Planner) hasEdit() bool {
	return slices.ContainsFunc(p.before.Versions, func(version Version) bool {
		isContent := p.table.GetPosition(version.Column) >= 0 || version.Column == commit.KeyColumn || version.isKeyWrite() ||
			version.IsAffirmation() && (p.stamp.Kind == commit.KindMerge || version.Kind == commit.KindMerge && !version.isAcceptance() || p.isRestoreOfCopy(&version))
		return isContent && version.Generation == p.generation && p.getRelation(&version) == relationEdit &&
			!slices.Contains(p.revertedInserts, version.GetReference())
	})
}

// removeContent supersedes what the deletion of the selected row removes. A version of a dropped column stays only if a schema
// conflict held it before.
func (p *Planner) removeContent() {
	p.supersede(func(version *Version) bool {
		if p.isExpected(version) || slices.Contains(p.revertedInserts, version.GetReference()) ||
			p.before.IsShown() && version.IsAffirmation() && version.Generation == p.generation && p.getRelation(version) != relationKnown {
			return true
		}
		column := FindColumn(p.table, version.Column)
		return column != nil && column.Drop != nil && p.before.IsShown() && !p.before.IsInDropConflict(column, version)
	})
}

// withholdDeletion gives the selected row, which is live, a pending copy of deletion.
func (p *Planner) withholdDeletion(deletion Version) {
	pending := p.newPresence(presenceValue{flags: flagDeleted, spelling: getSpelling(p.row.Versions[0].Value)}, p.generation)
	pending.Origin = deletion.GetOrigin()
	pending = pending.withMoveOf(&deletion).WithFlag(FlagDeletesCopy, deletion.HasFlag(FlagDeletesCopy))
	if tags := deletion.ListStoredTags(); tags != nil && deletion.Generation == p.generation { // see ListUndeletedTags
		pending = pending.WithTags(tags)
	}
	p.writePresenceVersion(pending)
	p.getOutcome().IsWithheld = true
}

// writePresenceVersion writes again a live version, an affirmation or a pending deletion, unless an earlier step has.
func (p *Planner) writePresenceVersion(version Version) {
	switch {
	case version.IsAffirmation():
		version = version.WithFlag(FlagAffirmation, true)
		version.Stamp, version.Origin = Stamp{}, causal.Dot{}
	case !version.IsDeletion():
		p.recordKeyClaim(&version)
		version = p.repeatMoveRecord(version).WithFlag(FlagRepeated, p.before.IsShown() && slices.ContainsFunc(p.row.GetPresence(), func(other Version) bool {
			return other.isKeyWrite() && !other.isDrafted()
		}))
	case version.HasFlag(FlagRepeated) && (p.row.IsDeleted() || p.stamp.Kind == commit.KindMerge):
		return // see Draft.repeatState
	}
	if !slices.ContainsFunc(p.row.GetPresence(), func(other Version) bool {
		return other.isDrafted() && other.Priority >= min(version.Priority, commit.Derived) && other.isCopyOf(&version)
	}) {
		p.rewrite(version, min(version.Priority, commit.Derived))
	}
}

// recordKeyClaim selects the version that Row.GetKeyRank would: the first key version, or else the highest insert.
func (p *Planner) recordKeyClaim(version *Version) {
	claim := &p.getOutcome().KeyClaim
	if claim.Value == nil || claim.Column < version.Column || !isColumn(claim.Column) && CompareKeyRanks(version, claim) < 0 {
		*claim = *version
	}
}

// getFirstWriter is GetOrigin, except that it is zero for a new version of a draft.
func (v *Version) getFirstWriter() causal.Dot {
	if v.isDrafted() {
		return v.Origin
	}
	return v.GetOrigin()
}

// isCopyOf reports whether v and other hold the same write: that of one origin to one cell.
func (v *Version) isCopyOf(other *Version) bool {
	return v.Column == other.Column && v.Generation == other.Generation && v.hasContentOf(other) &&
		(v.getFirstWriter() == other.getFirstWriter() || v.IsAffirmation())
}

// hasContentOf compares two versions of one register. The range and the flags of a presence can differ between its copies.
func (v *Version) hasContentOf(other *Version) bool {
	switch {
	case isColumn(v.Column):
		return slices.Equal(v.Value, other.Value)
	case v.IsAffirmation() || other.IsAffirmation():
		return v.IsAffirmation() == other.IsAffirmation() && slices.Equal(v.getMarks(), other.getMarks())
	default:
		return v.IsDeletion() == other.IsDeletion()
	}
}

// filterGeneration returns the versions of one generation. The result can alias versions.
func filterGeneration(versions []Version, generation uint32) Row {
	isOfOtherRow := func(version Version) bool { return version.Generation != generation }
	if slices.ContainsFunc(versions, isOfOtherRow) {
		versions = slices.DeleteFunc(slices.Clone(versions), isOfOtherRow)
	}
	return Row{Versions: versions}
}

// listChangedGenerations returns the generations of the rows that the versions belong to, in descending order.
func listChangedGenerations(generations []uint32, versionLists ...[]Version) []uint32 {
	for _, versions := range versionLists {
		for index := range versions {
			if version := &versions[index]; !slices.Contains(generations, version.Generation) && !version.HasFlag(FlagRowless) {
				generations = append(generations, version.Generation)
			}
		}
	}
	slices.Sort(generations)
	slices.Reverse(generations)
	return generations
}

// findLiveVersion returns the highest version that inserts the row, or nil.
func (r *Row) findLiveVersion() *Version {
	for index := range r.GetPresence() {
		if r.Versions[index].isKeyWrite() {
			return &r.Versions[index]
		}
	}
	return nil
}

// hasOrigin reports whether origin first wrote one of versions.
func hasOrigin(versions []Version, origin causal.Dot) bool {
	return slices.ContainsFunc(versions, func(version Version) bool { return version.getFirstWriter() == origin })
}
