package conflict

import (
	"encoding/binary"
	"errors"
	"slices"

	"github.com/cespare/xxhash/v2"

	"meshdb/internal/base/wire"
	"meshdb/internal/model/causal"
	"meshdb/internal/storage/store"
)

// A request to resolve names a conflict by its ID, which stays the same when versions arrive. So a node records
// which commits it held when each Viewer last listed each conflict. The records do not replicate.

// listingRecord says that an account listed some conflicts when the node held the commits of vector.
type listingRecord struct {
	vector causal.Vector
	// isShown is false if the conflicts were only counted: on another page, or by a dry run.
	isShown bool
	// conflicts holds hashes of the IDs, sorted.
	conflicts []uint64
}

// listingRecords holds the records of one account or client, oldest first. No conflict is in two.
type listingRecords []*listingRecord

const (
	// maxListingCount bounds an account's records. Beyond it the oldest absorbs the next, which can only refuse more.
	maxListingCount = 32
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
	return hashes
}

// add returns l with added last, even if that is empty. Counting a conflict does not replace having shown it.
func (l listingRecords) add(added *listingRecord) listingRecords {
	for _, record := range l {
		if record.isShown && !added.isShown {
			added.conflicts = slices.DeleteFunc(added.conflicts, record.contains)
		} else {
			record.conflicts = slices.DeleteFunc(record.conflicts, added.contains)
		}
	}
	if l = slices.DeleteFunc(l, func(record *listingRecord) bool { return len(record.conflicts) == 0 }); len(l) >= maxListingCount {
		l[0].conflicts, l[0].isShown = slices.Sorted(slices.Values(slices.Concat(l[0].conflicts, l[1].conflicts))), l[0].isShown || l[1].isShown
		l = slices.Delete(l, 1, 2)
	}
	return append(l, added)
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

func (l listingRecords) encode() (encoded []byte) {
	for _, record := range l {
		var isShown byte
		if record.isShown {
			isShown = 1
		}
		encoded = binary.AppendUvarint(append(causal.AppendDots(encoded, record.vector), isShown), uint64(len(record.conflicts)))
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
		record := &listingRecord{causal.ReadDots(&reader), reader.ReadUint8() == 1, make([]uint64, reader.ReadCount())}
		for index := range record.conflicts {
			record.conflicts[index] = reader.ReadUint64()
		}
		records = append(records, record)
	}
	return records, errors.Join(err, reader.Err())
}
