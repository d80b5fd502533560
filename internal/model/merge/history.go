package merge

import (
	"encoding/binary"

	"meshdb/internal/base/wire"
	"meshdb/internal/model/causal"
)

// History is the encoded list of a row's superseded versions. It holds the prior values that a revert
// needs, and a deleted row's last values. It is stored inside the row, so that recording it costs a
// merge no extra key; the store moves a long history to archive keys.
type History struct {
	stored []byte // aliases the decoded row
	added  []byte
	// HasArchive is true if older records of the row are under archive keys.
	HasArchive bool
}

// Supersession records the versions that one operation superseded.
type Supersession struct {
	By Stamp
	// Versions has an entry for every reference of the operation. If a concurrent operation removed a
	// version first, the entry has only its column and ID, and that operation's record has the rest. The operation's last values follow.
	Versions []Version
	// readEncoded is set if Versions has a deferred value, which only a Timeline can read; see DecodeDeferring.
	readEncoded func() ([]byte, error)
}

// Reset empties the history and keeps its capacity.
func (h *History) Reset() { *h = History{added: h.added[:0]} }

// GetSize returns the encoded size in bytes.
func (h *History) GetSize() int { return len(h.stored) + len(h.added) }

// Append appends the encoded records, oldest first.
func (h *History) Append(buffer []byte) []byte {
	return append(append(buffer, h.stored...), h.added...)
}

// Add appends a record.
func (h *History) Add(supersession Supersession) {
	record := h.beginRecord(supersession.By, len(supersession.Versions))
	for index := range supersession.Versions {
		record.add(&supersession.Versions[index])
	}
}

// DecodeHistory appends to records those that History.Append encoded. Their values alias encoded.
func DecodeHistory(records []Supersession, encoded []byte) ([]Supersession, error) {
	reader := wire.NewReader(encoded)
	for len(reader.Remaining()) > 0 {
		records = append(records, Supersession{By: readStamp(&reader), Versions: readVersions(&reader, nil, true)})
	}
	return records, reader.Err()
}

// VisitHistory is DecodeHistory without allocations. It decodes the versions of each record into scratch.
func VisitHistory(encoded []byte, scratch *[]Version, visit func(by causal.Dot, versions []Version)) error {
	reader := wire.NewReader(encoded)
	for len(reader.Remaining()) > 0 {
		by := readStamp(&reader)
		if *scratch = readVersions(&reader, (*scratch)[:0], true); reader.Err() == nil {
			visit(by.Dot, *scratch)
		}
	}
	return reader.Err()
}

// HasVersionOf reports whether a commit that isSelected selects wrote a version in a record. It reads no further than that record.
func (h *History) HasVersionOf(isSelected func(causal.Dot) bool) bool {
	var record Record
	for _, encoded := range [...][]byte{h.stored, h.added} {
		for reader := wire.NewReader(encoded); len(reader.Remaining()) > 0; {
			readStamp(&reader)
			if record.Versions = readVersions(&reader, record.Versions[:0], true); record.HasVersionOf(nil, isSelected) {
				return true
			}
		}
	}
	return false
}

type recordWriter struct {
	history *History
	stamps  stampDictionary
}

func (h *History) beginRecord(by Stamp, versionCount int) recordWriter {
	h.added = binary.AppendUvarint(appendStamp(h.added, by), uint64(versionCount))
	return recordWriter{history: h}
}

func (w *recordWriter) add(version *Version) {
	w.history.added = w.stamps.appendVersion(w.history.added, version, false)
}
