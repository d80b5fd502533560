package statesync

import (
	"context"
	"encoding/binary"
	"errors"
	"io"

	"github.com/cespare/xxhash/v2"

	"meshdb/internal/commit"
	"meshdb/internal/naming"
	"meshdb/internal/wire"
)

// stagedSegmentsFile, inside the store's directory, holds segments that a slow link has delivered and no merge has applied
// yet, in causal order. Whatever follows the last valid record is a torn write.
//
//	record = headers (bytes), bodies (bytes), XXH64 of both (8 bytes)
const stagedSegmentsFile = "staged-segments"

// segmentStaging is the state of the methods in this file, of which only one runs at a time.
type segmentStaging struct {
	expander  naming.Expander
	byteCount int64
	// hasWriteFailed ends the file, whose later segments would lack their ancestors.
	hasWriteFailed bool
}

func (r *Replica) getStagedSegmentsPath() string {
	return r.GetOptions().FileSystem.PathJoin(r.GetOptions().Directory, stagedSegmentsFile)
}

// StageSegment returns the segment of batch with full keys, and keeps it for ApplyStagedSegments if the disk has room. Its
// ancestors are applied or staged. The only error is that of naming.Expander.
func (r *Replica) StageSegment(batch commit.Batch) (*commit.Segment, error) {
	view, staging := r.AcquireView(), &r.segmentStaging
	defer view.Release()
	segment, err := staging.expander.Expand(view.GetState(), batch)
	if err != nil || staging.hasWriteFailed {
		return segment, err
	}
	record := wire.AppendBytes(wire.AppendBytes(nil, segment.Headers), segment.Bodies)
	record = binary.BigEndian.AppendUint64(record, xxhash.Sum64(record))
	if err := r.writeRecord(r.getStagedSegmentsPath(), staging.byteCount, record); err != nil {
		staging.hasWriteFailed = true
		r.GetOptions().Logger.Warn("staging received commits failed; a restart before their merge will request them again", "error", err)
	}
	staging.byteCount += int64(len(record))
	return segment, nil
}

// ReleaseStagingMemory frees what StageSegment has cached, which a merge has more use for.
func (r *Replica) ReleaseStagingMemory() { r.segmentStaging.expander.ReleaseStoredKeys() }

// DiscardStagedSegments forgets every staged segment.
func (r *Replica) DiscardStagedSegments() {
	r.segmentStaging = segmentStaging{}
	if err := r.GetOptions().FileSystem.RemoveAll(r.getStagedSegmentsPath()); err != nil {
		r.GetOptions().Logger.Warn("removing staged commits failed", "error", err)
	}
}

// HasStagedSegments reports whether ApplyStagedSegments has work.
func (r *Replica) HasStagedSegments() bool {
	_, err := r.GetOptions().FileSystem.Stat(r.getStagedSegmentsPath())
	return err == nil
}

// ApplyStagedSegments applies and discards what an earlier process has staged. Peers send again whatever fails to apply.
func (r *Replica) ApplyStagedSegments(ctx context.Context) {
	batches, err := r.readStagedSegments()
	if err == nil {
		_, err = r.Apply(ctx, batches)
	}
	if ctx.Err() != nil {
		return
	} else if err != nil {
		r.GetOptions().Logger.Warn("applying staged commits failed; they will be requested again", "error", err)
	}
	r.DiscardStagedSegments()
}

func (r *Replica) readStagedSegments() (batches []commit.Batch, _ error) {
	file, err := r.GetOptions().FileSystem.Open(r.getStagedSegmentsPath())
	if err != nil {
		return nil, err
	}
	content, err := io.ReadAll(file)
	for reader := wire.NewReader(content); len(content) > 0; content = reader.Remaining() {
		segment := &commit.Segment{Headers: reader.ReadBytes(), Bodies: reader.ReadBytes()}
		if xxhash.Sum64(content[:len(content)-len(reader.Remaining())]) != reader.ReadUint64() || reader.Err() != nil {
			break
		}
		batches = append(batches, commit.Batch{Segment: segment})
	}
	return batches, errors.Join(err, file.Close())
}
