package scoping

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"slices"

	"github.com/cespare/xxhash/v2"

	"meshdb/internal/model/commit"
	"meshdb/internal/model/merge"
	"meshdb/internal/model/schema"
	"meshdb/internal/model/scope"
	"meshdb/internal/model/value"
	"meshdb/internal/storage/derive"
	"meshdb/internal/storage/kv"
)

// Selection is the part of one record that a scope holds.
type Selection struct {
	// Record is nil if the scope holds nothing. Otherwise it has the readable versions of Members, the presence of the other rows, and
	// the verdicts. It has no history.
	Record *merge.Record
	// Members lists generations.
	Members []uint32
	// isAbridged is true if Record lacks a version, or has other owners than are stored.
	isAbridged bool
	// hasMovedRow is true if a row has moved to or from the record's key.
	hasMovedRow bool
	// parents has the shown members and the former parents, which need be no members, if their table has children.
	parents []parentKey
	// linkedKeys has the other records that share a primary key with a row of this one, and those of listSeparatedKeys.
	linkedKeys []string
}

// parentKey is a present key, and the scope.Parent.GetFingerprint of its row.
type parentKey struct {
	key         string
	fingerprint uint64
}

// formerParentFlag is set in the fingerprint of a result of Selector.findFormerParent, whose key is the birth key or that of its deletion.
const formerParentFlag = 1 << 33

// SelectRecord decides the record that table stores at key. The result aliases both.
func (s *Selector) SelectRecord(table commit.TableID, key, stored []byte) (Selection, error) {
	return s.selectRecord(s.Rules.ByTable[table], key, stored, true)
}

func (s *Selector) selectRecord(rule *scope.Rule, key, stored []byte, needsValues bool) (selection Selection, _ error) {
	if !rule.HasMembers() || stored == nil {
		return selection, nil
	}
	s.derivedOwners = nil
	record := s.reusedRecord
	if record == nil {
		record = new(merge.Record)
	}
	s.decodeInto(record, rule.Table, key, stored, needsValues)
	derivedOwners := slices.Clip(s.derivedOwners)
	if selection.isAbridged = derivedOwners != nil; s.err != nil {
		return selection, s.err
	}
	if s.reusedRecord != nil && record.IsPlain() && record.Forwarding == nil && record.HasOneRow() && !s.mayHaveEntryConflict(rule.Table.ID, key) {
		if access := s.findAccess(rule, (*merge.Row)(record)); access.IsFull() {
			return s.selectWholeRow(rule, record, access), cmp.Or(s.err, s.checkReads())
		}
	}
	selection.hasMovedRow = record.Forwarding != nil || record.HasKeyVersion()
	var withheld []commit.Reference
	var partialRows []*merge.Row
	for row := range record.IterateRows() {
		access, presentKey := s.findAccess(rule, row), row.GetKey(key)
		hidden := access.ListWithheld(row)
		if !access.IsFull() {
			withheld = append(withheld, listUnselectedValues(record, row)...)
		}
		if withheld = append(withheld, hidden...); !bytes.Equal(presentKey, key) {
			selection.linkedKeys = append(selection.linkedKeys, string(presentKey))
		}
		if selection.linkedKeys = append(selection.linkedKeys, listSeparatedKeys(rule, row)...); len(rule.Children) > 0 {
			if former := s.findFormerParent(rule, row); former != nil {
				selection.parents = append(selection.parents, parentKey{string(key), former.GetFingerprint() | formerParentFlag})
				if row.IsDeleted() && !bytes.Equal(presentKey, key) {
					selection.parents = append(selection.parents, parentKey{string(presentKey), former.GetFingerprint() | formerParentFlag})
				}
			}
		}
		if !access.IsMember {
			continue
		}
		if selection.Members = append(selection.Members, row.GetGeneration()); len(hidden) > 0 {
			partialRows = append(partialRows, row)
		}
		if len(rule.Children) > 0 && s.isShown(rule.Table, row) {
			selection.parents = append(selection.parents, parentKey{string(presentKey), newParent(row, access).GetFingerprint()})
		}
	}
	isHeld := len(selection.Members) > 0 || s.isOwnedKey(rule, record) || s.hasMarkerOfScope(rule, record)
	for _, holder := range record.Forwarding.ListHolders() {
		if holder.Key != string(key) {
			// The deletion of a moved row writes to the record of its present key, and must not cover the rows of that.
			isHeld = isHeld || s.findAccess(rule, s.loadRow(rule.Table, holder)).IsMember
			selection.linkedKeys = append(selection.linkedKeys, holder.Key)
		}
	}
	if isHeld && len(record.Versions) > 0 {
		if selection.Record = (&merge.Record{BirthKey: key, Versions: record.Versions}); len(withheld) > 0 {
			selection.isAbridged = true
			selection.Record.Versions = slices.DeleteFunc(slices.Clone(record.Versions), func(version merge.Version) bool {
				return slices.Contains(withheld, version.GetReference())
			})
		}
		s.removeOutsideOwners(&selection, derivedOwners)
		selection.Record.OmitLastParents() // they can be of another scope
		selection.Record.Verdicts = s.listVerdicts(rule, record, selection, partialRows)
	}
	return selection, cmp.Or(s.err, s.checkReads())
}

// selectWholeRow is a fast selectRecord for reusedRecord, if its only row is shown, has full access, and is in no conflict over an index entry.
// Members is not set.
func (s *Selector) selectWholeRow(rule *scope.Rule, record *merge.Record, access scope.Access) Selection {
	if len(rule.Children) == 0 {
		return Selection{Record: record}
	}
	return Selection{Record: record, parents: []parentKey{{string(record.BirthKey), newParent((*merge.Row)(record), access).GetFingerprint()}}}
}

// listUnselectedValues returns the values of row in record that merge.Record.SelectRow omits, as the reserve copy of a separated insert.
func listUnselectedValues(record *merge.Record, row *merge.Row) (omitted []commit.Reference) {
	if len(row.GetSeparatedTags()) == 0 {
		return nil
	}
	selected := slices.Concat(row.Versions, row.Strays)
	for _, version := range record.Versions[len(record.GetPresence()):] {
		if version.Generation == row.GetGeneration() && !slices.ContainsFunc(selected, func(other merge.Version) bool { return other.GetReference() == version.GetReference() }) {
			omitted = append(omitted, version.GetReference())
		}
	}
	return omitted
}

// isOwnedKey reports whether the key of record contains a value of the scope or a reference to a member, so that the scope's nodes can insert it.
// A key that was written only for another row with the parent's key is that row's data.
func (s *Selector) isOwnedKey(rule *scope.Rule, record *merge.Record) bool {
	reference := rule.ExtractReference(record.BirthKey)
	if reference == nil || rule.Kind == scope.KindRoot {
		return s.values[string(reference)]
	}
	parent := s.findParent(rule.Parent, reference)
	return parent != nil && !parent.Access.IsAuthorOnly && !parent.HasWithheldInsert() && slices.ContainsFunc(record.GetPresence(), func(version merge.Version) bool {
		return rule.IsChildOf(new(merge.Row), scope.Reference{Key: reference, Version: &version}, parent)
	})
}

// listVerdicts returns what selection.Record needs to have the conflicts of its members in record, and no other.
func (s *Selector) listVerdicts(rule *scope.Rule, record *merge.Record, selection Selection, partialRows []*merge.Row) (verdicts []merge.Verdict) {
	rows := slices.Collect(selection.Record.IterateRows())
	for _, whole := range partialRows { // a folded deletion leaves a row no version but its withheld edits
		if len(whole.GetPresence()) > 0 && whole.Versions[0].HasFlag(merge.FlagRowless) && !slices.ContainsFunc(rows, func(row *merge.Row) bool { return row.GetGeneration() == whole.GetGeneration() }) {
			rows = append(rows, selection.Record.SelectRow(whole.GetGeneration()))
		}
	}
	for _, row := range rows {
		generation := row.GetGeneration()
		addVerdict := func(kind merge.VerdictKind, conflict merge.Conflict) {
			verdicts = append(verdicts, merge.Verdict{Generation: generation, Kind: kind, Conflict: conflict})
		}
		if !slices.Contains(selection.Members, generation) {
			if row.IsShown() || len(s.listRowConflicts(rule.Table, row)) > 0 {
				addVerdict(merge.VerdictOutside, merge.Conflict{})
			}
			continue
		}
		partial := slices.IndexFunc(partialRows, func(whole *merge.Row) bool { return whole.GetGeneration() == generation })
		if partial >= 0 {
			addVerdict(merge.VerdictPartial, merge.Conflict{})
			for _, conflict := range s.listRowConflicts(rule.Table, partialRows[partial]) {
				addVerdict(merge.VerdictConflict, conflict)
			}
		}
		switch {
		case slices.Contains(record.ListSuppressed(), generation):
			addVerdict(merge.VerdictSuppressed, merge.Conflict{})
		case !row.IsVisible() || rule.Kind == scope.KindDropped:
		case s.isShown(rule.Table, row):
			verdicts = append(verdicts, slices.DeleteFunc(s.listEntryConflicts(rule.Table, row), func(open merge.Verdict) bool {
				return open.Conflict.Kind == merge.ConflictUnique && partial < 0 && s.holdsAllDuplicates(rule, open)
			})...)
		case !s.showsWholeMember(rule, string(row.GetKey(row.BirthKey))):
			addVerdict(merge.VerdictDisplaced, merge.Conflict{})
		}
	}
	return verdicts
}

func (s *Selector) showsWholeMember(rule *scope.Rule, presentKey string) bool {
	row := s.loadShownRow(rule.Table, presentKey)
	if row == nil {
		return false
	}
	access := s.findAccess(rule, row)
	return access.IsMember && len(access.ListWithheld(row)) == 0
}

// holdsAllDuplicates reports whether a scoped node derives the unique conflict by itself, and so closes it as soon as an edit there does.
func (s *Selector) holdsAllDuplicates(rule *scope.Rule, open merge.Verdict) bool {
	prefix := derive.EncodeConflictKey(open.Conflict, open.ConstraintValue, nil)
	id := derive.RowID{Table: rule.Table.ID, Key: string(prefix)}
	holdsAll, isCached := s.duplicates[id]
	if !isCached {
		holdsAll = true
		s.recordError(s.state.ScanPrefix(kv.GetConflictSpace(rule.Table.ID), prefix, func(key, _ []byte) error {
			holdsAll = holdsAll && s.showsWholeMember(rule, string(key[len(prefix):]))
			return nil
		}))
		s.duplicates[id] = holdsAll
	}
	return holdsAll
}

// constraint is a foreign key or a UNIQUE index. Its value is the first columnCount components of index.
type constraint struct {
	conflict    merge.Conflict
	index       *schema.Index
	columnCount int
}

func (c constraint) encodeValue(table *schema.Table, values []value.Value) []byte {
	key := table.AppendKey(nil, c.index, values)
	length, _ := derive.MeasureComponents(key, c.columnCount)
	return key[:length]
}

// listBrokenConstraints returns the constraints of table that have a conflict.
func (s *Selector) listBrokenConstraints(table *schema.Table) []constraint {
	constraints, isCached := s.constraints[table]
	if isCached || s.state.Counts[table.ID].Conflicts == 0 {
		return constraints
	}
	for _, key := range table.ForeignKeys {
		constraints = append(constraints, constraint{derive.GetForeignKeyConflict(key), key.ChildIndex, key.ColumnCount})
	}
	for _, index := range table.Indexes {
		if index.Unique {
			constraints = append(constraints, constraint{merge.Conflict{Kind: merge.ConflictUnique, Subject: uint64(index.ID)}, index, len(index.Positions)})
		}
	}
	s.constraints[table] = slices.DeleteFunc(constraints, func(candidate constraint) bool {
		open, err := s.View.FindOpenConflicts(table, []merge.Conflict{candidate.conflict})
		s.recordError(err)
		return len(open) == 0
	})
	return s.constraints[table]
}

// listEntryConflicts returns a verdict for each foreign_key and unique conflict over a value of row, which is shown.
func (s *Selector) listEntryConflicts(table *schema.Table, row *merge.Row) (verdicts []merge.Verdict) {
	if s.mayHaveEntryConflict != nil && !s.mayHaveEntryConflict(table.ID, row.GetKey(row.BirthKey)) {
		return nil
	}
	constraints := s.listBrokenConstraints(table)
	if len(constraints) == 0 {
		return nil
	}
	values, err := s.projection.GetValues(table, row.BirthKey, row)
	if s.recordError(kv.MarkCorrupt(err)); values == nil {
		return nil
	}
	for _, broken := range constraints {
		verdict := merge.Verdict{Generation: row.GetGeneration(), Kind: merge.VerdictConflict, Conflict: broken.conflict, ConstraintValue: broken.encodeValue(table, values)}
		key := derive.EncodeConflictKey(broken.conflict, verdict.ConstraintValue, row.GetKey(row.BirthKey))
		stored, err := s.state.Get(kv.GetConflictSpace(table.ID), key)
		if s.recordError(err); stored == nil {
			continue
		} else if derive.DecodeConflict(table, key, stored).HasUncertainParent {
			verdict.Kind = merge.VerdictUncertainParent
		}
		verdicts = append(verdicts, verdict)
	}
	return verdicts
}

// GetFingerprint returns a hash of the record's table, key, version IDs, owners and verdicts. It does not depend on the order of the versions.
func GetFingerprint(table commit.TableID, record *merge.Record) uint64 {
	var storage [128]byte
	var sum uint64
	for index := range record.Versions {
		version := &record.Versions[index]
		binary.LittleEndian.PutUint64(storage[:], uint64(version.Column)<<32|uint64(version.Ordinal))
		binary.LittleEndian.PutUint64(storage[8:], uint64(version.Dot.Epoch))
		binary.LittleEndian.PutUint64(storage[16:], version.Dot.Sequence)
		sum += xxhash.Sum64(append(storage[:24], version.GetOwner()...))
	}
	encoded := binary.LittleEndian.AppendUint64(binary.LittleEndian.AppendUint64(storage[:0], sum), uint64(table))
	return xxhash.Sum64(append(merge.AppendVerdicts(encoded, record.Verdicts), record.BirthKey...))
}
