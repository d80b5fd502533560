package kv

import (
	"encoding/binary"

	"github.com/cockroachdb/pebble/v2"

	"meshdb/internal/model/commit"
	"meshdb/internal/model/schema"
)

// FormatVersion numbers the layout of keys and values. store.Open migrates an older one.
const FormatVersion = 6

// Space is a contiguous range of keys: a kind byte, an 8-byte ID, and then a suffix. Outside this file,
// "key" means the suffix.
type Space struct {
	Kind byte
	ID   uint64
}

const SpacePrefixLength = 9

// The kinds of space that have an ID.
const (
	KindArchive       = 'a' // per table: row key, part ID -> history records moved out of the row
	KindArrivalLog    = 'H' // see package arrivallog
	KindRowNote       = 'h' // per table: row key, ordinal, note -> length of the row key; see package arrivallog
	KindConflict      = 'c' // per table: kind, subject, constraint value, row key -> length of the constraint value
	KindIndex         = 'i' // per index: column components, row key -> nothing
	KindLargeValue    = 'v' // per table: row key, column, ordinal, dot -> a merge.Record of that one version
	KindLocalDeletion = 'l' // per node-local table: row key -> clock of its last deletion
	KindRow           = 'r' // per table: row key -> merge.Record
	KindScopeEntry    = 'm' // per scope: table ID, birth key -> what the scope holds of the record; under ID 0: the state of all indexes
	KindScopeChange   = 'n' // per scope: sequence, part -> the records that changed; under ID 0: name -> the state of its index
	KindScopeOwner    = 'o' // per parent table: owner, table ID, birth key -> length of the owner; see package scoping
	KindSuperseded    = 's' // per table: row key -> merge.Record of the versions whose history records are in a commitlog.Gap
)

// The spaces that exist once.
var (
	ArrivalSpace     = Space{Kind: 'A'} // age -> version vector, wall time; see retentionclock.Clock
	BodySpace        = Space{Kind: 'B'} // body ID, [ordinal] -> a part of Segment.Bodies of a large log entry
	EpochSpace       = Space{Kind: 'E'} // epoch -> causal.LocatedRecord
	PathBlockSpace   = Space{Kind: 'F'} // path, position -> the causal.EpochList that ends there
	PathSpace        = Space{Kind: 'G'} // path -> causal.Path
	LogSpace         = Space{Kind: 'L'} // position -> commitlog.Entry
	metadataSpace    = Space{Kind: 'M'} // one of the keys below
	CountSpace       = Space{Kind: 'N'} // table ID -> TableCounts
	LocalSpace       = Space{Kind: 'O'} // name -> value that does not replicate
	PrunedRowSpace   = Space{Kind: 'P'} // ordinal -> the commits that one collection pruned, and the rows that they changed
	SchemaSpace      = Space{Kind: 'S'} // dot -> clock, schema changes
	SettingSpace     = Space{Kind: 'T'} // name -> clock, dot, value
	UnconfirmedSpace = Space{Kind: 'U'} // epoch written here -> last sequence number that a peer confirmed
	ConfirmedSpace   = Space{Kind: 'V'} // epoch written here that has ended and is confirmed -> the largest number
	LogIndexSpace    = Space{Kind: 'X'} // epoch, last sequence number in a log entry -> position
	LogSummarySpace  = Space{Kind: 'Y'} // position -> commitlog.Summary of a log entry
	ConflictIDSpace  = Space{Kind: 'd'} // conflict ID, table ID, conflict key -> like KindConflict
	// redoSpace sorts last, so that its table never overlaps the others of an ingestion.
	redoSpace = Space{Kind: 'z'} // see Ingestion
)

var (
	AgeKey       = metadataSpace.GetKey([]byte("age"))
	CollectedKey = metadataSpace.GetKey([]byte("collected"))
	FormatKey    = metadataSpace.GetKey([]byte("format"))
	GapsKey      = metadataSpace.GetKey([]byte("gaps"))
	HorizonKey   = metadataSpace.GetKey([]byte("horizon"))
	SemanticsKey = metadataSpace.GetKey([]byte("semantics"))
	SummaryKey   = metadataSpace.GetKey([]byte("summary"))
	SealedKey    = metadataSpace.GetKey([]byte("sealed"))
	// LocalWriteCountKey numbers the writes to node-local tables.
	LocalWriteCountKey = metadataSpace.GetKey([]byte("localwrites"))
	// UntrimmedKey exists while the log can hold expired commits.
	UntrimmedKey = metadataSpace.GetKey([]byte("untrimmed"))
	redoKey      = redoSpace.GetKey(nil)
	redoBatchKey = redoSpace.GetKey([]byte("batch"))
)

func GetRowSpace(table commit.TableID) Space        { return Space{KindRow, uint64(table)} }
func GetArchiveSpace(table commit.TableID) Space    { return Space{KindArchive, uint64(table)} }
func GetSupersededSpace(table commit.TableID) Space { return Space{KindSuperseded, uint64(table)} }
func GetLargeValueSpace(table commit.TableID) Space { return Space{KindLargeValue, uint64(table)} }
func GetRowNoteSpace(table commit.TableID) Space    { return Space{KindRowNote, uint64(table)} }
func GetConflictSpace(table commit.TableID) Space   { return Space{KindConflict, uint64(table)} }

func GetLocalDeletionSpace(table commit.TableID) Space {
	return Space{KindLocalDeletion, uint64(table)}
}

// GetIndexSpace returns the space of an index's entries. The primary key's entries are the rows.
func GetIndexSpace(table *schema.Table, index *schema.Index) Space {
	if index == table.Primary {
		return GetRowSpace(table.ID)
	}
	return Space{KindIndex, index.StorageID}
}

func (s Space) AppendKey(buffer, suffix []byte) []byte {
	return append(binary.BigEndian.AppendUint64(append(buffer, s.Kind), s.ID), suffix...)
}

func (s Space) GetKey(suffix []byte) []byte {
	return s.AppendKey(make([]byte, 0, SpacePrefixLength+len(suffix)), suffix)
}

// GetBounds returns the Pebble keys that enclose the space. The upper bound is exclusive.
func (s Space) GetBounds() (lower, upper []byte) {
	next := Space{s.Kind, s.ID + 1}
	if next.ID == 0 {
		next.Kind++
	}
	return s.GetKey(nil), next.GetKey(nil)
}

func (s Space) DeleteAll(batch *pebble.Batch) error {
	lower, upper := s.GetBounds()
	return batch.DeleteRange(lower, upper, nil)
}

// EncodeNumbers encodes numbers so that they sort numerically.
func EncodeNumbers(numbers ...uint64) []byte {
	encoded := make([]byte, 0, 8*len(numbers))
	for _, number := range numbers {
		encoded = binary.BigEndian.AppendUint64(encoded, number)
	}
	return encoded
}
