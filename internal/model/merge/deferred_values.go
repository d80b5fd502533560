package merge

import (
	"slices"

	"meshdb/internal/model/commit"
	"meshdb/internal/model/value"
)

// This file lets a Timeline hold a history whose values exceed memory. It reads a long value when it returns its version.

// minDeferredValueBytes is about the memory of a Version.
const minDeferredValueBytes = 128

// isDeferred reports whether the value of version is yet to be read. No encoded value is empty.
func isDeferred(version Version) bool { return version.Value != nil && len(version.Value) == 0 }

// DecodeDeferring is DecodeHistory for records that do not alias encoded, and lack its long values. readEncoded
// returns encoded again. If it fails, a Timeline treats those values as collected.
func DecodeDeferring(records []Supersession, encoded []byte, readEncoded func() ([]byte, error)) ([]Supersession, error) {
	whole, err := DecodeHistory(nil, encoded)
	if err != nil {
		return records, err
	}
	isLong := func(version Version) bool {
		return isColumn(version.Column) && len(version.Value) >= minDeferredValueBytes
	}
	var shortened History
	for _, record := range whole {
		record.Versions = slices.Clone(record.Versions)
		for index, version := range record.Versions {
			if isLong(version) {
				record.Versions[index].Value = nil
			}
		}
		shortened.Add(record)
	}
	start := len(records)
	if records, err = DecodeHistory(records, shortened.added); err != nil {
		return records, err
	}
	for recordIndex, record := range whole {
		for index, version := range record.Versions {
			if deferred := &records[start+recordIndex]; isLong(version) {
				deferred.Versions[index].Value, deferred.readEncoded = value.Value{}, readEncoded
			}
		}
	}
	return records, nil
}

// loadValues reads the deferred values of versions, and removes those that it cannot read, which makes isComplete false.
func (t *Timeline) loadValues(versions []Version) (_ []Version, isComplete bool) {
	if !slices.ContainsFunc(versions, isDeferred) {
		return versions, true
	}
	indexes := map[commit.Reference][]int{}
	for index, version := range versions {
		if isDeferred(version) {
			indexes[version.GetReference()] = append(indexes[version.GetReference()], index)
		}
	}
	isNeeded := func(version Version) bool { return isDeferred(version) && indexes[version.GetReference()] != nil }
	for _, record := range t.records {
		if record.readEncoded == nil || !slices.ContainsFunc(record.Versions, isNeeded) {
			continue
		}
		encoded, err := record.readEncoded()
		if err != nil {
			break
		}
		whole, _ := DecodeHistory(nil, encoded) // DecodeDeferring has decoded it
		for _, read := range whole {
			for _, version := range read.Versions {
				if version.Value == nil {
					continue
				}
				for _, index := range indexes[version.GetReference()] {
					versions[index].Value = version.Value
				}
				delete(indexes, version.GetReference())
			}
		}
	}
	return slices.DeleteFunc(versions, isDeferred), len(indexes) == 0
}
