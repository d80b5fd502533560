package encryption

import (
	"crypto/aes"
	"crypto/cipher"
	"crypto/rand"
	"encoding/binary"
	"errors"
	"io"
	"slices"
	"sync"

	"github.com/cockroachdb/pebble/v2/vfs"
)

const (
	nonceBytes = aes.BlockSize
	// SectorContentBytes is the part of a rewritable file's content that one sector holds, and that a device writes atomically.
	SectorContentBytes = sectorBytes - nonceBytes
	// maxPartBytes is the content that fits a write buffer, wherever in a sector it starts.
	maxPartBytes = (maxWriteBytes/sectorBytes - 1) * SectorContentBytes
)

// nonce is the first counter block of a sector.
type nonce [nonceBytes]byte

func generateNonce() (generated nonce) {
	rand.Read(generated[:])
	generated[8] &= 0x7f // getNext never carries into the first half
	return generated
}

// getNext returns the nonce of the next sector of the same write, which continues the keystream.
func (n nonce) getNext() nonce {
	binary.BigEndian.PutUint64(n[8:], binary.BigEndian.Uint64(n[8:])+SectorContentBytes/aes.BlockSize)
	return n
}

// rewritableContent is a series of sectors, each a nonce and ciphertext. The last one can be short.
type rewritableContent struct {
	stored vfs.File
	block  cipher.Block
	// mutex keeps a reader from seeing half of a sector that an append encrypts again.
	mutex *sync.RWMutex
}

// locateSectors returns the stored offset and size of the sectors that hold a range of content.
func locateSectors(offset int64, byteCount int) (storedOffset int64, storedBytes int) {
	first, last := offset/SectorContentBytes, (offset+int64(byteCount)-1)/SectorContentBytes
	return contentOffset + first*sectorBytes, int(last-first+1) * sectorBytes
}

// readSectors fills sectors, as far as the file reaches, and decrypts their content in place.
func (r rewritableContent) readSectors(sectors []byte, storedOffset int64) (storedBytes int, _ error) {
	storedBytes, err := r.stored.ReadAt(sectors, storedOffset)
	if err != nil && !errors.Is(err, io.EOF) {
		return 0, err
	}
	var keystream cipher.Stream
	var expected nonce
	for sector := range slices.Chunk(sectors[:storedBytes], sectorBytes) {
		if len(sector) <= nonceBytes {
			break
		}
		if keystream == nil || nonce(sector) != expected {
			keystream, expected = cipher.NewCTR(r.block, sector[:nonceBytes]), nonce(sector)
		}
		keystream.XORKeyStream(sector[nonceBytes:], sector[nonceBytes:])
		expected = expected.getNext()
	}
	return storedBytes, nil
}

// ReadAt implements content.
func (r rewritableContent) ReadAt(output []byte, offset int64) (readCount int, _ error) {
	r.mutex.RLock()
	defer r.mutex.RUnlock()
	buffer := writeBuffers.Get().(*[maxWriteBytes]byte)
	defer writeBuffers.Put(buffer)
	for part := range slices.Chunk(output, maxPartBytes) {
		partOffset := offset + int64(readCount)
		storedOffset, storedBytes := locateSectors(partOffset, len(part))
		storedBytes, err := r.readSectors(buffer[:storedBytes], storedOffset)
		if err != nil {
			return readCount, err
		}
		start := nonceBytes + int(partOffset%SectorContentBytes)
		for sector := range slices.Chunk(buffer[:storedBytes], sectorBytes) {
			count := copy(part, sector[min(start, len(sector)):])
			part, readCount, start = part[count:], readCount+count, nonceBytes
		}
		if len(part) > 0 {
			return readCount, io.EOF
		}
	}
	return readCount, nil
}

// WriteAt implements content.
func (r rewritableContent) WriteAt(data []byte, offset int64) (writtenCount int, _ error) {
	buffer := writeBuffers.Get().(*[maxWriteBytes]byte)
	defer writeBuffers.Put(buffer)
	for part := range slices.Chunk(data, maxPartBytes) {
		if err := r.writePart(buffer[:], part, offset+int64(writtenCount)); err != nil {
			return writtenCount, err
		}
		writtenCount += len(part)
	}
	return writtenCount, nil
}

// writePart encrypts each sector that data touches under a new nonce, with the rest of that sector's content.
func (r rewritableContent) writePart(buffer, data []byte, offset int64) error {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	storedOffset, storedBytes := locateSectors(offset, len(data))
	end, err := r.readSectors(buffer[:storedBytes], storedOffset)
	if err != nil {
		return err
	}
	clear(buffer[end:storedBytes])
	next := generateNonce()
	keystream, start := cipher.NewCTR(r.block, next[:]), nonceBytes+int(offset%SectorContentBytes)
	for sectorOffset := 0; sectorOffset < storedBytes; sectorOffset += sectorBytes {
		sector := buffer[sectorOffset : sectorOffset+sectorBytes]
		count := copy(sector[start:], data)
		copy(sector, next[:])
		keystream.XORKeyStream(sector[nonceBytes:], sector[nonceBytes:])
		data, end, start, next = data[count:], max(end, sectorOffset+start+count), nonceBytes, next.getNext()
	}
	_, err = r.stored.WriteAt(buffer[:end], storedOffset)
	return err
}
