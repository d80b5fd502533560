package scoping

import (
	"bytes"
	"cmp"
	"maps"
	"slices"

	"meshdb/internal/base/wire"
	"meshdb/internal/model/causal"
	"meshdb/internal/model/commit"
	"meshdb/internal/model/merge"
	"meshdb/internal/model/scope"
	"meshdb/internal/storage/derive"
	"meshdb/internal/storage/kv"
	"meshdb/internal/storage/store"
)

// This file finds the records that a pass must decide. A present key serves for the birth key of its row; see Selection.linkedKeys.

func (p *pass) addDirtyKeys(keys []dirtyKey, previousPins map[merge.RowID]merge.Tags) {
	for _, dirty := range keys {
		if dirty.isConflictPrefix {
			p.addConflictingRows(dirty.Table, dirty.Key)
		} else {
			p.addKey(dirty.Table, dirty.Key)
		}
	}
	// A pinned row can return from its deletion, and is in no filter until then.
	for _, pins := range []map[merge.RowID]merge.Tags{previousPins, p.pins} {
		for pin := range pins {
			p.addKey(p.Rules.Root.Table.ID, pin.Key)
		}
	}
}

func (p *pass) addWithChildren(keys []derive.RowID) {
	for _, key := range keys {
		p.addKey(key.Table, key.Key)
		p.addChildren(p.Rules.ByTable[key.Table], key.Key, false)
	}
}

// addWholeScope adds the records that the scope held, and all that it can hold except those of addAllMarkers.
func (p *pass) addWholeScope() {
	p.isWhole = true
	p.recordError(p.index.scanEntries(func(id derive.RowID, _ entry) { p.addKey(id.Table, id.Key) }))
	p.addDirtyKeys(nil, nil)
	for component := range p.values {
		p.tables[p.Rules.Root.Table.ID].references[component] = true
	}
	for _, rule := range p.Rules.Ordered {
		if rule.Kind == scope.KindShared {
			p.recordError(p.addScannedKeys(rule, func(_, _ []byte) bool { return true }))
		}
	}
	p.addAllConflictingRows()
}

// addAllConflictingRows adds the rows that can have a verdict, or be members without an index entry.
func (p *pass) addAllConflictingRows() {
	for _, rule := range p.Rules.Ordered {
		if rule.HasMembers() && p.View.GetTableCounts(rule.Table.ID).Conflicts > 0 {
			p.recordError(p.scanHidingConflicts(rule, func(open store.Conflict) { p.addKey(rule.Table.ID, string(open.RowKey)) }))
			p.addConflictingRows(rule.Table.ID, string([]byte{byte(merge.ConflictForeignKey)}))
			p.addConflictingRows(rule.Table.ID, string([]byte{byte(merge.ConflictUnique)}))
		}
	}
}

// addLoggedKeys replaces marks that are lost or incomplete. It returns false if the log lacks their commits, or has too many. It leaves the commits
// of the scope's nodes to addWrittenKeys, which has no limit.
func (p *pass) addLoggedKeys() bool {
	commits := p.View.SelectCommits()
	if commits.CountMissing(p.index.indexed) == 0 {
		return true
	}
	excluded := p.index.indexed.Clone()
	excluded.Unite(commits.SelectNodes(p.isAuthorNode))
	changed := p.View.SelectChangedRows(p.ctx, excluded)
	if changed == nil {
		return false
	}
	for rows, runs := range changed {
		for key := range runs.Iterate() {
			p.addKey(commit.TableID(rows.ID), string(key))
		}
	}
	p.recordError(p.index.scanEntries(func(id derive.RowID, held entry) {
		if held.isAltered || held.hasMovedRow { // it depends on other rows than its ancestors
			p.addKey(id.Table, id.Key)
		}
	}))
	p.addAllConflictingRows()
	return true
}

func (p *pass) addScannedKeys(rule *scope.Rule, isCandidate func(key, stored []byte) bool) error {
	return p.scanKeys(rule, func(key []byte) { p.addKey(rule.Table.ID, string(key)) }, isCandidate)
}

func (p *pass) scanKeys(rule *scope.Rule, visit func(key []byte), isCandidate func(key, stored []byte) bool) error {
	return p.View.GetState().ScanPrefix(kv.GetRowSpace(rule.Table.ID), nil, func(key, stored []byte) error {
		if isCandidate(key, stored) {
			visit(key)
		}
		return p.ctx.Err()
	})
}

func (p *pass) scanConflicts(rule *scope.Rule, prefix []byte, visit func(store.Conflict)) error {
	return p.View.GetState().ScanPrefix(kv.GetConflictSpace(rule.Table.ID), prefix, func(key, stored []byte) error {
		visit(derive.DecodeConflict(rule.Table, key, stored))
		return p.ctx.Err()
	})
}

func (p *pass) addConflictingRows(table commit.TableID, prefix string) {
	if rule, id := p.Rules.ByTable[table], (derive.RowID{Table: table, Key: prefix}); rule != nil && !p.scannedPrefixes[id] {
		p.scannedPrefixes[id] = true
		p.recordError(p.scanConflicts(rule, []byte(prefix), func(open store.Conflict) { p.addKey(table, string(open.RowKey)) }))
	}
}

// scanHidingConflicts visits the conflicts for which canHideReference is true.
func (p *pass) scanHidingConflicts(rule *scope.Rule, visit func(store.Conflict)) (err error) {
	duplicate := merge.Conflict{Kind: merge.ConflictUnique, Subject: uint64(rule.Table.Primary.ID)}
	prefixes := [][]byte{{byte(merge.ConflictDelete)}, {byte(merge.ConflictSchema)}, derive.EncodeConflictKey(duplicate, nil, nil)}
	for _, position := range rule.Positions {
		prefixes = append(prefixes, derive.EncodeConflictKey(merge.Conflict{Kind: merge.ConflictUpdate, Subject: uint64(rule.Table.Columns[position].ID)}, nil, nil))
	}
	if rule.HasMergePolicy() {
		prefixes = append(prefixes, []byte{byte(merge.ConflictUpdate)})
	}
	for index := 0; index < len(prefixes) && p.View.GetTableCounts(rule.Table.ID).Conflicts > 0; index++ {
		err = cmp.Or(err, p.scanConflicts(rule, prefixes[index], visit))
	}
	return err
}

// addReferringRows adds the rows that the tableWork.references of the tables of level describe.
func (p *pass) addReferringRows(level []*scope.Rule) {
	level = slices.DeleteFunc(slices.Clone(level), func(rule *scope.Rule) bool { return len(p.tables[rule.Table.ID].references) == 0 })
	p.addFoundKeys(level, func(rule *scope.Rule, visit func(key []byte)) error {
		return p.scanReferringRows(rule, p.tables[rule.Table.ID].references, visit)
	})
}

// addFoundKeys runs scanTable for each of rules in parallel, and adds the keys that it visits.
func (p *pass) addFoundKeys(rules []*scope.Rule, scanTable func(rule *scope.Rule, visit func(key []byte)) error) {
	found := make([][]string, len(rules))
	p.runTasks(len(rules), func(index int) error {
		return scanTable(rules[index], func(key []byte) { found[index] = append(found[index], string(key)) })
	})
	for index, keys := range found {
		for _, key := range keys {
			p.addKey(rules[index].Table.ID, key)
		}
	}
}

// addChildrenOfFormerParents adds the orphans and hidden rows under the table of parent. No index leads from an ancestor to their deleted parents.
func (p *pass) addChildrenOfFormerParents(parent *scope.Rule) {
	for _, rule := range parent.Children {
		if rule.IsEnforced() && p.View.GetTableCounts(rule.Table.ID).Conflicts > 0 {
			p.recordError(p.scanHidingConflicts(rule, func(open store.Conflict) { p.addKey(rule.Table.ID, string(open.RowKey)) }))
			p.addConflictingRows(rule.Table.ID, string(derive.EncodeConflictKey(derive.GetForeignKeyConflict(rule.OwnerKey), nil, nil)))
		}
	}
}

func (p *pass) scanReferringRows(rule *scope.Rule, references map[string]bool, visit func(key []byte)) (err error) {
	selector, index := p.NewSelector(), rule.FindIndex()
	isListed := func(reference []byte) bool { _, isListed := references[string(reference)]; return isListed }
	hasListedReference := func(record *merge.Record) bool {
		return slices.ContainsFunc(slices.Collect(record.IterateRows()), func(row *merge.Row) bool {
			return slices.ContainsFunc(rule.AppendReferences(nil, row), func(reference scope.Reference) bool { return isListed(reference.Key) })
		})
	}
	if index == nil {
		err = p.scanKeys(rule, visit, func(key, stored []byte) bool {
			return isListed(rule.ExtractReference(key)) || hasListedReference(selector.decodeRecord(rule.Table, key, stored, false))
		})
		return cmp.Or(err, selector.err)
	}
	entries := selector.state.NewCursor(kv.GetIndexSpace(rule.Table, index))
	defer kv.CloseCursor(entries, &err)
	includesHidden, valid := false, false
	for position, reference := range p.tables[rule.Table.ID].getSortedReferences() {
		if includesHidden = includesHidden || references[reference]; position == 0 || valid && string(entries.GetKey()) < reference {
			valid = entries.Seek([]byte(reference))
		}
		for ; valid && bytes.HasPrefix(entries.GetKey(), []byte(reference)); valid = entries.Next() {
			visit(derive.GetRowKey(rule.Table, index, entries.GetKey()))
		}
	}
	if includesHidden && hasScatteredMarkers(rule) {
		err = p.scanKeys(rule, visit, func(key, stored []byte) bool { return mayHaveMarker(stored) && isListed(rule.ExtractReference(key)) })
	}
	if includesHidden && !p.isWhole && err == nil {
		err = p.scanHidingConflicts(rule, func(open store.Conflict) {
			if hasListedReference(selector.loadRecord(rule.Table, string(open.RowKey))) {
				visit(open.RowKey)
			}
		})
	}
	return cmp.Or(err, selector.err)
}

func mayHaveMarker(stored []byte) bool {
	return !merge.IsShownEncoding(stored) || merge.HasMarksEncoding(stored)
}

// addWrittenKeys adds the records that the scope's nodes have written since the previous pass. It returns false if the log lacks those commits.
func (p *pass) addWrittenKeys() bool {
	written, epochs := p.View.SelectCommits().SelectNodes(p.isAuthorNode), epochScopes{}
	isOfScope := func(held *commit.Commit) bool { return p.authors.hasWritten(epochs, held.Dot) }
	return written.IsEmpty() || len(p.index.state.runs) > 0 && p.addKeysOfCommits(written.ListMissing(p.index.indexed), isOfScope) == nil
}

// addKeysOfCommits adds the keys of the commits in ranges, as written if isOfScope selects the commit. Each table's go to its maps at once,
// which avoids most cache misses.
func (p *pass) addKeysOfCommits(ranges []causal.Range, isOfScope func(*commit.Commit) bool) error {
	keys, isWritten := map[commit.TableID][]string{}, false
	err := ScanWrittenKeys(p.View, ranges, func(held *commit.Commit) bool { isWritten = isOfScope(held); return true }, func(table commit.TableID, key []byte) {
		if isWritten {
			keys[table] = append(keys[table], string(key))
		} else {
			p.addKey(table, string(key))
		}
	})
	tables := slices.Collect(maps.Keys(keys))
	p.runTasks(len(tables), func(index int) error {
		work := p.tables[tables[index]]
		for _, key := range keys[tables[index]] {
			work.addKey(key, true)
		}
		return nil
	})
	return err
}

// addAllMarkers scans the tables for the scope's deletion markers, which nothing else leads to.
func (p *pass) addAllMarkers() {
	p.addFoundKeys(slices.DeleteFunc(slices.Clone(p.Rules.Ordered), func(rule *scope.Rule) bool { return rule.Positions == nil }), func(rule *scope.Rule, visit func(key []byte)) error {
		selector := p.NewSelector()
		err := p.scanKeys(rule, visit, func(key, stored []byte) bool {
			return mayHaveMarker(stored) && slices.ContainsFunc(selector.decodeRecord(rule.Table, key, stored, false).GetPresence(), selector.isMarkerOfScope)
		})
		return cmp.Or(err, selector.err)
	})
}

// ScanWrittenKeys calls visitKey for each operation of the commits in ranges that isSelected selects.
func ScanWrittenKeys(view *store.View, ranges []causal.Range, isSelected func(*commit.Commit) bool, visitKey func(commit.TableID, []byte)) error {
	return view.ReadSegments(ranges, func(segment *commit.Segment) error {
		commits, err := segment.Decode()
		for index := range commits {
			if !isSelected(&commits[index]) {
				continue
			}
			for reader := wire.NewReader(commits[index].Body); len(reader.Remaining()) > 0; {
				table, key, _ := commit.ReadEnvelope(&reader)
				visitKey(table, key)
			}
		}
		return err
	})
}
