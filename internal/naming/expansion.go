package naming

import (
	"cmp"
	"encoding/binary"
	"maps"
	"math/bits"
	"slices"

	"meshdb/internal/commit"
	"meshdb/internal/concurrent"
	"meshdb/internal/derive"
	"meshdb/internal/kv"
	"meshdb/internal/wire"
)

// Expand returns batches with each abbreviated segment verified, and replaced by one that can be stored. The ancestors
// of each batch are in state or in earlier batches.
func Expand(pool concurrent.Pool, state derive.State, batches []commit.Batch) (_ []commit.Batch, err error) {
	segments, index := make([]*commit.AbbreviatedSegment, len(batches)), candidateIndex{}
	for position, batch := range batches {
		if batch.Dictionary == nil {
			continue
		}
		if segments[position], err = batch.Segment.ParseAbbreviated(batch.Dictionary); err != nil {
			return nil, err
		}
		index.addNames(segments[position].ListNames())
	}
	tables := slices.Collect(maps.Keys(index))
	if err := pool.Run(len(tables), func(position int) error { return index[tables[position]].addStoredKeys(state, tables[position]) }); err != nil {
		return nil, err
	}
	expanded := slices.Clone(batches)
	for position, segment := range segments {
		if segment == nil {
			expanded[position], err = batches[position].Decode(pool.Size)
		} else {
			expanded[position].Commits, err = segment.Decode(index.listCandidates)
		}
		if err != nil {
			return nil, err
		}
		index.addWrittenKeys(expanded[position].Commits)
	}
	return expanded, pool.Run(len(expanded), func(position int) error {
		if batch := &expanded[position]; batch.Dictionary != nil {
			batch.Dictionary, batch.Segment = nil, &commit.Segment{Headers: batch.Segment.Headers, Bodies: commit.EncodeBodies(batch.Commits)}
		}
		return nil
	})
}

// candidateIndex holds the rows that match the names of some segments.
type candidateIndex map[commit.TableID]*tableCandidates

type tableCandidates struct {
	byName map[commit.Name][]commit.UUID
	// lengthMask has bit commit.MaxNameBits - n set if a name has length n.
	lengthMask uint64
}

func (c candidateIndex) addNames(lists []commit.NameList) {
	for _, list := range lists {
		if c[list.Table] == nil {
			c[list.Table] = &tableCandidates{byName: map[commit.Name][]commit.UUID{}}
		}
		table := c[list.Table]
		for _, name := range list.Names {
			table.byName[name] = nil
			table.lengthMask |= 1 << (commit.MaxNameBits - name.Length)
		}
	}
}

func (c candidateIndex) listCandidates(table commit.TableID, name commit.Name) []commit.UUID {
	return c[table].byName[name]
}

func (c candidateIndex) addWrittenKeys(commits []commit.Commit) {
	for index := range commits {
		for reader := wire.NewReader(commits[index].Body); len(reader.Remaining()) > 0; {
			if table, key, _ := commit.ReadEnvelope(&reader); c[table] != nil {
				c[table].addKey(key)
			}
		}
	}
}

func (t *tableCandidates) addKey(key []byte) {
	uuid, _, found := commit.ReadKeyUUID(key)
	for mask := t.lengthMask; found && mask != 0; mask &= mask - 1 {
		name := commit.GetName(uuid, commit.MaxNameBits-bits.TrailingZeros64(mask))
		if candidates, isUsed := t.byName[name]; isUsed && len(candidates) <= commit.MaxCandidateCount && !slices.Contains(candidates, uuid) {
			t.byName[name] = append(candidates, uuid)
		}
	}
}

// addStoredKeys reads the candidates of every name, in key order.
func (t *tableCandidates) addStoredKeys(state derive.State, tableID commit.TableID) (err error) {
	table := state.Catalog.Tables[tableID]
	if table == nil {
		return nil // the batches create it
	}
	keys := newKeyCursor(state, table)
	defer kv.CloseCursor(keys, &err)
	var component []byte
	for _, name := range slices.SortedFunc(maps.Keys(t.byName), func(left, right commit.Name) int { return cmp.Compare(left.Prefix, right.Prefix) }) {
		var least commit.UUID
		var candidates []commit.UUID
		binary.BigEndian.PutUint64(least[:], name.Prefix)
		for isValid, keyCount := keys.Seek(keys.encodeComponent(least)), 0; isValid && keyCount <= commit.MaxCandidateCount; keyCount++ {
			uuid, length, found := commit.ReadKeyUUID(keys.GetKey())
			if length < 0 || found && commit.GetName(uuid, name.Length) != name {
				break
			} else if found {
				candidates = append(candidates, uuid)
			}
			component = append(component[:0], keys.GetKey()[:length]...)
			isValid = keys.skipComponent(component)
		}
		t.byName[name] = candidates
	}
	return nil
}
