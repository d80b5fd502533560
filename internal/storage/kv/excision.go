package kv

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"math"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"meshdb/internal/storage/damage"
)

// Group is a set of spaces that are rebuilt together after damage.
type Group byte

// The groups.
const (
	// groupPrimary cannot be rebuilt in place.
	groupPrimary Group = iota
	// GroupIndexes is the indexes and conflicts, which derive from the rows.
	GroupIndexes
	// GroupLog is the commit log, without which the rows can still travel by state sync.
	GroupLog
	groupCount
)

var errRebuildPending = fmt.Errorf("%w, and this data is being rebuilt; retry in a new transaction", damage.ErrDamaged)

func getGroup(kind byte) Group {
	switch kind {
	case KindConflict, ConflictIDSpace.Kind, KindIndex:
		return GroupIndexes
	case BodySpace.Kind, LogSpace.Kind, LogIndexSpace.Kind, LogSummarySpace.Kind:
		return GroupLog
	}
	return groupPrimary
}

// IsDerived reports whether all keys in a range can be computed from other keys.
func IsDerived(keys pebble.KeyRange) bool {
	isWithin := func(firstKind, lastKind byte) bool { return firstKind <= keys.Start[0] && keys.End[0] <= lastKind }
	return isWithin(KindConflict, KindIndex) || isWithin(LogIndexSpace.Kind, LogSummarySpace.Kind)
}

// getRangeGroup returns the group that holds all keys in a range, or else groupPrimary.
func getRangeGroup(keys pebble.KeyRange) Group {
	if keys.Start[0] != keys.End[0] && !IsDerived(keys) {
		return groupPrimary
	}
	return getGroup(keys.Start[0])
}

func getRebuildKey(group Group) []byte {
	return metadataSpace.GetKey(fmt.Appendf(nil, "rebuild%d", group))
}

// StartRebuild durably makes every snapshot refuse to read group, until FinishRebuild.
func (d *DB) StartRebuild(group Group) error {
	d.firstCompleteSnapshots[group].Store(math.MaxUint64)
	return d.WriteDurably(getRebuildKey(group), EmptyValue)
}

// RemoveFaults deletes the keys of faults without reading them, and starts the rebuild of their groups. The caller
// excludes writers.
func (d *DB) RemoveFaults(ctx context.Context, faults []damage.TableFault) error {
	var ranges []pebble.KeyRange
	for _, fault := range faults {
		if ranges = append(ranges, fault.Keys); !IsDerived(fault.Keys) {
			if err := d.Options.getDirectory().PreserveFiles(fault.File); err != nil {
				return err
			}
		}
		if err := d.StartRebuild(getRangeGroup(fault.Keys)); err != nil {
			return err
		}
	}
	// An excision reads the entries beside its range, which must not be those of another fault.
	for _, keys := range mergeRanges(ranges) {
		if err := d.exciseRange(ctx, keys); err != nil {
			return err
		}
	}
	return nil
}

// mergeRanges returns the union of ranges, in ascending order.
func mergeRanges(ranges []pebble.KeyRange) (merged []pebble.KeyRange) {
	compareStarts := func(left, right pebble.KeyRange) int { return bytes.Compare(left.Start, right.Start) }
	for _, keys := range slices.SortedFunc(slices.Values(ranges), compareStarts) {
		if last := len(merged) - 1; last < 0 || bytes.Compare(keys.Start, merged[last].End) > 0 {
			merged = append(merged, keys)
		} else if bytes.Compare(keys.End, merged[last].End) > 0 {
			merged[last].End = keys.End
		}
	}
	return merged
}

// LoadPendingRebuilds finds the rebuilds that a crash has interrupted. It precedes the first NewCheckedSnapshot.
func (d *DB) LoadPendingRebuilds() error {
	for group := range groupCount {
		if stored, err := GetValue(d, getRebuildKey(group)); err != nil {
			return err
		} else if stored != nil {
			d.firstCompleteSnapshots[group].Store(math.MaxUint64)
		}
	}
	return nil
}

// NeedsRebuild reports whether a rebuild of group has started and not finished.
func (d *DB) NeedsRebuild(group Group) bool {
	return d.firstCompleteSnapshots[group].Load() == math.MaxUint64
}

// FinishRebuild lets later snapshots read group.
func (d *DB) FinishRebuild(group Group) error {
	err := d.WriteDurably(getRebuildKey(group), nil)
	if err == nil {
		d.resident.dropTables() // a rebuild writes forwardings without RecordWrites
		d.emptyRanges.discardRanges(d.snapshotCount.Load() + 1)
		d.firstCompleteSnapshots[group].Store(d.snapshotCount.Load() + 1)
	}
	return err
}

// NewCheckedSnapshot returns a snapshot that fails instead of missing keys: an excision also affects open snapshots.
// The caller excludes the writers of rows.
func (d *DB) NewCheckedSnapshot() pebble.Reader {
	number := d.snapshotCount.Add(1)
	d.resident.startLoads(d.DB, number)
	snapshot, version := d.newVersionedSnapshot()
	return &checkedSnapshot{snapshot, d, number, version}
}

// checkedSnapshot checks after each read, or after an iterator has pinned its tables.
type checkedSnapshot struct {
	*pebble.Snapshot
	database *DB
	number   uint64
	version  uint64 // of the lookup caches
}

func (s *checkedSnapshot) isComplete(key []byte) bool {
	return s.number >= s.database.firstCompleteSnapshots[getGroup(key[0])].Load()
}

// Get implements pebble.Reader.
func (s *checkedSnapshot) Get(key []byte) ([]byte, io.Closer, error) {
	value, closer, err := s.Snapshot.Get(key)
	if err != nil && !s.isComplete(key) {
		err = errRebuildPending
	}
	return value, closer, err
}

// NewIter implements pebble.Reader, for bounds within one space.
func (s *checkedSnapshot) NewIter(options *pebble.IterOptions) (*pebble.Iterator, error) {
	iterator, err := s.Snapshot.NewIter(options)
	if err == nil && !s.isComplete(options.LowerBound) {
		return nil, errors.Join(errRebuildPending, iterator.Close())
	}
	return iterator, err
}
