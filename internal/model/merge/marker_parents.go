package merge

import (
	"encoding/binary"
	"math"
	"slices"

	"meshdb/internal/model/commit"
	"meshdb/internal/model/schema"
)

// A deletion marker has, for each foreign key, a digest of the parents that the row's last reference meant. A node that lacks the row's values
// can then tell that it was not removed with a given parent. Collection writes these marks, so they count only in a marker.

const (
	// lastParentSubject has a digest of the foreign key in the high half of its identity, and a ParentDigest in the low half.
	lastParentSubject = math.MaxUint32 - 21
	parentDigestBits  = 16
)

// ParentDigest is a short hash of a parent's identity. Equal digests prove nothing.
type ParentDigest uint16

// NoParentDigest stands for a NULL reference.
const NoParentDigest ParentDigest = 0

// GetParentDigest returns the digest of the parent with the given identity.
func GetParentDigest(identity uint32) ParentDigest {
	return max(1, ParentDigest(identity^identity>>parentDigestBits))
}

// getForeignKeyDigest changes with everything that ListMeantIdentities reads of key, so that older marks then do not apply.
func getForeignKeyDigest(key *schema.ForeignKey) uint32 {
	state := []byte{byte(len(key.FormerTargets)), byte(len(key.AbandonedTargets))}
	for _, mask := range key.CopyMasks {
		state = binary.BigEndian.AppendUint32(state, mask)
	}
	if key.MayHaveOtherMarks {
		state = append(state, 1)
	}
	return GetSubject(key, state) >> parentDigestBits
}

// MarkLastParents returns the marks by which a deletion marker names the parents of its row by key.
func MarkLastParents(key *schema.ForeignKey, parents []ParentDigest) (marks ReferenceMarks) {
	for _, parent := range parents {
		marks = marks.addMarks(commit.Mark{Subject: lastParentSubject, Identity: getForeignKeyDigest(key)<<parentDigestBits | uint32(parent)})
	}
	return marks
}

// SetLastParents replaces the results of MarkLastParents in v, a deletion.
func (v *Version) SetLastParents(marks ReferenceMarks) {
	if len(marks) > 0 || v.hasSubject(lastParentSubject) {
		v.Marks = commit.NewMarks(v.getMarks().ReplaceSubject(lastParentSubject, marks...))
	}
}

// ListLastParents returns the digests of the parents that the row can have had by key, or nil unless each of its deletions is a marker that names them.
func (t *Tombstone) ListLastParents(key *schema.ForeignKey) (parents []ParentDigest) {
	keyDigest := getForeignKeyDigest(key)
	for _, deletion := range t.Deletions {
		count := len(parents)
		for _, mark := range deletion.getMarks() {
			if mark.Subject == lastParentSubject && mark.Identity>>parentDigestBits == keyDigest {
				parents = append(parents, ParentDigest(mark.Identity))
			}
		}
		if len(parents) == count || deletion.Clock > MaxMarkerChecksum || deletion.Generation != t.generation {
			return nil
		}
	}
	return parents
}

// OmitLastParents removes the results of MarkLastParents from r. It modifies no version in place.
func (r *Record) OmitLastParents() {
	if slices.ContainsFunc(r.GetPresence(), func(version Version) bool { return version.hasSubject(lastParentSubject) }) {
		r.Versions = slices.Clone(r.Versions)
		for index := range r.GetPresence() {
			r.Versions[index].SetLastParents(nil)
		}
	}
}
