package scope

import (
	"bytes"
	"encoding/binary"
	"slices"

	"meshdb/internal/base/wire"
	"meshdb/internal/model/commit"
	"meshdb/internal/model/merge"
)

// Owner is what a deletion records of the reference that it supersedes, so that the deleted row still belongs to a scope.
type Owner struct {
	// ParentKey is empty for the root, if the primary key contains it, or if the row had several references.
	ParentKey []byte
	// ParentIdentity is zero if it is the default for ParentKey.
	ParentIdentity uint32
	// RootValues has the key components in the scope column of the row's root ancestors, as the deletion's author saw them.
	RootValues [][]byte
	// FormerRootValues has the other RootValues of the deletions that this one replaces. Their scopes keep the marker, but get no values.
	FormerRootValues [][]byte
}

// Encode returns nil for the zero value.
func (o Owner) Encode() []byte {
	if len(o.ParentKey)+len(o.RootValues)+len(o.FormerRootValues) == 0 {
		return nil
	}
	components := o.RootValues
	if len(o.FormerRootValues) > 0 {
		components = slices.Concat(components, [][]byte{nil}, o.FormerRootValues)
	}
	encoded := binary.AppendUvarint(nil, uint64(len(components)))
	for _, component := range components {
		encoded = wire.AppendBytes(encoded, component)
	}
	return append(binary.AppendUvarint(encoded, uint64(o.ParentIdentity)), o.ParentKey...)
}

// ReadOwner returns the owner that version, of the presence, records. It is zero if there is none, and aliases version.
func ReadOwner(version *merge.Version) (owner Owner) {
	encoded := version.GetOwner()
	if encoded == nil {
		return owner
	}
	reader := wire.NewReader(encoded)
	for range reader.ReadCount() {
		owner.RootValues = append(owner.RootValues, reader.ReadBytes())
	}
	if index := slices.IndexFunc(owner.RootValues, func(component []byte) bool { return len(component) == 0 }); index >= 0 {
		owner.RootValues, owner.FormerRootValues = owner.RootValues[:index], owner.RootValues[index+1:]
	}
	owner.ParentIdentity = uint32(reader.ReadUvarint())
	if owner.ParentKey = reader.Remaining(); reader.Err() != nil {
		return Owner{}
	}
	return owner
}

// ListAllRootValues returns the values of the scopes that hold the marker.
func (o Owner) ListAllRootValues() [][]byte {
	return append(slices.Clip(o.RootValues), o.FormerRootValues...)
}

// NeedsOwner reports whether version is a deletion that records an Owner.
func NeedsOwner(version *merge.Version) bool {
	return version.Column == commit.PresenceColumn && version.Priority != commit.Pending && version.IsDeletion() && !version.HasFlag(merge.FlagRowless)
}

// listDeletedReferences returns the reference that each deletion of row records. Its key is empty if that had none, or several.
func (r *Rule) listDeletedReferences(row *merge.Row) (references []Reference) {
	for index := range row.GetPresence() {
		deletion := &row.Versions[index]
		if !NeedsOwner(deletion) || deletion.Generation != row.GetGeneration() {
			continue
		}
		owner := ReadOwner(deletion)
		reference := Reference{Key: owner.ParentKey, Version: deletion}
		if r.Kind == KindRoot && len(owner.RootValues) == 1 {
			reference.Key = owner.RootValues[0]
		}
		references = append(references, reference)
	}
	return references
}

// listRecordedReferences returns listDeletedReferences, or nil unless all are the same.
func (r *Rule) listRecordedReferences(row *merge.Row) []Reference {
	references := r.listDeletedReferences(row)
	for _, reference := range references {
		if len(reference.Key) == 0 || !bytes.Equal(reference.Key, references[0].Key) ||
			ReadOwner(reference.Version).ParentIdentity != ReadOwner(references[0].Version).ParentIdentity {
			return nil
		}
	}
	return references
}

// isRecorded reports whether reference is one of listRecordedReferences.
func (r *Rule) isRecorded(reference Reference) bool {
	return NeedsOwner(reference.Version) && !r.IsInPrimaryKey()
}

// DescribeParent returns the Owner, without RootValues, of row, which has references.
func (r *Rule) DescribeParent(row *merge.Row, references []Reference) (owner Owner) {
	if r.Kind != KindOwned || r.IsInPrimaryKey() {
		return owner
	}
	for index, reference := range references {
		identities := r.listMeantIdentities(row, reference)
		if len(identities) != 1 || index > 0 && (!bytes.Equal(reference.Key, owner.ParentKey) || identities[0] != owner.ParentIdentity) {
			return Owner{}
		}
		owner = Owner{ParentKey: reference.Key, ParentIdentity: identities[0]}
	}
	switch owner.ParentIdentity {
	case 0: // it matches no row
		return Owner{}
	case merge.GetDefaultIdentity(owner.ParentKey, 0):
		owner.ParentIdentity = 0
	}
	return owner
}
