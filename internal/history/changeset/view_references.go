package changeset

import (
	"slices"

	"meshdb/internal/model/cascade"
	"meshdb/internal/model/commit"
	"meshdb/internal/model/merge"
	"meshdb/internal/model/schema"
	"meshdb/internal/model/value"
)

// viewReference is the reference to the view's row of a parent that a branch has removed.
type viewReference struct {
	parent *plannedRow
	// values is a child with only the columns of the foreign key.
	values   []value.Value
	identity uint32
}

// indexViewReferences returns the references to the view's parents by the commits that removed them on the branch, and the
// referenced values that they had there before those commits.
func (p *Plan) indexViewReferences(key *schema.ForeignKey, planners *rowPlanners) (map[parentRemoval]*viewReference, error) {
	references := map[parentRemoval]*viewReference{}
	for parent := range p.iterateRows(key.Parent.ID) {
		if parent.wasShown && (parent.removesRow || parent.isRemovalPending) && key.RefersToUniqueKey() && !p.addsReferencedColumn(key) {
			if err := p.addViewReference(references, parent, key, planners); err != nil {
				return nil, err
			}
		}
	}
	return references, nil
}

// findViewReference returns the entry of references for cleared, or nil. It returns nil too if the node keeps the child under its
// first key with another reference.
func (p *Plan) findViewReference(references map[parentRemoval]*viewReference, key *schema.ForeignKey, cleared *clearedReference) *viewReference {
	reference := references[parentRemoval{cleared.writer, cascade.EncodeReference(key, cleared.values)}]
	if source := p.findRow(key.Child.ID, cleared.firstKey); reference != nil && source != nil && source.wasShown && source.isShown && !source.removesRow {
		if index := slices.Index(source.table.ForeignKeys, key); index < 0 || source.references[index] != cascade.EncodeReference(key, reference.values) {
			return nil
		}
	}
	return reference
}

func (p *Plan) addViewReference(references map[parentRemoval]*viewReference, parent *plannedRow, key *schema.ForeignKey, planners *rowPlanners) error {
	end := slices.IndexFunc(parent.Operations, func(encoded EncodedOperation) bool { return encoded.mayRemoveRow() })
	stored, err := planners.getPlanner(key.Parent.ID).rows.GetRow(parent.Key)
	if err != nil || end < 0 || !p.removesStoredRow(parent.Operations[end], stored) {
		return err
	}
	reference := &viewReference{parent: parent, identity: stored.GetIdentity(parent.Key)}
	unseenPositions := p.listUnseenPositions(key, stored)
	moved, err := p.listOperationsAfterMove(key.Parent.ID, parent.Operations[end])
	operations := slices.Concat(parent.Operations[:end+1], moved)
	removal := operations[len(operations)-1]
	if err != nil || removal.isMove() {
		return err
	}
	values, err := planners.readLastValues(key.Parent, parent.Key)
	if reference.values = cascade.CopyReference(key, values); err != nil || reference.values == nil {
		return err
	}
	viewValues := slices.Clone(values)
	for _, encoded := range operations[:len(operations)-1] {
		if err := encoded.applyWrites(key.Parent, values); err != nil {
			return err
		}
	}
	// On the branch, a value that only the node wrote can be that of another parent.
	if !slices.ContainsFunc(unseenPositions, func(position int) bool { return slices.Equal(values[position], viewValues[position]) }) {
		references[parentRemoval{removal.Header.Dot, cascade.EncodeReferenced(key, values)}] = reference
	}
	return nil
}

// listUnseenPositions returns the positions of the columns that key refers to whose value in stored can be from a commit that the
// branch has not seen.
func (p *Plan) listUnseenPositions(key *schema.ForeignKey, stored *merge.Row) (positions []int) {
	for _, position := range key.ParentIndex.Positions[:key.ColumnCount] {
		column := key.Parent.Columns[position]
		if slices.ContainsFunc(stored.Versions, func(version merge.Version) bool {
			return (version.Column == column.ID || column.Generated.IsSet()) && p.isUnseenVersion(version)
		}) {
			positions = append(positions, position)
		}
	}
	return positions
}

// isUnseenVersion reports whether version is effective and the branch has not seen it. ChangeSet.HasSeen must not be nil.
func (p *Plan) isUnseenVersion(version merge.Version) bool {
	return version.Priority != commit.Pending && !p.set.HasSeen(version.GetOrigin())
}

// addsReferencedColumn reports whether the view lacks a column that key refers to. Its rows then have only the default there.
func (p *Plan) addsReferencedColumn(key *schema.ForeignKey) bool {
	before := p.view.GetCatalog().Tables[key.Parent.ID]
	return before == nil || slices.ContainsFunc(key.ParentIndex.Positions[:key.ColumnCount], func(position int) bool {
		return before.GetPosition(key.Parent.Columns[position].ID) < 0
	})
}

// removesStoredRow reports whether removal, a branch's operation, deletes, moves or replaces stored, and not another row with its key.
func (p *Plan) removesStoredRow(removal EncodedOperation, stored *merge.Row) bool {
	presence, _ := removal.readPresence()
	if presence == nil || p.set.HasSeen == nil || slices.ContainsFunc(stored.GetPresence(), p.isUnseenVersion) {
		return false
	} else if presence.IsDeletion() {
		return presence.Generation == stored.GetGeneration()
	}
	return presence.Generation == stored.GetGeneration()+1
}
