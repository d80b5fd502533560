package scopesync

import (
	"bytes"
	"container/heap"
	"errors"
	"fmt"
	"iter"
	"slices"

	"meshdb/internal/model/commit"
	"meshdb/internal/model/merge"
)

// This file reads the frames of a download. Those of different parts overlap, and the last part decides each key.

// frameGroup is the keys of a table from lower up to upper, with the frames that have changes there, ordered by first key. An empty upper is no bound.
type frameGroup struct {
	table        commit.TableID
	lower, upper string
	frames       []*recordFrame
	// endsTable is true if no later group is of the same table.
	endsTable bool
}

func (g *frameGroup) measureDecodedBytes() (byteCount int) {
	for _, frame := range g.frames {
		byteCount += frame.measureDecodedBytes()
	}
	return byteCount
}

// readGroups visits consecutive groups of each table, from its first key up to the last of its frames. visitFrame sees each frame once, before its groups.
func readGroups(source *frameReader, h *header, visitFrame func(*recordFrame), visit func(frameGroup) error) error {
	var group frameGroup
	var lastKeys [maxPartCount]string // of each part, with a suffix that excludes them
	addedBytes, isVisited := 0, map[commit.TableID]bool{}
	for {
		next, err := source.readRecordFrame(h)
		if err != nil {
			return err
		}
		if group.endsTable = next == nil || next.table != group.table; len(group.frames) > 0 {
			later := frameGroup{table: group.table}
			for _, frame := range group.frames {
				if group.upper = max(group.upper, frame.lastKey+"\x00"); !group.endsTable && frame.lastKey >= next.firstKey {
					later.frames = append(later.frames, frame)
				}
			}
			// Both groups decode the frames that they share, so a group ends only once it has as much of others.
			if len(later.frames) == 0 || next.firstKey > group.lower && addedBytes >= 2*later.measureDecodedBytes() {
				if len(later.frames) > 0 {
					group.upper = next.firstKey
				}
				if err := visit(group); err != nil {
					return err
				}
				later.lower, later.endsTable = group.upper, group.endsTable
				group, addedBytes = later, 0
			}
		}
		if next == nil {
			return nil
		}
		isOrdered := next.firstKey >= max(group.lower, lastKeys[next.ordinal]) && (len(group.frames) == 0 || next.firstKey >= group.frames[len(group.frames)-1].firstKey)
		if group.endsTable {
			isOrdered = !isVisited[next.table] && (h.hasAnyTableOrder || next.table > group.table)
			group, lastKeys, isVisited[next.table] = frameGroup{table: next.table}, [maxPartCount]string{}, true
		}
		if !isOrdered {
			return fmt.Errorf("%w: the records of table %016x are out of order", ErrInvalidDownload, uint64(next.table))
		}
		visitFrame(next)
		group.frames, lastKeys[next.ordinal], addedBytes = append(group.frames, next), next.lastKey+"\x00", addedBytes+next.measureDecodedBytes()
	}
}

// recordVisitor takes a key and its record, which is nil for an eviction. The key and the values stay valid, and the record is reused.
type recordVisitor func(key []byte, record *merge.Record) error

var errStopped = errors.New("the iteration has stopped")

// scanRecords visits the frame's changes in key order.
func (f *recordFrame) scanRecords(visit recordVisitor) (err error) {
	evicted := f.evictedKeys
	visitEvictions := func(bound []byte) (err error) {
		for ; err == nil && len(evicted) > 0 && (bound == nil || evicted[0] <= string(bound)); evicted = evicted[1:] {
			if bound == nil || evicted[0] != string(bound) {
				err = visit([]byte(evicted[0]), nil)
			}
		}
		return err
	}
	var record merge.Record
	for index := 0; index < len(f.blocks) && err == nil; index++ {
		err = f.blocks[index].Decode(func(key []byte, delta *merge.RowDelta) error {
			if err := visitEvictions(key); err != nil {
				return err
			}
			record.Versions, record.Verdicts = delta.Versions, f.verdicts[string(key)]
			return visit(key, &record)
		})
	}
	if err != nil {
		return err
	}
	return visitEvictions(nil)
}

// scanRecords visits the last change of each key of the group, in key order.
func (g *frameGroup) scanRecords(visit recordVisitor) error {
	visitWithinBounds := func(key []byte, record *merge.Record) error {
		if string(key) < g.lower {
			return nil
		} else if g.upper != "" && string(key) >= g.upper {
			return errStopped
		}
		return visit(key, record)
	}
	var err error
	if len(g.frames) == 1 {
		err = g.frames[0].scanRecords(visitWithinBounds)
	} else {
		err = mergeFrames(g.frames, visitWithinBounds)
	}
	if errors.Is(err, errStopped) {
		return nil
	}
	return err
}

// frameCursor is a position in a frame.
type frameCursor struct {
	ordinal  int
	key      []byte
	record   *merge.Record
	err      error
	readNext func() ([]byte, *merge.Record, bool)
	stop     func()
}

func newFrameCursor(frame *recordFrame) *frameCursor {
	c := &frameCursor{ordinal: frame.ordinal}
	c.readNext, c.stop = iter.Pull2(func(yield func([]byte, *merge.Record) bool) {
		c.err = frame.scanRecords(func(key []byte, record *merge.Record) error {
			if !yield(key, record) {
				return errStopped
			}
			return nil
		})
	})
	return c
}

// advance returns false at the end, and after a failure.
func (c *frameCursor) advance() (isValid bool) {
	c.key, c.record, isValid = c.readNext()
	return isValid
}

// cursorHeap implements heap.Interface. Its first element has the least key and, of that key, the last part.
type cursorHeap []*frameCursor

func (h *cursorHeap) Len() int { return len(*h) }
func (h *cursorHeap) Less(left, right int) bool {
	order := bytes.Compare((*h)[left].key, (*h)[right].key)
	return order < 0 || order == 0 && (*h)[left].ordinal > (*h)[right].ordinal
}
func (h *cursorHeap) Swap(left, right int) { (*h)[left], (*h)[right] = (*h)[right], (*h)[left] }
func (h *cursorHeap) Push(added any)       { *h = append(*h, added.(*frameCursor)) }
func (h *cursorHeap) Pop() any {
	last := (*h)[len(*h)-1]
	*h = slices.Delete(*h, len(*h)-1, len(*h))
	return last
}

// mergeFrames decodes each of frames only once it reaches its first key, and so at most one frame of each part at a time.
func mergeFrames(frames []*recordFrame, visit recordVisitor) error {
	var open cursorHeap
	defer func() {
		for _, cursor := range open {
			cursor.stop()
		}
	}()
	var previousKey []byte
	for len(frames)+len(open) > 0 {
		if len(frames) > 0 && (len(open) == 0 || frames[0].firstKey <= string(open[0].key)) {
			opened := newFrameCursor(frames[0])
			if frames = frames[1:]; !opened.advance() {
				return opened.err
			}
			heap.Push(&open, opened)
			continue
		}
		first := open[0]
		if previousKey == nil || string(first.key) != string(previousKey) {
			if err := visit(first.key, first.record); err != nil {
				return err
			}
		}
		if previousKey = first.key; first.advance() {
			heap.Fix(&open, 0)
		} else if heap.Pop(&open); first.err != nil {
			return first.err
		}
	}
	return nil
}
