package cascade

import (
	"cmp"
	"slices"

	"meshdb/internal/model/merge"
	"meshdb/internal/model/schema"
	"meshdb/internal/model/value"
)

// A child whose key another row has taken cannot return, and nor can its descendants, which would refer to that other row.
// A Restoration proposes their values instead.

// addProposal adds child, a result of the search of the given kind.
func (r *Restoration) addProposal(key *schema.ForeignKey, kind searchKind, child candidate) {
	r.proposals = append(r.proposals, func() error {
		id := proposalID{rowID{key.Child.ID, string(child.key)}, child.previousIndex}
		if kind == searchDetachedChildren {
			return r.visitor.ProposeValues(key.Child, child.key, listReferenceVersions(key, child.prior))
		} else if r.proposed[id] || child.previousIndex == 0 && r.visited[id.rowID] {
			return nil
		}
		r.proposed[id] = true
		return r.proposeRow(r.getChildTable(key), &child)
	})
}

// isReferenceColumn reports whether the column at position of key.Child is a stored one of key, or of the group of one.
func isReferenceColumn(key *schema.ForeignKey, position int) bool {
	column := key.Child.Columns[position]
	return column.IsStored && slices.ContainsFunc(key.ChildIndex.Positions[:key.ColumnCount], func(member int) bool {
		return member == position || column.Group != "" && key.Child.Columns[member].Group == column.Group
	})
}

// listReferenceVersions returns new versions with the values of child in the columns of key and of their groups.
func listReferenceVersions(key *schema.ForeignKey, child []value.Value) (versions []merge.Version) {
	for position, column := range key.Child.Columns {
		if isReferenceColumn(key, position) {
			versions = append(versions, merge.Version{Column: column.ID, Value: child[position]})
		}
	}
	return versions
}

// proposeSurvivingReference follows the reattachment of the restored row at childKey; see candidate.hasOtherParent. The row showed
// the value of its surviving reference, so the reattachment has superseded that edit.
func (r *Restoration) proposeSurvivingReference(key *schema.ForeignKey, childKey []byte) error {
	stored, err := r.source.GetRow(key.Child.ID, childKey)
	if err != nil {
		return err
	}
	var edits []merge.Version
	for _, version := range stored.Versions {
		if position := key.Child.GetPosition(version.Column); position >= 0 && isReferenceColumn(key, position) {
			version.Value = slices.Clone(version.Value)
			edits = append(edits, version)
		}
	}
	return r.visitor.ProposeValues(key.Child, childKey, edits)
}

func (r *Restoration) proposeRow(table *schema.Table, child *candidate) error {
	values, err := r.loadProposedRow(table, child)
	if err == nil {
		err = r.visitor.ProposeValues(table, child.key, r.tombstone.Last.Versions)
	}
	for _, key := range r.listReferences(table) {
		err = cmp.Or(err, r.scanChildren(key, child.key, EncodeReferenced(key, values), func(kind searchKind, found candidate) {
			r.addProposal(key, kind, found)
		}))
	}
	return err
}

// loadProposedRow sets tombstone to that of child, and returns its last values.
func (r *Restoration) loadProposedRow(table *schema.Table, child *candidate) ([]value.Value, error) {
	stored, err := r.source.GetRow(table.ID, child.key)
	if err != nil {
		return nil, err
	}
	timeline, err := r.copyRow(table, child.key, stored)
	if err != nil {
		return nil, err
	} else if child.previousIndex == 0 {
		r.tombstone = timeline.GetTombstone(table)
		return new(tombstoneReader).getLastValues(table, child.key, &r.row, &r.tombstone)
	}
	// The proposal opens a delete conflict if the key is deleted. Restoring that shows the latest row, so it must list that row too.
	if r.row.IsDeleted() && len(r.row.Versions) == len(r.row.GetPresence()) && !r.visited[rowID{table.ID, string(child.key)}] {
		if err := r.visitor.ProposeValues(table, child.key, timeline.GetTombstone(table).Last.Versions); err != nil {
			return nil, err
		}
	}
	rows, _ := timeline.ListPreviousRows(table, child.key)
	previous := rows[child.previousIndex-1]
	r.tombstone = merge.Tombstone{Last: previous.Row, Deletions: previous.Deletions, HasRetainedChildren: true}
	return new(merge.Projection).GetValues(table, child.key, &previous.Row)
}
