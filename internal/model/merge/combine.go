package merge

import (
	"cmp"
	"errors"
	"maps"
	"slices"

	"github.com/dolthub/go-mysql-server/sql/types"

	"meshdb/internal/base/threeway"
	"meshdb/internal/model/causal"
	"meshdb/internal/model/commit"
	"meshdb/internal/model/schema"
	"meshdb/internal/model/value"
)

// This file holds the resolution combine: a three-way merge of the versions of a cell.

// The reasons, besides threeway.ErrOverlap and ErrContentCollected, for which versions cannot be combined.
var (
	ErrNoCommonBase  = errors.New("the values were not edited from a common one")
	ErrUnfitCombined = errors.New("a value, or their combination, does not fit the column's type")
)

// CommitSource says what the history of a row does not record about a commit.
type CommitSource interface {
	// IsRetained reports whether the commit is in the log, so that the row has its record if it superseded anything.
	IsRetained(causal.Dot) bool
	// SelectAssumed returns those of earlier, which are versions of one cell, that a revert or a merge would have replaced but for a later edit.
	SelectAssumed(writer Stamp, earlier []Version) ([]Version, error)
	// LoadValue returns stored or, if that is a reference, the string that it stands for.
	LoadValue(stored value.Value) (value.Value, error)
}

// CanCombine reports whether Draft.Combine applies to column.
func CanCombine(column *schema.Column) bool {
	return column.IsStored && column.Group == "" && column.HasUpdateConflicts() && (types.IsJSON(column.Type.GetSQLType()) || types.IsTextOnly(column.Type.GetSQLType()))
}

// Combine adds a step that resolves the update conflict of column with a value that has the changes of all its versions.
// timeline is that of the stored row.
func (d *Draft) Combine(column *schema.Column, timeline *Timeline, commits CommitSource) error {
	cell := cellHistory{column: column, timeline: timeline, commits: commits}
	versions := timeline.listVersions()
	cell.inserts = slices.DeleteFunc(slices.Clone(versions), func(version Version) bool { return !version.isKeyWrite() })
	cell.versions, _ = timeline.loadValues(slices.DeleteFunc(versions, func(version Version) bool {
		return version.Column != column.ID || version.Generation != d.generation
	}))
	register := d.stored.getCurrentRegister(column)
	if len(register) < len(d.stored.ListCompetingVersions(d.table, column)) {
		return ErrNoCommonBase
	}
	for index := range register {
		// Two equal computed values, such as one suffix that was appended twice, would count once.
		if slices.ContainsFunc(register[:index], func(other Version) bool {
			return HaveSameValue(column, other.Value, register[index].Value) && other.competesWith(column, &register[index])
		}) {
			return threeway.ErrOverlap
		}
	}
	combined, err := cell.combineVersions(register)
	if err == nil {
		outcome := &Version{Column: column.ID, Value: combined}
		d.row.markSeenTerms(column, &outcome.Annotation)
		d.resolveGroup(column, func(*schema.Column) *Version { return outcome })
	}
	return err
}

// cellHistory holds the current and the retained versions of one cell.
type cellHistory struct {
	column            *schema.Column
	timeline          *Timeline
	commits           CommitSource
	versions, inserts []Version
}

// ancestry maps a version, and each that it was edited from, to its parents. The zero ID is the Fill of an added column.
type ancestry map[commit.VersionID][]Version

// combineVersions merges each version into the combination of those before it. Several nearest common ancestors are combined first.
func (c *cellHistory) combineVersions(versions []Version) (value.Value, error) {
	combined, merged := versions[0].Value, ancestry{}
	for index := 0; index < len(versions) && len(versions) > 1; index++ {
		own, err := c.findAncestry(versions[index])
		if err == nil && index > 0 {
			var base value.Value
			if base, err = c.findBase(merged, own); err == nil {
				combined, err = c.mergeValues(base, combined, versions[index].Value, c.hasComputedChange(merged, own))
			}
		}
		if err != nil {
			return nil, err
		}
		maps.Copy(merged, own)
	}
	return combined, nil
}

// hasComputedChange reports whether a computed version is in only one of two ancestries. Equal changes of the two then are not one change.
func (c *cellHistory) hasComputedChange(left, right ancestry) bool {
	return slices.ContainsFunc(c.versions, func(version Version) bool {
		_, isInLeft := left[version.GetID()]
		_, isInRight := right[version.GetID()]
		return version.IsComputed && isInLeft != isInRight && (version.isFirstWrite() || version.Kind == commit.KindMerge)
	})
}

func (c *cellHistory) findAncestry(version Version) (ancestry, error) {
	found := ancestry{}
	for pending := []Version{version}; len(pending) > 0; pending = pending[1:] {
		if _, isVisited := found[pending[0].GetID()]; !isVisited {
			parents, err := c.listParents(&pending[0])
			if err != nil {
				return nil, err
			}
			found[pending[0].GetID()], pending = parents, append(pending, parents...)
		}
	}
	return found, nil
}

func (c *cellHistory) findBase(left, right ancestry) (value.Value, error) {
	common := slices.DeleteFunc(append(slices.Clone(c.versions), Version{Value: c.column.WrittenFill}), func(version Version) bool {
		_, isInLeft := left[version.GetID()]
		_, isInRight := right[version.GetID()]
		return !isInLeft || !isInRight
	})
	isParent := map[commit.VersionID]bool{}
	for _, version := range common {
		for _, parent := range left[version.GetID()] {
			isParent[parent.GetID()] = true
		}
	}
	if nearest := slices.DeleteFunc(common, func(version Version) bool { return isParent[version.GetID()] }); len(nearest) > 0 {
		return c.combineVersions(nearest)
	}
	for _, side := range []ancestry{left, right} {
		for id, parents := range side {
			if len(parents) == 0 && !id.Dot.IsZero() && !c.isInsert(id.Dot) && (c.timeline.HasRecord(id.Dot) || !c.commits.IsRetained(id.Dot)) {
				return nil, ErrContentCollected
			}
		}
	}
	return nil, ErrNoCommonBase
}

func (c *cellHistory) isInsert(dot causal.Dot) bool {
	return slices.ContainsFunc(c.inserts, func(insert Version) bool { return insert.Dot == dot })
}

// listParents returns the versions that the author of version edited or, for a copy, the version that it repeats. It returns none if one is collected.
func (c *cellHistory) listParents(version *Version) ([]Version, error) {
	if version.Dot.IsZero() {
		return nil, nil
	}
	var superseded []Version
	if record := c.timeline.findRecord(version.Dot); record != nil {
		for _, entry := range record.Versions {
			if index := findWrite(c.versions, entry.GetID()); entry.Column != version.Column || entry.IsLastValue() {
				continue
			} else if index >= 0 {
				superseded = append(superseded, c.versions[index])
			} else if entry.Value == nil {
				return nil, nil
			}
		}
	}
	if version.Priority == commit.Direct && version.Origin.IsZero() && len(superseded) > 0 {
		return superseded, nil
	} else if version.Kind == commit.KindRevert && len(superseded) > 0 && superseded[0].Kind == commit.KindResolution && !c.isInsert(superseded[0].Dot) {
		return c.inferParents(version, true)
	} else if index := slices.IndexFunc(superseded, func(other Version) bool { return version.isCopyOf(&other) }); index >= 0 {
		return superseded[index : index+1], nil
	}
	// A losing version that the commit wrote again is no parent of its other writes, and a pending version has replaced none.
	if superseded = slices.DeleteFunc(superseded, func(loser Version) bool {
		return slices.ContainsFunc(c.versions, func(other Version) bool { return other.Dot == version.Dot && other.isCopyOf(&loser) })
	}); len(superseded) > 0 && version.Priority != commit.Pending {
		return superseded, nil
	}
	return c.inferParents(version, false)
}

// inferParents is listParents for a version that replaced none. undoesResolution is true if it replaced the outcome of its own conflict.
func (c *cellHistory) inferParents(version *Version, undoesResolution bool) ([]Version, error) {
	earlier := slices.DeleteFunc(slices.Clone(c.versions), func(other Version) bool { return other.Clock >= version.Clock })
	if version.Priority == commit.Pending && !undoesResolution {
		if assumed, err := c.commits.SelectAssumed(version.Stamp, slices.Clone(earlier)); len(assumed) > 0 && c.countOwnWrites(version.Dot) > 1 {
			return nil, ErrNoCommonBase // each would seem to undo the changes of the other
		} else if len(assumed) > 0 || err != nil {
			return assumed, err
		}
	}
	if copies := slices.DeleteFunc(earlier, func(other Version) bool { return !version.isCopyOf(&other) }); len(copies) > 0 {
		return []Version{slices.MinFunc(copies, CompareClocks)}, nil
	} else if c.column.IsAdded && version.Priority != commit.Pending && !c.isInsert(version.Dot) && c.commits.IsRetained(version.Dot) {
		return []Version{{Value: c.column.WrittenFill}}, nil
	}
	return nil, nil
}

// countOwnWrites returns how many versions the commit dot wrote, besides the copies of those that it superseded.
func (c *cellHistory) countOwnWrites(dot causal.Dot) (writeCount int) {
	superseded, _ := c.timeline.readSuperseded(dot)
	for _, version := range c.versions {
		if version.Dot == dot && !slices.ContainsFunc(superseded.Versions, func(loser Version) bool { return version.isCopyOf(&loser) }) {
			writeCount++
		}
	}
	return writeCount
}

// FindShownAmong returns the highest of versions that no writer of another of them has superseded. versions are those of one cell that an earlier
// state included, and are not empty.
func (t *Timeline) FindShownAmong(versions []Version) Version {
	superseded := t.collectReferences(func(by causal.Dot) bool {
		return slices.ContainsFunc(versions, func(version Version) bool { return version.Dot == by })
	})
	return slices.MinFunc(slices.DeleteFunc(slices.Clone(versions), func(version Version) bool { return superseded[version.GetReference()] }),
		func(left, right Version) int { return compareRanks(&left, &right) })
}

// CompareClocks orders versions by the clocks of their commits.
func CompareClocks(left, right Version) int { return cmp.Compare(left.Clock, right.Clock) }

// mergeValues takes NULL for an empty base. An edit to NULL overlaps any other.
func (c *cellHistory) mergeValues(base, left, right value.Value, isComputed bool) (value.Value, error) {
	switch {
	case isComputed && HaveSameValue(c.column, left, right) && !HaveSameValue(c.column, base, left):
		return nil, threeway.ErrOverlap
	case HaveSameValue(c.column, left, right), HaveSameValue(c.column, base, right):
		return left, nil
	case HaveSameValue(c.column, base, left):
		return right, nil
	case left.IsNull() || right.IsNull():
		return nil, threeway.ErrOverlap
	}
	var texts [3][]byte
	for index, stored := range []value.Value{base, left, right} {
		if stored, err := c.commits.LoadValue(stored); err != nil {
			return nil, err
		} else if coerced, fits := c.column.Type.Coerce(stored); !fits {
			return nil, ErrUnfitCombined
		} else if !coerced.IsNull() {
			texts[index] = []byte(coerced.String())
		}
	}
	mergeTexts := threeway.MergeLines
	if types.IsJSON(c.column.Type.GetSQLType()) {
		mergeTexts = threeway.MergeJSON
	}
	merged, err := mergeTexts(texts[0], texts[1], texts[2], !isComputed)
	if err != nil {
		return nil, err
	}
	encoded, err := c.column.Type.Encode(string(merged))
	if err != nil {
		return nil, ErrUnfitCombined
	}
	return encoded, nil
}
