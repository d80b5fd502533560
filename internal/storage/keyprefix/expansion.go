package keyprefix

import (
	"cmp"
	"encoding/binary"
	"slices"

	"meshdb/internal/model/commit"
	"meshdb/internal/storage/derive"
	"meshdb/internal/storage/kv"
)

const (
	// scannedKeysPerSeek is how many keys a scan reads in the time of finding one name in the store. A table's keys are
	// loaded once its seeks have cost that much.
	scannedKeysPerSeek = 64
	// maxLoadedKeyCount bounds the loaded keys at 64 MiB.
	maxLoadedKeyCount = 4 << 20
)

// Expander restores the abbreviated segments of a transfer before any of them is applied. The zero value is ready. It is not
// safe for concurrent use.
type Expander struct {
	// newKeys has, in order, the keys that the earlier segments created. unreadSegments is not yet in it.
	newKeys        map[commit.TableID][]commit.UUID
	unreadSegments []*commit.Segment
	storedKeys
}

// storedKeys caches the keys of the tables that are named most often.
type storedKeys struct {
	loadedKeys     map[commit.TableID][]commit.UUID
	loadedKeyCount int64
	seekCounts     map[commit.TableID]int64
}

// ReleaseStoredKeys frees the keys that were read from the store, and returns their number.
func (e *Expander) ReleaseStoredKeys() (keyCount int64) {
	keyCount, e.storedKeys = e.loadedKeyCount, storedKeys{}
	return keyCount
}

// Expand returns the segment of batch in a form that can be stored, and verifies it if it was abbreviated. The ancestors of
// its commits are in state, or in the batches of earlier calls.
func (e *Expander) Expand(state derive.State, batch commit.Batch) (*commit.Segment, error) {
	if batch.Dictionary == nil {
		e.unreadSegments = append(e.unreadSegments, batch.Segment)
		return batch.Segment, nil
	}
	for ; len(e.unreadSegments) > 0; e.unreadSegments = e.unreadSegments[1:] {
		// Applying an invalid segment reports its error.
		if unread := e.unreadSegments[0]; unread.IsLargeCommit() {
			_, _ = unread.DecodeInParts(commit.PartCoderCount, func(part *commit.Commit) error {
				e.addNewKeys([]commit.Commit{*part})
				return nil
			})
		} else if commits, err := unread.Decode(); err == nil {
			e.addNewKeys(commits)
		}
	}
	hadLoadedKeys := len(e.loadedKeys) > 0
	commits, err := e.decodeCommits(state, batch)
	if err != nil && hadLoadedKeys {
		e.ReleaseStoredKeys() // another link can have supplied an ancestor since they were loaded
		commits, err = e.decodeCommits(state, batch)
	}
	if err != nil {
		return nil, err
	}
	e.addNewKeys(commits)
	return &commit.Segment{Headers: batch.Segment.Headers, Bodies: commit.EncodeBodies(commits)}, nil
}

func (e *Expander) decodeCommits(state derive.State, batch commit.Batch) ([]commit.Commit, error) {
	segment, err := batch.Segment.ParseAbbreviated(batch.Dictionary)
	if err != nil {
		return nil, err
	}
	names, stored := map[commit.TableID][]commit.Name{}, map[commit.TableID][]commit.UUID{}
	for _, list := range segment.ListNames() {
		names[list.Table] = append(names[list.Table], list.Names...)
	}
	for table := range names {
		if stored[table], err = e.findStoredKeys(state, table, names[table]); err != nil {
			return nil, err
		}
	}
	return segment.Decode(func(table commit.TableID, name commit.Name) []commit.UUID {
		candidates, added := selectMatches(stored[table], name), selectMatches(e.newKeys[table], name)
		if len(added) == 0 {
			return candidates
		}
		return commit.SortUUIDs(slices.Concat(candidates, added))
	})
}

// selectMatches returns the sorted keys that start with name, up to one more than commit.MaxCandidateCount.
func selectMatches(keys []commit.UUID, name commit.Name) []commit.UUID {
	start, _ := slices.BinarySearchFunc(keys, name.Prefix, func(key commit.UUID, prefix uint64) int { return cmp.Compare(binary.BigEndian.Uint64(key[:]), prefix) })
	end := start
	for end < len(keys) && end-start <= commit.MaxCandidateCount && commit.GetName(keys[end], name.Length) == name {
		end++
	}
	return keys[start:end:end]
}

func (e *Expander) addNewKeys(commits []commit.Commit) {
	if e.newKeys == nil {
		e.newKeys = map[commit.TableID][]commit.UUID{}
	}
	for table, added := range commit.ListNewRows(commits) {
		// This merges the two sorted lists from their ends.
		index, merged := len(e.newKeys[table]), append(e.newKeys[table], added...)
		for len(added) > 0 {
			if last := len(added) - 1; index > 0 && commit.CompareUUIDs(merged[index-1], added[last]) > 0 {
				merged[index+last], index = merged[index-1], index-1
			} else {
				merged[index+last], added = added[last], added[:last]
			}
		}
		e.newKeys[table] = merged
	}
}

// findStoredKeys returns sorted keys of a table, among which are the candidates of names.
func (s *storedKeys) findStoredKeys(state derive.State, tableID commit.TableID, names []commit.Name) (found []commit.UUID, err error) {
	table := state.Catalog.Tables[tableID]
	if loaded, isLoaded := s.loadedKeys[tableID]; isLoaded || table == nil {
		return loaded, nil
	}
	if s.seekCounts == nil {
		s.seekCounts, s.loadedKeys = map[commit.TableID]int64{}, map[commit.TableID][]commit.UUID{}
	}
	keys, keyCount := newKeyCursor(state, table), state.Counts[tableID].Rows+state.Counts[tableID].Tombstones
	defer kv.CloseCursor(keys, &err)
	if s.seekCounts[tableID] += int64(len(names)); s.seekCounts[tableID]*scannedKeysPerSeek >= keyCount && s.loadedKeyCount+keyCount <= maxLoadedKeyCount {
		// Deletion markers are not counted, so the scan can exceed the limit, which then prevents further scans.
		found = keys.appendMatches(make([]commit.UUID, 0, keyCount), commit.Name{}, int(maxLoadedKeyCount-s.loadedKeyCount))
		if s.loadedKeyCount += int64(len(found)); s.loadedKeyCount <= maxLoadedKeyCount {
			s.loadedKeys[tableID] = commit.SortUUIDs(found)
			return s.loadedKeys[tableID], nil
		}
		found = nil
	}
	slices.SortFunc(names, func(left, right commit.Name) int { return cmp.Compare(left.Prefix, right.Prefix) })
	for _, name := range slices.Compact(names) {
		found = keys.appendMatches(found, name, commit.MaxCandidateCount)
	}
	return commit.SortUUIDs(found), nil
}

// appendMatches appends the UUIDs that start with name. It reads at most countLimit+1 distinct key components.
func (c *keyCursor) appendMatches(matches []commit.UUID, name commit.Name, countLimit int) []commit.UUID {
	var least commit.UUID
	binary.BigEndian.PutUint64(least[:], name.Prefix)
	for isValid := c.Seek(c.encodeComponent(least)); isValid && countLimit >= 0; countLimit-- {
		uuid, length, found := commit.ReadKeyUUID(c.GetKey())
		if length < 0 || found && commit.GetName(uuid, name.Length) != name {
			break
		} else if found {
			matches = append(matches, uuid)
		}
		c.component = append(c.component[:0], c.GetKey()[:length]...)
		isValid = c.skipComponent(c.component)
	}
	return matches
}
