package changeset

import (
	"slices"

	"meshdb/internal/model/cascade"
	"meshdb/internal/model/commit"
	"meshdb/internal/model/merge"
	"meshdb/internal/model/schema"
	"meshdb/internal/model/value"
)

// haveSameTarget reports whether two foreign keys refer to the same columns.
func haveSameTarget(left, right *schema.ForeignKey) bool {
	return left.ParentIndex == right.ParentIndex && left.ColumnCount == right.ColumnCount
}

// parentName is what a reference says of its parent: the identity or, if the reference has no marks that tell it, the value.
type parentName struct {
	table    commit.TableID
	identity uint32
	// column is the first of those that hold value.
	column commit.ColumnID
	value  string
}

func nameByValue(key *schema.ForeignKey, reference string) parentName {
	return parentName{table: key.Parent.ID, column: key.ParentColumns[0].ID, value: reference}
}

// appendParents appends the names of the parents to which child, whose projection is values, refers by key.
func appendParents(names []parentName, key *schema.ForeignKey, birthKey []byte, child *merge.Row, values []value.Value) []parentName {
	reference := cascade.EncodeReference(key, values)
	if reference == "" || key.Parent == nil {
		return names
	}
	identities := child.GetReferenceMarks(key.Child, key.ChildIndex, birthKey).ListMeantIdentities(key, []byte(reference))
	if identities == nil {
		return append(names, nameByValue(key, reference))
	}
	for _, identity := range identities {
		names = append(names, parentName{table: key.Parent.ID, identity: identity})
	}
	return names
}

// listChildKeys returns the foreign keys by which a deletion from table can have reached other rows: its own, and those that the
// change set or the view has dropped. The tables of the latter are the view's.
func (p *Plan) listChildKeys(table *schema.Table) []*schema.ForeignKey {
	var dropped []*schema.ForeignKey
	if before := p.view.GetCatalog().Tables[table.ID]; before != nil {
		dropped = slices.DeleteFunc(slices.Concat(before.ReferencedBy, p.view.GetCatalog().ListFormerReferences(before)), func(key *schema.ForeignKey) bool {
			return slices.ContainsFunc(table.ReferencedBy, func(live *schema.ForeignKey) bool { return live.ID == key.ID }) ||
				p.set.HasSeen != nil && slices.ContainsFunc(key.Drops, func(drop schema.Record) bool { return p.set.HasSeen(drop.Dot) })
		})
	}
	return slices.Concat(table.ReferencedBy, dropped)
}

// listNeededParents returns plannedRow.parents.
func (p *recordPlanner) listNeededParents(row draftedRow) (names []parentName, _ error) {
	values, err := p.projection.GetValues(p.table, row.record.Key, row.after)
	for _, key := range p.table.ForeignKeys {
		if !p.plan.isOlderChild(key, row.after) {
			names = appendParents(names, key, row.record.Key, row.after, values)
		}
	}
	return names, err
}

// isOlderChild reports whether ChangeSet.MinChildClock lets the parent of child be deleted.
func (p *Plan) isOlderChild(key *schema.ForeignKey, child *merge.Row) bool {
	return p.set.MinChildClock != 0 && cascade.GetReferenceVersion(key, child).Clock < p.set.MinChildClock
}

// getLastRow returns the row as the author of its deletion saw it, as far as the view has the versions that the change lacks.
func (r draftedRow) getLastRow() *merge.Row {
	last := merge.Row{Versions: r.LastValues}
	hasInsert := len(r.before.GetPresence()) > 1 && len(r.before.GetTags()) > 0
	row := &merge.Row{Versions: slices.DeleteFunc(slices.Clone(r.before.Versions), func(version merge.Version) bool {
		if hasInsert && version.Covers(r.generation) {
			return true // the author had not seen that deletion
		}
		return len(last.GetRegister(version.Column)) > 0 && (version.Column != commit.PresenceColumn || !r.before.IsShown())
	})}
	for _, version := range r.LastValues {
		row.AddVersion(version)
	}
	return row
}

// listNames returns plannedRow.names.
func (p *recordPlanner) listNames(row draftedRow) ([]parentName, error) {
	last := row.getLastRow()
	if len(last.GetPresence()) == 0 {
		return nil, nil
	}
	names := []parentName{{table: p.table.ID, identity: last.GetIdentity(row.record.Key)}}
	if row.MovedIdentity != 0 && row.HasMovedAway {
		names[0].identity = row.MovedIdentity
	} else if row.MovedIdentity != 0 && row.MovedIdentity != names[0].identity {
		names = append(names, parentName{table: p.table.ID, identity: row.MovedIdentity})
	}
	states := []*merge.Row{row.before, last}
	if last.HasKeyVersion() && !value.IsNullKey(row.record.Key) { // the children of a dropped foreign key have not followed the key
		states = append(states, &merge.Row{Versions: slices.DeleteFunc(slices.Clone(last.Versions), func(version merge.Version) bool { return version.Column == commit.KeyColumn })})
	}
	for _, key := range p.childKeys {
		for _, state := range states {
			if cascade.RefersToPrimaryKey(key) {
				continue
			}
			values, err := p.projection.GetValues(key.Parent, row.record.Key, state)
			if err != nil {
				return nil, err
			} else if name := nameByValue(key, cascade.EncodeReferenced(key, values)); name.value != "" && !slices.Contains(names, name) {
				names = append(names, name)
			}
		}
	}
	return names, nil
}
