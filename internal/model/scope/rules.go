package scope

import (
	"cmp"
	"maps"
	"slices"

	"meshdb/internal/model/causal"
	"meshdb/internal/model/commit"
	"meshdb/internal/model/schema"
	"meshdb/internal/model/value"
)

// Kind says how the rows of a table are assigned to scopes.
type Kind string

// The kinds of rule. Only conflicting rows of a table of KindDropped can be in a scope. One of KindLocal has each node's own rows.
const (
	KindFullOnly Kind = "full_only"
	KindShared   Kind = "shared"
	KindRoot     Kind = "root"
	KindOwned    Kind = "owned"
	KindDropped  Kind = "dropped"
	KindLocal    Kind = "local"
)

// Rule is the rule of one table.
type Rule struct {
	Table *schema.Table
	Kind  Kind
	// Positions has the root's scope column, or the columns of OwnerKey.
	Positions []int
	// OwnerKey and Parent are set for KindOwned. The constraint can be dropped.
	OwnerKey *schema.ForeignKey
	Parent   *Rule
	Children []*Rule
	// Candidates lists the foreign keys towards the root, if the table is full_only because it has several.
	Candidates []*schema.ForeignKey
}

// HasMembers reports whether a scope can have rows of the table.
func (r *Rule) HasMembers() bool { return r.Kind != KindFullOnly && r.Kind != KindLocal }

// IsInPrimaryKey reports whether the primary key contains all of Positions.
func (r *Rule) IsInPrimaryKey() bool {
	isOutside := func(position int) bool { return !slices.Contains(r.Table.Primary.Positions, position) }
	return len(r.Positions) > 0 && !slices.ContainsFunc(r.Positions, isOutside)
}

// HasMergePolicy reports whether a column at Positions merges different values without a conflict.
func (r *Rule) HasMergePolicy() bool {
	return slices.ContainsFunc(r.Positions, func(position int) bool {
		column := r.Table.Columns[position]
		return column.IsStored && !column.HasUpdateConflicts()
	})
}

// IsEnforced reports whether OwnerKey is a live constraint.
func (r *Rule) IsEnforced() bool { return slices.Contains(r.Table.ForeignKeys, r.OwnerKey) }

// FindIndex returns an index that starts with the whole values at Positions, or nil. It prefers the primary key.
func (r *Rule) FindIndex() *schema.Index {
	for _, index := range append([]*schema.Index{r.Table.Primary}, r.Table.Indexes...) {
		if len(index.Positions) >= len(r.Positions) && slices.Equal(index.Positions[:len(r.Positions)], r.Positions) && index.PrefixLengths == nil {
			return index
		}
	}
	return nil
}

// Rules is definitions bound to a catalog. It is immutable.
type Rules struct {
	Catalog *schema.Catalog
	// Definitions has the Root and Tables that were bound.
	Definitions *Definitions
	// Root is nil if there is none, or if its table or column is dropped.
	Root    *Rule
	ByTable map[commit.TableID]*Rule
	// Ordered has each rule after its Parent.
	Ordered []*Rule
}

// NewRules returns the rule of every table of catalog.
func NewRules(catalog *schema.Catalog, definitions *Definitions) *Rules {
	r := &Rules{Catalog: catalog, Definitions: definitions, ByTable: map[commit.TableID]*Rule{}}
	var all []*Rule
	for _, id := range slices.Sorted(maps.Keys(catalog.Tables)) {
		rule := &Rule{Table: catalog.Tables[id], Kind: KindFullOnly}
		if r.ByTable[id], all = rule, append(all, rule); rule.Table.IsLocal {
			rule.Kind = KindLocal
		} else if rule.Table.Drop != nil {
			rule.Kind = KindDropped
		}
	}
	overrides := map[*schema.Table]TableRule{}
	for _, override := range definitions.Tables {
		overrides[override.Table.findTable(catalog)] = override
	}
	for table, override := range overrides {
		if table != nil && override.Kind == KindShared {
			r.ByTable[table.ID].Kind = KindShared
		}
	}
	if r.bindRoot(); r.Root != nil {
		graph := newReferenceGraph(r, overrides)
		owners := map[*Rule]*schema.ForeignKey{}
		for _, rule := range all {
			owners[rule], rule.Candidates = graph.chooseOwnerKey(rule.Table)
		}
		r.addOwnedTables(all, owners)
	}
	for _, rule := range all {
		if rule.Positions == nil {
			r.Ordered = append(r.Ordered, rule)
		}
	}
	return r
}

func (r *Rules) bindRoot() {
	root := r.Definitions.Root
	if root == nil {
		return
	}
	if table := root.Table.findTable(r.Catalog); table != nil {
		if position := root.Table.findPosition(table, root.Column); position >= 0 && CanAssignRows(table.Columns[position]) {
			r.Root = r.ByTable[table.ID]
			r.Root.Kind, r.Root.Positions = KindRoot, []int{position}
		}
	}
}

// addOwnedTables adds the root and its descendants to Ordered. A table whose owner keys lead elsewhere, or in a cycle, stays full_only.
func (r *Rules) addOwnedTables(all []*Rule, owners map[*Rule]*schema.ForeignKey) {
	r.Ordered = []*Rule{r.Root}
	for index := 0; index < len(r.Ordered); index++ {
		parent := r.Ordered[index]
		for _, rule := range all {
			if key := owners[rule]; key != nil && key.Parent == parent.Table {
				rule.Kind, rule.OwnerKey, rule.Parent, rule.Positions = KindOwned, key, parent, key.ChildIndex.Positions[:key.ColumnCount]
				parent.Children, r.Ordered = append(parent.Children, rule), append(r.Ordered, rule)
			}
		}
	}
}

// EncodeValues returns the key component of each of values that fits the root's column.
func (r *Rules) EncodeValues(values []value.Value) map[string]bool {
	components := map[string]bool{}
	if r.Root == nil {
		return components
	}
	for _, stored := range values {
		if component := appendComponent(nil, r.Root.Table.Columns[r.Root.Positions[0]].Type, stored, true); component != nil {
			components[string(component)] = true
		}
	}
	return components
}

// appendComponent appends stored as a key component. It returns nil if that is NULL or does not fit columnType.
func appendComponent(key []byte, columnType *value.Type, stored value.Value, mayHaveOtherType bool) []byte {
	fits := true
	if mayHaveOtherType {
		stored, fits = columnType.Coerce(stored)
	}
	if !fits || stored.IsNull() {
		return nil
	}
	return columnType.AppendKey(key, stored)
}

// CanAssignRows reports whether column can be the scope column or in an owner key. A generated column has no versions.
func CanAssignRows(column *schema.Column) bool {
	return !column.Generated.IsSet() && column.Type.HasOrderedKey()
}

// CanOwnRows reports whether key can be an owner key.
func CanOwnRows(key *schema.ForeignKey) bool {
	return key.Parent != nil && slices.Equal(key.ParentIndex.Positions[:key.ColumnCount], key.Parent.Primary.Positions) &&
		!slices.ContainsFunc(key.ChildIndex.Positions[:key.ColumnCount], func(position int) bool { return !CanAssignRows(key.Child.Columns[position]) })
}

// findTable returns the live, replicated table that t means, or nil.
func (t TableReference) findTable(catalog *schema.Catalog) *schema.Table {
	if table := catalog.Tables[t.ID]; table != nil && table.Drop == nil && !table.IsLocal {
		return table
	} else if database := catalog.GetDatabase(t.Database); database != nil {
		if table = database.GetTable(t.Name); table != nil && !table.IsLocal {
			return table
		}
	}
	return nil
}

// findPosition returns the position in table, a result of findTable, of column or else of the live column with its name, or -1.
func (t TableReference) findPosition(table *schema.Table, column schema.ColumnReference) int {
	if position := table.GetPosition(column.ID); position >= 0 && table.ID == t.ID {
		return position
	}
	return slices.Index(table.Columns, table.GetColumn(column.Name))
}

// referenceGraph is the foreign keys that can be owner keys, by child.
type referenceGraph struct {
	root      *schema.Table
	rootClock causal.Clock
	keys      map[*schema.Table][]datedKey
}

type datedKey struct {
	*schema.ForeignKey
	declaredAt, droppedAt causal.Clock
}

func newReferenceGraph(rules *Rules, overrides map[*schema.Table]TableRule) referenceGraph {
	g := referenceGraph{rules.Root.Table, rules.Definitions.RootClock, map[*schema.Table][]datedKey{}}
	for _, id := range slices.Sorted(maps.Keys(rules.ByTable)) {
		parent := rules.Catalog.Tables[id]
		if parent.Drop != nil {
			continue
		}
		for _, key := range slices.Concat(parent.ReferencedBy, rules.Catalog.ListFormerReferences(parent)) {
			// The child of a key without one of its columns is a copy of the table.
			if rule := rules.ByTable[key.Child.ID]; rule.Table != key.Child || rule.Kind != KindFullOnly || !CanOwnRows(key) {
				continue
			}
			dated := datedKey{ForeignKey: key}
			dated.declaredAt, dated.droppedAt = rules.Catalog.GetLifetime(key)
			if override, isOverridden := overrides[key.Child]; isOverridden && override.selectsKey(key) || !isOverridden && dated.droppedAt > g.rootClock {
				g.keys[key.Child] = append(g.keys[key.Child], dated)
			}
		}
	}
	return g
}

func (t TableRule) selectsKey(key *schema.ForeignKey) bool {
	return slices.EqualFunc(t.Columns, key.ChildIndex.Positions[:key.ColumnCount], func(column schema.ColumnReference, position int) bool {
		return t.Table.findPosition(key.Child, column) == position
	})
}

// chooseOwnerKey returns the key of table that was the first to lead to the root, so that no later migration changes the choice.
// If several were, and none has outlasted the others, it returns those instead.
func (g referenceGraph) chooseOwnerKey(table *schema.Table) (owner *schema.ForeignKey, candidates []*schema.ForeignKey) {
	if len(g.keys[table]) == 1 {
		return g.keys[table][0].ForeignKey, nil
	} else if len(g.keys[table]) == 0 {
		return nil, nil
	}
	connectedAt, best := g.dateConnections(table), datedKey{declaredAt: causal.MaxClock}
	for _, key := range g.keys[table] {
		since, isConnected := connectedAt[key.Parent]
		key.declaredAt = max(key.declaredAt, since)
		if order := cmp.Or(cmp.Compare(key.declaredAt, best.declaredAt), cmp.Compare(best.droppedAt, key.droppedAt)); isConnected && order < 0 {
			best, candidates = key, []*schema.ForeignKey{key.ForeignKey}
		} else if isConnected && order == 0 {
			candidates = append(candidates, key.ForeignKey)
		}
	}
	if len(candidates) == 1 {
		return candidates[0], nil
	}
	return nil, candidates
}

// dateConnections returns, for each table that reaches the root without passing excluded, the first clock at which it did.
func (g referenceGraph) dateConnections(excluded *schema.Table) map[*schema.Table]causal.Clock {
	connectedAt := map[*schema.Table]causal.Clock{g.root: g.rootClock}
	for hasChanged := true; hasChanged; {
		hasChanged = false
		for child, keys := range g.keys {
			for _, key := range keys {
				since, isConnected := connectedAt[key.Parent]
				if previous, isKnown := connectedAt[child]; isConnected && child != excluded && (!isKnown || max(since, key.declaredAt) < previous) {
					connectedAt[child], hasChanged = max(since, key.declaredAt), true
				}
			}
		}
	}
	return connectedAt
}
