package merge

import (
	"bytes"
	"encoding/binary"
	"slices"

	"meshdb/internal/model/causal"
	"meshdb/internal/model/commit"
	"meshdb/internal/model/merge/legacymove"
	"meshdb/internal/model/schema"
)

// ConvertShownValue adds a step for a commit that changes column, of the draft's table, to changed. A stored value is
// converted directly to the latest type, so '007' would show as 7 under INT and as '007' under a later VARCHAR. The step
// writes the conversion of what the row shows, if that differs, or if a version that a policy had hidden would be shown.
func (d *Draft) ConvertShownValue(column, changed *schema.Column) {
	target := changed.Type
	if column.HasFillConflict && d.row.FindShown(d.table, column) == nil {
		return
	}
	stored := d.row.GetTotal(column, new(d.row.findBase(d.table, column)))
	shownValue, isShown := column.Type.Coerce(stored)
	converted, fits := target.Coerce(shownValue)
	if direct, _ := target.Coerce(stored); !isShown || !d.row.IsShown() || bytes.Equal(direct, converted) && !d.row.exposesSettledVersion(d.table, column, changed) {
		return
	} else if !fits {
		converted = shownValue // its conflict refuses the commit
	}
	d.beginStep()
	// The values outrank no concurrent edit, unless they must stay above a losing version.
	var written []Version
	var replaced commit.Operation
	var rankClock causal.Clock
	builder, priority := writeBuilder{operation: &replaced, table: d.table, row: &d.row, generation: d.generation}, commit.Derived
	for _, member := range d.table.Columns {
		if !isInGroupOf(member, column) {
			continue
		}
		version := Version{Column: member.ID}
		shown := d.row.FindShown(d.table, member)
		if shown != nil {
			version = combineEqualReferences(d.row.GetRegister(member.ID), *shown)
			rankClock = max(rankClock, shown.getRankClock())
		}
		for _, other := range d.row.GetRegister(member.ID) {
			if shown == nil || other.GetID() != shown.GetID() {
				rankClock = max(rankClock, other.getRankClock()+1)
			}
		}
		if member == column {
			version.Value = converted
			d.row.markSeenTerms(column, &version.Annotation)
		}
		if len(d.row.GetRegister(member.ID)) > 1 {
			priority = commit.Direct
		}
		if version.Value != nil {
			builder.supersedeShown(member)
			written = append(written, version)
		}
	}
	d.supersede(func(version *Version) bool { return slices.Contains(replaced.Supersedes, version.GetReference()) })
	for _, version := range written {
		version.Marks = version.getMarks().withClock(rankClock)
		d.rewrite(version, priority)
	}
	for index := range d.row.Versions {
		if version := &d.row.Versions[index]; version.Dot == d.stamp.Dot {
			version.IsPriorValue = priority == commit.Derived // a concurrent revert outranks it too
		}
	}
	sortVersions(d.row.Versions)
}

// rankSubject marks a version that ConvertShownValue or markCopy wrote. Its two marks hold the clock of the original value, high half first. A column's
// version has no other use for legacymove.ContentSubject.
const rankSubject = legacymove.ContentSubject

// getRankClock returns the clock by which v, a column's version, ranks. A conversion is no later than the value that it converts.
func (v *Version) getRankClock() causal.Clock {
	if v.Kind == commit.KindSchema || v.ranksByWriteTime() {
		return v.getWriteClock()
	}
	return v.Clock
}

// readClockMarks returns the clock that the marks of rankSubject hold, if v has them.
func (v *Version) readClockMarks() (clock causal.Clock, isMarked bool) {
	return v.getMarks().readClock(rankSubject)
}

func (m ReferenceMarks) readClock(subject uint32) (clock causal.Clock, isMarked bool) {
	halfCount := 0
	for _, mark := range m {
		if mark.Subject == subject {
			clock, halfCount = clock<<32|causal.Clock(mark.Identity), halfCount+1
		}
	}
	return clock, halfCount == 2
}

func (m ReferenceMarks) withClock(clock causal.Clock) commit.Marks {
	return m.replaceClock(rankSubject, clock)
}

func (m ReferenceMarks) replaceClock(subject uint32, clock causal.Clock) commit.Marks {
	return commit.NewMarks(m.ReplaceSubject(subject, commit.Mark{Subject: subject, Identity: uint32(clock >> 32)}, commit.Mark{Subject: subject, Identity: uint32(clock)}))
}

// markConvertedValue returns the mark that names the value which v converts. It is equal on each node that converts that value.
func (v *Version) markConvertedValue() commit.Mark {
	identity := binary.BigEndian.AppendUint64(causal.AppendDot(make([]byte, 0, 40), v.Origin), uint64(v.getRankClock()))
	return commit.Mark{Subject: conversionSubject, Identity: hashNonzero(identity)}
}

func (v *Version) isConversion() bool { return v.Kind == commit.KindSchema && v.hasClockMarks() }

// isConversionReplacedBy reports whether v converts a value of which other has replaced another node's conversion.
func (v *Version) isConversionReplacedBy(other *Version) bool {
	return v.isConversion() && v.Generation == other.Generation && slices.Contains(other.getMarks(), v.markConvertedValue())
}

// omitReplacedConversions returns versions, which are in rank order, without the conversions that the first has replaced.
func omitReplacedConversions(versions []Version) []Version {
	if len(versions) < 2 || !versions[0].hasSubject(conversionSubject) {
		return versions
	}
	return slices.DeleteFunc(slices.Clone(versions), func(version Version) bool { return version.isConversionReplacedBy(&versions[0]) })
}

// supersedeReplacedConversions keeps a conversion that the highest version of column has replaced from outlasting that version.
func (p *Planner) supersedeReplacedConversions(column *schema.Column) {
	if register := p.getCell(column); len(register) > 1 {
		highest := register[0]
		p.supersede(func(version *Version) bool {
			return version.Column == column.ID && version.isConversionReplacedBy(&highest)
		})
	}
}

// markReplacedConversions applies to write, an update of column. It names the converted values that the update replaces, and those that the
// replaced versions had named, so that it competes with no conversion by a node that has repeated the retype.
func (b *writeBuilder) markReplacedConversions(column *schema.Column, write *commit.Write) {
	if !column.MayHoldOtherTypes && column.Group == "" || !column.HasUpdateConflicts() || column.MayHaveTerms {
		return
	}
	var replaced ReferenceMarks
	for _, version := range b.row.getCurrentRegister(column) {
		if slices.Contains(b.operation.Supersedes, version.GetReference()) {
			if version.isConversion() {
				replaced = append(replaced, version.markConvertedValue())
			}
			replaced = append(replaced, version.getMarks().SelectSubject(conversionSubject)...)
		}
	}
	if len(replaced) > 0 {
		write.Marks = ReferenceMarks(write.Marks.GetList()).withLatestMarks(conversionSubject, replaced)
	}
}

// isConversionOfShown reports whether ConvertShownValue wrote v for the highest version of register, or for the Fill if that is empty.
func (v *Version) isConversionOfShown(register []Version) bool {
	if v.Kind != commit.KindSchema || !isColumn(v.Column) || v.getRankClock() == v.Clock {
		return false
	} else if len(register) == 0 {
		return v.Origin.IsZero()
	}
	return v.Origin == register[0].GetOrigin() && v.Generation == register[0].Generation && v.getRankClock() == register[0].getRankClock()
}

// isConversionOf reports whether ConvertShownValue wrote v for a value that target wrote, or for a Fill of the row that it inserted.
func (v *Version) isConversionOf(target *rowEffect) bool {
	if v.Kind != commit.KindSchema || !isColumn(v.Column) {
		return false
	} else if written := target.Written.GetRegister(v.Column); len(written) > 0 {
		return v.Origin == written[0].GetOrigin() && v.Generation == written[0].Generation
	}
	return v.Origin.IsZero() && v.Priority == commit.Derived && target.showsRow() && v.Generation == target.Written.GetGeneration()
}

// assignsConvertedValues reports whether the branch changed each column in the group of column whose value a conversion changed on the node.
func (c *BranchChange) assignsConvertedValues(column *schema.Column) bool {
	return !slices.ContainsFunc(c.Table.Columns, func(member *schema.Column) bool {
		before, stored := c.Before.GetRegister(member.ID), member.WrittenFill
		if len(before) > 0 {
			stored = before[0].Value
		}
		return isInGroupOf(member, column) && HaveSameValue(member, stored, GetShownValue(member, c.After.GetRegister(member.ID))) &&
			slices.ContainsFunc(c.target.GetRegister(member.ID), func(version Version) bool {
				return version.isConversionOfShown(before) && !bytes.Equal(version.Value, stored)
			})
	})
}
