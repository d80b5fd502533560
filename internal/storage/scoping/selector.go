// Package scoping finds the records of a scope in a full node's store, by the rules of package scope.
//
// A Selector decides one record from a view alone. An Indexer remembers those decisions for each scope that connects, and repeats only the
// ones that a write can have changed, so the cost of a download follows the scope's changes and not the fleet's.
//
// A write passes the writeQueue, the router, which marks it in the scopes that it concerns, and a pass of each, which updates the entries and the list of changes.
package scoping

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/cespare/xxhash/v2"

	"meshdb/internal/model/commit"
	"meshdb/internal/model/merge"
	"meshdb/internal/model/schema"
	"meshdb/internal/model/scope"
	"meshdb/internal/storage/derive"
	"meshdb/internal/storage/kv"
	"meshdb/internal/storage/store"
)

// maxCachedParentCount bounds the memory of a Selector at about 30 MB.
const maxCachedParentCount = 1 << 18

// Membership is one scope in one view. It is immutable, and valid while the view is held.
type Membership struct {
	View         *store.View
	Rules        *scope.Rules
	Name         string
	values       map[string]bool
	pins         map[merge.RowID]merge.Tags // scope.Pin.Inserts
	pinSignature uint64
	authors      *authors
	definitions  *scope.Definitions
	// For some tables, conflictingKeys has the result of findConflictingKeys, and parentKeys that of Selector.scanParentKeys.
	conflictingKeys, parentKeys map[commit.TableID]keySet
}

// NewMembership returns the named scope of definitions in view. It fails with scope.ErrUnknownScope if there is none.
func NewMembership(view *store.View, definitions *scope.Definitions, name string) (*Membership, error) {
	authors, err := loadAuthors(view)
	if err != nil {
		return nil, err
	}
	return (&Membership{View: view, Rules: scope.NewRules(view.GetCatalog(), definitions), authors: authors, definitions: definitions}).selectScope(name, nil)
}

// selectScope returns the named scope in the view of m. previous is an earlier result, or nil.
func (m *Membership) selectScope(name string, previous *Membership) (*Membership, error) {
	if err := m.definitions.CheckScope(name); err != nil {
		return nil, err
	}
	selected := new(*m)
	// After a migration by copy, the row that a pin means depends on the view.
	if selected.Name = name; previous != nil && previous.definitions == m.definitions && previous.Rules == m.Rules && len(m.Rules.ListRootTables()) <= 1 {
		selected.values, selected.pins, selected.pinSignature = previous.values, previous.pins, previous.pinSignature
		return selected, nil
	}
	selected.values, selected.pins = m.Rules.EncodeValues(m.definitions.Scopes[name]), map[merge.RowID]merge.Tags{}
	for _, pin := range m.definitions.Pins {
		if pin.Scope != name {
			continue
		} else if id, inserts, isFound, err := ResolvePin(m.View, m.Rules, pin); err != nil {
			return nil, err
		} else if isFound {
			selected.pins[id] = merge.Tags{}.Add(selected.pins[id]...).Add(inserts...)
		}
	}
	for pin, inserts := range selected.pins {
		selected.pinSignature += xxhash.Sum64(pin.Append(fmt.Append(nil, m.Rules.Root.Table.ID, inserts)))
	}
	return selected, nil
}

// withoutView returns a copy that can be kept. A view would keep the conflicts of all later writes in memory.
func (m *Membership) withoutView() *Membership {
	kept := new(*m)
	kept.View = nil
	return kept
}

// Selector decides the records of a Membership. It is not safe for concurrent use.
type Selector struct {
	*Membership
	state         derive.State
	parents       map[derive.RowID]*scope.Parent   // by present key; nil if that shows no member
	formerParents map[derive.RowID][]*scope.Parent // caches listFormerParents
	// findKnownParent, if set, is a shortcut for findParent. It returns nil if the row must be read.
	findKnownParent func(table commit.TableID, presentKey []byte) (*scope.Parent, error)
	// mayHaveEntryConflict, if set, is a shortcut for listEntryConflicts.
	mayHaveEntryConflict func(table commit.TableID, presentKey []byte) bool
	// reusedRecord, if set, holds the versions of each Selection until the next.
	reusedRecord  *merge.Record
	hasAuthors    bool // of the scope
	epochs        epochScopes
	constraints   map[*schema.Table][]constraint
	duplicates    map[derive.RowID]bool // caches holdsAllDuplicates
	projection    merge.Projection
	derivedOwners []commit.Reference // the deletions that addMissingOwners has changed during selectRecord
	checkReads    func() error
	err           error // the first
}

// NewSelector returns a selector for one goroutine.
func (m *Membership) NewSelector() *Selector {
	return &Selector{
		Membership: m, state: m.View.GetState(), parents: map[derive.RowID]*scope.Parent{}, formerParents: map[derive.RowID][]*scope.Parent{}, epochs: epochScopes{},
		mayHaveEntryConflict: m.mayHaveEntryConflict, hasAuthors: m.authors.nodesByScope[m.Name] != nil,
		constraints: map[*schema.Table][]constraint{}, duplicates: map[derive.RowID]bool{}, checkReads: m.View.Store.GetGraph().WatchReads(),
	}
}

func (m *Membership) mayHaveEntryConflict(table commit.TableID, presentKey []byte) bool {
	return m.conflictingKeys[table].mayHaveKey(table, presentKey)
}

// keySet is keys of one table. A nil set is unknown.
type keySet map[string]bool

func (k keySet) mayHaveKey(_ commit.TableID, key []byte) bool { return k == nil || k[string(key)] }

var errTooManyConflicts = errors.New("too many conflicts")

// findConflictingKeys returns the present key of each row of rule's table with a foreign_key or unique conflict, or nil if those are more than maxCount.
func (m *Membership) findConflictingKeys(ctx context.Context, rule *scope.Rule, maxCount int) (keys keySet, err error) {
	keys = keySet{}
	for _, kind := range []merge.ConflictKind{merge.ConflictForeignKey, merge.ConflictUnique} {
		if err != nil || m.View.GetTableCounts(rule.Table.ID).Conflicts == 0 {
			break
		}
		err = m.View.GetState().ScanPrefix(kv.GetConflictSpace(rule.Table.ID), []byte{byte(kind)}, func(key, stored []byte) error {
			if maxCount--; maxCount < 0 {
				return errTooManyConflicts
			}
			keys[string(derive.DecodeConflict(rule.Table, key, stored).RowKey)] = true
			return ctx.Err()
		})
	}
	if errors.Is(err, errTooManyConflicts) {
		return nil, nil
	}
	return keys, err
}

func (s *Selector) recordError(err error) { s.err = cmp.Or(s.err, err) }

// decodeRecord returns a record that aliases its arguments. Unless needsValues is true, it can lack a large value that decides nothing.
func (s *Selector) decodeRecord(table *schema.Table, key, stored []byte, needsValues bool) *merge.Record {
	return s.decodeInto(new(merge.Record), table, key, stored, needsValues)
}

// decodeInto is decodeRecord, and reuses record.
func (s *Selector) decodeInto(record *merge.Record, table *schema.Table, key, stored []byte, needsValues bool) *merge.Record {
	s.recordError(derive.DecodeRow(record, &s.state, table.ID, key, stored, func(version *merge.Version) bool {
		return needsValues || !record.IsPlain() || len(record.GetRegister(version.Column)) > 1
	}))
	if s.Membership != nil && !record.IsPlain() {
		s.addMissingOwners(s.Rules.ByTable[table.ID], key, record)
	}
	return record
}

func (s *Selector) loadRecord(table *schema.Table, key string) *merge.Record {
	stored, err := s.state.Get(kv.GetRowSpace(table.ID), []byte(key))
	s.recordError(err)
	return s.decodeRecord(table, []byte(key), stored, false)
}

func (s *Selector) loadRow(table *schema.Table, id merge.RowID) *merge.Row {
	return s.loadRecord(table, id.Key).SelectRow(id.Generation)
}

// loadShownRow returns nil if presentKey shows no row.
func (s *Selector) loadShownRow(table *schema.Table, presentKey string) *merge.Row {
	record := s.loadRecord(table, presentKey)
	if record.Forwarding == nil {
		return record.SelectResidentRow()
	}
	return s.loadRow(table, record.Forwarding.ListHolders()[0])
}

func (s *Selector) isShown(table *schema.Table, row *merge.Row) bool {
	isShown, err := s.state.IsRowShown(table.ID, row)
	s.recordError(err)
	return isShown && table.Drop == nil
}

// listRowConflicts returns the conflicts that depend on row alone.
func (s *Selector) listRowConflicts(table *schema.Table, row *merge.Row) []merge.Conflict {
	values, err := s.projection.GetValues(table, row.BirthKey, row)
	s.recordError(kv.MarkCorrupt(err))
	return row.AppendConflicts(nil, table, values)
}

// findAccess applies the rules of membership to row.
func (s *Selector) findAccess(rule *scope.Rule, row *merge.Row) (access scope.Access) {
	switch rule.Kind {
	case scope.KindShared:
		return scope.FullAccess
	case scope.KindFullOnly, scope.KindLocal:
		return access
	}
	if (rule.Kind == scope.KindDropped || !row.IsVisible()) && len(s.listRowConflicts(rule.Table, row)) == 0 {
		// A marker shows nothing, but an insert of its key must see it.
		if rule.Kind != scope.KindDropped && slices.ContainsFunc(row.GetPresence(), s.isMarkerOfScope) || rule.Kind == scope.KindRoot && s.pins[row.GetID()] != nil {
			return scope.PresenceAccess
		}
		return access
	}
	if access = s.findOwnerAccess(rule, row); !access.IsMember {
		return s.findAuthorAccess(rule, row)
	} else if rule.Kind == scope.KindOwned && row.MayHaveUncertainChildren() && row.HasKeyVersion() && rule.IsInPrimaryKey() {
		s.addMovedInsertGrants(&access, rule, row)
	}
	if row.IsDeleted() {
		access.AddOwnVersions(row, s.isAuthor)
	}
	return access
}

// findOwnerAccess returns what the scope may read of row because its references lead to the scope, through shown or former parents.
func (s *Selector) findOwnerAccess(rule *scope.Rule, row *merge.Row) (access scope.Access) {
	if rule.Kind == scope.KindRoot && s.pins[row.GetID()] != nil {
		access = scope.GetPinnedAccess(rule.Table, row, s.pins[row.GetID()])
	}
	references, earlierEdits := s.applyLateTransfers(rule, row, s.listEffectiveReferences(rule, row)), scope.ListEditsOfEarlierRow(rule.Table, row)
	for _, reference := range references {
		isOutdated := len(references) > 1 && row.IsVisible() && scope.IsOutdated(row, reference, references) && !s.isShownReference(rule, row, reference)
		if !isOutdated && !slices.Contains(earlierEdits, reference.Version.GetReference()) && !s.isAmbiguous(rule, row, reference, references) && s.leadsToScope(rule, row, reference) {
			access.AddGrant(row, reference.Version)
		}
	}
	if access.IsMember {
		access.Withhold(earlierEdits)
	}
	return access
}

func (s *Selector) isAmbiguous(rule *scope.Rule, row *merge.Row, reference scope.Reference, references []scope.Reference) bool {
	if rule.IsAmbiguous(row, reference, references) {
		return true
	} else if rule.Kind != scope.KindOwned || !rule.IsInPrimaryKey() || !row.HasKeyVersion() || !row.MayHaveUncertainChildren() {
		return false
	}
	formerKey := rule.ExtractReference(row.BirthKey)
	return formerKey != nil && rule.MovesChildrenOfOtherParents(row, reference, s.loadRecord(rule.Parent.Table, string(formerKey)))
}

func (s *Selector) leadsToScope(rule *scope.Rule, row *merge.Row, reference scope.Reference) bool {
	if rule.Kind != scope.KindOwned {
		return rule.Kind == scope.KindRoot && s.values[string(reference.Key)]
	}
	isMeant := func(parent *scope.Parent) bool { return rule.IsChildOf(row, reference, parent) }
	if parent := s.findParent(rule.Parent, reference.Key); parent != nil && isMeant(parent) {
		return !parent.Access.IsAuthorOnly
	}
	// Without the constraint, a reference does not tell the rows of a reused key apart.
	return rule.IsEnforced() && (!s.isShown(rule.Table, row) || s.isOrphan(rule, row) && s.isShownReference(rule, row, reference)) &&
		slices.ContainsFunc(s.listFormerParents(rule.Parent, reference.Key), isMeant)
}

// isShownReference reports whether row, which is visible, shows reference.
func (s *Selector) isShownReference(rule *scope.Rule, row *merge.Row, reference scope.Reference) bool {
	values, err := s.projection.GetValues(rule.Table, row.BirthKey, row)
	s.recordError(kv.MarkCorrupt(err))
	return err == nil && bytes.Equal(reference.Key, rule.Table.AppendKey(nil, &schema.Index{Positions: rule.Positions}, values))
}

// listEffectiveReferences omits the values that a column's merge policy has discarded without a conflict.
func (s *Selector) listEffectiveReferences(rule *scope.Rule, row *merge.Row) []scope.Reference {
	references := rule.AppendReferences(nil, row)
	if len(references) < 2 || !row.IsVisible() ||
		slices.ContainsFunc(s.listRowConflicts(rule.Table, row), func(conflict merge.Conflict) bool { return canHideReference(rule, conflict) }) {
		return references
	}
	return slices.DeleteFunc(references, func(reference scope.Reference) bool { return !s.isShownReference(rule, row, reference) })
}

// canHideReference reports whether a row with conflict can be a member by a reference that no index entry has.
func canHideReference(rule *scope.Rule, conflict merge.Conflict) bool {
	switch conflict.Kind {
	case merge.ConflictUpdate:
		// Under a merge policy, a collision in any column keeps the reference of each insert.
		return rule.HasMergePolicy() || slices.Contains(rule.Positions, rule.Table.GetPosition(commit.ColumnID(conflict.Subject)))
	case merge.ConflictUnique:
		return conflict.Subject == uint64(rule.Table.Primary.ID)
	default:
		return conflict.Kind == merge.ConflictDelete || conflict.Kind == merge.ConflictSchema
	}
}

// findAuthorAccess gives the scope its own versions of a hidden row, an orphan, or a descendant of such an orphan. Others can have written
// theirs after a transfer. A visible row is whole or absent, because it would show wrong values.
func (s *Selector) findAuthorAccess(rule *scope.Rule, row *merge.Row) (access scope.Access) {
	for index := range row.Versions {
		if !row.Versions[index].HasFlag(merge.FlagRowless) && s.isAuthor(&row.Versions[index]) {
			access.AddGrant(row, &row.Versions[index])
		}
	}
	hasHeldParent := func(reference scope.Reference) bool {
		parent := s.findParent(rule.Parent, reference.Key)
		return parent != nil && parent.Access.IsAuthorOnly && rule.IsChildOf(row, reference, parent)
	}
	// The conflict of a collision is that of its shown reference, and says nothing of the parent of another insert.
	isOwnOrphan := func() bool {
		return s.isOrphan(rule, row) && slices.ContainsFunc(rule.AppendReferences(nil, row), func(reference scope.Reference) bool {
			return s.isShownReference(rule, row, reference) && !slices.Contains(access.ListWithheld(row), reference.Version.GetReference())
		})
	}
	if !access.IsMember || s.isShown(rule.Table, row) && !isOwnOrphan() && !slices.ContainsFunc(s.listEffectiveReferences(rule, row), hasHeldParent) ||
		access.LimitToAuthor(row, s.isAuthor) && row.IsVisible() && rule.Kind != scope.KindDropped {
		return scope.Access{}
	}
	return access
}

// isOrphan reports whether the owner key of row, which is shown, leads to none of the inserts that it means. A child of a collision has its parent.
func (s *Selector) isOrphan(rule *scope.Rule, row *merge.Row) bool {
	meansSeparatedInsert := func(reference scope.Reference) bool {
		parent := s.loadShownRow(rule.Parent.Table, string(reference.Key))
		return parent != nil && row.ListParentTagsOf(reference.Version, rule.OwnerKey, parent).Intersects(parent.GetSeparatedTags())
	}
	return rule.OwnerKey != nil && slices.ContainsFunc(s.listEntryConflicts(rule.Table, row), func(open merge.Verdict) bool {
		return open.Conflict == derive.GetForeignKeyConflict(rule.OwnerKey) &&
			(open.Kind != merge.VerdictUncertainParent || slices.ContainsFunc(rule.AppendReferences(nil, row), meansSeparatedInsert))
	})
}

// addMovedInsertGrants applies to a member whose key update has also moved concurrent inserts. Each belongs to the parent in the birth key or, like
// an orphan, to its author if there is none.
func (s *Selector) addMovedInsertGrants(access *scope.Access, rule *scope.Rule, row *merge.Row) {
	parentKey := rule.ExtractReference(row.BirthKey)
	if parentKey == nil {
		return
	}
	parent, isOrphan := s.findParent(rule.Parent, parentKey), s.loadShownRow(rule.Parent.Table, string(parentKey)) == nil
	for _, insert := range row.GetPresence() {
		if insert.IsDeletion() || insert.HasFlag(merge.FlagAffirmation) {
			continue
		}
		if isOrphan && s.isAuthor(&insert) || parent != nil && !parent.Access.IsAuthorOnly && rule.IsChildOf(row, scope.Reference{Key: parentKey, Version: &insert}, parent) {
			access.AddGrant(row, &insert)
		}
	}
}

func (s *Selector) isAuthor(version *merge.Version) bool {
	return s.hasWritten(version.Dot) || !version.Origin.IsZero() && s.hasWritten(version.Origin)
}

// findParent returns the member that the table of rule, which can be nil, shows under presentKey, or nil.
func (s *Selector) findParent(rule *scope.Rule, presentKey []byte) *scope.Parent {
	if rule == nil {
		return nil
	} else if keys := s.parentKeys[rule.Table.ID]; keys != nil && !keys[string(presentKey)] {
		return nil
	}
	if s.findKnownParent != nil {
		known, err := s.findKnownParent(rule.Table.ID, presentKey)
		if s.recordError(err); known != nil {
			return known
		}
	}
	id := derive.RowID{Table: rule.Table.ID, Key: string(presentKey)}
	parent, isCached := s.parents[id]
	if isCached {
		return parent
	} else if row := s.loadShownRow(rule.Table, id.Key); row != nil {
		parent = newParent(row, s.findAccess(rule, row))
	}
	if len(s.parents) >= maxCachedParentCount {
		clear(s.parents)
	}
	s.parents[id] = parent
	return parent
}

// newParent returns nil unless row, which is shown, is a member.
func newParent(row *merge.Row, access scope.Access) *scope.Parent {
	if !access.IsMember {
		return nil
	}
	parent := &scope.Parent{Identity: row.GetIdentity(row.BirthKey), Access: access, OriginalTags: row.ListOriginalTags()}
	if row.MayHaveUncertainChildren() {
		parent.Row = row
	}
	return parent
}
