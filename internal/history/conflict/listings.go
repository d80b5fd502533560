package conflict

import (
	"encoding/binary"
	"encoding/json"
	"errors"
	"reflect"
	"slices"

	"github.com/cespare/xxhash/v2"

	"meshdb/internal/base/wire"
	"meshdb/internal/history"
	"meshdb/internal/model/causal"
	"meshdb/internal/storage/commitlog"
	"meshdb/internal/storage/store"
)

// A request to resolve names a conflict by its ID, which stays the same when versions arrive. So a node records
// which commits it held when each Viewer last listed each conflict. The records do not replicate.

// listingRecord says that an account was shown some conflicts, or counted them, when the node held the commits of vector.
type listingRecord struct {
	vector  causal.Vector
	isShown bool
	// conflicts holds hashes of the shown IDs, sorted. A count names no conflict, so its size does not depend on them.
	conflicts []uint64
	count     listingCount
}

// listingCount is the part of a listingRecord whose isShown is false.
type listingCount struct {
	// OpenCount is the number of all open conflicts.
	OpenCount int64 `json:"open_count"`
	// Filter selects the conflicts whose number the viewer was told, and is nil if there was no such number.
	Filter *Filter `json:"filter,omitempty"`
	// HasUnknownAuthorFilter is true if a SQL query read the authors, and so can have applied any filter to them.
	HasUnknownAuthorFilter bool `json:"read_authors,omitempty"`
	// PendingPositions locates the history that was pending, if the listing depended on authors. Its arrival can widen a filter without a new commit.
	PendingPositions []commitlog.PositionRange `json:"pending_positions,omitempty"`
	// AreAllShown is true if the listing showed every open conflict.
	AreAllShown bool `json:"all_shown,omitempty"`
	// FollowsRemoved is true if the limit has removed a count with other commits between the previous one and this.
	FollowsRemoved bool `json:"follows_removed,omitempty"`
}

// listingRecords holds the records of one account or client, oldest first. No conflict is in two.
type listingRecords []*listingRecord

const (
	// maxShownRecordCount bounds an account's records of shown conflicts. Beyond it the oldest absorbs the next, which can only refuse more.
	maxShownRecordCount = 32
	// maxCountRecordCount bounds its other records; see addCount.
	maxCountRecordCount = 16
	// maxClosedCount is the number of closed conflicts that an account's records can hold before they are removed.
	maxClosedCount = 1024
)

func (l listingRecords) find(id string) *listingRecord {
	hash := xxhash.Sum64String(id)
	for _, record := range l {
		if record.contains(hash) {
			return record
		}
	}
	return nil
}

// findOldestShown returns the index of the first record that has one of selected, or -1.
func (l listingRecords) findOldestShown(selected []selectedConflict) int {
	hasSelected := map[*listingRecord]bool{}
	for index := 0; index < len(selected) && len(l) > 0; index++ {
		if record := l.find(selected[index].expand().getID()); record != nil {
			hasSelected[record] = true
		}
	}
	return slices.IndexFunc(l, func(record *listingRecord) bool { return hasSelected[record] })
}

func (r *listingRecord) contains(hash uint64) bool {
	_, found := slices.BinarySearch(r.conflicts, hash)
	return found
}

func hashIDs(ids []string) []uint64 {
	hashes := make([]uint64, len(ids))
	for index, id := range ids {
		hashes[index] = xxhash.Sum64String(id)
	}
	slices.Sort(hashes)
	return slices.Compact(hashes)
}

func (l listingRecords) selectRecords(isShown bool) listingRecords {
	return slices.DeleteFunc(slices.Clone(l), func(record *listingRecord) bool { return record.isShown != isShown })
}

func (l listingRecords) removeRecord(removed *listingRecord) listingRecords {
	return slices.DeleteFunc(l, func(record *listingRecord) bool { return record == removed })
}

// addShown returns l with added last, unless that is empty.
func (l listingRecords) addShown(added *listingRecord) listingRecords {
	for _, record := range l {
		record.conflicts = subtractSorted(record.conflicts, added.conflicts)
	}
	l = slices.DeleteFunc(append(l, added), func(record *listingRecord) bool { return record.isShown && len(record.conflicts) == 0 })
	if shown := l.selectRecords(true); len(shown) > maxShownRecordCount {
		shown[0].conflicts = slices.Sorted(slices.Values(slices.Concat(shown[0].conflicts, shown[1].conflicts)))
		return l.removeRecord(shown[1])
	}
	return l
}

// subtractSorted removes from hashes, in place, the elements of removed.
func subtractSorted(hashes, removed []uint64) []uint64 {
	remaining := hashes[:0]
	for _, hash := range hashes {
		for len(removed) > 0 && removed[0] < hash {
			removed = removed[1:]
		}
		if len(removed) == 0 || removed[0] != hash {
			remaining = append(remaining, hash)
		}
	}
	return remaining
}

// addCount returns l with added last. An earlier count matters only for the conflicts that it was the first to count. So the
// limit removes the oldest that found no more conflicts than the one before it, as a poll does, or else the second.
func (l listingRecords) addCount(added *listingRecord) listingRecords {
	l = append(slices.DeleteFunc(l, func(record *listingRecord) bool {
		return !record.isShown && (added.count.OpenCount == 0 || reflect.DeepEqual(record.count, added.count) && slices.Equal(record.vector, added.vector))
	}), new(*added))
	counts := l.selectRecords(false)
	if len(counts) <= maxCountRecordCount {
		return l
	}
	removedIndex := 1
	for index := len(counts) - 2; index > 0; index-- {
		if counts[index].count.OpenCount <= counts[index-1].count.OpenCount {
			removedIndex = index
		}
	}
	previous, removed, next := counts[removedIndex-1], counts[removedIndex], counts[removedIndex+1]
	if removed.count.FollowsRemoved || !removed.count.AreAllShown && !slices.Equal(removed.vector, previous.vector) && !slices.Equal(removed.vector, next.vector) {
		next.count.FollowsRemoved = true
	}
	if removed.count.PendingPositions != nil && next.count.PendingPositions == nil && !next.count.HasUnknownAuthorFilter &&
		(next.count.Filter == nil || !reflect.DeepEqual(next.count.Filter, removed.count.Filter)) {
		next.count.HasUnknownAuthorFilter, next.count.PendingPositions = true, removed.count.PendingPositions
	}
	return l.removeRecord(removed)
}

func (l listingRecords) removeClosed(view *store.View) error {
	recordedCount := 0
	for _, record := range l {
		recordedCount += len(record.conflicts)
	}
	if int64(recordedCount) <= 2*view.GetTotalCounts().Conflicts+maxClosedCount {
		return nil
	}
	ids, err := listOpenIDs(view)
	open := listingRecord{conflicts: hashIDs(ids)}
	for _, record := range l {
		record.conflicts = slices.DeleteFunc(record.conflicts, func(hash uint64) bool { return !open.contains(hash) })
	}
	return err
}

// The types of an encoded record.
const (
	recordCountedIDs = iota // up to format 3
	recordShownIDs
	recordCount
)

func (l listingRecords) encode() (encoded []byte) {
	for _, record := range l {
		if encoded = causal.AppendDots(encoded, record.vector); !record.isShown {
			encoded = wire.AppendBytes(append(encoded, recordCount), []byte(history.EncodeJSON(record.count)))
			continue
		}
		encoded = slices.Grow(binary.AppendUvarint(append(encoded, recordShownIDs), uint64(len(record.conflicts))), 8*len(record.conflicts))
		for _, hash := range record.conflicts {
			encoded = binary.BigEndian.AppendUint64(encoded, hash)
		}
	}
	return encoded
}

// decodeListings passes on err, the error of reading encoded.
func decodeListings(encoded []byte, err error) (records listingRecords, _ error) {
	reader := wire.NewReader(encoded)
	for len(reader.Remaining()) > 0 {
		record := &listingRecord{vector: causal.ReadDots(&reader)}
		switch reader.ReadUint8() {
		case recordCountedIDs:
			reader.ReadFixed(8 * reader.ReadCount())
		case recordShownIDs:
			record.isShown, record.conflicts = true, make([]uint64, reader.ReadCount())
			for index := range record.conflicts {
				record.conflicts[index] = reader.ReadUint64()
			}
		default:
			err = errors.Join(err, json.Unmarshal(reader.ReadBytes(), &record.count))
		}
		records = append(records, record)
	}
	return records, errors.Join(err, reader.Err())
}
