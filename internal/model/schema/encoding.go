package schema

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
)

// formatVersion is the first byte of encoded changes. JSON follows.
const formatVersion = 1

// EncodeChanges returns the value of commit.Header.Schema.
func EncodeChanges(changes []Change) []byte {
	if len(changes) == 0 {
		return nil
	}
	return append([]byte{formatVersion}, mustMarshal(changes)...)
}

// DecodeChanges is the inverse of EncodeChanges. It rejects malformed changes.
func DecodeChanges(encoded []byte) ([]Change, error) {
	if len(encoded) == 0 {
		return nil, nil
	}
	if encoded[0] != formatVersion {
		return nil, fmt.Errorf("schema changes have format version %d, and this build reads %d: upgrade meshdb", encoded[0], formatVersion)
	}
	decoder := json.NewDecoder(bytes.NewReader(encoded[1:]))
	// Ignoring a field that a newer build wrote would give the two builds different catalogs.
	decoder.DisallowUnknownFields()
	var changes []Change
	err := decoder.Decode(&changes)
	if err == nil && decoder.InputOffset() != int64(len(encoded)-1) {
		err = errors.New("trailing bytes")
	}
	for i := 0; i < len(changes) && err == nil; i++ {
		err = changes[i].validate()
	}
	if err != nil {
		return nil, fmt.Errorf("malformed schema changes: %w", err)
	}
	return changes, nil
}

func mustMarshal(data any) []byte {
	encoded, err := json.Marshal(data)
	if err != nil {
		panic(err) // the package marshals only strings, integers and collections of them
	}
	return encoded
}

// hashID derives an ID from parts. It is part of the disk format, since storage IDs come from it.
func hashID(parts ...any) ID {
	digest := sha256.Sum256(mustMarshal(parts))
	return ID(max(binary.BigEndian.Uint64(digest[:]), 1))
}

// findUnusedID returns the first hash of parts and a counter that isUsed rejects. Two nodes with the
// same history therefore choose the same ID, and one node never repeats an ID.
func findUnusedID(isUsed func(ID) bool, parts ...any) ID {
	content := hashID(parts...)
	for count := 0; ; count++ {
		if id := hashID(content, count); !isUsed(id) {
			return id
		}
	}
}
