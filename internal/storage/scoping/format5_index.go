package scoping

import (
	"time"

	"meshdb/internal/base/wire"
	"meshdb/internal/model/causal"
	"meshdb/internal/model/commit"
	"meshdb/internal/model/scope"
	"meshdb/internal/storage/kv"
)

// An index of format 5 has the same entries and changes, but also those of the shared tables, and none for a former parent. Its first pass decides every
// table, lists the differences, and so keeps the cursors of its nodes valid.

func decodeStateOfFormat5(encoded []byte) (s indexState, _ error) {
	reader := wire.NewReader(encoded)
	s.name, s.isOfFormat5 = reader.ReadString(), true
	for _, number := range []*uint64{&s.list.firstSequence, &s.list.lastSequence, &s.list.changeCount, &s.entryCount, new(uint64), new(uint64)} {
		*number = reader.ReadUvarint()
	}
	for s.lastUsedAge, s.vector = time.Duration(reader.ReadUvarint()), causal.ReadDots(&reader); len(reader.Remaining()) > 0; {
		s.list.runs = append(s.list.runs, scope.ReadCursor(&reader))
	}
	return s, kv.MarkCorrupt(reader.Finish())
}

// addKeysWrittenInFormat5 adds the records that the scope's nodes have written since the last pass of the earlier release, if the log has them.
func (p *pass) addKeysWrittenInFormat5() {
	selector := p.NewSelector()
	ranges := p.input.routed.SelectNodes(p.isAuthorNode).ListMissing(p.input.indexed)
	// Without those commits, a node's checksum makes it ask for a whole copy.
	_ = ScanWrittenKeys(p.View, ranges, func(logged *commit.Commit) bool { return selector.hasWritten(logged.Dot) }, func(table commit.TableID, key []byte) {
		p.tables[table].found = append(p.tables[table].found, candidate{key: append([]byte{}, key...), isWritten: true})
	})
}

// deleteUnfinishedIndexOfFormat5 deletes the entries of an index without a state, which a crash between two batches has left.
func (i *index) deleteUnfinishedIndexOfFormat5() (err error) {
	for _, space := range []kv.Space{i.entrySpace, i.changeSpace} {
		stored := i.indexer.store.ReadScopeIndex().NewCursor(space)
		hasKey := stored.Seek(nil)
		if kv.CloseCursor(stored, &err); hasKey && err == nil {
			return i.deleteStored()
		}
	}
	return err
}
