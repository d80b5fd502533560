package scoping

import (
	"bytes"
	"cmp"
	"context"
	"slices"

	"meshdb/internal/base/concurrent"
	"meshdb/internal/model/causal"
	"meshdb/internal/model/commit"
	"meshdb/internal/model/merge"
	"meshdb/internal/model/scope"
	"meshdb/internal/storage/derive"
	"meshdb/internal/storage/kv"
)

// minKeysPerWorker is where a further worker, which must read the parents again, saves time.
const minKeysPerWorker = 1024

// pass is one update of an index. It decides its candidates, parents first, and adds the records that a changed decision can affect.
type pass struct {
	*Membership
	ctx             context.Context
	index           *index
	tables          map[commit.TableID]*tableWork
	scannedPrefixes map[derive.RowID]bool // by addConflictingRows
	// isWhole is true if the candidates include every held record and every row of a conflict.
	isWhole bool
	err     error // the first

	entries         kv.Run
	addedEntryCount int64
	changes         []Change
	watchedKeys     []derive.RowID
}

// tableWork is the candidates of one table.
type tableWork struct {
	// isWritten has every candidate's birth key. It is true if a new commit of the scope's own nodes wrote there.
	isWritten map[string]bool
	pending   []string
	// references has the parents' keys, or root values, whose rows are to be added. It is true if that includes rows without an index entry.
	references map[string]bool
}

func newPass(ctx context.Context, updated *index, membership *Membership) *pass {
	p := &pass{Membership: membership, ctx: ctx, index: updated, tables: map[commit.TableID]*tableWork{}, scannedPrefixes: map[derive.RowID]bool{}}
	for id := range membership.Rules.ByTable {
		p.tables[id] = &tableWork{isWritten: map[string]bool{}, references: map[string]bool{}}
	}
	return p
}

func (p *pass) recordError(err error) { p.err = cmp.Or(p.err, err, p.ctx.Err()) }

func (p *pass) addKey(table commit.TableID, key string) {
	work := p.tables[table]
	if work == nil {
		return // a later view has the table
	}
	if _, isAdded := work.isWritten[key]; !isAdded {
		work.isWritten[key], work.pending = false, append(work.pending, key)
	}
}

func (p *pass) addChildren(parent *scope.Rule, presentKey string, includesHidden bool) {
	for _, child := range parent.Children {
		references := p.tables[child.Table.ID].references
		references[presentKey] = references[presentKey] || includesHidden
	}
}

func (p *pass) run() error {
	for hasWork := true; hasWork && p.err == nil; {
		hasWork = false
		for _, rule := range p.Rules.Ordered {
			work := p.tables[rule.Table.ID]
			if len(work.references) > 0 {
				p.recordError(p.addReferringRows(rule, work.references))
				clear(work.references)
			}
			for len(work.pending) > 0 && p.err == nil {
				keys := work.pending
				work.pending, hasWork = nil, true
				p.recordError(p.decideRecords(rule, keys))
			}
		}
	}
	return p.err
}

// decision is the result for one candidate.
type decision struct {
	before, after entry
	linkedKeys    []string
	// conflictPrefixes names the conflicts of other rows whose verdicts can depend on this record.
	conflictPrefixes [][]byte
	writers          []causal.Dot // as in Change
	// isNew is true if the record was first inserted after the previous pass.
	isNew bool
}

func (p *pass) decideRecords(rule *scope.Rule, keys []string) error {
	slices.Sort(keys)
	decisions := make([]decision, len(keys))
	workerCount := min(p.View.Store.GetOptions().WorkerCount, 1+len(keys)/minKeysPerWorker)
	err := concurrent.Pool{Context: p.ctx, Size: workerCount}.Run(workerCount, func(worker int) error {
		start, end := worker*len(keys)/workerCount, (worker+1)*len(keys)/workerCount
		return p.decideRange(rule, keys[start:end], decisions[start:end], len(keys))
	})
	for index := 0; index < len(keys) && err == nil; index++ {
		p.addDecision(rule, keys[index], &decisions[index])
	}
	return err
}

func (p *pass) decideRange(rule *scope.Rule, keys []string, decisions []decision, tableKeyCount int) (err error) {
	selector, table := p.NewSelector(), rule.Table.ID
	rows := selector.state.NewLookupCursor(kv.GetRowSpace(table), tableKeyCount, selector.state.Counts[table].Rows)
	defer kv.CloseCursor(rows, &err)
	entries := p.View.Store.ReadScopeIndex().NewCursor(p.index.entrySpace)
	defer kv.CloseCursor(entries, &err)
	for index, key := range keys {
		result := &decisions[index]
		selection, err := selector.selectRecord(rule, []byte(key), rows.Lookup([]byte(key)), false)
		if err == nil {
			result.before, err = decodeEntry(key, entries.Lookup(encodeEntryKey(derive.RowID{Table: table, Key: key})))
		}
		if err = cmp.Or(err, p.ctx.Err()); err != nil {
			return err
		}
		if result.after, result.linkedKeys = newEntry(table, selection), selection.linkedKeys; result.before.fingerprint == result.after.fingerprint {
			continue
		}
		if selection.Record != nil {
			p.findWriters(result, selection.Record)
		}
		if !p.isWhole {
			result.conflictPrefixes = selector.listUniquePrefixes(rule, key)
		}
	}
	return selector.err
}

// findWriters sets the writers and isNew of result, whose entry after is that of record.
func (p *pass) findWriters(result *decision, record *merge.Record) {
	hasOldVersion, isDerivable := false, !result.before.isAltered && !result.after.isAltered
	for index := range record.Versions {
		dot := record.Versions[index].Dot
		if index > 0 && dot == record.Versions[index-1].Dot || slices.Contains(result.writers, dot) {
			continue
		} else if p.index.indexed.Covers(dot) {
			hasOldVersion = true
		} else if result.writers = append(result.writers, dot); !p.isAuthorNode(p.View.GetNodeName(dot)) {
			isDerivable = false
		}
	}
	if result.isNew = !hasOldVersion && record.IsPlain() && record.Versions[0].Kind == commit.KindWrite; !isDerivable || hasOldVersion && !result.before.isHeld {
		result.writers = nil
	}
}

// listUniquePrefixes returns the key prefix of each unique conflict of a row in the record at key.
func (s *Selector) listUniquePrefixes(rule *scope.Rule, key string) (prefixes [][]byte) {
	if !slices.ContainsFunc(s.listBrokenConstraints(rule.Table), func(broken constraint) bool { return broken.conflict.Kind == merge.ConflictUnique }) {
		return nil
	}
	for row := range s.loadRecord(rule.Table, key).IterateRows() {
		for _, open := range s.listEntryConflicts(rule.Table, row) {
			if open.Conflict.Kind == merge.ConflictUnique {
				prefixes = append(prefixes, derive.EncodeConflictKey(open.Conflict, open.ConstraintValue, nil))
			}
		}
	}
	return prefixes
}

func (p *pass) addDecision(rule *scope.Rule, key string, result *decision) {
	id, before, after := derive.RowID{Table: rule.Table.ID, Key: key}, result.before, result.after
	for _, linked := range result.linkedKeys {
		p.addKey(id.Table, linked)
	}
	for _, prefix := range result.conflictPrefixes {
		p.addConflictingRows(id.Table, string(prefix))
	}
	// A node that has written a record keeps it until a download names it.
	if before.fingerprint != after.fingerprint || p.tables[id.Table].isWritten[key] {
		p.changes = append(p.changes, Change{id, result.writers, after.fingerprint})
	}
	if encoded := after.encode(key); !bytes.Equal(before.encode(key), encoded) {
		p.entries.Add(encodeEntryKey(id), encoded)
		p.watchedKeys = append(p.watchedKeys, listWatchedKeys(id, after)...)
	}
	if after.isHeld && !before.isHeld {
		p.addedEntryCount++
	} else if before.isHeld && !after.isHeld {
		p.addedEntryCount--
	}
	if p.isWhole || !slices.Equal(before.parents, after.parents) {
		// Every write of a row without an index entry is marked, so a new parent needs no search for those.
		for _, parent := range slices.Concat(before.parents, after.parents) {
			p.addChildren(rule, parent.key, p.isWhole || !result.isNew || before.isHeld)
		}
	}
}
