package scopelink

import (
	"bufio"
	"cmp"
	"context"
	"crypto/sha256"
	"encoding/binary"
	"encoding/hex"
	"encoding/json"
	"errors"
	"io"
	"io/fs"
	"strings"
	"time"

	"github.com/cespare/xxhash/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"meshdb/internal/storage/disk"
	"meshdb/internal/storage/kv"
	"meshdb/internal/storage/store"
	"meshdb/internal/sync/scopesync"
	"meshdb/internal/sync/transport"
)

// Both sides of a transfer keep it in a file, so that it continues after a cut or a restart.
//
//	transfer = rows, frame(trailer as JSON), sealed copies, footer
//	footer   = length of rows, offset of the trailer, XXH64 of all that precedes (8 bytes each)
//
// The start of a cancelled trailer and copy can precede the trailer.

const (
	// transferDirectory is inside the store's directory.
	transferDirectory = "scope-transfers"
	footerBytes       = 24
	maxTrailerBytes   = 64 << 20
	// transferLifetime is how long an interrupted transfer stays on disk.
	transferLifetime = 24 * time.Hour

	// With getMemberTag, these start the names of the files.
	sentPrefix, stagedPrefix = "sent-", "staged-"
)

var errDamagedTransfer = errors.New("the transfer is incomplete or does not match its checksum")

func getMemberTag(member string) string { return hex.EncodeToString([]byte(member)) + "-" }

// transferFiles is the transferDirectory of a store.
type transferFiles struct{ store *store.Store }

func (f transferFiles) getFileSystem() vfs.FS { return f.store.GetOptions().FileSystem }

func (f transferFiles) getPath(name string) string {
	return f.getFileSystem().PathJoin(f.store.GetOptions().Directory, transferDirectory, name)
}

// openFile creates the file if it is absent.
func (f transferFiles) openFile(name string) (*transferFile, error) {
	if err := f.getFileSystem().MkdirAll(f.getPath(""), 0o700); err != nil {
		return nil, err
	}
	file, err := f.getFileSystem().OpenReadWrite(f.getPath(name), vfs.WriteCategoryUnspecified)
	if err != nil {
		return nil, disk.MarkFull(err)
	}
	info, err := file.Stat()
	if err != nil {
		return nil, errors.Join(err, file.Close())
	}
	return &transferFile{store: f.store, name: name, file: file, size: info.Size()}, nil
}

// replaceFile gives open the content of the closed file with name. After a failure, open is closed.
func (f transferFiles) replaceFile(open *transferFile, name string) error {
	open.close()
	if err := f.getFileSystem().Rename(f.getPath(name), f.getPath(open.name)); err != nil {
		return err
	}
	reopened, err := f.openFile(open.name)
	if err == nil {
		*open = *reopened
	}
	return err
}

// removeFiles ignores failures, since expiry repeats it.
func (f transferFiles) removeFiles(prefix string) {
	names, _ := f.getFileSystem().List(f.getPath(""))
	for _, name := range names {
		if strings.HasPrefix(name, prefix) {
			_ = f.getFileSystem().Remove(f.getPath(name))
		}
	}
}

// RemoveExpiredTransfers removes the files that have reached transferLifetime.
func (r *Replica) RemoveExpiredTransfers() error {
	fileSystem := r.files.getFileSystem()
	names, err := fileSystem.List(r.files.getPath(""))
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	for _, name := range names {
		if info, statErr := fileSystem.Stat(r.files.getPath(name)); statErr == nil && time.Since(info.ModTime()).Abs() > transferLifetime {
			err = errors.Join(err, fileSystem.Remove(r.files.getPath(name)))
		}
	}
	return err
}

// transferFile is an open file that grows at its end.
type transferFile struct {
	store *store.Store
	name  string
	file  vfs.File
	size  int64
}

// Write appends data, which the file system can modify.
func (f *transferFile) Write(data []byte) (int, error) {
	writer := disk.WriterCommit
	if strings.HasPrefix(f.name, sentPrefix) {
		writer = disk.WriterScopeExport
	}
	if err := f.store.GetDisk().CheckSpace(writer, len(data)); err != nil {
		return 0, err
	}
	byteCount, err := f.file.WriteAt(data, f.size)
	f.size += int64(byteCount)
	return byteCount, disk.MarkFull(err)
}

func (f *transferFile) close() {
	if f.file != nil {
		_ = f.file.Close() // a checksum covers the content
		f.file = nil
	}
}

// transferWriter writes a transfer to a file or a bundle.
type transferWriter struct {
	*bufio.Writer
	checksum                 *xxhash.Digest
	byteCount                byteCounter
	rowsBytes, trailerOffset int64
	rowsDigest               []byte
}

type byteCounter int64

func (c *byteCounter) Write(data []byte) (int, error) {
	*c += byteCounter(len(data))
	return len(data), nil
}

func newTransferWriter(output io.Writer) *transferWriter {
	w := &transferWriter{checksum: xxhash.New()}
	w.Writer = bufio.NewWriterSize(io.MultiWriter(w.checksum, &w.byteCount, output), chunkBytes)
	return w
}

func (w *transferWriter) writeRows(ctx context.Context, download *scopesync.Download) error {
	digest := sha256.New()
	err := cmp.Or(download.Write(ctx, io.MultiWriter(digest, w)), w.Flush())
	w.rowsBytes, w.rowsDigest = int64(w.byteCount), digest.Sum(nil)
	return err
}

func (w *transferWriter) writeTrailer(written *trailer) error {
	encoded, err := json.Marshal(written)
	if err != nil {
		return err
	}
	w.trailerOffset = int64(w.byteCount) + int64(w.Buffered())
	return transport.WriteFrame(w.Writer, encoded)
}

func (w *transferWriter) writeFooter() error {
	_, _ = w.Write(kv.EncodeNumbers(uint64(w.rowsBytes), uint64(w.trailerOffset))) // the last Flush returns any error
	_ = w.Flush()
	_, _ = w.Write(w.checksum.Sum(nil))
	return w.Flush()
}

// transfer is the parts of a complete file.
type transfer struct {
	trailer
	rows   *io.SectionReader
	copies *bufio.Reader
}

// readTransfer verifies the transfer that starts at offset and ends with the file.
func (f *transferFile) readTransfer(offset int64) (*transfer, error) {
	var footer [footerBytes]byte
	contentBytes, checksum := f.size-offset-footerBytes, xxhash.New()
	if contentBytes < 0 {
		return nil, errDamagedTransfer
	}
	_, footerErr := io.ReadFull(io.NewSectionReader(f.file, f.size-footerBytes, footerBytes), footer[:])
	if _, err := io.Copy(checksum, io.NewSectionReader(f.file, offset, contentBytes+footerBytes-8)); err != nil || footerErr != nil {
		return nil, errors.Join(err, footerErr)
	}
	rowsBytes, trailerOffset := int64(binary.BigEndian.Uint64(footer[:])), int64(binary.BigEndian.Uint64(footer[8:]))
	if checksum.Sum64() != binary.BigEndian.Uint64(footer[16:]) || rowsBytes < 0 || rowsBytes > trailerOffset || trailerOffset > contentBytes {
		return nil, errDamagedTransfer
	}
	read := &transfer{rows: io.NewSectionReader(f.file, offset, rowsBytes), copies: bufio.NewReader(io.NewSectionReader(f.file, offset+trailerOffset, contentBytes-trailerOffset))}
	encoded, err := transport.ReadFrame(read.copies, maxTrailerBytes, nil)
	if err != nil || json.Unmarshal(encoded, &read.trailer) != nil {
		return nil, errDamagedTransfer
	}
	return read, nil
}
