package scoping

import (
	"bytes"
	"cmp"
	"context"
	"encoding/binary"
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

// An owner is a key of a parent table, a root value, or the name of a scope that wrote a version. A record can be in a scope, or lead its children
// there, only through one of its owners, a pin, or a record that shares a primary key with it.
//
// A regular record has one shown row under its birth key, at most one reference, and its parent. The index of its owner key leads to it. The owner
// index lists every other record under each of its owners, once for all scopes. Its entries are never deleted, so it also serves an older view.

// These stand for the tables of the owners that are no rows.
const (
	rootValueTable commit.TableID = iota
	authorTable
)

func getOwnerSpace(ownerTable commit.TableID) kv.Space {
	return kv.Space{Kind: kv.KindScopeOwner, ID: uint64(ownerTable)}
}

func encodeAuthorOwner(scopeName string) []byte { return wire.AppendBytes(nil, scopeName) }

// getOwnerTable returns the table of the owners that the references of rule name.
func getOwnerTable(rule *scope.Rule) commit.TableID {
	if rule.Parent == nil {
		return rootValueTable
	}
	return rule.Parent.Table.ID
}

// ownerVisitor receives an owner, which is valid during the call.
type ownerVisitor func(ownerTable commit.TableID, owner []byte)

// findRegularReference returns the reference of record, which can be nil, if that is regular. It appends to buffer.
func (s *Selector) findRegularReference(rule *scope.Rule, record *merge.Record, buffer []byte) (reference []byte, isRegular bool) {
	if rule.Positions == nil || record.Forwarding != nil || len(record.GetPresence()) != 1 || !record.HasOneRow() {
		return nil, false
	}
	row := (*merge.Row)(record)
	if reference, isRegular = rule.AppendPlainReference(buffer, record); !isRegular {
		references := rule.AppendReferences(nil, row)
		if len(references) > 1 || record.SelectResidentRow() == nil || row.Versions[0].IsDeletion() {
			return nil, false
		} else if len(references) == 1 {
			reference = references[0].Key
		}
	}
	return reference, rule.OwnerKey == nil || !slices.ContainsFunc(s.listEntryConflicts(rule.Table, row), func(open merge.Verdict) bool {
		return open.Conflict == derive.GetForeignKeyConflict(rule.OwnerKey)
	})
}

// visitOwners visits each owner of record at least once.
func (s *Selector) visitOwners(rule *scope.Rule, record *merge.Record, visit ownerVisitor) {
	if rule.Kind == scope.KindDropped && !slices.ContainsFunc(slices.Collect(record.IterateRows()), func(row *merge.Row) bool {
		return len(s.listRowConflicts(rule.Table, row)) > 0
	}) {
		return
	}
	for index := range record.GetPresence() {
		for _, component := range rule.Rules.EncodeRootValues(scope.ReadOwner(&record.Versions[index]).ListAllRootValues()) {
			visit(rootValueTable, component)
		}
	}
	if rule.Kind == scope.KindShared {
		return
	}
	lastName := ""
	for index := range record.Versions {
		for _, dot := range [...]causal.Dot{record.Versions[index].Dot, record.Versions[index].Origin} {
			if dot.IsZero() {
				continue
			} else if name := s.authors.findScope(s.epochs, dot); name != "" && name != lastName {
				visit(authorTable, encodeAuthorOwner(name))
				lastName = name
			}
		}
	}
	if rule.Positions == nil {
		return
	} else if reference := rule.ExtractReference(record.BirthKey); reference != nil {
		visit(getOwnerTable(rule), reference)
	}
	for row := range record.IterateRows() {
		references := rule.AppendReferences(nil, row)
		for _, tag := range row.GetSeparatedTags() { // see applyLateTransfers
			references = rule.AppendReferences(references, row.SelectTag(tag))
		}
		for _, reference := range references {
			visit(getOwnerTable(rule), reference.Key)
		}
	}
}

// ownerEntries is new entries of the owner index, by the owner's table.
type ownerEntries struct {
	runs  map[commit.TableID]*kv.Run
	key   []byte
	count int
}

func (e *ownerEntries) addEntry(ownerTable commit.TableID, owner []byte, table commit.TableID, key []byte) {
	if e.runs == nil {
		e.runs = map[commit.TableID]*kv.Run{}
	}
	if e.runs[ownerTable] == nil {
		e.runs[ownerTable] = new(kv.Run)
	}
	e.key = append(binary.BigEndian.AppendUint64(append(e.key[:0], owner...), uint64(table)), key...)
	var length [binary.MaxVarintLen64]byte
	e.runs[ownerTable].Add(e.key, binary.AppendUvarint(length[:0], uint64(len(owner))))
	e.count++
}

func writeOwnerEntries(ctx context.Context, target *store.Store, parts ...*ownerEntries) error {
	runs, writes := map[commit.TableID][]*kv.Run{}, kv.Layer{}
	for _, part := range parts {
		for ownerTable, run := range part.runs {
			runs[ownerTable] = append(runs[ownerTable], run)
		}
	}
	for ownerTable, unsorted := range runs {
		writes.AddRun(getOwnerSpace(ownerTable), kv.CombineRuns(unsorted...))
	}
	return target.WriteScopeIndex(ctx, writes)
}

// scanOwnedRecords visits the records that the owner index lists under owners, which ascend. A key is valid during the call.
func (x *Indexer) scanOwnedRecords(ownerTable commit.TableID, owners [][]byte, visit func(owner []byte, table commit.TableID, key []byte)) error {
	return x.scanPrefixes(x.store.ReadScopeIndex(), getOwnerSpace(ownerTable), owners, func(owner, key, value []byte) {
		// An entry from before a change of the owner's type can have a longer owner.
		if length, _ := binary.Uvarint(value); int(length) == len(owner) {
			visit(owner, commit.TableID(binary.BigEndian.Uint64(key[length:])), key[length+8:])
		}
	})
}

// scanPrefixes visits the keys of target that start with one of prefixes, which ascend.
func (x *Indexer) scanPrefixes(state kv.State, target kv.Space, prefixes [][]byte, visit func(prefix, key, value []byte)) (err error) {
	if len(prefixes) == 0 {
		return nil
	}
	entries, visitedCount := state.NewCursor(target), int64(0)
	defer kv.CloseCursor(entries, &err)
	valid := entries.Seek(prefixes[0])
	for _, prefix := range prefixes {
		if valid && bytes.Compare(entries.GetKey(), prefix) < 0 {
			valid = entries.Seek(prefix)
		}
		for ; valid && bytes.HasPrefix(entries.GetKey(), prefix); valid = entries.Next() {
			visit(prefix, entries.GetKey(), entries.GetValue())
			visitedCount++
		}
	}
	x.scannedCount.Add(visitedCount)
	return nil
}

// scanTableOwners visits the entries that the owner index needs for all records of the table of rule. It reads the whole table.
func (x *Indexer) scanTableOwners(m *Membership, rule *scope.Rule, visit func(ownerTable commit.TableID, owner, key []byte)) error {
	selector, hasIndex := m.NewSelector(), rule.FindIndex() != nil
	visitRecord := func(record *merge.Record) error {
		selector.visitOwners(rule, record, func(ownerTable commit.TableID, owner []byte) { visit(ownerTable, owner, record.BirthKey) })
		return selector.err
	}
	err := x.scanSpace(selector.state.State, kv.GetConflictSpace(rule.Table.ID), nil, func(key, stored []byte) error {
		open := derive.DecodeConflict(rule.Table, key, stored)
		if open.Kind != merge.ConflictForeignKey && !canHideReference(rule, open.Conflict) {
			return nil
		}
		record := selector.loadRecord(rule.Table, string(open.RowKey))
		if _, isRegular := selector.findRegularReference(rule, record, nil); isRegular {
			return selector.err
		}
		return visitRecord(record)
	})
	if err != nil || rule.Kind == scope.KindDropped {
		return err
	}
	return x.scanSpace(selector.state.State, kv.GetRowSpace(rule.Table.ID), nil, func(key, stored []byte) error {
		if hasIndex && !mayHaveMarker(stored) && !merge.HasForwardingEncoding(stored) {
			return nil
		}
		record := selector.decodeRecord(rule.Table, key, stored, false)
		if reference, isRegular := selector.findRegularReference(rule, record, nil); !isRegular {
			return visitRecord(record)
		} else if !hasIndex && reference != nil {
			visit(getOwnerTable(rule), reference, key)
		}
		return selector.err
	})
}

// indexTableOwners adds the entries of scanTableOwners.
func (x *Indexer) indexTableOwners(m *Membership, rule *scope.Rule) (writeErr error) {
	entries := new(ownerEntries)
	err := x.scanTableOwners(m, rule, func(ownerTable commit.TableID, owner, key []byte) {
		if entries.addEntry(ownerTable, owner, rule.Table.ID, key); entries.count >= x.keyLimit {
			writeErr, entries = cmp.Or(writeErr, writeOwnerEntries(x.lifetime, x.store, entries)), new(ownerEntries)
		}
	})
	return cmp.Or(err, writeErr, writeOwnerEntries(x.lifetime, x.store, entries))
}

// scanSpace is kv.State.ScanPrefix, and counts the keys.
func (x *Indexer) scanSpace(state kv.State, target kv.Space, prefix []byte, visit func(key, value []byte) error) error {
	visitedCount := int64(0)
	defer func() { x.scannedCount.Add(visitedCount) }()
	return state.ScanPrefix(target, prefix, func(key, value []byte) error {
		if visitedCount++; visitedCount%keysPerTask == 0 && x.lifetime.Err() != nil {
			return x.lifetime.Err()
		}
		return visit(key, value)
	})
}
