package repair

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"errors"
	"maps"
	"slices"
	"strings"

	"meshdb/internal/model/causal"
	"meshdb/internal/model/commit"
	"meshdb/internal/storage/commitlog"
	"meshdb/internal/storage/damage"
	"meshdb/internal/storage/kv"
)

// logEntry is an entry of the damaged log. It can be one that was since combined with others or deleted.
type logEntry struct {
	position uint64
	headers  []byte
	// bodyParts lists the distinct candidates for each part, because a body ID can be reused. The commits' hashes tell
	// which are right.
	bodyParts [][][]byte
	// isUnconfirmed is that of damage.Entry. Such headers are usable only if decodeCommits verifies them.
	isUnconfirmed bool
}

// maxBodyCombinationCount bounds the search among the candidates. An entry that it misses is salvaged from the rows.
const maxBodyCombinationCount = 64

func (e *logEntry) decodeCommits() []commit.Commit {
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

func (r *storeRepair) getCoverage() causal.Coverage {
	return r.target.GetGraph().SelectAll().ToCoverage()
}

// loadLogEntries returns the entries of source that have a range for which isSelected is true, by position.
func (r *storeRepair) loadLogEntries(source damage.Directory, isSelected func(causal.Range) bool) (entries []*logEntry, err error) {
	const numberBytes = 8
	partsByKey := map[string][]*[][]byte{}
	entriesErr := kv.ScanCorrected(r.ctx, source, func(target kv.Space, key []byte, read damage.Entry) {
		if target != kv.LogSpace || len(key) != numberBytes || read.Value == nil {
			return
		}
		// An entry that does not decode has no ranges.
		segment, bodyKeys, _ := commitlog.DecodeSegment(read.Value)
		ranges, _ := commit.DecodeRanges(segment.Headers)
		if slices.ContainsFunc(ranges, isSelected) {
			entry := &logEntry{binary.BigEndian.Uint64(key), bytes.Clone(segment.Headers), [][][]byte{{bytes.Clone(segment.Bodies)}}, read.IsUnconfirmed}
			if entries = append(entries, entry); bodyKeys != nil {
				entry.bodyParts = make([][][]byte, len(bodyKeys))
			}
			for index, bodyKey := range bodyKeys {
				partsByKey[string(bodyKey)] = append(partsByKey[string(bodyKey)], &entry.bodyParts[index])
			}
		}
	})
	bodiesErr := kv.ScanCorrected(r.ctx, source, func(target kv.Space, key []byte, read damage.Entry) {
		value := read.Value
		for _, candidates := range partsByKey[string(key)] {
			if target == kv.BodySpace && len(value) > 0 && !slices.ContainsFunc(*candidates, func(other []byte) bool { return bytes.Equal(other, value) }) {
				*candidates = append(*candidates, bytes.Clone(value))
			}
		}
	})
	slices.SortFunc(entries, func(left, right *logEntry) int { return cmp.Compare(left.position, right.position) })
	return entries, errors.Join(entriesErr, bodiesErr)
}

// restoreCommits applies the readable commits whose dependencies the target has, and salvages the others.
func (r *storeRepair) restoreCommits() error {
	if len(r.BranchStores) > 0 {
		// The damaged log comes first, so that a branch's is read only for what that lacks.
		for _, source := range slices.Insert(slices.Clone(r.BranchStores), 0, r.damaged) {
			if err := r.applyCommits(source, func(*commit.Commit) {}); err != nil {
				return err
			}
		}
	}
	return r.applyCommits(r.damaged, r.salvageCommit)
}

// applyCommits applies the commits of source whose dependencies the target has, and passes the others to visitRejected.
func (r *storeRepair) applyCommits(source damage.Directory, visitRejected func(*commit.Commit)) error {
	before := r.getCoverage()
	entries, err := r.loadLogEntries(source, func(stored causal.Range) bool { return stored.Last > before[stored.Epoch] })
	if err != nil {
		return err
	}
	var batches []commit.Batch
	held, batchBytes := maps.Clone(before), 0
	for index, entry := range entries {
		if batch := (commit.Batch{Commits: r.takeApplicableCommits(entry, held, visitRejected)}); len(batch.Commits) > 0 {
			batches, batchBytes = append(batches, batch), batchBytes+batch.GetDecodedBytes()
		}
		if batchBytes >= r.target.GetOptions().StepBytes || index == len(entries)-1 {
			result, err := r.target.Apply(r.ctx, batches)
			if err != nil {
				return err
			}
			r.report.RestoredCommitCount += result.AppliedCount
			batches, batchBytes = nil, 0
		}
	}
	maps.DeleteFunc(r.salvaged, func(dot causal.Dot, _ *salvagedCommit) bool { return held.Covers(dot) })
	for _, restored := range held.ListMissing(before) {
		if confirmed := r.getLastHeldElsewhere(restored.Epoch); confirmed < restored.Last {
			restored.First = max(restored.First, confirmed+1)
			err = errors.Join(err, r.target.AddUnconfirmed(restored))
		}
	}
	return err
}

// takeApplicableCommits returns the commits of entry that can follow held, and adds them to it.
func (r *storeRepair) takeApplicableCommits(entry *logEntry, held causal.Coverage, visitRejected func(*commit.Commit)) (applicable []commit.Commit) {
	commits := entry.decodeCommits()
	if commits == nil && !entry.isUnconfirmed {
		headers, _ := commit.DecodeHeaders(entry.headers)
		for index := range headers {
			visitRejected(&commit.Commit{Header: headers[index]})
		}
	}
	for index := range commits {
		switch next := &commits[index]; {
		case held.Covers(next.Dot):
		// A branch's commits must follow its base, so on a new base they are all rewritten. The name of a
		// branch's store has an "@", and its commits never enter a node.
		case r.Branch == nil && !strings.Contains(next.Node, "@") && held.Covers(next.GetPredecessor()) &&
			!slices.ContainsFunc(next.Parents, func(parent causal.Dot) bool { return !held.Covers(parent) }):
			applicable = append(applicable, *next)
			r.addHeader(&next.Header)
			held.Add(next.Dot)
		default:
			visitRejected(next)
		}
	}
	return applicable
}
