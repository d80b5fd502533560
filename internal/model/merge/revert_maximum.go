package merge

import (
	"slices"

	"meshdb/internal/model/commit"
	"meshdb/internal/model/schema"
)

// This file holds the rules for reverts in a column with the policy max or latest, which has no conflict to hold a value.

// skipRevertedValues returns the versions to put back in place of prior. If the commit that wrote them was reverted while a
// later edit hid it, that revert left its own prior value as a pending version, which now takes effect.
func (p *Planner) skipRevertedValues(column *schema.Column, prior []Version) []Version {
	register := selectGeneration(p.row.GetRegister(column.ID), p.generation)
	if column.HasUpdateConflicts() || len(prior) == 0 || len(register) == 0 || register[0].Priority != commit.Pending {
		return prior
	}
	for range register { // each version replaces prior at most once
		shown := &prior[0]
		if column.Policy == schema.PolicyMax {
			shown = findGreatest(column, prior)
		}
		replaced, _ := p.getTimeline().readSuperseded(shown.GetOrigin())
		index := slices.IndexFunc(register, func(pending Version) bool {
			return pending.Kind == commit.KindRevert && !pending.isRestoredGreatest() &&
				slices.ContainsFunc(replaced.GetRegister(column.ID), func(version Version) bool { return version.GetOrigin() == pending.GetOrigin() })
		})
		if index < 0 {
			break
		}
		prior = []Version{register[index]}
	}
	return prior
}

// isGreatestToRestore reports whether column merges by maximum, and no edit on this node has replaced prior, its versions
// before the row's removal. The greatest then keeps competing with concurrent edits; see findGreatest.
func (p *Planner) isGreatestToRestore(column *schema.Column, prior []Version) bool {
	if column.Policy != schema.PolicyMax || len(prior) == 0 {
		return false
	}
	greatest, supersessionCount := findGreatest(column, prior), 0
	if len(selectGeneration(p.row.GetRegister(column.ID), p.generation)) > 0 {
		for _, record := range p.getTimeline().records {
			if slices.ContainsFunc(record.Versions, func(version Version) bool { return version.GetReference() == greatest.GetReference() }) {
				supersessionCount++
			}
		}
	}
	return supersessionCount <= 1 && (greatest.Kind != commit.KindRevert || greatest.isRestoredGreatest())
}
