package snapshot

import (
	"fmt"

	"meshdb/internal/model/commit"
	"meshdb/internal/model/commit/entropy"

	"github.com/cespare/xxhash/v2"
)

// A block omits the key of a row that the receiver has, and counts the sender's rows since the previous one instead. A
// checksum of the omitted keys shows whether the receiver has counted the same rows.

const (
	// FullKey is the skip count of a row whose key is sent.
	FullKey = -1
	// MaxSkipCount bounds the rows that a receiver reads to save the bytes of one key.
	MaxSkipCount = 16
)

// ErrKeyMismatch reports a receiver that cannot supply the keys that a snapshot omits. It needs one with full keys.
var ErrKeyMismatch = fmt.Errorf("%w: the omitted keys do not match this node's rows", ErrInvalid)

// omittedKey replaces an omitted key in the block's operations.
var omittedKey = []byte{0}

// KeyFinder returns the key that follows previous and skipCount others among those that the sender has, or nil. The result
// must stay valid.
type KeyFinder func(previous []byte, skipCount int) []byte

func (e *RowEncoder) writeSkipCounts(writer *entropy.Writer, model *metadataModel) {
	for _, row := range e.rows {
		writer.WriteCount(&model.skipCodes, row.skipCount+1)
	}
	writer.WriteInteger(&model.keyChecksums, int64(e.keyChecksum))
}

// findOmittedKeys sets the element of keys for each omitted key, and reports whether they match the checksum.
func (d *rowDecoder) findOmittedKeys(keys [][]byte, findKey KeyFinder) bool {
	var previous []byte
	var checksum uint64
	operations := d.operations
	for index := range keys {
		_, key, _ := commit.ReadEnvelope(&operations)
		if skipCount := d.metadata.ReadCount(&d.model.skipCodes, MaxSkipCount+1) - 1; skipCount != FullKey {
			if key = findKey(previous, skipCount); key == nil {
				return false
			}
			keys[index], checksum = key, checksum+xxhash.Sum64(key)
		}
		previous = key
	}
	return uint64(d.metadata.ReadInteger(&d.model.keyChecksums)) == checksum
}
