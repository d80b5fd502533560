package cascade

import (
	"meshdb/internal/model/commit"
	"meshdb/internal/model/merge"
	"meshdb/internal/model/schema"
	"meshdb/internal/model/value"
)

// This file tells a referential action which parent a child was written for; see merge.ReferenceMarks. Its arguments
// are rows as the transaction shows them. A reference that the transaction wrote has no parent until the commit.

// CommittedRows is the snapshot of a transaction. store.Transaction implements it.
type CommittedRows interface {
	// MayHaveLostParents is false if no reference in table means a row that has lost the referenced value.
	MayHaveLostParents(table commit.TableID) bool
	// ListParents returns the identities of the shown rows that hold reference.
	ListParents(key *schema.ForeignKey, reference []byte) ([]uint32, error)
	// VisitCommittedRow calls visit with the row that now has values, unless the transaction inserted it.
	VisitCommittedRow(table *schema.Table, values []value.Value, visit func(*merge.Row) error) error
}

// HasLostParent reports whether the value that child refers to by key has passed to another row than its parent.
func HasLostParent(committed CommittedRows, key *schema.ForeignKey, child []value.Value) (bool, error) {
	if !key.RefersToUniqueKey() || !committed.MayHaveLostParents(key.Child.ID) {
		return false, nil
	}
	marks, reference, err := findCommittedReference(committed, key, child)
	if reference == nil {
		return false, err
	}
	parents, err := committed.ListParents(key, reference)
	return len(parents) > 0 && !marks.AcceptsParent(key, reference, parents), err
}

// belongsToAny reports whether child can mean one of parents, which held the value that it refers to by key.
func belongsToAny(committed CommittedRows, key *schema.ForeignKey, child []value.Value, parents ...[]value.Value) (bool, error) {
	marks, reference, err := findCommittedReference(committed, key, child)
	var identities []uint32
	for index := 0; index < len(parents) && err == nil; index++ {
		err = committed.VisitCommittedRow(key.Parent, parents[index], func(parent *merge.Row) error {
			identities = append(identities, parent.GetIdentity(parent.BirthKey))
			return nil
		})
	}
	return reference == nil || marks.AcceptsParent(key, reference, identities), err
}

// findCommittedReference returns the reference of child and its marks, or nil if the snapshot has another.
func findCommittedReference(committed CommittedRows, key *schema.ForeignKey, child []value.Value) (marks merge.ReferenceMarks, reference []byte, err error) {
	err = committed.VisitCommittedRow(key.Child, child, func(stored *merge.Row) error {
		values, err := new(merge.Projection).GetValues(key.Child, stored.BirthKey, stored)
		if encoded := EncodeReference(key, child); encoded == EncodeReference(key, values) {
			marks, reference = stored.GetReferenceMarks(key.Child, key.ChildIndex, stored.BirthKey), []byte(encoded)
		}
		return err
	})
	return marks, reference, err
}
