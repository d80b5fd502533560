package changeset

import (
	"context"
	"slices"

	"meshdb/internal/model/cascade"
	"meshdb/internal/model/causal"
	"meshdb/internal/model/commit"
	"meshdb/internal/model/merge"
	"meshdb/internal/model/schema"
	"meshdb/internal/storage/store"
)

// This file follows a reference back to the commit whose author chose its parent. A key update, a cascade, a write of its group and
// a migration only repeat that choice, and the merge of its parent into another row does not review it.

// referenceChoice is a write by which an author gave a child a parent.
type referenceChoice struct {
	reference string
	// identities is the result of merge.ReferenceMarks.ListMeantIdentities, without the parents that the row has accepted since.
	identities []uint32
	author     causal.Dot
}

// referenceTracer reads the history of the references by key.
type referenceTracer struct {
	key *schema.ForeignKey
	// A migration has written the references with a clock in (moveStart, moveEnd).
	moveStart, moveEnd causal.Clock
	// deletedParents has the identities of the deleted parents by the commit that deleted them. It is nil if only the last choice matters.
	deletedParents map[causal.Dot][]uint32
	projection     merge.Projection
}

func newReferenceTracer(catalog *schema.Catalog, key *schema.ForeignKey) *referenceTracer {
	tracer := &referenceTracer{key: key}
	if key.HasMoved() {
		tracer.moveStart, tracer.moveEnd = key.FormerTargets[len(key.FormerTargets)-1].DropClock, catalog.GetDeclarationClock(key)
	}
	return tracer
}

func (t *referenceTracer) readChoice(row *merge.Row) (referenceChoice, error) {
	values, err := t.projection.GetValues(t.key.Child, row.BirthKey, row)
	version, choice := cascade.GetReferenceVersion(t.key, row), referenceChoice{reference: cascade.EncodeReference(t.key, values)}
	if choice.author = version.GetOrigin(); choice.reference != "" {
		choice.identities = merge.ReferenceMarks(version.Marks.GetList()).ListMeantIdentities(t.key, []byte(choice.reference))
	}
	return choice, err
}

func shareIdentity(left, right []uint32) bool {
	return slices.ContainsFunc(left, func(identity uint32) bool { return slices.Contains(right, identity) })
}

// listChoices returns the choice behind the reference that row shows, and then those of the parents that were merged into its parent.
// It reaches an earlier commit with each step, as far as timeline has them.
func (t *referenceTracer) listChoices(row *merge.Row, timeline *merge.Timeline) ([]referenceChoice, error) {
	last, err := t.readChoice(row)
	choices := []referenceChoice{last}
	for err == nil {
		written, superseded := cascade.GetReferenceVersion(t.key, row), timeline.ReadRemovedRow(last.author)
		if written.Column == commit.PresenceColumn || written.Column != commit.KeyColumn && len(superseded.GetRegister(written.Column)) == 0 {
			break
		}
		var previous referenceChoice
		row = rewindCells(row, []merge.Version{*written}, superseded.Versions)
		switch previous, err = t.readChoice(row); {
		case previous.reference == "" || previous.author == last.author:
			return choices, err
		case previous.reference == last.reference || shareIdentity(previous.identities, last.identities) || t.moveStart < written.Clock && written.Clock < t.moveEnd:
			choices[len(choices)-1] = previous
		case shareIdentity(previous.identities, t.deletedParents[last.author]):
			choices = append(choices, previous)
		default:
			return choices, err
		}
		last = previous
	}
	return choices, err
}

// traceAuthors sets the Author of each dependent to that of the choice of its parent, if that is retained.
func traceAuthors(view *store.View, dependents []Dependent) error {
	rows := view.NewRowReaders()
	defer rows.Close()
	var tracer *referenceTracer
	for index := range dependents {
		dependent := &dependents[index]
		if tracer == nil || tracer.key != dependent.ForeignKey {
			tracer = newReferenceTracer(view.GetCatalog(), dependent.ForeignKey)
		}
		timeline, err := ReadTimeline(rows.GetReader(tracer.key.Child.ID), []byte(dependent.Child.Key))
		if err != nil {
			return err
		}
		if row := timeline.GetRow().SelectRow(dependent.Child.Generation); row.IsShown() && cascade.GetReferenceVersion(tracer.key, row).GetOrigin() == dependent.Author {
			choices, err := tracer.listChoices(row, &timeline)
			if err != nil {
				return err
			}
			dependent.Author = choices[0].author
		}
	}
	return nil
}

// findByScan returns the dependents by key, whose parents can have other values than at the revert, or be merged into others. A child
// is in the result once for each choice of an affected parent.
func (s DependentSearch) findByScan(ctx context.Context, key *schema.ForeignKey, affected *affectedParents) (dependents []Dependent, _ error) {
	tracer := newReferenceTracer(s.view.GetCatalog(), key)
	tracer.deletedParents = map[causal.Dot][]uint32{}
	err := s.view.ScanKeysWithRemovals(key.Parent.ID, func(birthKey []byte, record *merge.Record) error {
		for row := range record.IterateRows() {
			for _, deletion := range row.ListDeletions() {
				tracer.deletedParents[deletion] = append(tracer.deletedParents[deletion], row.GetIdentity(birthKey))
			}
		}
		return ctx.Err()
	})
	if err != nil {
		return nil, err
	}
	rows := s.view.NewRowReader(key.Child.ID)
	defer rows.Close()
	err = s.view.ScanRows(key.Child.ID, func(birthKey []byte, record *merge.Record) error {
		for row := range record.IterateRows() {
			id := merge.RowID{Key: string(birthKey), Generation: row.GetGeneration()}
			if !row.IsVisible() || cascade.GetReferenceVersion(key, row).Clock <= s.since || affected.plannedRemovals[childReference{key, id}] {
				continue
			}
			shown, err := tracer.readChoice(row)
			if err != nil {
				return err
			} else if shown.reference == "" {
				continue
			}
			supersessions, err := rows.GetHistory(birthKey, record)
			if err != nil {
				return err
			}
			choices, err := tracer.listChoices(row, new(merge.NewTimeline(record, supersessions)))
			if err != nil {
				return err
			}
			for _, choice := range choices {
				if affected.includes(key, choice) {
					dependents = append(dependents, Dependent{
						ForeignKey: key, Child: id, Reference: shown.reference, Author: choice.author, Writer: cascade.GetReferenceVersion(key, row).Dot,
					})
				}
			}
		}
		return ctx.Err()
	})
	return dependents, err
}

// includes reports whether choice, by key, is of an affected parent.
func (a *affectedParents) includes(key *schema.ForeignKey, choice referenceChoice) bool {
	if choice.identities == nil {
		_, isAffected := a.rowIDs[getParentColumns(key)][choice.reference]
		return isAffected
	}
	return slices.ContainsFunc(choice.identities, func(identity uint32) bool {
		return a.identities[parentName{table: key.Parent.ID, identity: identity}] || slices.ContainsFunc(key.FormerTargets, func(former schema.ReferenceTarget) bool {
			return a.identities[parentName{table: former.Table, identity: identity ^ former.IdentityMask}]
		})
	})
}

// listDisplacedKeys returns the foreign keys under which a lookup of the affected values can miss a dependent: a migration has moved them, or
// a parent that references have left has lost its value.
func (s DependentSearch) listDisplacedKeys(affected *affectedParents) (keys []*schema.ForeignKey, _ error) {
	isDisplaced := map[parentColumns]bool{}
	for left, identities := range affected.leftParents {
		columns := getParentColumns(left.key)
		if isDisplaced[columns] || affected.rowIDs[columns][left.reference] != nil || identities == nil {
			continue
		}
		holders, err := s.view.ListParents(left.key, []byte(left.reference))
		if err != nil {
			return nil, err
		}
		isDisplaced[columns] = !shareIdentity(identities, holders)
	}
	for _, table := range s.view.GetCatalog().Tables {
		for _, key := range table.ReferencedBy {
			if isDisplaced[getParentColumns(key)] || key.HasMoved() && s.view.GetCatalog().GetDeclarationClock(key) > s.since {
				keys = append(keys, key)
			}
		}
	}
	return keys, nil
}
