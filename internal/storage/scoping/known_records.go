package scoping

import (
	"context"
	"slices"

	"meshdb/internal/base/concurrent"
	"meshdb/internal/model/causal"
	"meshdb/internal/model/merge"
	"meshdb/internal/model/scope"
	"meshdb/internal/storage/derive"
	"meshdb/internal/storage/kv"
)

// PredictKnownRecords returns, for each of held, its fingerprint if a scoped node with the commits of known should have the same record, and
// else zero. held is the Changes of a whole Delta. The node must check the result, which ignores changed definitions and earlier verdicts.
func (m *Membership) PredictKnownRecords(ctx context.Context, held []Change, known causal.Vector) ([]uint64, error) {
	fingerprints, newParents := make([]uint64, len(held)), map[derive.RowID]bool{}
	for _, rule := range m.Rules.Ordered {
		start, end := findTableRange(held, rule.Table.ID)
		newKeys := make([][]string, (end-start+keysPerTask-1)/keysPerTask)
		err := concurrent.Pool{Context: ctx, Size: m.View.Store.GetOptions().WorkerCount}.Run(len(newKeys), func(task int) (err error) {
			p := prediction{m.NewSelector(), rule, m.View.Store.GetGraph().Expand(known), newParents, nil}
			rows := p.state.NewPartialLookupCursor(kv.GetRowSpace(rule.Table.ID), min(end-start, keysPerTask), end-start, p.state.Counts[rule.Table.ID].Rows)
			defer kv.CloseCursor(rows, &err)
			for index := start + task*keysPerTask; index < min(end, start+(task+1)*keysPerTask); index++ {
				key := []byte(held[index].Key)
				if record := p.decodeRecord(rule.Table, key, rows.Lookup(key), false); p.predictRecord(record) && held[index].IsUnaltered {
					fingerprints[index] = GetFingerprint(rule.Table.ID, record)
				}
			}
			newKeys[task] = p.newKeys
			return p.err
		})
		if err != nil {
			return nil, err
		}
		for _, key := range slices.Concat(newKeys...) {
			newParents[derive.RowID{Table: rule.Table.ID, Key: key}] = true
		}
	}
	return fingerprints, nil
}

// prediction is one task of PredictKnownRecords.
type prediction struct {
	*Selector
	rule  *scope.Rule
	known causal.Coverer
	// newParents and newKeys have the present keys of the rows that can have entered the scope since known, in earlier tables and in this task.
	newParents map[derive.RowID]bool
	newKeys    []string
}

func (p *prediction) predictRecord(record *merge.Record) (isKnown bool) {
	isNewVersion := func(version merge.Version) bool { return !p.known.Covers(version.Dot) }
	isNewReference := func(reference scope.Reference) bool {
		if p.rule.Parent == nil && !p.values[string(reference.Key)] || p.rule.Parent != nil && p.newParents[derive.RowID{Table: p.rule.Parent.Table.ID, Key: string(reference.Key)}] {
			return true
		}
		return reference.Version != nil && isNewVersion(*reference.Version)
	}
	hasNewVersion := slices.ContainsFunc(record.Versions, isNewVersion)
	isKnown = !hasNewVersion && record.IsPlain()
	for row := range record.IterateRows() {
		if hasNewVersion && !record.IsPlain() || slices.ContainsFunc(row.GetPresence(), isNewVersion) || p.rule.Kind == scope.KindRoot && p.pins[row.GetID()] != nil ||
			p.rule.Positions != nil && slices.ContainsFunc(p.rule.AppendReferences(nil, row), isNewReference) {
			if isKnown = false; len(p.rule.Children) > 0 {
				p.newKeys = append(p.newKeys, string(row.GetKey(row.BirthKey)))
			}
		}
	}
	return isKnown
}
