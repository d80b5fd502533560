package store

import (
	"encoding/binary"

	"github.com/cockroachdb/pebble/v2"

	"meshdb/internal/commit"
	"meshdb/internal/schema"
)

// formatVersion numbers the layout of keys and values. Open refuses any other version.
const formatVersion = 1

// space is a contiguous range of keys: a kind byte, an 8-byte ID, and then a suffix. Outside this file,
// "key" means the suffix.
type space struct {
	kind byte
	id   uint64
}

const spacePrefixLength = 9

// The kinds of space that have an ID.
const (
	kindArchive  = 'a' // per table: row key, content hash -> history records moved out of the row
	kindConflict = 'c' // per table: kind, subject, constraint value, row key -> length of the constraint value
	kindIndex    = 'i' // per index: column components, row key -> nothing
	kindRow      = 'r' // per table: row key -> merge.Row
)

// The spaces that exist once.
var (
	arrivalSpace     = space{kind: 'A'} // age -> version vector; see ageClock
	bodySpace        = space{kind: 'B'} // blob ID -> Segment.Bodies of a large log entry
	epochSpace       = space{kind: 'E'} // epoch -> causal.EpochRecord
	logSpace         = space{kind: 'L'} // position -> logEntry
	metadataSpace    = space{kind: 'M'} // one of the keys below
	countSpace       = space{kind: 'N'} // table ID -> TableCounts
	localSpace       = space{kind: 'O'} // name -> value that does not replicate
	schemaSpace      = space{kind: 'S'} // dot -> clock, schema changes
	settingSpace     = space{kind: 'T'} // name -> clock, dot, value
	unconfirmedSpace = space{kind: 'U'} // epoch written here -> last sequence number that a peer confirmed
	logIndexSpace    = space{kind: 'X'} // epoch, last sequence number in a log entry -> position
	logSummarySpace  = space{kind: 'Y'} // position -> LogSummary of a log entry
	conflictIDSpace  = space{kind: 'd'} // conflict ID, table ID, conflict key -> like kindConflict
	// redoSpace sorts last, so that its table never overlaps the others of an ingestion.
	redoSpace = space{kind: 'z'} // empty key -> the batch that completes an ingestion
)

var (
	ageKey     = metadataSpace.getKey([]byte("age"))
	formatKey  = metadataSpace.getKey([]byte("format"))
	summaryKey = metadataSpace.getKey([]byte("summary"))
	sealedKey  = metadataSpace.getKey([]byte("sealed"))
	redoKey    = redoSpace.getKey(nil)
)

func getRowSpace(table commit.TableID) space      { return space{kindRow, uint64(table)} }
func getArchiveSpace(table commit.TableID) space  { return space{kindArchive, uint64(table)} }
func getConflictSpace(table commit.TableID) space { return space{kindConflict, uint64(table)} }

// getIndexSpace returns the space of an index's entries. The primary key's entries are the rows.
func getIndexSpace(table *schema.Table, index *schema.Index) space {
	if index == table.Primary {
		return getRowSpace(table.ID)
	}
	return space{kindIndex, index.StorageID}
}

func (s space) appendKey(buffer, suffix []byte) []byte {
	return append(binary.BigEndian.AppendUint64(append(buffer, s.kind), s.id), suffix...)
}

func (s space) getKey(suffix []byte) []byte {
	return s.appendKey(make([]byte, 0, spacePrefixLength+len(suffix)), suffix)
}

// getBounds returns the Pebble keys that enclose the space. The upper bound is exclusive.
func (s space) getBounds() (lower, upper []byte) {
	next := space{s.kind, s.id + 1}
	if next.id == 0 {
		next.kind++
	}
	return s.getKey(nil), next.getKey(nil)
}

func (s space) deleteAll(batch *pebble.Batch) error {
	lower, upper := s.getBounds()
	return batch.DeleteRange(lower, upper, nil)
}

// encodeNumbers encodes numbers so that they sort numerically.
func encodeNumbers(numbers ...uint64) []byte {
	encoded := make([]byte, 0, 8*len(numbers))
	for _, number := range numbers {
		encoded = binary.BigEndian.AppendUint64(encoded, number)
	}
	return encoded
}
