package scopesync

import (
	"cmp"
	"encoding/binary"
	"slices"

	"meshdb/internal/storage/scoping"
)

// A server cannot continue from another's cursor. Its whole copy replaces each record that the node should have by a hash.

// appendKeptHash appends 2 bytes. A record that is to be evicted matches by chance once in 65,536, which the omitted checksum detects.
func appendKeptHash(buffer []byte, fingerprint uint64) []byte {
	return binary.BigEndian.AppendUint16(buffer, uint16(fingerprint))
}

func (c *partChoice) canOmitKnownRecords() bool {
	return c.request.CanRetry && !c.request.NeedsWholeCopy && c.request.Base.Name == c.scopeName
}

func (c *partChoice) predictKnownRecords(held []scoping.Change) ([]uint64, error) {
	request := &c.request
	return c.delta.PredictKnownRecords(c.ctx, held, slices.Concat(request.Base.Vector, request.Base.Heads, request.TailTips, request.outsideCommits))
}

// selectUnknownRecords returns about those of sample, which is of a whole copy, that omitKnownRecords would send.
func (c *partChoice) selectUnknownRecords(sample []scoping.Change) (unknown []scoping.Change, _ error) {
	sample = slices.SortedStableFunc(slices.Values(sample), func(left, right scoping.Change) int { return cmp.Compare(left.Table, right.Table) })
	fingerprints, err := c.predictKnownRecords(sample)
	for index, fingerprint := range fingerprints {
		if fingerprint == 0 {
			unknown = append(unknown, sample[index])
		}
	}
	return unknown, err
}

// omitKnownRecords returns the keys to send of held, which is the whole scope.
func (c *partChoice) omitKnownRecords(held []scoping.Change) (keys keyRange, _ error) {
	fingerprints, err := c.predictKnownRecords(held)
	if err != nil {
		return keys, err
	}
	var hashes []byte
	for index, change := range held {
		// Hashes precede a record of their table, whose key bounds the frame.
		if fingerprints[index] == 0 || index+1 == len(held) || held[index+1].Table != change.Table {
			keys.changes, keys.keptHashes, hashes = append(keys.changes, change), append(keys.keptHashes, hashes), nil
		} else {
			hashes = appendKeptHash(hashes, fingerprints[index])
			c.download.header.omittedChecksum += fingerprints[index]
		}
	}
	return keys, nil
}
