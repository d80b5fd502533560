package damage

import (
	"encoding/binary"
	"hash/crc32"

	"meshdb/internal/base/wire"
)

const (
	// fingerprintFileName lists the fingerprints of the tables. It has no file names, because an ingestion renames tables.
	fingerprintFileName = "fingerprints"
	fingerprintBytes    = 16
)

// Fingerprint is the length and CRC-32 of the bytes written to a file. Its polynomial is independent of Pebble's
// CRC-32C, so it can confirm a correction that was computed from the latter.
type Fingerprint struct {
	length   int
	checksum uint32
}

// Extend returns the fingerprint of the same bytes followed by data.
func (f Fingerprint) Extend(data []byte) Fingerprint {
	return Fingerprint{f.length + len(data), crc32.Update(f.checksum, crc32.IEEETable, data)}
}

func (f Fingerprint) matchesPrefix(content []byte) bool {
	return f.length <= len(content) && Fingerprint{}.Extend(content[:f.length]) == f
}

func appendFingerprint(buffer []byte, fingerprint Fingerprint) []byte {
	return binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(buffer, uint64(fingerprint.length)), uint64(fingerprint.checksum))
}

func readFingerprint(reader *wire.Reader) Fingerprint {
	return Fingerprint{int(reader.ReadUint64()), uint32(reader.ReadUint64())}
}

// readTableFingerprints returns the fingerprints of tables that were written. A damaged entry matches no table.
func (d Directory) readTableFingerprints() (fingerprints []Fingerprint, _ error) {
	encoded, err := d.readFile(fingerprintFileName)
	for reader := wire.NewReader(encoded); len(reader.Remaining()) >= fingerprintBytes; {
		fingerprints = append(fingerprints, readFingerprint(&reader))
	}
	return fingerprints, err
}

// encodeLiveFingerprints encodes those of fingerprints that have the length of a table in the directory.
func (d Directory) encodeLiveFingerprints(fingerprints []Fingerprint) (encoded []byte, _ error) {
	names, err := d.listFiles()
	lengths := map[int]bool{}
	for _, name := range names {
		if info, err := d.FileSystem.Stat(d.GetPath(name)); err == nil && IsTable(name) {
			lengths[int(info.Size())] = true
		}
	}
	for _, fingerprint := range fingerprints {
		if lengths[fingerprint.length] {
			encoded = appendFingerprint(encoded, fingerprint)
		}
	}
	return encoded, err
}
