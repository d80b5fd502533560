package scopesync

import (
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"math"
	"slices"

	"meshdb/internal/base/wire"
	"meshdb/internal/model/commit"
	"meshdb/internal/storage/disk"
	"meshdb/internal/sync/snapshot"
	"meshdb/internal/sync/transferfile"
)

// Content is the bytes of a download: its header, and the frames of its parts. It holds no view, and each reader yields the same bytes.
type Content struct {
	header []byte
	// parts has a reference to each part, oldest first.
	parts []*part
	// tableOrder is that of the frames. Nil means by ID.
	tableOrder []commit.TableID
}

// HasParts reports whether the download has formatVersionWithParts.
func (c *Content) HasParts() bool { return len(c.parts) > 1 || c.tableOrder != nil }

// ListPartNames identifies the records of the content.
func (c *Content) ListPartNames() (names []string) {
	for _, used := range c.parts {
		names = append(names, used.file.Name)
	}
	return names
}

// Retain returns the same content with its own references, which the caller closes.
func (c *Content) Retain() *Content {
	for _, used := range c.parts {
		used.retain()
	}
	return new(*c)
}

// Close releases the parts. Closing again does nothing.
func (c *Content) Close() {
	for _, used := range c.parts {
		used.release()
	}
	c.parts = nil
}

// Measure returns the length, which is an estimate while a part is being encoded.
func (c *Content) Measure() (byteCount int64, isFinal bool) {
	overheadBytes := int64(frameOverheadBytes)
	if c.HasParts() {
		overheadBytes++
	}
	byteCount, isFinal = int64(len(c.header)+2*frameOverheadBytes), true
	for _, used := range c.parts {
		size := used.measure()
		byteCount, isFinal = byteCount+size.byteCount+overheadBytes*int64(size.frameCount), isFinal && size.isFinal && !size.hasFailed
	}
	return byteCount, isFinal
}

// Write writes all of the content to target.
func (c *Content) Write(ctx context.Context, target io.Writer) error {
	for reader := c.NewReader(); ; {
		frame, err := reader.ReadFrame(ctx)
		if errors.Is(err, io.EOF) {
			return nil
		} else if err == nil {
			_, err = target.Write(frame)
		}
		if err != nil {
			return err
		}
	}
}

func (c *Content) compareFrames(left, right partFrame) int {
	return cmp.Or(snapshot.TableOrder(c.tableOrder).CompareTables(left.table, right.table), cmp.Compare(left.firstKey, right.firstKey))
}

// ContentReader interleaves the frames of the parts by table and first key.
type ContentReader struct {
	content *Content
	writer  frameWriter
	// positions counts the read frames of each part. It is nil before the header.
	positions []int
	// reordered has the frames of each part whose own order differs.
	reordered map[int][]partFrame
	hasEnded  bool
	buffer    []byte
}

// NewReader returns a reader at the start.
func (c *Content) NewReader() *ContentReader {
	return &ContentReader{content: c, reordered: map[int][]partFrame{}}
}

// ReadFrame waits for the next frame, and returns io.EOF after the last. The result is valid until the next call.
func (r *ContentReader) ReadFrame(ctx context.Context) (_ []byte, err error) {
	if r.hasEnded {
		return nil, io.EOF
	}
	if r.buffer = startFrame(r.buffer[:0]); r.positions == nil {
		r.positions, r.buffer = make([]int, len(r.content.parts)), append(r.buffer, r.content.header...)
		return r.writer.finishFrame(r.buffer), nil
	}
	var first partFrame
	ordinal := -1
	for index, position := range r.positions {
		frames, err := r.listFrames(ctx, index)
		if err != nil {
			return nil, err
		} else if position < len(frames) && (ordinal < 0 || r.content.compareFrames(frames[position], first) < 0) {
			first, ordinal = frames[position], index
		}
	}
	if r.hasEnded = ordinal < 0; r.hasEnded {
		return r.writer.finishFrame(r.buffer), nil
	}
	if r.positions[ordinal]++; r.content.HasParts() {
		r.buffer = append(r.buffer, byte(ordinal))
	}
	if r.buffer, err = r.content.parts[ordinal].readFrame(r.buffer, first); err != nil {
		return nil, err
	}
	r.buffer = r.writer.finishFrame(r.buffer)
	return r.buffer, nil
}

// listFrames returns the frames of a part in the content's order, through the next unread one if there is any.
func (r *ContentReader) listFrames(ctx context.Context, ordinal int) ([]partFrame, error) {
	source := r.content.parts[ordinal]
	if slices.Equal(source.tableOrder, r.content.tableOrder) {
		return source.waitForFrames(ctx, r.positions[ordinal]+1)
	} else if frames, isSorted := r.reordered[ordinal]; isSorted {
		return frames, nil
	}
	frames, err := source.waitForFrames(ctx, math.MaxInt)
	r.reordered[ordinal] = slices.SortedFunc(slices.Values(frames), r.content.compareFrames)
	return r.reordered[ordinal], err
}

// Save waits for the encoding, and links each part's file under a name that starts with prefix. It returns the description for OpenContent:
//
//	description = header, [table (8 bytes)], [[table (8 bytes), first key, offset, length, CRC-32C]]
func (c *Content) Save(ctx context.Context, directory transferfile.Directory, prefix string) ([]byte, error) {
	description := binary.AppendUvarint(wire.AppendBytes(nil, c.header), uint64(len(c.tableOrder)))
	for _, table := range c.tableOrder {
		description = binary.BigEndian.AppendUint64(description, uint64(table))
	}
	description = binary.AppendUvarint(description, uint64(len(c.parts)))
	for ordinal, saved := range c.parts {
		frames, err := saved.waitForFrames(ctx, math.MaxInt)
		if err == nil {
			err = directory.LinkFile(saved.file.Name, getSavedPartName(prefix, ordinal))
		}
		if err != nil {
			return nil, err
		}
		description = binary.AppendUvarint(description, uint64(len(frames)))
		for _, frame := range slices.SortedFunc(slices.Values(frames), c.compareFrames) {
			description = wire.AppendBytes(binary.BigEndian.AppendUint64(description, uint64(frame.table)), frame.firstKey)
			for _, number := range []uint64{uint64(frame.offset), uint64(frame.length), uint64(frame.checksum)} {
				description = binary.AppendUvarint(description, number)
			}
		}
	}
	return description, nil
}

func getSavedPartName(prefix string, ordinal int) string { return fmt.Sprint(prefix, "-", ordinal) }

// OpenContent is the inverse of Content.Save. It verifies the parts.
func OpenContent(ctx context.Context, directory transferfile.Directory, prefix string, description []byte) (*Content, error) {
	reader := wire.NewReader(description)
	c := &Content{header: reader.ReadBytes()}
	for range reader.ReadCount() {
		c.tableOrder = append(c.tableOrder, commit.TableID(reader.ReadUint64()))
	}
	for ordinal := range reader.ReadCount() {
		file, err := directory.OpenFile(getSavedPartName(prefix, ordinal), disk.WriterScopeExport)
		if err != nil {
			c.Close()
			return nil, err
		}
		opened := &part{file: file, tableOrder: c.tableOrder, isComplete: true, progressed: make(chan struct{})}
		for range reader.ReadCount() {
			opened.addFrameLocked(partFrame{
				table: commit.TableID(reader.ReadUint64()), firstKey: reader.ReadString(),
				offset: int64(reader.ReadUvarint()), length: reader.ReadNumber(snapshot.MaxFrameBytes), checksum: uint32(reader.ReadUvarint()),
			})
		}
		c.parts = append(c.parts, opened.retain())
	}
	if err := cmp.Or(reader.Finish(), c.Write(ctx, io.Discard)); err != nil {
		c.Close()
		return nil, err
	}
	return c, nil
}
