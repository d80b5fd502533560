package merge

import (
	"encoding/binary"
	"math"
	"slices"

	"meshdb/internal/base/wire"
	"meshdb/internal/model/causal"
	"meshdb/internal/model/commit"
	"meshdb/internal/model/value"
)

// An encoded row is:
//
//	row     = flags (1 byte), version count, version..., history record...
//	version = column, attributes (1 byte), [stamp], [ordinal], [annotation], [value], [run]
//	run     = count (1 byte), value...
//	stamp   = epoch (8 bytes), sequence<<3 | commit kind, clock
//	record  = stamp, version count, version...
//
// Numbers are varints. The first distinct stamps of a list are written once and then named by index, so
// a row written by one commit pays for one stamp. A run holds the versions of the next columns, if they differ
// only in their values.
const (
	flagShown      = 1 << 0
	flagTombstone  = 1 << 1
	flagHasArchive = 1 << 2
	flagHasHistory = 1 << 3 // inline
	flagSuppressed = 1 << 5
	flagHasMarks   = 1 << 7 // in the presence; see ReferenceMarks

	attributePriorityMask = 1<<2 - 1
	attributeHasOrdinal   = 1 << 2
	attributeHasNoValue   = 1 << 3
	attributeStampShift   = 4
	inlineStampIndex      = 7
	attributeHasRun       = 1 << 7

	kindBits = 3
)

// ShownEncoding replaces a shown row for a reader that calls only IsShownEncoding. It must not be modified.
var ShownEncoding = []byte{flagShown}

// IsShownEncoding reports whether the key of an encoded record, which can be empty, shows a row.
func IsShownEncoding(encoded []byte) bool { return len(encoded) > 0 && encoded[0]&flagShown != 0 }

// IsTombstoneEncoding reports whether an encoded row, which can be empty, is deleted and still holds
// its last values.
func IsTombstoneEncoding(encoded []byte) bool {
	return len(encoded) > 0 && encoded[0]&flagTombstone != 0
}

// HasArchiveEncoding is Row.History.HasArchive for an encoded row, which can be empty.
func HasArchiveEncoding(encoded []byte) bool {
	return len(encoded) > 0 && encoded[0]&flagHasArchive != 0
}

// HasHistoryEncoding reports whether an encoded row, which can be empty, has superseded versions.
func HasHistoryEncoding(encoded []byte) bool {
	return len(encoded) > 0 && encoded[0]&(flagHasHistory|flagHasArchive) != 0
}

// Append appends the row's encoding.
func (r *Record) Append(buffer []byte) []byte {
	flags := r.getRowFlags()
	if r.History.GetSize() > 0 {
		flags |= flagHasHistory
	}
	if r.History.HasArchive {
		flags |= flagHasArchive
	}
	buffer = binary.AppendUvarint(r.appendSuppressed(append(buffer, flags)), uint64(len(r.Versions)))
	var stamps stampDictionary
	for versions := r.Versions; len(versions) > 0; {
		runLength := measureRun(versions)
		if buffer = stamps.appendVersion(buffer, &versions[0], runLength > 0); runLength > 0 {
			buffer = append(buffer, byte(runLength))
		}
		for index := 1; index <= runLength; index++ {
			buffer = append(buffer, versions[index].Value...)
		}
		versions = versions[1+runLength:]
	}
	return r.History.Append(buffer)
}

// getRowFlags returns the flags that describe the record's rows.
func (r *Record) getRowFlags() (flags byte) {
	if r.IsPlain() {
		return flagShown
	}
	if r.SelectResidentRow() != nil {
		flags |= flagShown
	} else if r.History.GetSize() > 0 && len(r.GetPresence()) > 0 && !r.SelectLastRow().IsShown() {
		flags |= flagTombstone
	}
	if r.IsSuppressed || len(r.earlierSuppressed) > 0 {
		flags |= flagSuppressed
	}
	if r.Verdicts != nil {
		flags |= flagSuppressed | flagHasMarks
	}
	if r.asRow().hasKeyMarks() || r.asRow().MayHaveUncertainChildren() || r.hasMovedDeletion() {
		flags |= flagHasMarks
	}
	return flags
}

// measureRun returns how many versions can be encoded as the run of the first.
func measureRun(versions []Version) (length int) {
	for first := &versions[0]; length < min(len(versions)-1, math.MaxUint8); length++ {
		next := &versions[length+1]
		if next.Column != versions[length].Column+1 || next.Stamp != first.Stamp || next.Priority != first.Priority ||
			next.Ordinal != first.Ordinal || next.Annotation != first.Annotation {
			break
		}
	}
	return length
}

// Decode replaces the row with an encoded one, which it aliases. Empty input is the unwritten row.
func (r *Record) Decode(encoded []byte) error {
	r.Reset()
	if r.Forwarding, encoded = SplitForwarding(encoded); len(encoded) == 0 {
		return nil
	}
	reader := wire.NewReader(encoded)
	if HasLargeValuesEncoding(encoded) {
		reader.Fail() // see DecodeSeparated
	}
	flags := reader.ReadUint8()
	r.History.HasArchive, r.IsSuppressed = flags&flagHasArchive != 0, flags&flagSuppressed != 0
	r.Verdicts = readStoredVerdicts(&reader, flags)
	suppressed := readSuppressed(&reader, flags)
	if r.Verdicts != nil {
		r.IsSuppressed, suppressed = false, r.ListVerdictGenerations(VerdictSuppressed)
	}
	if r.Versions = readVersions(&reader, r.Versions, false); suppressed != nil && reader.Err() == nil {
		r.SetSuppressed(suppressed)
	}
	r.History.stored = reader.Remaining()
	return reader.Err()
}

type stampDictionary struct {
	stamps [inlineStampIndex]Stamp
	count  int
}

func (d *stampDictionary) add(stamp Stamp) {
	if d.count < len(d.stamps) {
		d.stamps[d.count] = stamp
		d.count++
	}
}

func (d *stampDictionary) appendVersion(buffer []byte, version *Version, hasRun bool) []byte {
	stampIndex := inlineStampIndex
	for index := range d.count {
		if d.stamps[index] == version.Stamp {
			stampIndex = index
			break
		}
	}
	attributes := byte(stampIndex)<<attributeStampShift | byte(version.Priority)
	isAnnotated := version.IsAnnotated()
	if isAnnotated {
		attributes |= commit.PriorityEscape
	}
	if version.Ordinal != 0 {
		attributes |= attributeHasOrdinal
	}
	if hasRun {
		attributes |= attributeHasRun
	}
	if version.Value == nil {
		attributes |= attributeHasNoValue
	}
	buffer = append(binary.AppendUvarint(buffer, uint64(version.Column)), attributes)
	if stampIndex == inlineStampIndex {
		buffer = appendStamp(buffer, version.Stamp)
		d.add(version.Stamp)
	}
	if version.Ordinal != 0 {
		buffer = binary.AppendUvarint(buffer, uint64(version.Ordinal))
	}
	if isAnnotated {
		buffer = commit.AppendAnnotation(buffer, version.Priority, &version.Annotation)
	}
	return append(buffer, version.Value...)
}

func readVersions(reader *wire.Reader, versions []Version, allowsNoValue bool) []Version {
	var stamps stampDictionary
	count := reader.ReadCount()
	for versions = slices.Grow(versions, count); count > 0 && reader.Err() == nil; count-- {
		versions = append(versions, Version{})
		version := &versions[len(versions)-1]
		version.Column = commit.ColumnID(reader.ReadUvarint())
		attributes := reader.ReadUint8()
		version.Priority = commit.Priority(attributes & attributePriorityMask)
		switch stampIndex := getStampIndex(attributes); {
		case stampIndex < stamps.count:
			version.Stamp = stamps.stamps[stampIndex]
		case stampIndex == inlineStampIndex:
			version.Stamp = readStamp(reader)
			stamps.add(version.Stamp)
		default:
			reader.Fail()
		}
		if attributes&attributeHasOrdinal != 0 {
			version.Ordinal = uint32(reader.ReadUvarint())
		}
		if version.Priority == commit.PriorityEscape {
			version.Priority, version.Annotation = commit.ReadAnnotation(reader)
		}
		if attributes&attributeHasNoValue == 0 || !allowsNoValue {
			version.Value = value.Read(reader)
		}
		if attributes&attributeHasRun != 0 {
			runLength := int(reader.ReadUint8())
			if count -= runLength; count < 1 {
				reader.Fail()
			}
			versions = extendVersions(versions, runLength)
			run := versions[len(versions)-runLength-1:]
			for index := 1; index < len(run); index++ {
				stored := value.Read(reader)
				run[index] = run[0]
				run[index].Column, run[index].Value = run[0].Column+commit.ColumnID(index), stored
			}
		}
	}
	return versions
}

func getStampIndex(attributes byte) int {
	return int(attributes >> attributeStampShift & inlineStampIndex)
}

func appendStamp(buffer []byte, stamp Stamp) []byte {
	buffer = binary.BigEndian.AppendUint64(buffer, uint64(stamp.Dot.Epoch))
	buffer = binary.AppendUvarint(buffer, stamp.Dot.Sequence<<kindBits|uint64(stamp.Kind))
	return binary.AppendUvarint(buffer, uint64(stamp.Clock))
}

func readStamp(reader *wire.Reader) Stamp {
	epoch, word := causal.Epoch(reader.ReadUint64()), reader.ReadUvarint()
	kind := commit.Kind(word & (1<<kindBits - 1))
	if kind >= commit.KindCount {
		reader.Fail()
	}
	return Stamp{causal.Dot{Epoch: epoch, Sequence: word >> kindBits}, causal.Clock(reader.ReadUvarint()), kind}
}
