package scoping

import (
	"bytes"
	"cmp"
	"maps"
	"slices"
	"sync"

	"meshdb/internal/model/commit"
	"meshdb/internal/model/merge"
	"meshdb/internal/model/scope"
	"meshdb/internal/storage/derive"
	"meshdb/internal/storage/extsort"
	"meshdb/internal/storage/kv"
)

// This file finds the records that a pass must decide. A present key serves for the birth key of its row; see Selection.linkedKeys.

// candidate is a record that a pass must decide.
type candidate struct {
	key []byte
	// stored, unless nil, is a copy of the stored record.
	stored []byte
	// isWritten is true if a new commit of the scope's own nodes wrote there.
	isWritten bool
	// isRouted is true if the filter has the key. isCreated is true if it has had it since the record's first write.
	isRouted, isCreated bool
}

func (w *tableWork) addKey(key []byte) { w.found = append(w.found, candidate{key: bytes.Clone(key)}) }

// takeCandidates returns the marks and found keys that are not decided yet, by ascending key.
func (w *tableWork) takeCandidates() []candidate {
	parts := append([][]candidate{w.found}, w.marked...)
	count := 0
	for _, part := range parts {
		count += len(part)
	}
	sorted := make([]extsort.Keyed[runPosition], 0, count)
	for partIndex, part := range parts {
		for index := range part {
			sorted = append(sorted, extsort.Keyed[runPosition]{Prefix: extsort.GetSortPrefix(part[index].key), Item: runPosition{uint32(partIndex), uint32(index)}})
		}
	}
	extsort.SortByKey(sorted, func(position runPosition) []byte { return parts[position.run][position.index].key })
	taken := make([]candidate, 0, count)
	for _, position := range sorted {
		next := parts[position.Item.run][position.Item.index]
		if len(taken) > 0 && bytes.Equal(taken[len(taken)-1].key, next.key) {
			last := &taken[len(taken)-1]
			*last = candidate{next.key, next.stored, last.isWritten || next.isWritten, last.isRouted || next.isRouted, last.isCreated || next.isCreated}
		} else if !w.isDecided(next.key) {
			taken = append(taken, next)
		}
	}
	w.found, w.marked, w.decided = nil, nil, append(w.decided, taken)
	return taken
}

func (w *tableWork) isDecided(key []byte) bool {
	return slices.ContainsFunc(w.decided, func(round []candidate) bool {
		_, isFound := slices.BinarySearchFunc(round, key, func(decided candidate, key []byte) int { return bytes.Compare(decided.key, key) })
		return isFound
	})
}

// addCandidates adds all that do not depend on a decision of the pass.
func (p *pass) addCandidates() error {
	state := &p.index.state
	for id, work := range p.tables {
		work.isWhole = p.input.areLost || p.input.revisions.Tables[id].Revision > state.revision
		for _, run := range p.input.byTable[id] {
			// After a change of its rule, a table's later writes can have gone to another index.
			if work.marked = append(work.marked, run.candidates); work.isWhole || run.rewriteCount != p.input.rewriteCount {
				for index := range run.candidates {
					run.candidates[index].stored = nil
				}
			}
		}
		if work.isWhole || p.input.lacksSideEffects {
			if err := p.addEntries(work); err != nil {
				return err
			}
		}
	}
	if p.Name == sharedName {
		return nil
	}
	return cmp.Or(p.addPins(), p.addValues())
}

// addEntries adds the records of work that have an entry. Unless the table is whole, only those that depend on other rows than their ancestors.
func (p *pass) addEntries(work *tableWork) error {
	return p.index.scanEntries(kv.EncodeNumbers(uint64(work.rule.Table.ID)), func(id derive.RowID, held entry) {
		if work.isWhole || held.isAltered || held.hasMovedRow {
			work.addKey([]byte(id.Key))
		}
	})
}

// addPins adds the rows whose pins have changed.
func (p *pass) addPins() error {
	if p.Rules.Root == nil {
		return nil
	}
	var previous map[merge.RowID]merge.Tags
	root, hasSamePins := p.tables[p.Rules.Root.Table.ID], p.pinSignature == p.index.state.pinSignature
	if last := p.index.last; last != nil {
		if hasSamePins && !root.isWhole {
			return nil
		} else if last.Rules.Root != nil && last.Rules.Root.Table.ID == root.rule.Table.ID {
			previous = last.pins
		}
	} else if !hasSamePins && !root.isWhole { // the last pass of an earlier process had other pins
		root.isWhole = true
		if err := p.addEntries(root); err != nil {
			return err
		}
	}
	for _, pins := range []map[merge.RowID]merge.Tags{previous, p.pins} {
		for id := range pins {
			if root.isWhole || previous[id] == nil || p.pins[id] == nil || !slices.Equal(previous[id], p.pins[id]) {
				root.addKey([]byte(id.Key))
				p.elements = append(p.elements, newFilterElement(root.rule.Table.ID, []byte(id.Key), p.index.subscription.slot))
			}
		}
	}
	return nil
}

// addValues adds the records of the values that the scope has gained or lost. A whole table gets those of all its values, and those that it wrote.
func (p *pass) addValues() (err error) {
	x, previous := p.index.indexer, p.index.state.values
	var all, changed [][]byte
	for component := range p.values {
		if all = append(all, []byte(component)); !previous[component] {
			changed = append(changed, []byte(component))
			p.elements = append(p.elements, newFilterElement(rootValueTable, []byte(component), p.index.subscription.slot))
		}
	}
	for component := range previous {
		if !p.values[component] {
			changed = append(changed, []byte(component))
		}
	}
	all, changed = sortKeys(all), sortKeys(changed)
	err = x.scanOwnedRecords(rootValueTable, changed, func(_ []byte, table commit.TableID, key []byte) {
		if work := p.tables[table]; work != nil {
			// The index of the shared tables knows no values, which decide whether a download has the owner of a deletion there.
			work.found = append(work.found, candidate{key: bytes.Clone(key), isWritten: work.rule.Kind == scope.KindShared})
		}
	})
	if slices.ContainsFunc(slices.Collect(maps.Values(p.tables)), func(work *tableWork) bool { return work.isWhole && p.isIndexed(work.rule) }) {
		err = cmp.Or(err, x.scanOwnedRecords(rootValueTable, all, p.addKeyIfWhole), x.scanOwnedRecords(authorTable, [][]byte{encodeAuthorOwner(p.Name)}, p.addKeyIfWhole))
	}
	if p.Rules.Root != nil {
		root := p.tables[p.Rules.Root.Table.ID]
		if root.references = changed; root.isWhole {
			root.references = all
		}
	}
	return err
}

func (p *pass) addKeyIfWhole(_ []byte, table commit.TableID, key []byte) {
	if work := p.tables[table]; work != nil && work.isWhole && p.isIndexed(work.rule) {
		work.addKey(key)
	}
}

// addReferringRows adds the regular records with one of the references of work, or all records of a whole shared table.
func (p *pass) addReferringRows(work *tableWork) error {
	x, state, table := p.index.indexer, p.View.GetState().State, work.rule.Table
	if work.rule.Kind == scope.KindShared && work.isWhole && (p.Name == sharedName || p.index.state.isOfFormat5) {
		return x.scanSpace(state, kv.GetRowSpace(table.ID), nil, func(key, _ []byte) error {
			work.addKey(key)
			return nil
		})
	} else if len(work.references) == 0 {
		return nil
	}
	index := work.rule.FindIndex()
	if index == nil { // the owner index has them
		return nil
	}
	return x.scanPrefixes(state, kv.GetIndexSpace(table, index), work.references, func(_, key, _ []byte) { work.addKey(derive.GetRowKey(table, index, key)) })
}

// addChildren follows the decisions of work. It sets the references of its child tables, and adds their irregular records.
func (p *pass) addChildren(work *tableWork) (err error) {
	if p.Name == sharedName || len(work.rule.Children) == 0 {
		return nil
	}
	changed := sortKeys(work.changedParents)
	// The router has found the children of a created parent, unless they can be older and in no conflict.
	withCreated := sync.OnceValue(func() [][]byte { return sortKeys(slices.Concat(changed, work.createdParents)) })
	listAll := sync.OnceValue(func() [][]byte {
		all := slices.Concat(changed, work.createdParents)
		err = p.index.scanEntries(kv.EncodeNumbers(uint64(work.rule.Table.ID)), func(_ derive.RowID, held entry) {
			for _, parent := range held.parents {
				all = append(all, []byte(parent.key))
			}
		})
		return sortKeys(all)
	})
	owners := changed
	for _, rule := range work.rule.Children {
		child := p.tables[rule.Table.ID]
		if child.references = changed; child.isWhole {
			child.references = listAll()
		} else if !rule.IsEnforced() {
			child.references = withCreated()
		}
		if len(child.references) > len(owners) { // each list includes the shorter ones
			owners = child.references
		}
	}
	return cmp.Or(err, p.index.indexer.scanOwnedRecords(work.rule.Table.ID, owners, func(owner []byte, table commit.TableID, key []byte) {
		if child := p.tables[table]; child != nil && child.rule.Parent == work.rule {
			if _, isFound := slices.BinarySearchFunc(child.references, owner, bytes.Compare); isFound {
				child.addKey(key)
			}
		}
	}))
}

// scanConflictingKeys visits the key of the row of each conflict of the table of rule under prefix.
func (x *Indexer) scanConflictingKeys(m *Membership, rule *scope.Rule, prefix []byte, visit func(key []byte)) error {
	return x.scanSpace(m.View.GetState().State, kv.GetConflictSpace(rule.Table.ID), prefix, func(key, stored []byte) error {
		visit(derive.DecodeConflict(rule.Table, key, stored).RowKey)
		return nil
	})
}
