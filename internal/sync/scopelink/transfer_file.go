package scopelink

import (
	"bufio"
	"cmp"
	"encoding/binary"
	"encoding/hex"
	"encoding/json"
	"errors"
	"io"
	"time"

	"github.com/cespare/xxhash/v2"

	"meshdb/internal/storage/kv"
	"meshdb/internal/sync/transferfile"
	"meshdb/internal/sync/transport"
)

// Both sides of a transfer keep it in a file, so that it continues after a cut or a restart.
//
//	transfer = rows, frame(trailer as JSON), sealed copies, footer
//	footer   = length of rows, offset of the trailer, XXH64 of all that precedes (8 bytes each)
//
// The start of a cancelled trailer and copy can precede the trailer.

const (
	footerBytes     = 24
	maxTrailerBytes = 64 << 20
	// transferLifetime is how long an interrupted transfer stays on disk.
	transferLifetime = 24 * time.Hour
)

var errDamagedTransfer = errors.New("the transfer is incomplete or does not match its checksum")

func getMemberTag(member string) string { return hex.EncodeToString([]byte(member)) + "-" }

// transferWriter writes a transfer to a file or a bundle.
type transferWriter struct {
	*bufio.Writer
	checksum                 *xxhash.Digest
	byteCount                byteCounter
	rowsBytes, trailerOffset int64
	trailer                  trailer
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

func (w *transferWriter) writeRows(write func(*transferWriter) error) error {
	err := cmp.Or(write(w), w.Flush())
	w.rowsBytes = int64(w.byteCount)
	return err
}

func (w *transferWriter) writeTrailer(written *trailer) error {
	encoded, err := json.Marshal(written)
	if err != nil {
		return err
	}
	w.trailer, w.trailerOffset = *written, int64(w.byteCount)+int64(w.Buffered())
	return transport.WriteFrame(w.Writer, encoded)
}

func (w *transferWriter) writeFooter() error {
	_, _ = w.Write(kv.EncodeNumbers(uint64(w.rowsBytes), uint64(w.trailerOffset))) // the last Flush returns any error
	_ = w.Flush()
	_, _ = w.Write(w.checksum.Sum(nil))
	return w.Flush()
}

// finishFile writes the footer to file, which is the writer's output.
func (w *transferWriter) finishFile(file *transferfile.File) (*transfer, error) {
	if err := w.writeFooter(); err != nil {
		return nil, err
	}
	return w.describeFile(file), nil
}

// describeFile returns the transfer that the writer has written to file, without its copies.
func (w *transferWriter) describeFile(file *transferfile.File) *transfer {
	return &transfer{trailer: w.trailer, file: file, trailerOffset: w.trailerOffset, rows: io.NewSectionReader(file, 0, w.rowsBytes)}
}

// transfer is the sections of a complete file.
type transfer struct {
	trailer
	file          *transferfile.File
	trailerOffset int64
	rows          *io.SectionReader
	copies        *bufio.Reader
}

// readTransfer verifies the transfer that starts at offset and ends with file.
func readTransfer(file *transferfile.File, offset int64) (*transfer, error) {
	var footer [footerBytes]byte
	contentBytes, checksum := file.GetSize()-offset-footerBytes, xxhash.New()
	if contentBytes < 0 {
		return nil, errDamagedTransfer
	}
	_, footerErr := io.ReadFull(io.NewSectionReader(file, file.GetSize()-footerBytes, footerBytes), footer[:])
	if _, err := io.Copy(checksum, io.NewSectionReader(file, offset, contentBytes+footerBytes-8)); err != nil || footerErr != nil {
		return nil, errors.Join(err, footerErr)
	}
	rowsBytes, trailerOffset := int64(binary.BigEndian.Uint64(footer[:])), int64(binary.BigEndian.Uint64(footer[8:]))
	if checksum.Sum64() != binary.BigEndian.Uint64(footer[16:]) || rowsBytes < 0 || rowsBytes > trailerOffset || trailerOffset > contentBytes {
		return nil, errDamagedTransfer
	}
	read := &transfer{
		file: file, trailerOffset: trailerOffset, rows: io.NewSectionReader(file, offset, rowsBytes),
		copies: bufio.NewReader(io.NewSectionReader(file, offset+trailerOffset, contentBytes-trailerOffset)),
	}
	encoded, err := transport.ReadFrame(read.copies, maxTrailerBytes, nil)
	if err != nil || json.Unmarshal(encoded, &read.trailer) != nil {
		return nil, errDamagedTransfer
	}
	return read, nil
}
