package valuestore

import (
	"crypto/sha256"
	"encoding/hex"
	"fmt"
	"strconv"
	"strings"
)

// Key identifies a value by its content.
type Key struct {
	Hash   [sha256.Size]byte
	Length int64
}

// ComputeKey returns the key of content.
func ComputeKey(content []byte) Key { return Key{sha256.Sum256(content), int64(len(content))} }

// String returns the name of the value's file. An encrypting file system recognizes the leading hash, and stores a keyed name.
func (k Key) String() string { return fmt.Sprintf("%x-%d", k.Hash, k.Length) }

// parseFileName splits name into a Key.String and a suffix that is empty or starts with a period.
func parseFileName(name string) (key Key, suffix string, isValid bool) {
	stem, _, _ := strings.Cut(name, ".")
	hashText, lengthText, _ := strings.Cut(stem, "-")
	hash, _ := hex.DecodeString(hashText) // the comparison below detects a failure
	copy(key.Hash[:], hash)
	key.Length, _ = strconv.ParseInt(lengthText, 10, 64)
	return key, name[len(stem):], key.Length >= 0 && key.String() == stem
}

// Totals is a number of values and the sum of their lengths.
type Totals struct {
	Count int64 `json:"count"`
	Bytes int64 `json:"bytes"`
}

// Add counts the value of key.
func (t *Totals) Add(key Key) { t.Count, t.Bytes = t.Count+1, t.Bytes+key.Length }

// Subtract undoes Add.
func (t *Totals) Subtract(key Key) { t.Count, t.Bytes = t.Count-1, t.Bytes-key.Length }

// MarshalText implements encoding.TextMarshaler.
func (k Key) MarshalText() ([]byte, error) { return []byte(k.String()), nil }

// UnmarshalText implements encoding.TextUnmarshaler.
func (k *Key) UnmarshalText(text []byte) error {
	parsed, suffix, isValid := parseFileName(string(text))
	if *k = parsed; !isValid || suffix != "" {
		return fmt.Errorf("%.100q is not the key of a value", text)
	}
	return nil
}
