package scopesync

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"maps"
	"slices"

	"meshdb/internal/base/wire"
	"meshdb/internal/model/causal"
	"meshdb/internal/model/commit"
	"meshdb/internal/model/commit/entropy"
	"meshdb/internal/model/merge"
	"meshdb/internal/model/scope"
	"meshdb/internal/storage/kv"
	"meshdb/internal/storage/store"
	"meshdb/internal/sync/snapshot"
)

// A download is a header, frames of records by table and first key, and an empty frame:
//
//	frame = length (4 bytes), payload, CRC-32C of this and all earlier payloads (4 bytes)
const (
	// formatVersion has one part, whose tables are ordered by ID.
	formatVersion = 1
	// formatVersionWithParts starts each frame of records with the ordinal of its part, which is below maxPartCount.
	formatVersionWithParts = 2
	maxPartCount           = 32
	frameOverheadBytes     = 8
)

// ErrInvalidDownload reports a download that is malformed, truncated or inconsistent.
var ErrInvalidDownload = errors.New("invalid download of a scope")

var checksumTable = crc32.MakeTable(crc32.Castagnoli)

type frameWriter struct{ checksum uint32 }

// startFrame appends the start of a frame, to which the caller appends the payload.
func startFrame(buffer []byte) []byte { return append(buffer, 0, 0, 0, 0) }

// finishFrame completes the frame that is all of buffer.
func (w *frameWriter) finishFrame(buffer []byte) []byte {
	payload := buffer[4:]
	w.checksum = crc32.Update(w.checksum, checksumTable, payload)
	binary.BigEndian.PutUint32(buffer, uint32(len(payload)))
	return binary.BigEndian.AppendUint32(buffer, w.checksum)
}

type frameReader struct {
	source   io.Reader
	checksum uint32
}

// readFrame allocates no more than the source delivers.
func (r *frameReader) readFrame() ([]byte, error) {
	var length, checksum uint32
	var payload bytes.Buffer
	err := binary.Read(r.source, binary.BigEndian, &length)
	if err == nil {
		_, err = io.CopyN(&payload, r.source, min(int64(length), snapshot.MaxFrameBytes))
	}
	if err == nil {
		err = binary.Read(r.source, binary.BigEndian, &checksum)
	}
	r.checksum = crc32.Update(r.checksum, checksumTable, payload.Bytes())
	if errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF) || err == nil && checksum != r.checksum {
		return nil, fmt.Errorf("%w: a frame is truncated or does not match its checksum", ErrInvalidDownload)
	}
	return payload.Bytes(), err
}

func (r *frameReader) readHeader() (header, error) {
	encoded, err := r.readFrame()
	if err != nil {
		return header{}, err
	}
	return decodeHeader(encoded)
}

// readRecordFrame returns nil at the end of the download.
func (r *frameReader) readRecordFrame(h *header) (*recordFrame, error) {
	encoded, err := r.readFrame()
	if len(encoded) == 0 || err != nil {
		return nil, err
	}
	ordinal := 0
	if h.hasParts {
		ordinal, encoded = int(encoded[0]), encoded[1:]
	}
	frame, err := decodeRecordFrame(encoded)
	if err != nil {
		return nil, err
	} else if frame.ordinal = ordinal; ordinal >= maxPartCount || h.hasParts && len(frame.keptHashes) > 0 {
		return nil, fmt.Errorf("%w: a frame of part %d is malformed", ErrInvalidDownload, ordinal)
	}
	return frame, nil
}

// nodeNames describes the epochs that a frame names and a scoped store's graph lacks.
type nodeNames map[causal.Epoch]namedEpoch

// namedEpoch has the last sequence number that the frame names.
type namedEpoch struct {
	node string
	last uint64
}

func (n nodeNames) addTo(replacement store.BaseReplacement) {
	for _, epoch := range slices.Sorted(maps.Keys(n)) {
		replacement.AddOutsideCommit(causal.Dot{Epoch: epoch, Sequence: n[epoch].last}, n[epoch].node)
	}
}

func (n nodeNames) appendTo(buffer []byte) []byte {
	buffer = binary.AppendUvarint(buffer, uint64(len(n)))
	for _, epoch := range slices.Sorted(maps.Keys(n)) {
		buffer = binary.AppendUvarint(wire.AppendBytes(binary.BigEndian.AppendUint64(buffer, uint64(epoch)), n[epoch].node), n[epoch].last)
	}
	return buffer
}

func readNodeNames(reader *wire.Reader) nodeNames {
	names := nodeNames{}
	for range reader.ReadCount() {
		epoch := causal.Epoch(reader.ReadUint64())
		names[epoch] = namedEpoch{reader.ReadString(), reader.ReadUvarint()}
	}
	return names
}

// header is the first frame.
type header struct {
	// hasParts selects formatVersionWithParts. Only that can have hasAnyTableOrder.
	hasParts, hasAnyTableOrder bool
	base                       store.ScopeState
	// previousCursor and previousDigest are those of the request's base.
	previousCursor scope.Cursor
	previousDigest causal.Hash
	// earlierCursors is scoping.Delta.Earlier.
	earlierCursors []scope.Cursor
	// isWhole means that the node evicts every record that is neither in the download nor in a recordFrame.keptHashes.
	isWhole bool
	// changeCount estimates the records and evictions in the later frames.
	changeCount uint64
	// omittedChecksum is the sum of the fingerprints of the records that the node has computed by itself, or else of those in keptHashes.
	omittedChecksum uint64
	// replacedBuckets lists the buckets whose settings are all in manifest.
	replacedBuckets []byte
	names           nodeNames
	// manifest has the clock, the epochs of the scope's nodes that the node lacks, all schema commits if it lacks any, and settings.
	manifest *snapshot.Manifest
}

func (h *header) encode() []byte {
	encoded := []byte{formatVersion}
	if h.hasParts {
		encoded = wire.AppendFlag([]byte{formatVersionWithParts}, h.hasAnyTableOrder)
	}
	encoded = wire.AppendFlag(append(h.previousCursor.Append(h.base.Append(encoded)), h.previousDigest[:]...), h.isWhole)
	encoded = binary.BigEndian.AppendUint64(binary.AppendUvarint(encoded, h.changeCount), h.omittedChecksum)
	encoded = binary.AppendUvarint(encoded, uint64(len(h.earlierCursors)))
	for _, cursor := range h.earlierCursors {
		encoded = cursor.Append(encoded)
	}
	return append(h.names.appendTo(wire.AppendBytes(encoded, h.replacedBuckets)), h.manifest.Encode()...)
}

func decodeHeader(encoded []byte) (h header, err error) {
	reader := wire.NewReader(encoded)
	if version := reader.ReadUint8(); version == formatVersionWithParts {
		h.hasParts, h.hasAnyTableOrder = true, reader.ReadNumber(1) != 0
	} else if version != formatVersion {
		return h, fmt.Errorf("%w: it has format version %d, and this build reads up to version %d", ErrInvalidDownload, version, formatVersionWithParts)
	}
	h.base, h.previousCursor = *store.ReadScopeState(&reader), scope.ReadCursor(&reader)
	copy(h.previousDigest[:], reader.ReadFixed(len(h.previousDigest)))
	h.isWhole, h.changeCount, h.omittedChecksum = reader.ReadNumber(1) != 0, reader.ReadUvarint(), reader.ReadUint64()
	for range reader.ReadCount() {
		h.earlierCursors = append(h.earlierCursors, scope.ReadCursor(&reader))
	}
	h.replacedBuckets, h.names = reader.ReadBytes(), readNodeNames(&reader)
	if h.manifest, err = snapshot.DecodeManifest(reader.Remaining()); err != nil || reader.Err() != nil {
		return h, fmt.Errorf("%w: the header is malformed", ErrInvalidDownload)
	}
	return h, nil
}

// recordFrame is the changes of one table in a range of keys.
type recordFrame struct {
	table       commit.TableID
	evictedKeys []string // sorted
	// keptHashes identifies, in key order, the records up to the frame's last key that a whole copy omits.
	keptHashes []byte
	verdicts   map[string][]merge.Verdict
	names      nodeNames
	blocks     []snapshot.RowBlock
	// The reader sets the remaining fields. ordinal is that of the frame's part.
	ordinal           int
	firstKey, lastKey string
}

func (f *recordFrame) encode() []byte {
	encoded := binary.AppendUvarint(f.names.appendTo(kv.EncodeNumbers(uint64(f.table))), uint64(len(f.evictedKeys)))
	for _, key := range f.evictedKeys {
		encoded = wire.AppendBytes(encoded, key)
	}
	encoded = wire.AppendBytes(encoded, f.keptHashes)
	for _, key := range slices.Sorted(maps.Keys(f.verdicts)) {
		encoded = merge.AppendVerdicts(wire.AppendBytes(encoded, key), f.verdicts[key])
	}
	return append(entropy.AppendBlock(nil, encoded), (&snapshot.Frame{Blocks: f.blocks}).Encode()...)
}

func decodeRecordFrame(encoded []byte) (*recordFrame, error) {
	outer := wire.NewReader(encoded)
	reader := wire.NewReader(entropy.ReadBlock(&outer, commit.MaxBodyBytes))
	f := &recordFrame{table: commit.TableID(reader.ReadUint64()), names: readNodeNames(&reader), verdicts: map[string][]merge.Verdict{}}
	for range reader.ReadCount() {
		f.evictedKeys = append(f.evictedKeys, reader.ReadString())
	}
	for f.keptHashes = reader.ReadBytes(); len(reader.Remaining()) > 0; {
		key := reader.ReadString()
		f.verdicts[key] = merge.ReadVerdicts(&reader)
	}
	rows, err := snapshot.DecodeFrame(outer.Remaining())
	isValid := errors.Join(err, reader.Finish(), outer.Err()) == nil && slices.IsSorted(f.evictedKeys) && len(rows.Blocks)+len(f.evictedKeys) > 0
	for index, block := range rows.Blocks {
		isValid = isValid && block.Table == f.table && !block.IsHistory && (index == 0 || bytes.Compare(rows.Blocks[index-1].LastKey, block.FirstKey) < 0)
	}
	if f.blocks = rows.Blocks; !isValid {
		return nil, fmt.Errorf("%w: a frame of records is malformed", ErrInvalidDownload)
	}
	var keys []string
	if f.evictedKeys = slices.Compact(f.evictedKeys); len(f.evictedKeys) > 0 {
		keys = append(keys, f.evictedKeys[0], f.evictedKeys[len(f.evictedKeys)-1])
	}
	for _, block := range f.blocks {
		keys = append(keys, string(block.FirstKey), string(block.LastKey))
	}
	f.firstKey, f.lastKey = slices.Min(keys), slices.Max(keys)
	return f, nil
}

// measureDecodedBytes estimates the memory that the frame's changes take.
func (f *recordFrame) measureDecodedBytes() (byteCount int) {
	for index := range f.blocks {
		byteCount += f.blocks[index].GetDecodedBytes()
	}
	return byteCount + len(f.evictedKeys)*len(f.firstKey)
}
