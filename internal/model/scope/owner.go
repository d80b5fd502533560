package scope

import (
	"bytes"
	"encoding/binary"
	"slices"

	"github.com/cespare/xxhash/v2"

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
	// KeyHash identifies the owner key that ParentKey is a value of. It is zero in format 4.
	KeyHash uint32
	// MovedRow is set, in place of a parent, in the guard under the last key of a deleted row that had another birth key.
	MovedRow merge.RowID
	// RootValues has the values in the scope column of the row's root ancestors, as the deletion's author saw them.
	RootValues []RootValue
	// FormerRootValues has the other RootValues of the deletions that this one replaces. Their scopes keep the marker, but get no values.
	FormerRootValues []RootValue
}

// typedOwnerPrefix starts an Owner of format 5. It is an overlong varint, which no Owner of format 4 starts with.
const typedOwnerPrefix = "\x80\x00"

// Encode returns nil for the zero value.
func (o Owner) Encode() []byte {
	if o.MovedRow.Key != "" {
		o.KeyHash, o.ParentIdentity, o.ParentKey = movedRowHash, o.MovedRow.Generation, []byte(o.MovedRow.Key)
	}
	if len(o.ParentKey)+len(o.RootValues)+len(o.FormerRootValues) == 0 {
		return nil
	}
	values := o.RootValues
	if len(o.FormerRootValues) > 0 {
		values = slices.Concat(values, []RootValue{nil}, o.FormerRootValues)
	}
	encoded := binary.AppendUvarint([]byte(typedOwnerPrefix), uint64(len(values)))
	for _, recorded := range values {
		encoded = wire.AppendBytes(encoded, recorded)
	}
	if len(o.ParentKey) == 0 {
		return encoded
	}
	return append(binary.AppendUvarint(binary.AppendUvarint(encoded, uint64(o.KeyHash)), uint64(o.ParentIdentity)), o.ParentKey...)
}

// ReadOwner returns the owner that version, of the presence, records. It is zero if there is none, and aliases version.
func ReadOwner(version *merge.Version) Owner { return decodeOwner(version.GetOwner()) }

func decodeOwner(encoded []byte) (owner Owner) {
	if encoded == nil {
		return owner
	}
	encoded, isTyped := bytes.CutPrefix(encoded, []byte(typedOwnerPrefix))
	reader := wire.NewReader(encoded)
	for range reader.ReadCount() {
		recorded := RootValue(reader.ReadBytes())
		if !isTyped && len(recorded) > 0 {
			recorded = newRootValue(rootValueKey, unknownColumnHash, recorded)
		}
		owner.RootValues = append(owner.RootValues, recorded)
	}
	if index := slices.IndexFunc(owner.RootValues, func(recorded RootValue) bool { return len(recorded) == 0 }); index >= 0 {
		owner.RootValues, owner.FormerRootValues = owner.RootValues[:index], owner.RootValues[index+1:]
	}
	if len(reader.Remaining()) > 0 {
		if isTyped {
			owner.KeyHash = uint32(reader.ReadUvarint())
		}
		owner.ParentIdentity = uint32(reader.ReadUvarint())
	}
	if owner.ParentKey = reader.Remaining(); reader.Err() != nil {
		return Owner{}
	} else if owner.KeyHash == movedRowHash {
		owner.MovedRow = merge.RowID{Key: string(owner.ParentKey), Generation: owner.ParentIdentity}
		owner.KeyHash, owner.ParentIdentity, owner.ParentKey = 0, 0, nil
	}
	return owner
}

// ListAllRootValues returns the values of the scopes that hold the marker.
func (o Owner) ListAllRootValues() []RootValue {
	return append(slices.Clip(o.RootValues), o.FormerRootValues...)
}

// hashOwnerKey returns the KeyHash of the present owner key. It includes the type of a column that has had other key encodings.
func (r *Rule) hashOwnerKey() (hash uint32, isRetyped bool) {
	hash = r.hashPositions()
	for _, position := range r.Positions {
		if column := r.Table.Columns[position]; r.Rules.Catalog.MayHaveOtherKeys(r.Table, column) {
			hash, isRetyped = (hash+uint32(xxhash.Sum64String(column.Type.String())))|(movedRowHash+1), true
		}
	}
	return hash, isRetyped
}

// isOwnerKeyOf reports whether the ParentKey of owner is a value of the present owner key.
func (r *Rule) isOwnerKeyOf(owner Owner) bool {
	hash, isRetyped := r.hashOwnerKey()
	return r.Kind == KindOwned && (owner.KeyHash == hash || owner.KeyHash == unknownColumnHash && r.isOnlyCandidate && !isRetyped)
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
		reference := Reference{Version: deletion}
		if r.isOwnerKeyOf(owner) {
			reference.Key = owner.ParentKey
		} else if r.Kind == KindRoot {
			if components := r.Rules.EncodeRootValues(owner.RootValues); len(components) == 1 {
				reference.Key = components[0]
			}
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
	owner.KeyHash, _ = r.hashOwnerKey()
	return owner
}
