package scoping

import (
	"bytes"
	"slices"
	"sync/atomic"

	"meshdb/internal/model/commit"
	"meshdb/internal/model/merge"
	"meshdb/internal/model/scope"
	"meshdb/internal/storage/derive"
	"meshdb/internal/storage/store"
)

// RecordOwners makes the deletions of target record their scope.Owner, once the cluster has a root table.
func RecordOwners(target *store.Store, getDefinitions func() (*scope.Definitions, error)) {
	var cached atomic.Pointer[scope.Rules]
	target.SetOwnerSource(func(view *store.View) (store.OwnerFinder, error) {
		definitions, err := getDefinitions()
		if err != nil || definitions.Root == nil {
			return nil, err
		}
		rules := cached.Load()
		if rules == nil || rules.Catalog != view.GetCatalog() || rules.Definitions != definitions {
			rules = scope.NewRules(view.GetCatalog(), definitions)
			cached.Store(rules)
		}
		return commitOwners{newOwnerFinder(view), rules}, nil
	})
}

// commitOwners implements store.OwnerFinder.
type commitOwners struct {
	finder ownerFinder
	rules  *scope.Rules
}

func (o commitOwners) FindOwner(table commit.TableID, id merge.RowID) (owner scope.Owner, _ error) {
	if rule := o.rules.ByTable[table]; rule != nil && rule.Positions != nil {
		owner = o.finder.findOwner(rule, o.finder.loadRow(rule.Table, id))
	}
	return owner, o.finder.err
}

func (o commitOwners) SplitReferences(operation *commit.Operation) error {
	if rule := o.rules.ByTable[operation.Table]; rule != nil {
		o.finder.splitReference(rule, operation)
	}
	return o.finder.err
}

// ownerFinder serves one commit. Its Selector only loads rows.
type ownerFinder struct {
	*Selector
	rootValues map[derive.RowID][]scope.RootValue // by present key
}

func (f ownerFinder) findOwner(rule *scope.Rule, row *merge.Row) scope.Owner {
	references := rule.AppendReferences(nil, row)
	owner := rule.DescribeParent(row, references)
	for _, reference := range references {
		if rule.Kind == scope.KindRoot {
			owner.RootValues = append(owner.RootValues, rule.DescribeRootValue(reference)...)
		} else {
			owner.RootValues = append(owner.RootValues, f.findRootValues(rule.Parent, string(reference.Key))...)
		}
	}
	if owner.RootValues == nil && rule.Kind == scope.KindOwned {
		for index := range row.GetPresence() {
			owner.RootValues = append(owner.RootValues, scope.ReadOwner(&row.Versions[index]).RootValues...)
		}
	}
	slices.SortFunc(owner.RootValues, slices.Compare)
	owner.RootValues = slices.CompactFunc(owner.RootValues, slices.Equal)
	for index := range row.GetPresence() {
		for _, recorded := range scope.ReadOwner(&row.Versions[index]).ListAllRootValues() {
			if !slices.ContainsFunc(owner.ListAllRootValues(), func(listed scope.RootValue) bool { return bytes.Equal(listed, recorded) }) {
				owner.FormerRootValues = append(owner.FormerRootValues, recorded)
			}
		}
	}
	return owner
}

// findRootValues returns the scope.Owner.RootValues of the row that is shown under presentKey, or else of the last that was inserted there.
func (f ownerFinder) findRootValues(rule *scope.Rule, presentKey string) []scope.RootValue {
	id := derive.RowID{Table: rule.Table.ID, Key: presentKey}
	values, isCached := f.rootValues[id]
	if !isCached {
		row := f.loadShownRow(rule.Table, presentKey)
		if row == nil {
			row = f.loadRecord(rule.Table, presentKey).SelectLastRow()
		}
		if values = f.findOwner(rule, row).RootValues; len(f.rootValues) >= maxCachedParentCount {
			clear(f.rootValues)
		}
		f.rootValues[id] = values
	}
	return values
}

// isMarkerOfScope reports whether the scope wrote version, of the presence, or had the row that it deleted.
func (s *Selector) isMarkerOfScope(version merge.Version) bool {
	return s.isAuthor(&version) || s.hasAnyValue(scope.ReadOwner(&version).ListAllRootValues())
}

func (m *Membership) hasAnyValue(recorded []scope.RootValue) bool {
	return slices.ContainsFunc(m.Rules.EncodeRootValues(recorded), func(component []byte) bool { return m.values[string(component)] })
}

// hasMarkerOfScope reports whether an insert of the key of record on the scope's nodes must see a deletion there, whoever has the deleted row now.
func (s *Selector) hasMarkerOfScope(rule *scope.Rule, record *merge.Record) bool {
	return rule.Positions != nil && slices.ContainsFunc(record.GetPresence(), func(version merge.Version) bool {
		return version.GetRangeEnd() > version.Generation && s.isMarkerOfScope(version)
	})
}

// removeOutsideOwners removes from selection the owners that the deletions of other scopes record. An owner in derived is sent only if it has a value of the
// scope, because another server can have collected its tombstone.
func (s *Selector) removeOutsideOwners(selection *Selection, derived []commit.Reference) {
	for index, version := range selection.Record.GetPresence() {
		if version.GetOwner() == nil || s.isAuthor(&version) && !slices.Contains(derived, version.GetReference()) || s.hasAnyValue(scope.ReadOwner(&version).RootValues) {
			continue
		} else if !selection.isAbridged {
			selection.isAbridged, selection.Record.Versions = true, slices.Clone(selection.Record.Versions)
		}
		selection.Record.Versions[index].Value = merge.ReplaceOwner(version.Value, nil)
	}
}

// listFormerParents returns the rows of the scope that were inserted or deleted under key in the table of rule, and are no longer shown there.
func (s *Selector) listFormerParents(rule *scope.Rule, key []byte) []*scope.Parent {
	id := derive.RowID{Table: rule.Table.ID, Key: string(key)}
	parents, isCached := s.formerParents[id]
	if isCached {
		return parents
	}
	record := s.loadRecord(rule.Table, id.Key)
	rows := slices.Collect(record.IterateRows())
	for index := range record.GetPresence() {
		if moved := scope.ReadOwner(&record.Versions[index]).MovedRow; moved.Key != "" {
			if row := s.loadRow(rule.Table, moved); row.IsDeleted() && bytes.Equal(row.GetKey(row.BirthKey), key) {
				rows = append(rows, row)
			}
		}
	}
	for _, row := range rows {
		if parent := s.findFormerParent(rule, row); parent != nil {
			parents = append(parents, parent)
		}
	}
	if len(s.formerParents) >= maxCachedParentCount {
		clear(s.formerParents)
	}
	s.formerParents[id] = parents
	return parents
}

// findFormerParent returns nil if row is shown under its birth key, is not of the scope, or can stand for an entity outside it.
func (s *Selector) findFormerParent(rule *scope.Rule, row *merge.Row) *scope.Parent {
	if s.isShown(rule.Table, row) && bytes.Equal(row.GetKey(row.BirthKey), row.BirthKey) {
		return nil
	}
	if !s.findOwnerAccess(rule, row).IncludesAllInserts(row) {
		return nil
	}
	return rule.NewFormerParent(row)
}

// addMissingOwners gives each deletion of record that is older than the scopes the owner in its tombstone. Collection keeps a tombstone while
// a conflict needs it. A child gets only its parent, since the root values can have changed since the deletion.
func (s *Selector) addMissingOwners(rule *scope.Rule, key []byte, record *merge.Record) {
	if rule == nil || rule.Positions == nil || rule.Kind == scope.KindOwned && rule.IsInPrimaryKey() {
		return
	}
	for index := range record.GetPresence() {
		deletion := &record.Versions[index]
		if !scope.NeedsOwner(deletion) || deletion.GetOwner() != nil {
			continue
		}
		tombstone := &merge.Record{BirthKey: key}
		s.recordError(derive.ScanRecords(s.state, rule.Table.ID, key, record, func(_ []byte, supersessions []merge.Supersession) error {
			for _, supersession := range supersessions {
				for _, version := range supersession.Versions {
					if supersession.By.Dot == deletion.Dot && version.Value != nil && version.Generation == deletion.Generation {
						version.Value = bytes.Clone(version.Value)
						tombstone.AddVersion(version)
					}
				}
			}
			return nil
		}))
		row := tombstone.SelectRow(deletion.Generation)
		// Without the cell, the reference would be read as the column's default.
		if !row.IsShown() || slices.ContainsFunc(rule.Positions, func(position int) bool {
			return rule.Table.Columns[position].IsStored && len(row.GetRegister(rule.Table.Columns[position].ID)) == 0
		}) {
			continue
		}
		references := rule.AppendReferences(nil, row)
		owner := rule.DescribeParent(row, references)
		if rule.Kind == scope.KindRoot && len(references) == 1 {
			owner.RootValues = rule.DescribeRootValue(references[0])
		}
		if encoded := owner.Encode(); encoded != nil {
			deletion.Value, s.derivedOwners = merge.ReplaceOwner(deletion.Value, encoded), append(s.derivedOwners, deletion.GetReference())
		}
	}
}
