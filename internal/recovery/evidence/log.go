package evidence

import (
	"bytes"
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"slices"

	"meshdb/internal/model/causal"
	"meshdb/internal/model/commit"
	"meshdb/internal/storage/commitlog"
	"meshdb/internal/storage/damage"
	"meshdb/internal/storage/kv"
)

// LogEntry is an entry of the damaged log. It can be one that was since combined with others or deleted.
type LogEntry struct {
	position uint64
	headers  []byte
	// bodyParts lists the distinct candidates for each part, because a body ID can be reused. The commits' hashes tell
	// which are right.
	bodyParts [][][]byte
	// isUnconfirmed is that of damage.Entry. Such headers are usable only if DecodeCommits verifies them.
	isUnconfirmed bool
}

// maxBodyCombinationCount bounds the search among the candidates. An entry that it misses is salvaged from the rows.
const maxBodyCombinationCount = 64

// DecodeCommits returns nil if the entry's bodies are unreadable.
func (e *LogEntry) DecodeCommits() []commit.Commit {
	for combination := range maxBodyCombinationCount {
		var bodies []byte
		for _, candidates := range e.bodyParts {
			if len(candidates) == 0 {
				return nil
			}
			bodies, combination = append(bodies, candidates[combination%len(candidates)]...), combination/len(candidates)
		}
		if combination > 0 {
			break
		} else if commits, err := (&commit.Segment{Headers: e.headers, Bodies: bodies}).Decode(); err == nil {
			return commits
		}
	}
	return nil
}

// DecodeHeaders returns the trustworthy headers of an entry whose bodies are unreadable.
func (e *LogEntry) DecodeHeaders() []commit.Header {
	if e.isUnconfirmed {
		return nil
	}
	headers, _ := commit.DecodeHeaders(e.headers)
	return headers
}

// LoadLogEntries returns the entries of source that have a range for which isSelected is true, by position.
func LoadLogEntries(ctx context.Context, source damage.Directory, isSelected func(causal.Range) bool) (entries []*LogEntry, err error) {
	const numberBytes = 8
	partsByKey := map[string][]*[][]byte{}
	entriesErr := kv.ScanCorrected(ctx, source, func(target kv.Space, key []byte, read damage.Entry) {
		if target != kv.LogSpace || len(key) != numberBytes || read.Value == nil {
			return
		}
		// An entry that does not decode has no ranges.
		segment, bodyKeys, _ := commitlog.DecodeSegment(read.Value)
		ranges, _ := commit.DecodeRanges(segment.Headers)
		if slices.ContainsFunc(ranges, isSelected) {
			entry := &LogEntry{binary.BigEndian.Uint64(key), bytes.Clone(segment.Headers), [][][]byte{{bytes.Clone(segment.Bodies)}}, read.IsUnconfirmed}
			if entries = append(entries, entry); bodyKeys != nil {
				entry.bodyParts = make([][][]byte, len(bodyKeys))
			}
			for index, bodyKey := range bodyKeys {
				partsByKey[string(bodyKey)] = append(partsByKey[string(bodyKey)], &entry.bodyParts[index])
			}
		}
	})
	bodiesErr := kv.ScanCorrected(ctx, source, func(target kv.Space, key []byte, read damage.Entry) {
		value := read.Value
		for _, candidates := range partsByKey[string(key)] {
			if target == kv.BodySpace && len(value) > 0 && !slices.ContainsFunc(*candidates, func(other []byte) bool { return bytes.Equal(other, value) }) {
				*candidates = append(*candidates, bytes.Clone(value))
			}
		}
	})
	slices.SortFunc(entries, func(left, right *LogEntry) int { return cmp.Compare(left.position, right.position) })
	return entries, errors.Join(entriesErr, bodiesErr)
}
