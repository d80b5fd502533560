package main

import (
	"encoding/binary"
	"encoding/hex"
	"math"

	"meshdb/internal/model/merge"
	"meshdb/internal/model/value"
	"meshdb/internal/storage/kv"
)

// encoding rewrites an entry to the size that another encoding would give it. The result need not be decodable.
type encoding struct {
	name    string
	rewrite func(key, stored []byte) (newKey, newValue []byte)
}

var currentEncoding = encoding{"current", func(key, stored []byte) ([]byte, []byte) { return key, stored }}

var encodingsByKind = map[byte][]encoding{
	kv.KindRow: {
		currentEncoding,
		{"17-byte UUID keys", packKey},
		{"scaled floats", rewriteRow(func(row *merge.Record) []byte { return scaleFloats(row).Append(nil) })},
		{"no stamps", rewriteRow(func(row *merge.Record) []byte { return concatenateValues(row, 0) })},
		{"no stamps or tags", rewriteRow(func(row *merge.Record) []byte { return concatenateValues(row, 1) })},
		{"all of those", func(key, stored []byte) ([]byte, []byte) {
			return packKey(rewriteRow(func(row *merge.Record) []byte { return concatenateValues(scaleFloats(row), 1) })(key, stored))
		}},
	},
	kv.KindIndex: {currentEncoding, {"17-byte UUID keys", packKey}, {"32-bit row key prefix", truncateRowKey}},
}

// A UUID's key component is a tag, 8 hexadecimal digits, a dash, 12 bytes and a flag.
const uuidKeyBytes, uuidDashOffset = 23, 9

func isUUID(component []byte) bool {
	return len(component) == uuidKeyBytes && component[uuidDashOffset] == '-'
}

func packKey(key, stored []byte) (packed, _ []byte) {
	packed = append(packed, key[:kv.SpacePrefixLength]...)
	for rest := key[kv.SpacePrefixLength:]; len(rest) > 0; {
		component := rest[:value.GetKeyLength(rest)]
		if rest = rest[len(component):]; isUUID(component) {
			packed, _ = hex.AppendDecode(append(packed, component[0]), component[1:uuidDashOffset])
			component = component[uuidDashOffset+1 : uuidKeyBytes-1]
		}
		packed = append(packed, component...)
	}
	return packed, stored
}

func truncateRowKey(key, stored []byte) (_, _ []byte) {
	if start := max(0, len(key)-uuidKeyBytes); isUUID(key[start:]) {
		key = key[:start+uuidDashOffset]
	}
	return key, stored
}

func rewriteRow(encode func(*merge.Record) []byte) func(key, stored []byte) (_, _ []byte) {
	return func(key, stored []byte) (_, _ []byte) {
		var row merge.Record
		exitOnError(row.Decode(stored))
		return key, encode(&row)
	}
}

// scaleFloats stores a float with one decimal place as an integer.
func scaleFloats(row *merge.Record) *merge.Record {
	for index, version := range row.Versions {
		if version.Value[0] == value.TagFloat {
			number := math.Float64frombits(binary.BigEndian.Uint64(version.Value[1:]))
			if scaled := math.Round(10 * number); scaled/10 == number {
				row.Versions[index].Value = value.FromInteger(int64(scaled))
			}
		}
	}
	return row
}

func concatenateValues(row *merge.Record, omittedTagBytes int) []byte {
	encoded := []byte{0}
	for _, version := range row.Versions {
		encoded = append(encoded, version.Value[omittedTagBytes:]...)
	}
	return row.History.Append(encoded)
}
