package cascade

import (
	"slices"

	"meshdb/internal/model/merge"
	"meshdb/internal/model/schema"
	"meshdb/internal/model/value"
)

// addLegacyDetachment adds child under the reference that null, which names no parent, replaced. Formats 1 to 3 wrote each NULL like that.
func (r *Restoration) addLegacyDetachment(key *schema.ForeignKey, record *merge.Record, null *merge.Version, child removedChild, found *childIndex) error {
	history, err := r.source.GetHistory(key.Child.ID, record.BirthKey, record)
	if err != nil {
		return err
	}
	timeline, cause := merge.NewTimeline(record, history), null.GetNullOrigin()
	if replaced := timeline.ReadReplacedRow(key, null); len(replaced.GetRegister(null.Column)) > 0 {
		slices.Reverse(replaced.Versions)
		prior := record.SelectRow(null.Generation).WithLastValues(replaced.Versions)
		values, err := new(merge.Projection).GetHiddenValues(key.Child, record.BirthKey, prior)
		found.addChild(key, cause, EncodeReference(key, values), prior.GetReferenceMarks(key.Child, key.ChildIndex, record.BirthKey), child)
		return err
	}
	subjects := null.ListClearedSubjects(key)
	for _, subject := range subjects {
		found.addRemoval(removal{cause: cause, identity: subject}, child)
	}
	if subjects == nil && (timeline.HasRecord(cause) || r.source.IsPruned(cause)) {
		found.unknownCauses[cause] = found.unknownCauses[cause] || timeline.HasRecord(cause)
	}
	return nil
}

// AddMovedChildren adds the children that were removed with a row of the record at sourceKey. A key update of format 3 has copied that
// row to moved, whose merge.Row.ListSources is sources.
func (r *Restoration) AddMovedChildren(table *schema.Table, sourceKey []byte, sources []uint32, moved *Parent) {
	r.steps = append(r.steps, func() error {
		timeline, err := r.readTimeline(table, sourceKey)
		if err != nil {
			return err
		}
		return r.visitChildren(table, &removedParent{
			Parent: moved, identities: timeline.IdentifyMovedRow(sources), contents: [][]value.Value{moved.Values},
			tombstone: &merge.Tombstone{Causes: timeline.ListRemovalsOfMovedRows()},
		})
	})
}
