package scopelink

import (
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"io"

	"github.com/cespare/xxhash/v2"

	"meshdb/internal/storage/disk"
	"meshdb/internal/storage/kv"
	"meshdb/internal/storage/store"
	"meshdb/internal/sync/scopesync"
	"meshdb/internal/sync/transferfile"
)

// chunkBytes is the payload of a chunk:
//
//	chunk = transfer ID (8 bytes), offset, 1 for the last chunk or else 0, payload
const chunkBytes, minChunkBytes = 64 << 10, 512

// transferReader yields the chunks of an outgoing transfer: the rows from their parts, the suffix from the sent file, and a footer for both.
type transferReader struct {
	id         uint64
	chunkBytes int64
	// content is nil in a transfer without rows. rows is nil once it has ended.
	content *scopesync.Content
	rows    *scopesync.ContentReader
	// sent is nil until the sent file is complete.
	sent *transfer

	// offset counts the read bytes, and checksum has those before the footer. unread is the rest of the present frame, or of the footer.
	offset    int64
	checksum  *xxhash.Digest
	unread    []byte
	hasFooter bool
}

// newTransferReader returns a reader whose chunks are smaller if the steps of source are.
func newTransferReader(source *store.Store) transferReader {
	return transferReader{chunkBytes: int64(min(max(source.GetOptions().StepBytes/512, minChunkBytes), chunkBytes)), checksum: xxhash.New()}
}

func (r *transferReader) setContent(content *scopesync.Content) {
	r.content, r.rows = content, content.NewReader()
}

// measureRows is an estimate while IsEncoding is true.
func (r *transferReader) measureRows() (byteCount int64) {
	if r.content != nil {
		byteCount, _ = r.content.Measure()
	}
	return byteCount
}

// IsEncoding implements replication.ScopeExport.
func (r *transferReader) IsEncoding() bool {
	if r.content == nil {
		return false
	}
	_, isFinal := r.content.Measure()
	return !isFinal
}

// CountUnreadBytes implements replication.ScopeExport.
func (r *transferReader) CountUnreadBytes() int64 {
	if r.sent == nil {
		return max(0, r.measureRows()-r.offset)
	}
	return r.measureRows() + r.sent.file.GetSize() - r.sent.rows.Size() - r.offset
}

// getFileOffset returns the position in the sent file, once the rows are read.
func (r *transferReader) getFileOffset() int64 {
	return r.offset - r.measureRows() + r.sent.rows.Size()
}

// read fills buffer, unless the transfer ends or needs its sent file.
func (r *transferReader) read(ctx context.Context, buffer []byte) (readCount int, err error) {
	for readCount < len(buffer) && err == nil {
		rest, count := buffer[readCount:], 0
		switch {
		case len(r.unread) > 0:
			count = copy(rest, r.unread)
			r.unread = r.unread[count:]
		case r.rows != nil:
			if r.unread, err = r.rows.ReadFrame(ctx); errors.Is(err, io.EOF) {
				r.rows, err = nil, nil
			}
		case r.sent == nil || r.hasFooter:
			return readCount, nil
		case r.CountUnreadBytes() > footerBytes:
			length := min(int64(len(rest)), r.CountUnreadBytes()-footerBytes)
			count, err = io.ReadFull(io.NewSectionReader(r.sent.file, r.getFileOffset(), length), rest[:length])
		default:
			offsets := kv.EncodeNumbers(uint64(r.measureRows()), uint64(r.measureRows()+r.sent.trailerOffset-r.sent.rows.Size()))
			_, _ = r.checksum.Write(offsets) // cannot fail
			r.unread, r.hasFooter = r.checksum.Sum(offsets), true
		}
		if readCount, r.offset = readCount+count, r.offset+int64(count); !r.hasFooter {
			_, _ = r.checksum.Write(rest[:count])
		}
	}
	return readCount, err
}

// skipBytes reads the start of a complete transfer.
func (r *transferReader) skipBytes(ctx context.Context, byteCount int64) (err error) {
	for buffer := make([]byte, chunkBytes); r.offset < byteCount && err == nil; {
		_, err = r.read(ctx, buffer[:min(chunkBytes, byteCount-r.offset)])
	}
	return err
}

func (r *transferReader) readChunk(ctx context.Context) (chunk []byte, isLast bool, _ error) {
	length := r.chunkBytes
	if !r.IsEncoding() {
		length = min(length, r.CountUnreadBytes())
	}
	chunk = append(binary.AppendUvarint(binary.BigEndian.AppendUint64(make([]byte, 0, length+32), r.id), uint64(r.offset)), 0)
	readCount, err := r.read(ctx, chunk[len(chunk):len(chunk)+int(length)])
	if isLast = r.sent != nil && r.CountUnreadBytes() == 0; isLast {
		chunk[len(chunk)-1] = 1
	}
	return chunk[:len(chunk)+readCount], isLast, err
}

// replaceUnreadSuffix ends the sent file with written, after what has been read of it.
func (r *transferReader) replaceUnreadSuffix(files transferfile.Directory, written *trailer) error {
	name, nextName := r.sent.file.Name, r.sent.file.Name+"-next"
	files.RemoveFile(nextName)
	shortened, err := files.OpenFile(nextName, disk.WriterScopeExport)
	if err != nil {
		return err
	}
	output := newTransferWriter(shortened)
	_, err = io.Copy(output, io.NewSectionReader(r.sent.file, 0, r.getFileOffset()))
	output.rowsBytes = r.sent.rows.Size()
	err = cmp.Or(err, output.writeTrailer(written), output.writeFooter())
	if shortened.Close(); err != nil {
		return err
	}
	r.sent.file.Close()
	if r.sent, err = nil, files.RenameFile(nextName, name); err == nil {
		shortened, err = files.OpenFile(name, disk.WriterScopeExport)
	}
	if err == nil {
		r.sent = output.describeFile(shortened)
	}
	return err
}

func (r *transferReader) close() {
	if r.content != nil {
		r.content.Close()
	}
	if r.sent != nil {
		r.sent.file.Close()
	}
}
