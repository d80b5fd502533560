package merge

import (
	"slices"

	"meshdb/internal/base/wire"
	"meshdb/internal/model/causal"
)

// SetInline replaces the inline records with encoded ones, which it aliases.
func (h *History) SetInline(encoded []byte) { h.stored, h.added = encoded, h.added[:0] }

// SplitHistory divides encoded records into parts. Each ends with the record with which it reaches partBytes.
func SplitHistory(encoded []byte, partBytes int) (parts [][]byte) {
	var versions []Version
	for len(encoded) > partBytes {
		reader := wire.NewReader(encoded)
		for len(encoded)-len(reader.Remaining()) < partBytes && reader.Err() == nil {
			readStamp(&reader)
			versions = readVersions(&reader, versions[:0], true)
		}
		if reader.Err() != nil {
			break
		}
		parts, encoded = append(parts, encoded[:len(encoded)-len(reader.Remaining())]), reader.Remaining()
	}
	if len(encoded) > 0 {
		parts = append(parts, encoded)
	}
	return parts
}

// AddHistory takes records of d that were sent apart from it, before its join. Those that the join would store unchanged
// go to archived, and copies of the others to d. So does the record of each commit with a current version, which neither side must then
// infer; see appendInferredRecords.
func (d *RowDelta) AddHistory(records []Supersession, localSet, remoteSet causal.Coverer, archived *History) error {
	writers := map[causal.Dot]bool{}
	for index := range d.Versions {
		writers[d.Versions[index].Dot] = true
	}
	for _, record := range records {
		dot := record.By.Dot
		switch last := len(d.History) - 1; {
		case dot.IsZero() && last >= 0 && d.History[last].By.Dot.IsZero(): // see DeferHistory
			d.History[last].Versions = append(d.History[last].Versions, cloneVersions(record.Versions)...)
		case dot.IsZero():
			d.History = append(d.History, Supersession{Versions: cloneVersions(record.Versions)})
		case !remoteSet.Covers(dot):
			return ErrInvalidDelta
		case localSet.Covers(dot):
		case slices.ContainsFunc(record.Versions, lacksValue) || writers[dot]:
			if writers[dot] && !record.isLocal() {
				d.History = slices.DeleteFunc(d.History, func(inferred Supersession) bool { return inferred.By == record.By })
			}
			d.History = slices.Insert(d.History, max(0, len(d.History)-1), Supersession{By: record.By, Versions: cloneVersions(record.Versions)})
		default:
			archived.Add(record)
		}
	}
	return nil
}

func cloneVersions(versions []Version) []Version {
	versions = slices.Clone(versions)
	for index := range versions {
		versions[index].Value = slices.Clone(versions[index].Value)
	}
	return versions
}
