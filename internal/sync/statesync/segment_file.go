package statesync

import (
	"context"
	"encoding/binary"
	"errors"
	"io"

	"github.com/cespare/xxhash/v2"

	"meshdb/internal/base/wire"
	"meshdb/internal/model/commit"
)

// segmentFile holds segments that a slow link has delivered and no merge has taken yet, in causal order. It only keeps a
// restarted node from requesting them again, so its failures are logged and not returned. Whatever follows the last valid
// record is a torn write.
//
//	record = headers (bytes), bodies (bytes), XXH64 of both (8 bytes)
type segmentFile struct {
	replica   *Replica
	path      string
	byteCount int64
	// hasWriteFailed ends the file, whose later segments would lack their ancestors.
	hasWriteFailed bool
}

func (r *Replica) newSegmentFile(name string) segmentFile {
	return segmentFile{replica: r, path: r.Store.GetOptions().FileSystem.PathJoin(r.Store.GetOptions().Directory, name)}
}

func (f *segmentFile) logFailure(action string, err error) {
	if err != nil {
		f.replica.Store.GetOptions().Logger.Warn(action+" staged commits failed; peers send again those that are needed", "path", f.path, "error", err)
	}
}

func (f *segmentFile) appendSegment(segment *commit.Segment) {
	if f.hasWriteFailed {
		return
	}
	prefix, digest := binary.AppendUvarint(wire.AppendBytes(nil, segment.Headers), uint64(len(segment.Bodies))), xxhash.New()
	_, _ = digest.Write(prefix) // it cannot fail
	_, _ = digest.Write(segment.Bodies)
	checksum := digest.Sum(nil)
	err := f.replica.writeRecord(f.path, f.byteCount, prefix, segment.Bodies, checksum)
	f.byteCount, f.hasWriteFailed = f.byteCount+int64(len(prefix)+len(segment.Bodies)+len(checksum)), err != nil
	f.logFailure("writing", err)
}

func (f *segmentFile) isPresent() bool {
	_, err := f.replica.Store.GetOptions().FileSystem.Stat(f.path)
	return err == nil
}

func (f *segmentFile) removeFile() {
	f.byteCount, f.hasWriteFailed = 0, false
	f.logFailure("removing", f.replica.Store.GetOptions().FileSystem.RemoveAll(f.path))
}

// recoverSegments passes the segments that an earlier process left to merge, and removes them unless ctx ends first.
func (f *segmentFile) recoverSegments(ctx context.Context, merge func(context.Context, []*commit.Segment) error) {
	if !f.isPresent() {
		return
	}
	segments, err := f.readSegments()
	if err == nil {
		err = merge(ctx, segments)
	}
	if ctx.Err() == nil {
		f.logFailure("merging", err)
		f.removeFile()
	}
}

func (f *segmentFile) readSegments() (segments []*commit.Segment, _ error) {
	file, err := f.replica.Store.GetOptions().FileSystem.Open(f.path)
	if err != nil {
		return nil, err
	}
	info, err := file.Stat()
	if err != nil {
		return nil, errors.Join(err, file.Close())
	}
	content := make([]byte, info.Size())
	_, err = io.ReadFull(file, content)
	for reader := wire.NewReader(content); len(content) > 0; content = reader.Remaining() {
		segment := &commit.Segment{Headers: reader.ReadBytes(), Bodies: reader.ReadBytes()}
		if xxhash.Sum64(content[:len(content)-len(reader.Remaining())]) != reader.ReadUint64() || reader.Err() != nil {
			break
		}
		segments = append(segments, segment)
	}
	return segments, errors.Join(err, file.Close())
}
