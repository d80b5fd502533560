package marking

import (
	"cmp"
	"slices"

	"meshdb/internal/model/cascade"
	"meshdb/internal/model/commit"
	"meshdb/internal/model/merge"
	"meshdb/internal/model/schema"
)

// markChildren gives each reference that the commit's author writes the marks of its parent. One that a resolution writes again
// keeps the marks that it has.
func (m *marker) markChildren(table *schema.Table, operation *commit.Operation) error {
	keys := slices.DeleteFunc(slices.Clone(table.ForeignKeys), func(key *schema.ForeignKey) bool {
		return key.Parent == nil || !mayChangeColumns(operation, table, key.ChildIndex.Positions[:key.ColumnCount]) ||
			len(m.parentChanges) == 0 && !m.mayMarkReference(operation, key)
	})
	if len(keys) == 0 {
		return nil
	}
	changes, err := m.listChanges(table, operation)
	var rewritten []childReference
	for index := range changes {
		row := &changes[index]
		for _, key := range keys {
			child := childReference{m, row, referencedValue{key, cascade.EncodeReference(key, row.valuesAfter)}, operation}
			child.markCascade()
			switch {
			case row.valuesAfter == nil && slices.ContainsFunc(operation.Writes, child.isClearedWrite):
				child.markDetachment()
			case row.valuesAfter == nil:
				err = cmp.Or(err, child.markLastReference())
			case child.encoded == "":
				child.markDetachment()
			case key.RefersToUniqueKey() && (isTransactionKind(m.kind) || slices.ContainsFunc(operation.Writes, child.isOwnWrite)):
				if err = cmp.Or(err, child.markReference()); !child.isKept() && (row.valuesBefore != nil || !isTransactionKind(m.kind)) {
					rewritten = append(rewritten, child)
				}
			}
		}
		// A live row has last values only for markDetachment.
		operation.Writes = slices.DeleteFunc(operation.Writes, func(write commit.Write) bool {
			return write.IsLastValue() && write.Generation == row.generation && row.valuesAfter != nil
		})
	}
	storeClearedReferences(operation)
	m.saveOperation(operation)
	for _, child := range rewritten {
		err = cmp.Or(err, child.overrideOtherMarks())
	}
	return err
}

// childReference is the reference that a row has after operation, which is empty if it has none.
type childReference struct {
	*marker
	*rowChange
	referencedValue
	operation *commit.Operation
}

// isOwnWrite reports whether write holds the reference, and the commit is its origin.
func (c childReference) isOwnWrite(write commit.Write) bool {
	return write.Generation == c.generation && write.Origin.IsZero() && write.Priority != commit.Pending && merge.HoldsReference(c.key, write.Column) &&
		(write.Column != commit.PresenceColumn || isTransactionKind(c.kind) && c.valuesAfter != nil)
}

// addMarks adds marks to each own write that has none with their subject.
func (c childReference) addMarks(marks merge.ReferenceMarks) {
	for index, write := range c.operation.Writes {
		if len(marks) > 0 && c.isOwnWrite(write) {
			c.operation.Writes[index].Marks = commit.NewMarks(marks.OverrideMarks(write.Marks.GetList()))
		}
	}
}

// isKept reports whether the row had the reference before. An update of its other columns or of its key does not choose a parent.
func (c childReference) isKept() bool {
	return cascade.EncodeReference(c.key, c.valuesBefore) == c.encoded
}

func (c childReference) getStoredMarks() merge.ReferenceMarks {
	return c.before.GetReferenceMarks(c.key.Child, c.key.ChildIndex, c.before.BirthKey)
}

// hadParent reports whether the reference that the row had before the commit meant candidate.
func (c childReference) hadParent(candidate parent) bool {
	previous := referencedValue{c.key, cascade.EncodeReference(c.key, c.valuesBefore)}
	return previous.encoded != "" && previous.acceptsAny(c.getStoredMarks(), candidate)
}

// markTags returns the marks for the inserts of parents that the reference means. A cascade does not change those.
func (c childReference) markTags(parents []parent) merge.ReferenceMarks {
	if len(parents) != 1 || parents[0].row == nil {
		return markAllTags(c.key, parents)
	} else if seen := c.before.ListParentTags(c.key, parents[0].row); len(seen) > 0 && c.hadParent(parents[0]) {
		return merge.MarkParentTags(c.key, seen[0])
	}
	return parents[0].row.MarkSeenByChild(c.key, c.Epoch)
}

// markAllTags returns the marks by which a reference by key means every insert of each of parents.
func markAllTags(key *schema.ForeignKey, parents []parent) merge.ReferenceMarks {
	var tags merge.Tags
	for _, tagged := range parents {
		if tagged.row != nil {
			tags = tags.Add(tagged.row.GetTags()...)
		}
	}
	return merge.MarkParentTags(key, tags)
}

func (c childReference) markParents(reference referencedValue, parents []parent) {
	tagMarks := c.markTags(parents)
	c.addMarks(append(merge.MarkParent(c.key, []byte(reference.encoded), listIdentities(parents)...), tagMarks...))
	if len(tagMarks) > 0 || len(parents) != 1 || !parents[0].isTagged || c.key.RefersToUniqueIndex() {
		return
	}
	for index, write := range c.operation.Writes {
		if mark := merge.MarkOwnParent(c.key); c.isOwnWrite(write) && !slices.Contains(write.Marks.GetList(), mark) {
			c.operation.Writes[index].Marks = commit.NewMarks(append(slices.Clip(write.Marks.GetList()), mark))
		}
	}
}

func (c childReference) markReference() error {
	parents, err := c.listParents(c.referencedValue)
	if c.isKept() {
		c.addMarks(append(c.getStoredMarks().SelectMeantParents(c.key, []byte(c.encoded)), c.markTags(parents)...))
	} else if len(parents) > 0 || err != nil {
		c.markParents(c.referencedValue, parents)
	} else {
		return c.markMissingParent()
	}
	return err
}

// markMissingParent tells a reference that is written without a parent from one whose parent was deleted, which no other row adopts.
func (c childReference) markMissingParent() error {
	if !c.AllowsOrphans || !isTransactionKind(c.kind) {
		return nil
	} else if c.IsScoped && !c.key.Parent.IsLocal {
		if isMissing, err := c.holdsOnlyDeletedRows(c.referencedValue); !isMissing {
			return err // the parent can be outside the scope
		}
	}
	wasUsed, err := c.wasPrimaryKeyUsed(c.referencedValue)
	if wasUsed || c.key.HasMoved() {
		c.addMarks(merge.MarkMissingParent(c.key, []byte(c.encoded)))
	}
	return err
}

// overrideOtherMarks follows markReference. The row can have other marks for the reference, and no write holds one that a generated column makes.
func (c childReference) overrideOtherMarks() error {
	if !c.before.HasReferenceMarks() && slices.ContainsFunc(c.operation.Writes, c.isOwnWrite) {
		return nil
	}
	id := merge.RowID{Key: string(c.operation.Key), Generation: c.generation}
	_, err := c.adoptChild(c.referencedValue, id, func(merge.ReferenceMarks, []parent) bool { return true })
	return err
}

// markDetachment marks a NULL that replaces a reference to a parent which the commit deletes.
func (c childReference) markDetachment() {
	last := referencedValue{c.key, cascade.EncodeReference(c.key, c.lastValues)}
	for _, deleted := range c.listDeletedParents(last) {
		if last.encoded != cascade.EncodeReference(c.key, c.valuesBefore) || c.hadParent(deleted) {
			c.addMarks(append(c.markTags([]parent{deleted}), merge.MarkDetachedParent(c.key, deleted.identity)))
			return
		}
	}
}

// markLastReference marks the reference that a transaction gave the row before it deleted that.
func (c childReference) markLastReference() (err error) {
	last := referencedValue{c.key, cascade.EncodeReference(c.key, c.lastValues)}
	if last.encoded == "" || !c.key.RefersToUniqueKey() || !slices.ContainsFunc(c.operation.Writes, c.isOwnWrite) {
		return nil
	}
	parents := c.listDeletedParents(last)
	if len(parents) == 0 {
		parents, err = c.listParents(last)
	}
	c.markParents(last, parents)
	return err
}
