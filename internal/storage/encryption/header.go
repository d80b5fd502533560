package encryption

import (
	"crypto/cipher"
	"crypto/hmac"
	"crypto/rand"
	"errors"
	"io"

	"meshdb/internal/base/oserror"
)

// A file that is not empty starts with two copies of its header, in different 4 KiB sectors:
//
//	header = Magic, layout (1 byte), salt (32 bytes), HMAC of all that precedes (32 bytes)
const (
	// Magic starts each encrypted file.
	Magic = "meshdb-encrypted"

	layoutOffset     = len(Magic)
	saltOffset       = layoutOffset + 1
	tagOffset        = saltOffset + 32
	headerBytes      = tagOffset + 32
	headerCopyOffset = 4096
	sectorBytes      = 512
	contentOffset    = headerCopyOffset + sectorBytes
)

// The layouts of a file's content.
const (
	streamLayout byte = 1 + iota
	rewritableLayout
)

type header [headerBytes]byte

func (k Key) generateHeader(layout byte) *header {
	generated := &header{layoutOffset: layout}
	copy(generated[:], Magic)
	rand.Read(generated[saltOffset:tagOffset])
	copy(generated[tagOffset:], k.deriveSecret("header", generated[:tagOffset]))
	return generated
}

// readHeader returns nil if file has no intact header of this key.
func (k Key) readHeader(file io.ReaderAt) (*header, error) {
	stored := new(header)
	for _, offset := range [...]int64{0, headerCopyOffset} {
		count, err := file.ReadAt(stored[:], offset)
		if count == headerBytes && hmac.Equal(stored[tagOffset:], k.deriveSecret("header", stored[:tagOffset])) {
			return stored, nil
		} else if err != nil && !errors.Is(err, io.EOF) && !oserror.IsMediaError(err) {
			return nil, err
		}
	}
	return nil, nil
}

func (h *header) writeCopies(file io.WriterAt) error {
	copies := make([]byte, contentOffset)
	copy(copies, h[:])
	copy(copies[headerCopyOffset:], h[:])
	_, err := file.WriteAt(copies, 0)
	return err
}

func (h *header) deriveCipher(key Key) cipher.Block {
	return key.deriveCipher("content", h[:tagOffset])
}

// isRewritable is false for a nil header.
func (h *header) isRewritable() bool { return h != nil && h[layoutOffset] == rewritableLayout }

// getContentSize returns the size of the content of a file that takes storedSize bytes. h can be nil.
func (h *header) getContentSize(storedSize int64) int64 {
	size := max(0, storedSize-contentOffset)
	if h.isRewritable() {
		return size/sectorBytes*SectorContentBytes + max(0, size%sectorBytes-nonceBytes)
	}
	return size
}
