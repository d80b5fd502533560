package scoping

import (
	"bytes"
	"cmp"
	"context"
	"crypto/sha256"
	"encoding/binary"
	"math"
	"slices"

	"meshdb/internal/base/concurrent"
	"meshdb/internal/model/commit"
	"meshdb/internal/model/merge"
	"meshdb/internal/model/schema"
	"meshdb/internal/model/scope"
	"meshdb/internal/model/value"
	"meshdb/internal/storage/derive"
	"meshdb/internal/storage/kv"
	"meshdb/internal/storage/store"
)

// This file finds what a scoped node shows by reading every row of a full node. It uses no index.

// ScanRows calls visit, in the order of the primary key, with the values of each row of table that the scope shows.
func (m *Membership) ScanRows(ctx context.Context, table *schema.Table, visit func([]value.Value)) error {
	if !m.Rules.ByTable[table.ID].HasMembers() {
		return nil
	}
	selector, rows := m.NewSelector(), kv.GetRowSpace(table.ID)
	var projection merge.Projection
	return selector.state.ScanPrefix(rows, nil, func(key, stored []byte) error {
		if !merge.IsShownEncoding(stored) {
			return nil
		}
		id, err := merge.RowID{Key: string(key)}, ctx.Err()
		if merge.HasMarksEncoding(stored) && err == nil {
			id, err = selector.state.FindShownRow(table.ID, key)
		}
		if id.Key != string(key) && err == nil {
			stored, err = selector.state.Get(rows, []byte(id.Key))
		}
		row, selectErr := selector.selectRow(table.ID, id, stored)
		if err = cmp.Or(err, selectErr); row == nil || err != nil {
			return err
		}
		values, err := projection.GetValues(table, row.BirthKey, row)
		if values != nil {
			visit(values)
		}
		return kv.MarkCorrupt(err)
	})
}

// selectRow returns the row as the scope holds it, or nil if it is no member.
func (s *Selector) selectRow(table commit.TableID, id merge.RowID, stored []byte) (*merge.Row, error) {
	selection, err := s.SelectRecord(table, []byte(id.Key), stored)
	if err != nil || !slices.Contains(selection.Members, id.Generation) {
		return nil, err
	}
	return selection.Record.SelectRow(id.Generation), nil
}

// ScanConflicts calls visit for each conflict of table that the scope has, with its row as the scope holds it.
func (m *Membership) ScanConflicts(ctx context.Context, table *schema.Table, visit func(store.Conflict, *merge.Row)) error {
	selector := m.NewSelector()
	return m.View.ScanConflicts(table, func(open store.Conflict) error {
		stored, err := selector.state.Get(kv.GetRowSpace(table.ID), open.RowKey)
		row, selectErr := selector.selectRow(table.ID, open.GetRowID(), stored)
		if row != nil && open.Kind == merge.ConflictDelete && !row.IsVisible() && row.HasVerdict(merge.VerdictPartial) { // its present key can be withheld
			if open.ConstraintValue = row.GetKey(row.BirthKey); bytes.Equal(open.ConstraintValue, row.BirthKey) {
				open.ConstraintValue = nil
			}
		}
		// The conflict of a withheld value would disclose that.
		if row != nil && (!open.IsOfIndexEntry() || !row.HasVerdict(merge.VerdictPartial) || row.FindConflictVerdict(open.Conflict, open.ConstraintValue) != nil) {
			visit(open, row)
		}
		return cmp.Or(err, selectErr, ctx.Err())
	})
}

// DigestTables returns the store.View.DigestTables of a scoped node whose base is the view, and that has no tail.
func (m *Membership) DigestTables(ctx context.Context) ([sha256.Size]byte, error) {
	filtered := *m
	if err := filtered.prepareScans(ctx); err != nil {
		return [sha256.Size]byte{}, err
	}
	return m.View.DigestRows(ctx, func(table *schema.Table, visit func([]value.Value)) error {
		return filtered.ScanRows(ctx, table, visit)
	})
}

// prepareScans sets conflictingKeys and parentKeys, which save the lookups of the conflicts and ancestors of every outside row.
func (m *Membership) prepareScans(ctx context.Context) (err error) {
	m.conflictingKeys, m.parentKeys = map[commit.TableID]keySet{}, map[commit.TableID]keySet{}
	for _, rule := range m.Rules.Ordered {
		if m.conflictingKeys[rule.Table.ID], err = m.findConflictingKeys(ctx, rule, math.MaxInt); err != nil {
			return err
		}
	}
	for level := slices.DeleteFunc(slices.Clone(m.Rules.Ordered), func(rule *scope.Rule) bool { return rule.Parent != nil }); len(level) > 0; {
		level = slices.DeleteFunc(level, func(rule *scope.Rule) bool { return len(rule.Children) == 0 })
		found := make([]map[string]bool, len(level))
		err := concurrent.Pool{Context: ctx, Size: m.View.Store.GetOptions().WorkerCount}.Run(len(level), func(index int) (err error) {
			found[index], err = m.NewSelector().scanParentKeys(ctx, level[index])
			return err
		})
		if err != nil {
			return err
		}
		var children []*scope.Rule
		for index, rule := range level {
			m.parentKeys[rule.Table.ID], children = found[index], append(children, rule.Children...)
		}
		level = children
	}
	return nil
}

// scanParentKeys returns a superset of the keys for which findParent finds a row in the table of rule.
func (s *Selector) scanParentKeys(ctx context.Context, rule *scope.Rule) (map[string]bool, error) {
	keys := map[string]bool{}
	err := s.state.ScanPrefix(kv.GetRowSpace(rule.Table.ID), nil, func(key, stored []byte) error {
		record := s.decodeRecord(rule.Table, key, stored, false)
		if row := record.SelectResidentRow(); record.Forwarding != nil || row != nil && s.findAccess(rule, row).IsMember {
			keys[string(key)] = true
		}
		return cmp.Or(s.err, ctx.Err())
	})
	return keys, cmp.Or(err, s.checkReads())
}

// DigestConflicts is DigestTables for the function DigestConflicts.
func (m *Membership) DigestConflicts(ctx context.Context) ([sha256.Size]byte, error) {
	return digestConflicts(m.View, func(table *schema.Table, visit func(store.Conflict, *merge.Row)) error {
		return m.ScanConflicts(ctx, table, visit)
	})
}

// DigestConflicts returns a digest of a scoped node's conflicts and of the versions of their rows. It omits their details, which can describe outside rows.
func DigestConflicts(ctx context.Context, view *store.View) ([sha256.Size]byte, error) {
	var record merge.Record
	return digestConflicts(view, func(table *schema.Table, visit func(store.Conflict, *merge.Row)) error {
		return view.ScanConflicts(table, func(open store.Conflict) error {
			err := view.GetState().ReadPresence(&record, table.ID, open.RowKey)
			visit(open, record.SelectRow(open.Generation))
			return cmp.Or(err, ctx.Err())
		})
	})
}

func digestConflicts(view *store.View, scanConflicts func(*schema.Table, func(store.Conflict, *merge.Row)) error) (_ [sha256.Size]byte, err error) {
	hash := sha256.New()
	for _, open := range view.GetCatalog().Conflicts {
		hash.Write(kv.EncodeNumbers(uint64(open.ID)))
	}
	for _, table := range derive.ListTables(view.GetCatalog()) {
		var entries [][]byte // their stored order depends on keys that can be withheld
		err = cmp.Or(err, scanConflicts(table, func(open store.Conflict, row *merge.Row) {
			entries = append(entries, binary.BigEndian.AppendUint64(open.ID[:], GetFingerprint(table.ID, &merge.Record{Versions: row.Versions})))
		}))
		slices.SortFunc(entries, bytes.Compare)
		hash.Write(slices.Concat(entries...))
	}
	return [sha256.Size]byte(hash.Sum(nil)), err
}
