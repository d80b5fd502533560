package arrivallog

import (
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"

	"github.com/cockroachdb/pebble/v2"

	"meshdb/internal/base/wire"
	"meshdb/internal/model/causal"
	"meshdb/internal/storage/kv"
)

// ErrNotRetained reports a state before the horizon.
var ErrNotRetained = errors.New("this node no longer has that state")

// Reader reads the log of one view of a store. It is not safe for concurrent use.
type Reader struct {
	State kv.State
	Graph *causal.Graph
	// Paths and Last describe the view.
	Paths    *causal.Paths
	Last     Record
	Timeline *Timeline
	// block caches the records of the last FindCommit.
	block *block
}

// findFirstOrdinal returns that of the oldest record.
func (r *Reader) findFirstOrdinal() (_ uint64, err error) {
	records := r.State.NewCursor(recordSpace)
	defer kv.CloseCursor(records, &err)
	if records.Seek(nil) {
		return binary.BigEndian.Uint64(records.GetKey()), nil
	}
	return r.Last.Ordinal, nil
}

// FindHorizon returns the ordinal of the oldest state that can be computed: the last barrier, or the first record that collection has left.
func (r *Reader) FindHorizon() (uint64, error) {
	first, firstErr := r.findFirstOrdinal()
	barrier, err := kv.GetValue(r.State.Snapshot, kv.HorizonKey)
	if barrier != nil {
		first = max(first, binary.BigEndian.Uint64(barrier))
	}
	return first, cmp.Or(firstErr, err)
}

// CheckRetained fails with ErrNotRetained if ordinal is before the horizon.
func (r *Reader) CheckRetained(ordinal uint64) error {
	if horizon, err := r.FindHorizon(); err != nil || ordinal >= horizon {
		return err
	}
	return r.explainHorizon()
}

func (r *Reader) explainHorizon() error {
	horizon, err := r.FindHorizon()
	if err != nil {
		return err
	}
	oldest, err := r.GetRecord(horizon)
	cause := "gc has removed the earlier history"
	switch oldest.Kind {
	case KindStart:
		cause = "the node or branch was created, upgraded, repaired or refreshed then"
	case KindRows:
		cause = "a state sync or the download of a scope replaced rows then"
	default:
	}
	return cmp.Or(err, fmt.Errorf("%w: its oldest is that of %s UTC, because %s", ErrNotRetained, oldest.GetTime().Format(TimeLayout), cause))
}

// GetRecord returns the record with an ordinal that is not after r.Last, or ErrNotRetained.
func (r *Reader) GetRecord(ordinal uint64) (Record, error) {
	if ordinal == r.Last.Ordinal {
		return r.Last, nil
	}
	key := kv.EncodeNumbers(ordinal)
	encoded, err := r.State.Get(recordSpace, key)
	if encoded == nil {
		return Record{}, cmp.Or(err, ErrNotRetained)
	}
	return decodeRecord(key, encoded)
}

// ListRecords returns the stored records with ordinals from first through last.
func (r *Reader) ListRecords(first, last uint64) (listed []Record, err error) {
	err = r.scanOrdinals(recordSpace, first, last, func(key, encoded []byte) error {
		record, err := decodeRecord(key, encoded)
		listed = append(listed, record)
		return err
	})
	return listed, err
}

func (r *Reader) scanOrdinals(target kv.Space, first, last uint64, visit func(key, value []byte) error) (err error) {
	entries := r.State.NewCursor(target)
	defer kv.CloseCursor(entries, &err)
	for valid := first <= last && entries.Seek(kv.EncodeNumbers(first)); valid && err == nil && binary.BigEndian.Uint64(entries.GetKey()) <= last; valid = entries.Next() {
		err = visit(entries.GetKey(), entries.GetValue())
	}
	return err
}

// findCheckpoint returns the first known commit set from ordinal on, and its ordinal.
func (r *Reader) findCheckpoint(ordinal uint64) (_ *causal.CommitSet, _ uint64, err error) {
	checkpoints := r.State.NewCursor(checkpointSpace)
	defer kv.CloseCursor(checkpoints, &err)
	if ordinal >= r.Last.Ordinal || !checkpoints.Seek(kv.EncodeNumbers(ordinal)) {
		return r.Graph.SelectPaths(r.Paths), r.Last.Ordinal, nil
	}
	reader := wire.NewReader(checkpoints.GetValue())
	commits := r.Graph.ReadSet(&reader)
	return commits, binary.BigEndian.Uint64(checkpoints.GetKey()), kv.MarkCorrupt(reader.Finish())
}

// SelectCommits returns the commit set of the state at ordinal, which is not before the horizon.
func (r *Reader) SelectCommits(ordinal uint64) (*causal.CommitSet, error) {
	commits, checkpointOrdinal, err := r.findCheckpoint(ordinal)
	if err != nil {
		return nil, err
	}
	later, err := r.ListRecords(ordinal+1, checkpointOrdinal)
	for index := range later {
		commits.Truncate(later[index].Commits)
	}
	return commits, err
}

// Collect adds to batch the deletion of the records before the last one that has a commit of expired, and of the notes that only
// their states need. The batch must be durable before the history of those commits is removed. Writes can continue meanwhile.
func (r *Reader) Collect(batch *pebble.Batch, expired *causal.CommitSet) error {
	first, err := r.findFirstOrdinal()
	if err != nil || r.Last.isUnsaved {
		return err
	}
	found, err := r.findBlock(func(commits *causal.CommitSet) bool { return expired.CountMissing(commits) == 0 })
	if err != nil {
		return err
	}
	index := len(found.records) - 1
	for ; index > 0 && !found.records[index].mayHaveCommitOf(expired); index-- {
		found.commits.Truncate(found.records[index].Commits)
	}
	if horizon := found.records[index].Ordinal; horizon > first {
		for _, target := range []kv.Space{recordSpace, checkpointSpace, clockStepSpace, indirectKeySpace} {
			err = errors.Join(err, batch.DeleteRange(getKey(target, 0), getKey(target, horizon), nil))
		}
		err = errors.Join(err, batch.Set(getKey(checkpointSpace, horizon), found.commits.Append(nil), nil), r.deleteNotes(batch, horizon), r.keepRemovedTime(batch, horizon, 0))
	}
	return err
}

func (r *Record) mayHaveCommitOf(commits causal.Coverer) bool {
	for _, added := range r.Commits {
		if commits.Covers(causal.Dot{Epoch: added.Epoch, Sequence: added.First}) {
			return true
		}
	}
	return r.isBarrier()
}
