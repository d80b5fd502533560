package scopesync

import (
	"context"
	"encoding/binary"
	"slices"

	"meshdb/internal/storage/scoping"
)

// A server cannot continue from another's cursor. Its whole copy replaces each record that the node should have by a hash.

// appendKeptHash appends 2 bytes. A record that is to be evicted matches by chance once in 65,536, which the omitted checksum detects.
func appendKeptHash(buffer []byte, fingerprint uint64) []byte {
	return binary.BigEndian.AppendUint16(buffer, uint16(fingerprint))
}

// omitKnownRecords moves records from keys to keptHashes.
func (d *Download) omitKnownRecords(ctx context.Context, membership *scoping.Membership, request Request) error {
	fingerprints, err := membership.PredictKnownRecords(ctx, d.keys, slices.Concat(request.Base.Vector, request.Base.Heads, request.TailTips, request.outsideCommits))
	if err != nil {
		return err
	}
	held := d.keys
	d.keys, d.shared = nil, nil
	var hashes []byte
	for index, change := range held {
		// Hashes precede a record of their table, whose key bounds the frame.
		if fingerprints[index] == 0 || index+1 == len(held) || held[index+1].Table != change.Table {
			d.keys, d.keptHashes, hashes = append(d.keys, change), append(d.keptHashes, hashes), nil
		} else {
			hashes = appendKeptHash(hashes, fingerprints[index])
			d.header.omittedChecksum += fingerprints[index]
		}
	}
	return nil
}
