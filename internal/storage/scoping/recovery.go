package scoping

import (
	"cmp"
	"maps"

	"meshdb/internal/base/wire"
	"meshdb/internal/model/causal"
	"meshdb/internal/model/commit"
	"meshdb/internal/storage/derive"
	"meshdb/internal/storage/kv"
	"meshdb/internal/storage/store"
)

// This file takes from the log what the queue lacks.

// completeWrites returns the batch of queued, which lead to the view of shared with commits, and the tables whose changed keys are unknown.
func (r *router) completeWrites(shared *Membership, commits *causal.CommitSet, queued []*write) (*batch, map[commit.TableID]bool, error) {
	added, lostTables := &batch{number: r.batchCount}, map[commit.TableID]bool{}
	unobserved, lacksWriters := r.unobserved, false
	for _, observed := range queued {
		if maps.Copy(lostTables, observed.lostTables); observed.isUnobserved {
			unobserved = commits
		}
		lacksWriters = lacksWriters || observed.hasUnknownWriters || observed.lostTables != nil
	}
	if r.routed != nil && unobserved != nil && unobserved.CountMissing(r.routed) > 0 {
		recovered := r.readLoggedWrite(shared.View, unobserved.ListMissing(r.routed), r.queue.maxKeyCount)
		if recovered == nil {
			for id := range shared.Rules.ByTable {
				lostTables[id], lacksWriters = true, true
			}
		} else if err := r.addOpenConflicts(shared, recovered); err != nil {
			return nil, nil, err
		} else {
			recovered.isUnobserved, added.writes = true, append(added.writes, recovered)
		}
	}
	// A node keeps a record that it has written until a download names it. If the log lacks these commits, its checksum makes it ask for a whole copy.
	if r.routed != nil && lacksWriters {
		ranges := commits.SelectNodes(shared.authors.isScopedNode).ListMissing(r.routed)
		if written := r.readLoggedWrite(shared.View, ranges, 2*r.queue.maxKeyCount); written != nil {
			added.writes = append(added.writes, written)
		}
	}
	added.writes = append(added.writes, queued...)
	for _, part := range added.writes {
		added.keyCount += part.keyCount.Load()
	}
	return added, lostTables, r.indexer.lifetime.Err()
}

// readLoggedWrite returns the operations of the commits in ranges as one write. It returns nil if they are unreadable or more than maxKeyCount.
func (r *router) readLoggedWrite(view *store.View, ranges []causal.Range, maxKeyCount int64) *write {
	if extent, err := view.MeasureRanges(ranges); err != nil || int64(extent.Weight) > maxKeyCount {
		return nil
	}
	logged, pool := &write{isLogged: true}, r.indexer.getPool()
	var segments []*commit.Segment
	decodeSegments := func() error {
		defer func() { segments = nil }()
		return pool.Run(len(segments), func(index int) error { return logged.addSegment(segments[index]) })
	}
	err := view.ReadSegments(ranges, func(segment *commit.Segment) error {
		if segments = append(segments, segment); len(segments) < 2*pool.Size {
			return nil
		}
		return decodeSegments()
	})
	if err != nil || decodeSegments() != nil {
		return nil
	}
	return logged
}

// addSegment adds the operations of segment, without their records. It is safe for concurrent use.
func (w *write) addSegment(segment *commit.Segment) error {
	runs := map[commit.TableID]*recordRun{}
	err := scanSegment(segment, func(*commit.Commit) bool { return true }, func(writer causal.Dot, table commit.TableID, key []byte) {
		run := getRun(runs, table)
		run.writers = append(run.writers, writer)
		run.addRecord(key, nil, previousUnknown)
	})
	w.mutex.Lock()
	defer w.mutex.Unlock()
	for _, run := range runs {
		w.runs = append(w.runs, run)
		w.keyCount.Add(int64(len(run.edits)))
	}
	return err
}

// addOpenConflicts gives recovered the rows of all conflicts that it can have opened without writing those rows.
func (r *router) addOpenConflicts(shared *Membership, recovered *write) (err error) {
	recovered.conflicts = map[commit.TableID]*recordRun{}
	for id, rule := range shared.Rules.ByTable {
		if !rule.HasMembers() || shared.View.GetTableCounts(id).Conflicts == 0 {
			continue
		}
		err = cmp.Or(err, r.indexer.scanSpace(shared.View.GetState().State, kv.GetConflictSpace(id), nil, func(key, stored []byte) error {
			if open := derive.DecodeConflict(rule.Table, key, stored); open.IsOfIndexEntry() || canHideReference(rule, open.Conflict) {
				getRun(recovered.conflicts, id).addRecord(open.RowKey, nil, previousRegular)
				recovered.keyCount.Add(1)
			}
			return nil
		}))
	}
	return err
}

// ScanWrittenKeys calls visitKey for each operation of the commits in ranges that isSelected selects.
func ScanWrittenKeys(view *store.View, ranges []causal.Range, isSelected func(*commit.Commit) bool, visitKey func(commit.TableID, []byte)) error {
	return view.ReadSegments(ranges, func(segment *commit.Segment) error {
		return scanSegment(segment, isSelected, func(_ causal.Dot, table commit.TableID, key []byte) { visitKey(table, key) })
	})
}

func scanSegment(segment *commit.Segment, isSelected func(*commit.Commit) bool, visit func(writer causal.Dot, table commit.TableID, key []byte)) error {
	commits, err := segment.Decode()
	for index := range commits {
		if !isSelected(&commits[index]) {
			continue
		}
		for reader := wire.NewReader(commits[index].Body); len(reader.Remaining()) > 0; {
			table, key, _ := commit.ReadEnvelope(&reader)
			visit(commits[index].Dot, table, key)
		}
	}
	return err
}
