package backend

import (
	"bytes"
	"cmp"
	"fmt"
	"maps"
	"slices"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/vitess/go/mysql"

	"meshdb/internal/model/cascade"
	"meshdb/internal/model/commit"
	"meshdb/internal/model/merge"
	"meshdb/internal/model/schema"
	"meshdb/internal/model/scope"
	"meshdb/internal/model/value"
	"meshdb/internal/storage/derive"
	"meshdb/internal/storage/kv"
	"meshdb/internal/storage/scoping"
	"meshdb/internal/storage/store"
)

// This file refuses the statements that a scoped node would answer wrongly, because it lacks rows.

// heldScope is the scope of a node, for one catalog.
type heldScope struct {
	*scope.Rules
	name   string
	values map[string]bool
	// changedAt has, for each table whose kind of rule a definition has changed, the commit count of a base with that definition.
	changedAt map[commit.TableID]uint64
}

// newHeldScope returns the scope of view under the latest definitions. previous can be nil.
func (p *Provider) newHeldScope(view *store.View, definitions *scope.Definitions, previous *heldScope) *heldScope {
	latest := p.store.AcquireView()
	defer latest.Release()
	rules := scope.NewRules(view.GetCatalog(), definitions)
	held := &heldScope{Rules: rules, name: getScopeName(view), changedAt: map[commit.TableID]uint64{}}
	held.values = rules.EncodeValues(definitions.Scopes[held.name])
	if previous == nil || latest.GetScope() == nil {
		return held
	}
	maps.Copy(held.changedAt, previous.changedAt)
	for id, earlier := range previous.ByTable {
		if rule := rules.ByTable[id]; previous.Definitions != definitions && rule != nil && rule.Kind != earlier.Kind {
			held.changedAt[id] = latest.GetScope().CommitCount
		}
	}
	return held
}

func getScopeName(view *store.View) string {
	if base := view.GetScope(); base != nil {
		return base.Name
	}
	return ""
}

// loadHeldScope returns the rules for the catalog of view. On a full node they have no values.
func (p *Provider) loadHeldScope(view *store.View) (*heldScope, error) {
	definitions, err := p.scopeAuthority.GetScopeDefinitions()
	if err != nil {
		return nil, err
	}
	held := p.heldScope.Load()
	if held == nil || held.Catalog != view.GetCatalog() || held.Definitions != definitions || held.name != getScopeName(view) {
		held = p.newHeldScope(view, definitions, held)
		p.heldScope.Store(held)
	}
	return held, nil
}

// SetScopeAuthority gives the provider the scopes' definitions. It precedes the first statement.
func (p *Provider) SetScopeAuthority(authority scope.Authority) { p.scopeAuthority = authority }

// findScopeRule returns nil if the node holds every row of table.
func (p *Provider) findScopeRule(view *store.View, table *schema.Table) (*heldScope, *scope.Rule, error) {
	if view.GetScope() == nil {
		return nil, nil, nil
	}
	held, err := p.loadHeldScope(view)
	if err != nil {
		return nil, nil, err
	} else if view.GetScope().CommitCount < held.changedAt[table.ID] {
		return nil, nil, store.ErrSerialization // view has the rows of an earlier rule
	}
	if rule := held.ByTable[table.ID]; rule != nil && rule.Kind != scope.KindShared && rule.Kind != scope.KindLocal {
		return held, rule, nil
	}
	return nil, nil, nil
}

// checkInScope fails if the node holds no row of table.
func (t *Transaction) checkInScope(read *table) error {
	if !t.provider.isScoped {
		return nil
	}
	view := t.provider.store.AcquireView()
	defer view.Release()
	if index := slices.IndexFunc(t.sources, func(opened *source) bool { return opened.branchName == "" }); index >= 0 {
		if _, _, err := t.provider.findScopeRule(t.sources[index].GetView(), read.definition); err != nil {
			return err
		}
	}
	_, rule, err := t.provider.findScopeRule(view, read.definition)
	if rule == nil || rule.Kind != scope.KindFullOnly {
		return err
	}
	return view.CheckFullNode(fmt.Sprintf("reading the full_only table %s", read.Name()))
}

// scopedWrite is a row that a statement writes on a scoped node. before is nil for an insert.
type scopedWrite struct {
	table         *schema.Table
	before, after []value.Value
	// hasGeneratedNumber is true if the statement has generated the value of the AUTO_INCREMENT column.
	hasGeneratedNumber bool
	// actsOnDuplicates is Statement.ActsOnDuplicates.
	actsOnDuplicates bool
	// allowsOrphans is true without foreign_key_checks.
	allowsOrphans bool
}

// checkScopedWrite refuses write, or returns a warning if the row leaves the scope.
func (p *Provider) checkScopedWrite(target *source, write scopedWrite) (warning string, _ error) {
	if !p.isScoped {
		return "", nil
	}
	view, table := target.GetView(), write.table
	held, rule, err := p.findScopeRule(view, table)
	if rule == nil {
		return "", err
	}
	number := findAutoIncrementPosition(table)
	switch hasNumberInKey := slices.Contains(table.Primary.Positions, number); {
	case rule.Kind == scope.KindFullOnly && write.before == nil && !write.actsOnDuplicates && (hasNumberInKey && write.hasGeneratedNumber || hasRandomKey(table, write.after)):
		return "", nil
	case rule.Kind == scope.KindFullOnly:
		return "", view.CheckFullNode(fmt.Sprintf("a write to the full_only table %s, except an insert with a generated key,", table.Name))
	case write.before != nil && !hasSameKey(table, table.Primary, write.before, write.after) && (rule.Kind != scope.KindOwned || !rule.IsInPrimaryKey()):
		return "", view.CheckFullNode(fmt.Sprintf("changing a primary key of table %s", table.Name))
	case write.before == nil && hasNumberInKey && !write.hasGeneratedNumber && !rule.IsInPrimaryKey():
		// The key can be that of an outside row, and such inserts have no tags that would keep the two apart.
		if stored, err := view.GetState().Get(kv.GetRowSpace(table.ID), table.AppendKey(nil, table.Primary, write.after)); stored == nil {
			return "", cmp.Or(err, view.CheckFullNode(fmt.Sprintf("a new explicit or interleaved value for the AUTO_INCREMENT column %s.%s", table.Name, table.Columns[number].Name)))
		}
	}
	if write.before == nil && write.after != nil {
		if err = checkOutsideDuplicate(view, table, write.after); err == nil && (number < 0 || !write.hasGeneratedNumber) {
			err = checkReferencedKey(view, write)
		}
		if err != nil {
			return "", err
		}
	}
	columns := &schema.Index{Positions: rule.Positions}
	if write.before != nil && hasSameKey(table, columns, write.before, write.after) ||
		!hasNull(write.after, rule.Positions) && (rule.Kind != scope.KindRoot || held.values[string(table.AppendKey(nil, columns, write.after))]) {
		return "", nil
	}
	return fmt.Sprintf("a row of table %s is outside the scope %s; unless it is pinned, it leaves this node once a server has it", table.Name, held.name), nil
}

// checkOutsideDuplicate refuses the insert of values if the node has the presence or an edit of a live outside row with that primary key. The insert would
// take the next generation, and hide that row.
func checkOutsideDuplicate(view *store.View, table *schema.Table, values []value.Value) error {
	if hasNull(values, table.Primary.Positions) {
		return nil
	}
	record, state, key := new(merge.Record), view.GetState(), table.AppendKey(nil, table.Primary, values)
	stored, err := state.Get(kv.GetRowSpace(table.ID), key)
	if stored == nil {
		return err
	} else if err := derive.DecodeRow(record, &state, table.ID, key, stored, derive.SelectNoValues); err != nil {
		return err
	}
	isLive := func(generation uint32) bool { return record.SelectRow(generation).IsShown() }
	if slices.ContainsFunc(record.ListVerdictGenerations(merge.VerdictOutside), isLive) || slices.ContainsFunc(record.ListGenerations(), func(generation uint32) bool {
		return len(record.SelectRow(generation).GetPresence()) == 0 // the tail has edited an evicted row
	}) {
		return newOutsideKeyError(view, table)
	}
	return nil
}

// checkReferencedKey refuses the insert write if the node lacks that primary key, and a row refers to it that is not known to be an orphan. An outside
// row has the key then, and deleting the inserted one would cascade to that row's children. A load can write the children first.
func checkReferencedKey(view *store.View, write scopedWrite) error {
	table, values := write.table, write.after
	if hasNull(values, table.Primary.Positions) {
		return nil
	}
	primaryKey, readers := table.AppendKey(nil, table.Primary, values), view.NewRowReaders()
	defer readers.Close()
	for _, key := range table.ReferencedBy {
		if !cascade.RefersToPrimaryKey(key) || key.Child.IsLocal {
			continue
		}
		err := readers.FindRowIDs(key.Child, key.ChildIndex, primaryKey, func(id merge.RowID) error {
			if parent, err := readers.GetRow(table.ID, primaryKey); err != nil || len(parent.Versions) > 0 || parent.Forwarding != nil {
				return err
			}
			record, err := readers.GetRow(key.Child.ID, []byte(id.Key))
			if err != nil {
				return err
			}
			child, column := record.SelectRow(id.Generation), key.Child.Columns[key.ChildIndex.Positions[0]]
			if child.FindConflictVerdict(derive.GetForeignKeyConflict(key), primaryKey) != nil ||
				write.allowsOrphans && slices.ContainsFunc(slices.Concat(child.GetPresence(), child.GetRegister(column.ID)), func(version merge.Version) bool { return view.IsInTail(version.Dot) }) {
				return nil
			}
			return newOutsideKeyError(view, table)
		})
		if err != nil {
			return err
		}
	}
	return nil
}

func newOutsideKeyError(view *store.View, table *schema.Table) error {
	return view.CheckFullNode(fmt.Sprintf("inserting a primary key of table %s that a row outside the scope has taken", table.Name))
}

// hasRandomKey reports whether the primary key in values is hidden or has a UUID.
func hasRandomKey(table *schema.Table, values []value.Value) bool {
	return slices.ContainsFunc(table.Primary.Positions, func(position int) bool {
		return values[position][0] == value.TagUUID || scope.HasRandomDefault(table.Columns[position])
	})
}

// checkTransfer refuses to give another owner to all the concurrent inserts that a row stands for. The write could mean any one of them, so no
// scope would get the row. A move to a parent with the same root value works.
func (w rowWriter) checkTransfer(table *schema.Table, before, after []value.Value) error {
	provider := getTransaction(w.ctx).provider
	if before == nil || w.path.Depth > 0 || provider.scopeAuthority == nil || isTemporary(w.source.branchName) || !w.source.HasConflicts(table.ID) {
		return nil
	}
	held, err := provider.loadHeldScope(w.source.GetView())
	if err != nil {
		return err
	}
	rule := held.ByTable[table.ID]
	if rule == nil || rule.Positions == nil || rule.IsInPrimaryKey() || hasSameKey(table, &schema.Index{Positions: rule.Positions}, before, after) {
		return nil
	}
	row, err := w.loadSnapshotRow(table, before)
	if row == nil {
		return err
	}
	references := rule.AppendReferences(nil, row)
	// A reference to another owner outlasts the write, and keeps its insert in that owner's scopes.
	if !row.HasCollision(table) || slices.ContainsFunc(references, func(other scope.Reference) bool { return !bytes.Equal(other.Key, references[0].Key) }) {
		return nil
	} else if canMove, err := scoping.CanMoveCollision(w.source.GetView(), rule, row, table.AppendKey(nil, &schema.Index{Positions: rule.Positions}, after)); canMove || err != nil {
		return err
	}
	return mysql.NewSQLError(mysql.EROptionPreventsStatement, "", "cannot change %s.%s, which assigns the row to scopes, while that row stands for several "+
		"concurrent inserts; first resolve its conflicts, with separate if they are different entities", table.Name, table.Columns[rule.Positions[0]].Name)
}

// generatesUnusedKeys is false under auto_increment_increment, whose keys follow the highest one that the node holds.
func generatesUnusedKeys(ctx *sql.Context) bool { return getInterleaving(ctx).Increment == 0 }

// checkScope is checkScopedWrite for a row of the writer's statement, or of a cascade.
func (w rowWriter) checkScope(table *schema.Table, before, after []value.Value) error {
	transaction, write := getTransaction(w.ctx), scopedWrite{table: table, before: before, after: after}
	if err := w.checkTransfer(table, before, after); err != nil || !transaction.provider.isScoped {
		return err
	}
	if ids, position := &transaction.Statement.InsertIDs, findAutoIncrementPosition(table); position >= 0 {
		write.hasGeneratedNumber = ids.next < ids.end && getPositiveKey(after[position]) == ids.next && generatesUnusedKeys(w.ctx)
	}
	if err := cmp.Or(w.checkWriteRights(table, before, after), w.checkFormerDuplicate(table, before, after)); err != nil {
		return err
	}
	write.actsOnDuplicates, write.allowsOrphans = transaction.Statement.ActsOnDuplicates, !checksForeignKeys(w.ctx)
	warning, err := transaction.provider.checkScopedWrite(w.source, write)
	if warning != "" {
		w.ctx.Warn(mysql.ERUnknownError, "%s", warning)
	}
	return err
}

// checkWriteRights refuses a scoped node's change of an existing row of a shared table, and a new owner that the node lacks.
func (w rowWriter) checkWriteRights(table *schema.Table, before, after []value.Value) error {
	t, view := getTransaction(w.ctx), w.source.GetView()
	if !t.provider.isScoped || table.IsLocal || isTemporary(w.source.branchName) {
		return nil
	}
	t.scopeReads.recordScopedWrite(table, after)
	held, err := t.provider.loadHeldScope(view)
	if err != nil {
		return err
	}
	switch rule := held.ByTable[table.ID]; {
	case rule == nil:
	case rule.Kind == scope.KindShared && before != nil:
		return t.provider.checkRowsChangeable(w.source, table)
	case rule.Kind == scope.KindOwned && (!w.checksForeignKeys || !rule.IsEnforced()): // otherwise checkParents does
		if owner := cascade.EncodeReference(rule.OwnerKey, after); owner != "" && owner != cascade.EncodeReference(rule.OwnerKey, before) {
			if isKnown, err := w.source.knowsEntry(rule.Parent.Table, rule.Parent.Table.Primary, []byte(owner)); !isKnown {
				return cmp.Or(err, view.CheckFullNode(fmt.Sprintf("a row of table %s whose owner in table %s is outside the scope", table.Name, rule.Parent.Table.Name)))
			}
		}
	}
	return nil
}

// checkRowsChangeable refuses a scoped node's update or deletion in table, if that is shared and not shared_writable.
func (p *Provider) checkRowsChangeable(target *source, table *schema.Table) error {
	if !p.isScoped || table.IsLocal || isTemporary(target.branchName) {
		return nil
	}
	held, err := p.loadHeldScope(target.GetView())
	if err != nil {
		return err
	} else if rule := held.ByTable[table.ID]; rule != nil && rule.Kind == scope.KindShared && !rule.IsWritable {
		return target.GetView().CheckFullNode(fmt.Sprintf("updating or deleting a row of the shared table %s, whose rule is not shared_writable,", table.Name))
	}
	return nil
}

// reportAbsentParent returns the error for a new reference by key, in the row with values, to a parent that the node lacks. If the parent can be
// outside the scope, neither IGNORE nor a handler for error 1452 suppresses it.
func (w rowWriter) reportAbsentParent(key *schema.ForeignKey, values []value.Value) error {
	transaction, view := getTransaction(w.ctx), w.source.GetView()
	if key.Parent == nil {
		return newMissingParentError(key, values, "")
	} else if _, rule, err := transaction.provider.findScopeRule(view, key.Parent); rule == nil {
		return cmp.Or(err, newMissingParentError(key, values, ""))
	}
	if statement := &transaction.Statement; statement.FailsWithAnyRow && !statement.HasHandlers && (transaction.ProcedureDepth == 0 || statement.IsNested) {
		return newOutsideParentError(view, key, values)
	}
	return view.CheckFullNode(fmt.Sprintf("a reference by foreign key %s of table %s to a row that can be outside the scope", key.Name, key.Child.Name))
}

// newOutsideParentError returns error 1452 in a form that go-mysql-server does not ignore.
func newOutsideParentError(view *store.View, key *schema.ForeignKey, values []value.Value) error {
	cause := newMissingParentError(key, values, "; "+view.CheckFullNode("a reference to a row outside the scope").Error())
	return mysql.NewSQLError(mysql.ErNoReferencedRow2, mysql.SSDupKey, "%s", cause.Error())
}

// checkLoadedReferences refuses a loaded row whose parent a scoped node lacks. The store's commit takes such a parent for an outside row.
func (l *Load) checkLoadedReferences(ctx *sql.Context) (err error) {
	if !l.provider.isScoped {
		return nil
	}
	_, own, err := l.provider.findScopeRule(l.source.GetView(), l.table.definition)
	if err != nil {
		return err
	}
	var keys []*schema.ForeignKey
	if checksForeignKeys(ctx) {
		keys = slices.Clip(l.table.definition.ForeignKeys)
	}
	if own != nil && own.OwnerKey != nil && !slices.Contains(keys, own.OwnerKey) {
		keys = append(keys, own.OwnerKey)
	}
	reader := rowWriter{rowLocker: rowLocker{source: l.source}}
	for _, key := range keys {
		if key.Parent == nil {
			continue
		} else if _, rule, err := l.provider.findScopeRule(l.source.GetView(), key.Parent); err != nil {
			return err
		} else if rule == nil {
			continue
		}
		scanErr := l.inserted.ScanRows(func(number int, _ []byte, values []value.Value) {
			if reference := cascade.EncodeReference(key, values); reference != "" && err == nil {
				var parents [][]value.Value
				if parents, err = reader.readRows(key.Parent, key.ParentIndex, []byte(reference), 1); err == nil && len(parents) == 0 {
					err = &RecordError{Number: number, Err: newOutsideParentError(l.source.GetView(), key, values)}
				}
			}
		})
		if err = cmp.Or(scanErr, err); err != nil {
			return err
		}
	}
	return nil
}
