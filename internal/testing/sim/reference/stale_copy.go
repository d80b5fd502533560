package reference

import (
	"encoding/binary"
	"slices"

	"meshdb/internal/model/commit"
)

// A mark of copySubject holds a table's hash, and a role in its three low bits. Table zero stands for every table.
const (
	copySubject                                                                   = 1<<32 - 4
	roleCopy, roleSeenTarget, roleSeenCopy, roleRenamedCopy, roleSourceGeneration = 0, 1, 2, 3, 4
)

func hasCopyRole(version Version, role uint32) bool {
	return slices.ContainsFunc(listIdentities(version, copySubject), func(identity uint32) bool { return identity&7 == role })
}

func hasCopyMark(version Version, role uint32, table commit.TableID) bool {
	return slices.ContainsFunc([]commit.TableID{table, 0}, func(marked commit.TableID) bool {
		return slices.Contains(listIdentities(version, copySubject), hashMark(binary.BigEndian.AppendUint64(nil, uint64(marked)), "")&^7|role)
	})
}

// isStaleCopy reports whether each insert of the row id has the mark of one dropped table, in which a deletion had not seen a copy.
func (s *State) isStaleCopy(id RowID) bool {
	catalog := s.Catalog
	inserts := slices.DeleteFunc(slices.Clone(s.Versions[id][commit.PresenceColumn]), func(version Version) bool {
		return isPending(version) && version.Writer.Kind == commit.KindRevert && version.Origin.IsZero() && !IsDeletion(version.Write)
	})
	if len(inserts) == 0 || !hasCopyRole(inserts[0], roleCopy) {
		return false
	}
	table := catalog.Tables[id.Table]
	return slices.ContainsFunc(catalog.ListCopySources(table), func(source commit.TableID) bool {
		const roleIndirectCopy = 7
		followsCopy := func(deletion Version) bool {
			return hasCopyMark(deletion, roleSeenCopy, id.Table) || slices.ContainsFunc(inserts, func(insert Version) bool {
				return insert.ID.Dot == deletion.ID.Dot ||
					hasCopyMark(insert, roleIndirectCopy, source) && (hasCopyRole(deletion, roleSeenCopy) || hasCopyRole(deletion, roleSeenTarget))
			})
		}
		original, generation := s.findOriginal(source, id.Key, inserts[0])[commit.PresenceColumn], uint32(0)
		for _, version := range original {
			if generation = max(generation, version.Generation); !isPending(version) && !IsDeletion(version.Write) &&
				version.Writer.Kind != commit.KindRevert && version.Writer.Kind != commit.KindResolution {
				return false
			}
		}
		deletions := slices.DeleteFunc(slices.Clone(original), func(version Version) bool {
			return !IsEffectiveDeletion(version.Write) || IsRowless(version.Write) || catalog.Tables[source].Drop.Accepted.Covers(version.ID.Dot) ||
				version.Generation < generation
		})
		return !slices.ContainsFunc(inserts, func(insert Version) bool {
			return !hasCopyMark(insert, roleCopy, source) || insert.Writer.Kind == commit.KindRevert || insert.Writer.Kind == commit.KindResolution
		}) && slices.ContainsFunc(deletions, func(deletion Version) bool {
			mayBeOfMigration := hasCopyMark(deletion, roleSeenTarget, id.Table) || hasCopyRole(deletion, roleSeenCopy) ||
				slices.ContainsFunc(inserts, func(insert Version) bool { return hasCopyRole(insert, roleRenamedCopy) })
			return !followsCopy(deletion) && (!mayBeOfMigration || !slices.ContainsFunc(deletions, followsCopy))
		})
	})
}

// findOriginal returns the moved row of source that a mark of insert names, or else the record at key.
func (s *State) findOriginal(source commit.TableID, key string, insert Version) Row {
	const roleMovedSource = 6
	for id, row := range s.Versions {
		if id.Table == source && slices.Contains(listIdentities(insert, copySubject), getDefaultIdentity(id.Key, id.Generation)&^7|roleMovedSource) {
			return row
		}
	}
	return s.records[RowID{Table: source, Key: key}]
}
