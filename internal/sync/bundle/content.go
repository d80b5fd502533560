package bundle

import (
	"cmp"
	"context"
	"errors"
	"fmt"

	"meshdb/internal/model/causal"
	"meshdb/internal/model/commit"
	"meshdb/internal/storage/commitlog"
	"meshdb/internal/sync/replication"
	"meshdb/internal/sync/snapshot"
	"meshdb/internal/sync/statesync"
)

var (
	// ErrInvalid reports a bundle that is damaged or belongs to another cluster.
	ErrInvalid = errors.New("invalid bundle")
	// ErrOutOfOrder reports a bundle that depends on commits that this node lacks.
	ErrOutOfOrder = errors.New("bundle is out of order")
)

// Report describes a bundle that was written or applied.
type Report struct {
	Writer         string `json:"writer"`
	Recipient      string `json:"recipient"`
	IsSnapshot     bool   `json:"snapshot"`
	CommitCount    int64  `json:"commit_count"`         // written, or newly applied
	DuplicateCount int64  `json:"duplicate_count"`      // already held
	ValueCount     int64  `json:"value_count,omitzero"` // lazy values that were written, or newly stored
	ByteCount      int64  `json:"byte_count"`
}

// WriteSegments writes the commits in ranges.
func (w *Writer) WriteSegments(ctx context.Context, replica *statesync.Replica, ranges []causal.Range) error {
	return replica.StreamSegments(ranges, func(segment *commit.Segment) error {
		return cmp.Or(w.writeRecord(replication.EncodeSegment(segment)), ctx.Err())
	}, func(headers []byte, bodies commitlog.BodyParts) error {
		return w.writeRecordParts(func(visit func([]byte) error) error {
			if err := visit(replication.EncodeSegment(&commit.Segment{Headers: headers})); err != nil {
				return err
			}
			return bodies(func(part []byte) error { return cmp.Or(visit(part), ctx.Err()) })
		})
	})
}

// WriteSnapshot writes the chunks of exporter, and closes it.
func (w *Writer) WriteSnapshot(ctx context.Context, exporter snapshot.ChunkSource) error {
	defer exporter.Close()
	for index := uint64(0); ; index++ {
		chunk, isLast, err := exporter.ReadChunk(ctx, index)
		if err == nil {
			err = w.writeRecord(chunk)
		}
		if err != nil || isLast {
			return err
		}
	}
}

// ApplySegments applies the remaining items as segments.
func (r *Reader) ApplySegments(ctx context.Context, replica *statesync.Replica, report *Report) error {
	var batches []commit.Batch
	var batchSize replication.BatchSize
	history, err := startBundleBackfill(ctx, replica, r.Header)
	if err != nil {
		return err
	}
	applyBatches := func() error {
		result, err := replica.Store.Apply(ctx, batches)
		if err == nil {
			err = history.addBatches(ctx, batches)
		}
		report.CommitCount += int64(result.AppliedCount)
		report.DuplicateCount += int64(result.DuplicateCount)
		batches, batchSize = nil, replication.BatchSize{}
		if errors.Is(err, commit.ErrInvalidSegment) {
			return fmt.Errorf("%w: %w", ErrInvalid, err)
		}
		return err
	}
	err = r.ReadItems(func(item []byte) error {
		segment := replication.SplitSegment(item)
		size, err := segment.DecodeSize()
		if err != nil {
			return fmt.Errorf("%w: %w", ErrInvalid, err)
		}
		batches = append(batches, commit.Batch{Segment: segment})
		if batchSize.Add(size, len(item)); !batchSize.IsFull() {
			return nil
		}
		return applyBatches()
	})
	if err != nil {
		return err
	}
	return applyBatches()
}

// ApplySnapshot applies the remaining items as a snapshot.
func (r *Reader) ApplySnapshot(ctx context.Context, replica *statesync.Replica, report *Report) error {
	var progress snapshot.Progress
	err := r.ReadItems(func(chunk []byte) (err error) {
		if err := ctx.Err(); err != nil {
			return err
		}
		progress, err = replica.StageSnapshotChunk(chunk)
		return err
	})
	if err != nil {
		return err
	}
	result, err := replica.ApplySnapshot(ctx, progress.ID)
	report.CommitCount = int64(result.CommitCount)
	return err
}
