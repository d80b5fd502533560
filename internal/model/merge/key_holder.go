package merge

import (
	"bytes"
	"slices"

	"meshdb/internal/model/causal"
	"meshdb/internal/model/commit"
)

// KeyHolder tells one of the rows that have had a key from the others.
type KeyHolder struct {
	// Identities lists those by which children refer to the row. It is nil if they are unknown.
	Identities []uint32
	// OtherDeletions lists the commits, with their origins, that deleted another row under the key.
	OtherDeletions []causal.Dot
	// AmbiguousDeletions lists those that deleted a concurrent insert of the key, which has the row's identity and other values.
	AmbiguousDeletions []causal.Dot
}

// getIdentity returns the identity of the row that v, a presence version of key, wrote or deleted.
func (v *Version) getIdentity(key []byte) uint32 {
	if marks := v.getMarks().SelectSubject(ownSubject); len(marks) > 0 {
		return marks[0].Identity
	}
	return GetDefaultIdentity(key, v.Generation)
}

// IdentifyRow describes the row of the tombstone. row is the deleted row at key.
func (t *Tombstone) IdentifyRow(key []byte, row *Row) KeyHolder {
	holder := KeyHolder{Identities: []uint32{(&Row{Versions: t.inserts}).GetIdentity(key)}, OtherDeletions: t.listDeletionsOfEarlierRows(row)}
	for _, version := range slices.Concat(t.inserts, row.GetPresence()) {
		if version.Generation >= t.generation {
			holder.Identities = append(holder.Identities, version.getIdentity(key))
		}
	}
	return holder
}

// IdentifyMovedRow describes the row whose Row.ListSources is sources, and which has left key. The result is zero if no retained version is of that row.
func (t *Timeline) IdentifyMovedRow(key []byte, sources []uint32) (holder KeyHolder) {
	presence := (&Row{Versions: t.listVersions()}).GetPresence()
	own := slices.DeleteFunc(slices.Clone(presence), func(version Version) bool {
		return !slices.Contains(sources, GetDefaultIdentity(key, version.Generation))
	})
	// Concurrent inserts give one generation to several rows, of which the moved one is that of a move.
	moves := slices.DeleteFunc(slices.Clone(own), func(version Version) bool { return !version.IsDeletion() || version.GetOwnMove() == nil })
	if len(moves) > 0 {
		own = moves
	}
	for _, version := range own {
		holder.Identities = append(holder.Identities, version.getIdentity(key))
	}
	for _, version := range presence {
		switch {
		case len(own) == 0 || !version.isEffectiveDeletion():
		case !slices.Contains(holder.Identities, version.getIdentity(key)):
			holder.OtherDeletions = append(holder.OtherDeletions, version.Dot, version.GetOrigin())
		case len(moves) > 0 && !slices.ContainsFunc(moves, func(move Version) bool { return t.mayRemoveOneRow(move.Dot, version.Dot) }):
			holder.AmbiguousDeletions = append(holder.AmbiguousDeletions, version.Dot, version.GetOrigin())
		}
	}
	return holder
}

// mayRemoveOneRow is false if the records of two commits show that they removed the rows of different SQL inserts, with different values.
func (t *Timeline) mayRemoveOneRow(left, right causal.Dot) bool {
	leftRow, _ := t.readSuperseded(left)
	rightRow, _ := t.readSuperseded(right)
	isOwnInsert := func(row, other *Row) bool {
		return len(row.GetPresence()) > 0 && !slices.ContainsFunc(row.GetPresence(), func(version Version) bool {
			return version.Kind != commit.KindWrite || version.IsDeletion() || version.isRespelling() || other.findVersion(version.GetReference()) >= 0
		})
	}
	return !isOwnInsert(&leftRow, &rightRow) || !isOwnInsert(&rightRow, &leftRow) || !slices.ContainsFunc(leftRow.Versions, func(version Version) bool {
		register := rightRow.GetRegister(version.Column)
		return isColumn(version.Column) && len(register) > 0 && !bytes.Equal(register[0].Value, version.Value)
	})
}

// KeepDeletionOf is KeepDeletion of key for the suppressed row with the given sources. It reports whether removals that suppress only
// other rows remain.
func (d *Draft) KeepDeletionOf(key []byte, sources []uint32) (hasOtherRemovals bool) {
	isOwn := func(generation uint32) bool { return slices.Contains(sources, GetDefaultIdentity(key, generation)) }
	suppressing := d.row.ListSuppressingVersions()
	others := slices.DeleteFunc(slices.Clone(suppressing), func(removal Version) bool {
		return slices.ContainsFunc(d.row.GetPresence(), func(move Version) bool {
			generation, _ := move.getMovedGeneration()
			return removal.removesMovedRow(&move) && isOwn(generation) || slices.ContainsFunc(removal.listUnrecordedRemovals(&move), isOwn)
		})
	})
	if d.KeepDeletion(); len(others) == len(suppressing) {
		return false
	}
	for _, removal := range others {
		d.row.AddVersion(removal)
	}
	return len(others) > 0
}
