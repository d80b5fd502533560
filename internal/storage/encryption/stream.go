package encryption

import (
	"bytes"
	"crypto/aes"
	"crypto/cipher"
	"encoding/binary"
	"errors"
	"io"
	"slices"
	"sync"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// maxWriteBytes is the size of the parts in which a write is encrypted.
const maxWriteBytes = 256 << 10

var writeBuffers = sync.Pool{New: func() any { return new([maxWriteBytes]byte) }}

// ErrOverwrite reports a write that would encrypt other bytes with a used part of a keystream.
var ErrOverwrite = errors.New("an encrypted file can be overwritten only if it is rewritable")

// streamContent has one keystream, whose counter is the offset in AES blocks. It preserves lengths and sector boundaries.
type streamContent struct {
	stored   vfs.File
	block    cipher.Block
	category vfs.DiskWriteCategory

	writeMutex      sync.Mutex
	unwrittenHeader *header
	// usedBytes is the end of the keystream that this handle has used, also in a write that failed.
	usedBytes int64
}

func (s *streamContent) applyKeystream(output, input []byte, offset int64) {
	var counter [aes.BlockSize]byte
	binary.BigEndian.PutUint64(counter[8:], uint64(offset/aes.BlockSize))
	keystream := cipher.NewCTR(s.block, counter[:])
	skipped := counter[:offset%aes.BlockSize]
	keystream.XORKeyStream(skipped, skipped)
	keystream.XORKeyStream(output, input)
}

// ReadAt implements content.
func (s *streamContent) ReadAt(buffer []byte, offset int64) (int, error) {
	count, err := s.stored.ReadAt(buffer, contentOffset+offset)
	s.applyKeystream(buffer[:count], buffer[:count], offset)
	return count, err
}

// WriteAt implements content.
func (s *streamContent) WriteAt(data []byte, offset int64) (writtenCount int, _ error) {
	s.writeMutex.Lock()
	defer s.writeMutex.Unlock()
	if s.unwrittenHeader != nil {
		if err := s.unwrittenHeader.writeCopies(s.stored); err != nil {
			return 0, err
		}
		s.unwrittenHeader = nil
	}
	buffer := writeBuffers.Get().(*[maxWriteBytes]byte)
	defer writeBuffers.Put(buffer)
	for part := range slices.Chunk(data, maxWriteBytes) {
		encrypted, partOffset := buffer[:len(part)], offset+int64(writtenCount)
		s.applyKeystream(encrypted, part, partOffset)
		if err := s.checkRepetition(encrypted, partOffset); err != nil {
			return writtenCount, err
		}
		s.usedBytes = max(s.usedBytes, partOffset+int64(len(part)))
		count, err := s.stored.WriteAt(encrypted, contentOffset+partOffset)
		if writtenCount += count; err != nil {
			return writtenCount, err
		}
	}
	return writtenCount, nil
}

// checkRepetition fails if encrypted would replace other ciphertext. A write may be repeated after it or its fsync has failed.
// The stored bytes of a damaged file and of a recycled log are no evidence, so their writers are trusted.
func (s *streamContent) checkRepetition(encrypted []byte, offset int64) error {
	if offset >= s.usedBytes || s.category == RestoringCategory || s.category == logCategory {
		return nil
	}
	previous := make([]byte, len(encrypted))
	if _, err := s.stored.ReadAt(previous, contentOffset+offset); err != nil && !errors.Is(err, io.EOF) {
		return err
	}
	for index, stored := range previous {
		if stored != 0 && stored != encrypted[index] {
			return ErrOverwrite
		}
	}
	return nil
}

// logFile is a file of the write-ahead log.
type logFile struct{ *file }

// WriteAt implements vfs.File. Zeros after the last Write are padding, which later records overwrite. Encrypted, they would
// be the keystream of those records, so they are stored as they are.
func (f logFile) WriteAt(data []byte, offset int64) (int, error) {
	if offset >= f.position && bytes.Count(data, []byte{0}) == len(data) {
		return f.File.WriteAt(data, contentOffset+offset)
	}
	return f.file.WriteAt(data, offset)
}
