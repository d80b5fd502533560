package commitlog

import (
	"context"
	"encoding/binary"
	"errors"

	"github.com/cockroachdb/pebble/v2"

	"meshdb/internal/model/causal"
	"meshdb/internal/model/commit"
	"meshdb/internal/storage/kv"
)

// LockRewrites excludes Seal and Trim until unlock is called.
func (l *Log) LockRewrites() (unlock func()) {
	l.sealer.mutex.Lock()
	return l.sealer.mutex.Unlock
}

// Rebuild adds to batch what makes the log consistent after it has lost keys: a new index and new summaries, and
// the deletion of incomplete entries. The log must hold an unbroken suffix of each epoch, so the caller must prune the returned
// commits, which end with the last missing one. It holds LockRewrites, and excludes appends.
func (l *Log) Rebuild(ctx context.Context, batch *pebble.Batch) (missing causal.Coverage, err error) {
	if err := errors.Join(kv.LogIndexSpace.DeleteAll(batch), kv.LogSummarySpace.DeleteAll(batch)); err != nil {
		return nil, err
	}
	source := kv.State{Snapshot: l.database}
	missing, held, usedBodies := causal.Coverage{}, causal.Coverage{}, map[uint64]bool{}
	err = ScanEntries(source, 0, func(position uint64, stored *Entry) error {
		commits, err := stored.VerifyCommits(source)
		if errors.Is(err, kv.ErrCorrupt) {
			return batch.Delete(kv.LogSpace.GetKey(kv.EncodeNumbers(position)), nil)
		} else if err != nil {
			return err
		}
		for index := range commits {
			dot := commits[index].Dot
			if held[dot.Epoch] < dot.Sequence-1 {
				missing[dot.Epoch] = dot.Sequence - 1
			}
			held.Add(dot)
		}
		usedBodies[stored.bodyID], stored.Summary = true, EncodeSummary(commits, stored.Weight)
		return errors.Join(stored.Write(batch, position), ctx.Err())
	})
	if err != nil {
		return nil, err
	}
	checkReads, paths := l.graph.WatchReads(), l.graph.GetPaths()
	for _, retained := range l.graph.SelectPaths(paths).ListMissing(l.graph.SelectExpired(paths)) {
		if held[retained.Epoch] < retained.Last {
			missing[retained.Epoch] = retained.Last
		}
	}
	if err := checkReads(); err != nil {
		return nil, err
	}
	return missing, source.ScanPrefix(kv.BodySpace, nil, func(key, _ []byte) error {
		if usedBodies[binary.BigEndian.Uint64(key)] {
			return nil
		}
		return batch.Delete(kv.BodySpace.GetKey(key), nil)
	})
}

// DecodeSegment returns the segment in a value of kv.LogSpace, which it aliases. If there are bodyKeys, the bodies
// are the concatenated values of those keys of kv.BodySpace.
func DecodeSegment(encoded []byte) (segment commit.Segment, bodyKeys [][]byte, err error) {
	decoded, err := decodeLogEntry(encoded)
	return decoded.Segment, decoded.listBodyKeys(), err
}
