package scoping

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"slices"

	"meshdb/internal/model/merge"
	"meshdb/internal/model/scope"
	"meshdb/internal/storage/kv"
)

// ErrOutdatedIndex reports a stored index whose last pass was of another view.
var ErrOutdatedIndex = errors.New("the stored index is of another view")

// VerifyIndex compares the stored entries of the scope, and of the shared tables, with a decision of every record. A node must have requested the
// scope's changes at the view, and no pass may be running.
func (m *Membership) VerifyIndex() (err error) {
	stored := m.View.Store.ReadScopeIndex()
	encoded, err := stored.Get(indexStateSpace, []byte(m.Name))
	if encoded == nil {
		return cmp.Or(err, ErrOutdatedIndex)
	}
	state, err := decodeIndexState(encoded)
	if err != nil || state.list.runs[len(state.list.runs)-1].CommitCount != m.View.GetCommitCount() {
		return cmp.Or(err, ErrOutdatedIndex)
	}
	shared := &Membership{View: m.View, Rules: m.Rules, Name: sharedName, authors: m.authors}
	for _, rule := range m.Rules.Ordered {
		err = errors.Join(err, m.verifyTable(rule), shared.verifyTable(rule))
	}
	return err
}

func (m *Membership) verifyTable(rule *scope.Rule) error {
	entries, selector, table := map[string][]byte{}, m.NewSelector(), rule.Table
	space := kv.Space{Kind: kv.KindScopeEntry, ID: getIndexID(m.Name)}
	err := m.View.Store.ReadScopeIndex().ScanPrefix(space, kv.EncodeNumbers(uint64(table.ID)), func(key, encoded []byte) error {
		entries[decodeEntryKey(key).Key] = bytes.Clone(encoded)
		return nil
	})
	compare := func(key []byte, expected entry) error {
		actual, err := decodeEntry(string(key), entries[string(key)])
		if delete(entries, string(key)); err == nil && !bytes.Equal(expected.appendTo(nil, key), actual.appendTo(nil, key)) && !selector.isChangedByCollection(rule, key, actual, expected) {
			err = fmt.Errorf("the index of scope %s has the entry %+v for key %x of table %s, expected %+v", m.Name, actual, key, table.Name, expected)
		}
		return err
	}
	if err == nil && m.isIndexed(rule) {
		err = selector.state.ScanPrefix(kv.GetRowSpace(table.ID), nil, func(key, stored []byte) error {
			selection, err := selector.selectRecord(rule, key, stored, false)
			return cmp.Or(err, compare(key, newEntry(table.ID, selection)))
		})
	}
	for key := range entries {
		err = cmp.Or(err, compare([]byte(key), entry{}))
	}
	return err
}

// isChangedByCollection reports whether collecting a tombstone at key can have turned before into after. That removes the clock of the deletion,
// which is in the fingerprint of a former parent, and the owner of a deletion that records none; see addMissingOwners.
func (s *Selector) isChangedByCollection(rule *scope.Rule, key []byte, before, after entry) bool {
	differsOnlyInClocks := before.fingerprint == after.fingerprint && before.isAltered == after.isAltered &&
		slices.EqualFunc(before.parents, after.parents, func(left, right parentKey) bool {
			return left == right || left.key == right.key && left.fingerprint&right.fingerprint&formerParentFlag != 0 && uint32(left.fingerprint) == uint32(right.fingerprint)
		})
	return rule.Positions != nil && slices.ContainsFunc(s.loadRecord(rule.Table, string(key)).GetPresence(), func(version merge.Version) bool {
		return version.IsDeletion() && s.View.IsPruned(version.Dot) && (differsOnlyInClocks || scope.NeedsOwner(&version) && version.GetOwner() == nil)
	})
}
