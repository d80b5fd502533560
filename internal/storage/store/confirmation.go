package store

import (
	"encoding/binary"
	"errors"
	"math"
	"sync"

	"github.com/cockroachdb/pebble/v2"

	"meshdb/internal/model/causal"
	"meshdb/internal/storage/damage"
	"meshdb/internal/storage/epochstore"
	"meshdb/internal/storage/kv"
)

// confirmations tracks which commits written on this disk are durable on another node. A commit that
// came from a peer was durable there. Losing an update only makes the store more conservative.
type confirmations struct {
	mutex sync.Mutex
	// unconfirmed has a range for each epoch written here that is current or not wholly confirmed.
	unconfirmed map[causal.Epoch]causal.Range
}

// whollyConfirmed is the confirmed sequence number of an epoch that has ended and is confirmed. Its key moves to kv.ConfirmedSpace,
// because a repair cannot tell a deleted key from an unreadable one.
const whollyConfirmed = math.MaxUint64

func writeConfirmation(batch *pebble.Batch, epoch causal.Epoch, confirmedSequence uint64) error {
	key, value := kv.EncodeNumbers(uint64(epoch)), kv.EncodeNumbers(confirmedSequence)
	if confirmedSequence == whollyConfirmed {
		return errors.Join(batch.Delete(kv.UnconfirmedSpace.GetKey(key), nil), batch.Set(kv.ConfirmedSpace.GetKey(key), value, nil))
	}
	return batch.Set(kv.UnconfirmedSpace.GetKey(key), value, nil)
}

func (c *confirmations) load(source kv.State) error {
	c.unconfirmed = map[causal.Epoch]causal.Range{}
	return source.ScanPrefix(kv.UnconfirmedSpace, nil, func(key, confirmed []byte) error {
		epoch := causal.Epoch(binary.BigEndian.Uint64(key))
		record, err := epochstore.Reader{State: source}.FindRecord(epoch)
		if record != nil {
			c.unconfirmed[epoch] = causal.Range{Epoch: epoch, First: binary.BigEndian.Uint64(confirmed) + 1, Last: record.Last}
		}
		return err
	})
}

// track records that the local commits through dot exist.
func (c *confirmations) track(dot causal.Dot) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.unconfirmed[dot.Epoch] = causal.Range{Epoch: dot.Epoch, First: max(1, c.unconfirmed[dot.Epoch].First), Last: dot.Sequence}
}

// AddUnconfirmed records that applied commits were written on this disk, and that no other node has confirmed them.
func (s *Store) AddUnconfirmed(commits causal.Range) error {
	s.confirmations.mutex.Lock()
	defer s.confirmations.mutex.Unlock()
	if pending, isTracked := s.confirmations.unconfirmed[commits.Epoch]; isTracked {
		commits.First, commits.Last = min(commits.First, pending.First), max(commits.Last, pending.Last)
	}
	s.confirmations.unconfirmed[commits.Epoch] = commits
	s.trackReceivedOwnCommits()
	return s.commitDurably(func(batch *pebble.Batch) error {
		confirmedKey := kv.ConfirmedSpace.GetKey(kv.EncodeNumbers(uint64(commits.Epoch)))
		return errors.Join(batch.Delete(confirmedKey, nil), writeConfirmation(batch, commits.Epoch, commits.First-1))
	})
}

// trackReceivedOwnCommits makes the watermark name this node's last commit if the store has written none itself, as after a
// repair. A later repair would otherwise take the unconfirmed ones for another node's.
func (s *Store) trackReceivedOwnCommits() {
	s.database.Disk.Tracker.SetLastReceivedCommit(s.findContinuedCommit(causal.Dot{}))
}

// Confirm records that another node holds the commits in coverage durably.
func (s *Store) Confirm(coverage causal.Set) error {
	s.confirmations.mutex.Lock()
	defer s.confirmations.mutex.Unlock()
	batch := s.database.NewBatch()
	defer batch.Close()
	// After a rollback an epoch continues in the preserved files.
	_, isRolledBack := s.GetDamage().Find(damage.EffectRolledBack)
	for epoch, pending := range s.confirmations.unconfirmed {
		confirmed := min(coverage.GetLast(epoch), pending.Last)
		var err error
		switch {
		case max(confirmed, pending.First-1) == pending.Last && epoch != s.GetLocalEpoch() && !isRolledBack:
			delete(s.confirmations.unconfirmed, epoch)
			err = writeConfirmation(batch, epoch, whollyConfirmed)
		case confirmed >= pending.First:
			pending.First = confirmed + 1
			s.confirmations.unconfirmed[epoch] = pending
			err = writeConfirmation(batch, epoch, confirmed)
		}
		if err != nil {
			return err
		}
	}
	if batch.Empty() {
		return nil
	}
	return s.database.CommitBatch(batch)
}

// ListUnconfirmed returns the commits written on this disk that no other node has confirmed.
func (s *Store) ListUnconfirmed() (ranges []causal.Range) {
	s.confirmations.mutex.Lock()
	defer s.confirmations.mutex.Unlock()
	for _, pending := range s.confirmations.unconfirmed {
		if pending.First <= pending.Last {
			ranges = append(ranges, pending)
		}
	}
	return ranges
}
