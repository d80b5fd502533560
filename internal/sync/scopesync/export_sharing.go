package scopesync

import (
	"context"
	"slices"
	"sync"
	"time"
	"weak"

	"meshdb/internal/base/concurrent"
	"meshdb/internal/model/causal"
	"meshdb/internal/model/scope"
	"meshdb/internal/storage/scoping"
)

// Laptops that return together each download the edits of all the others. Their downloads share one view and its encoded records.

const (
	// A download is shared from minSharedKeyCount records, unless that adds more than 1/sharingOverheadDivisor to those that a node needs.
	minSharedKeyCount      = 4096
	sharingOverheadDivisor = 8
	maxSharedDeltaCount    = 8
	// maxSharedBytes bounds the frames of one delta in memory. Each node encodes the others itself.
	maxSharedBytes = 64 << 20
)

// sharingDuration is how long later requests can use a view after its last frame was encoded. Only tests change it.
var sharingDuration = 10 * time.Second

// sharedDelta is the changes of a scope after a cursor, without omissions.
type sharedDelta struct {
	scoping.Delta
	scopeName string
	after     scope.Cursor
	expiry    *time.Timer

	mutex sync.Mutex
	// vector is the base's, which decides the names in a frame. frames is indexed by the position of a frame's first key.
	vector    causal.Vector
	frames    map[int]func() (encodedFrame, error)
	byteCount int
}

type encodedFrame struct {
	payload  []byte
	keyCount int
}

// sharedDeltas holds a reference to the view of each element.
type sharedDeltas struct {
	mutex  sync.Mutex
	deltas []*sharedDelta
	// scopeMutexes has a *sync.Mutex for each scope name, so that a request sees the delta of the one before.
	scopeMutexes sync.Map
}

func (s *sharedDelta) canAnswer(scopeName string, request Request, isWhole bool) bool {
	commits := s.View.SelectCommits()
	includesBase := func(cursor scope.Cursor) bool { return cursor.Includes(request.Base.Cursor) }
	return s.scopeName == scopeName && s.IsWhole == isWhole && request.MinCommitCount != 0 && s.View.GetCommitCount() >= request.MinCommitCount &&
		(isWhole || request.Base.Cursor.Includes(s.after) && (includesBase(s.Cursor) || slices.ContainsFunc(s.Earlier, includesBase))) &&
		!slices.ContainsFunc(slices.Concat(request.Base.Heads, request.TailTips), func(dot causal.Dot) bool {
			return !commits.Covers(dot) && s.View.Store.GetGraph().Covers(dot)
		})
}

// selectDelta returns the changes for a node with the commits in held, and a reference to their view. shared is nil if they are the caller's own.
func (e *Exporter) selectDelta(ctx context.Context, scopeName string, request Request, held causal.Coverer) (_ scoping.Delta, shared *sharedDelta, _ error) {
	mutex, _ := e.shared.scopeMutexes.LoadOrStore(scopeName, new(sync.Mutex))
	mutex.(*sync.Mutex).Lock()
	defer mutex.(*sync.Mutex).Unlock()
	cursor := request.Base.Cursor
	if request.NeedsWholeCopy {
		cursor = scope.Cursor{}
	}
	if shared = e.shared.acquireDelta(func(shared *sharedDelta) bool {
		// canAnswer finds a cursor within a delta, but only the index can tell that another cursor needs a whole copy.
		isRightForm := shared.after.Run == cursor.Run && shared.after.Sequence == cursor.Sequence || !shared.IsWhole && !request.NeedsWholeCopy
		return isRightForm && shared.canAnswer(scopeName, request, shared.IsWhole) && isWorthSharing(shared.Changes, shared.Changes, cursor, held)
	}); shared != nil {
		return shared.Delta, shared, nil
	}
	latest, err := e.indexer.ListChanges(ctx, scopeName, cursor)
	if err != nil {
		return latest, nil, err
	}
	if shared = e.shared.acquireDelta(func(shared *sharedDelta) bool {
		return shared.canAnswer(scopeName, request, latest.IsWhole) && isWorthSharing(shared.Changes, latest.Changes, cursor, held)
	}); shared != nil {
		latest.View.Release()
		return shared.Delta, shared, nil
	}
	if request.MinCommitCount != 0 && isWorthSharing(latest.Changes, latest.Changes, cursor, held) {
		shared = e.shared.addDelta(scopeName, scope.Cursor{Run: cursor.Run, Sequence: latest.AfterSequence}, latest)
	}
	return latest, shared, nil
}

// isWorthSharing compares shared with those of changes that a node with cursor and the commits in held needs.
func isWorthSharing(shared, changes []scoping.Change, cursor scope.Cursor, held causal.Coverer) bool {
	if len(shared) < minSharedKeyCount {
		return false
	}
	neededCount := 0
	for _, change := range changes {
		if (change.LastSequence == 0 || change.LastSequence > cursor.Sequence) && !isComputedBy(held, change) {
			neededCount++
		}
	}
	return len(shared)-neededCount <= neededCount/sharingOverheadDivisor
}

// acquireDelta returns the newest suitable delta with a new reference to its view, or nil.
func (s *sharedDeltas) acquireDelta(isSuitable func(*sharedDelta) bool) *sharedDelta {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, shared := range slices.Backward(s.deltas) {
		if isSuitable(shared) {
			shared.View.Retain()
			return shared
		}
	}
	return nil
}

// addDelta replaces the oldest delta if there are maxSharedDeltaCount.
func (s *sharedDeltas) addDelta(scopeName string, after scope.Cursor, delta scoping.Delta) *sharedDelta {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if len(s.deltas) == maxSharedDeltaCount {
		s.deltas[0].View.Release()
		s.deltas = slices.Delete(s.deltas, 0, 1)
	}
	added := &sharedDelta{Delta: delta, scopeName: scopeName, after: after, frames: map[int]func() (encodedFrame, error){}}
	delta.View.Retain()
	s.deltas = append(s.deltas, added)
	expired := weak.Make(added) // a replaced delta leaves memory at once
	added.expiry = time.AfterFunc(sharingDuration, func() { s.removeDeltas(func(shared *sharedDelta) bool { return shared == expired.Value() }) })
	return added
}

func (s *sharedDeltas) removeDeltas(isRemoved func(*sharedDelta) bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.deltas = slices.DeleteFunc(s.deltas, func(shared *sharedDelta) bool {
		if isRemoved(shared) {
			shared.View.Release()
		}
		return isRemoved(shared)
	})
}

// getFrame returns the frame that starts at position for a base with vector. It calls encode unless another download has. s can be nil.
func (s *sharedDelta) getFrame(vector causal.Vector, position int, encode func() (encodedFrame, error)) (frame encodedFrame, err error) {
	if s == nil {
		return encode()
	}
	s.mutex.Lock()
	if len(s.frames) == 0 {
		s.vector = vector
	}
	getFrame, isStarted := s.frames[position]
	if !slices.Equal(vector, s.vector) || !isStarted && s.byteCount >= maxSharedBytes {
		getFrame, isStarted = encode, false
	} else if !isStarted {
		getFrame = sync.OnceValues(func() (encodedFrame, error) {
			frame, err := encode()
			s.mutex.Lock()
			defer s.mutex.Unlock()
			s.byteCount += len(frame.payload)
			s.expiry.Reset(sharingDuration)
			return frame, err
		})
		s.frames[position] = getFrame
	}
	s.mutex.Unlock()
	if !isStarted {
		return getFrame()
	}
	concurrent.RunWithoutCore(func() { frame, err = getFrame() })
	return frame, err
}
