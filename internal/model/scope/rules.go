package scope

import (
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

// SharedWritable is the users' name for KindShared with IsWritable. No rule has it as its Kind.
const SharedWritable Kind = "shared_writable"

// Rule is the rule of one table.
type Rule struct {
	Table *schema.Table
	Kind  Kind
	// IsWritable is that of the TableRule.
	IsWritable bool
	// Positions has the root's scope column, or the columns of OwnerKey.
	Positions []int
	// OwnerKey and Parent are set for KindOwned. The constraint can be dropped.
	OwnerKey *schema.ForeignKey
	Parent   *Rule
	Children []*Rule
	// Rules is the set that has this rule.
	Rules *Rules

	// candidateNames and isOnlyCandidate are from the table's ownerChoice. It has none if it is set to shared or full_only.
	candidateNames  []string
	isOnlyCandidate bool
	// unsharedPredecessor is a dropped shared table that had the name of Table, or nil.
	unsharedPredecessor *schema.Table
	// unenforcedClock is the latest clock at which Table is known to have lacked OwnerKey, or zero.
	unenforcedClock causal.Clock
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

	rootTables []*schema.Table
	// rootColumns has, by hashColumns, each column whose recorded values mean those of the root's column.
	rootColumns map[uint32]rootColumn
}

// NewRules returns the rule of every table of catalog.
func NewRules(catalog *schema.Catalog, definitions *Definitions) *Rules {
	r := &Rules{Catalog: catalog, Definitions: definitions, ByTable: map[commit.TableID]*Rule{}}
	var all []*Rule
	for _, id := range slices.Sorted(maps.Keys(catalog.Tables)) {
		rule := &Rule{Table: catalog.Tables[id], Kind: KindFullOnly, Rules: r}
		if r.ByTable[id], all = rule, append(all, rule); rule.Table.IsLocal {
			rule.Kind = KindLocal
		} else if rule.Table.Drop != nil {
			rule.Kind = KindDropped
		}
	}
	history := lineage{catalog, catalog.ListSuccessions()}
	graph := newReferenceGraph(history, r.bindRoot(history), definitions.RootClock)
	connectedAt := graph.dateConnections(nil)
	bound, unshared := history.bindTableRules(definitions.Tables, func(table *schema.Table) bool { _, isConnected := connectedAt[table]; return isConnected })
	owners := map[*Rule]*schema.ForeignKey{}
	for _, rule := range all {
		if rule.Kind != KindFullOnly {
			continue
		}
		switch override := bound[rule.Table]; override.kind {
		case KindShared:
			rule.Kind, rule.IsWritable = KindShared, override.isWritable
		case KindFullOnly:
		default:
			choice := graph.chooseOwnerKey(rule.Table, override)
			owners[rule], rule.candidateNames, rule.isOnlyCandidate = choice.key, choice.names, choice.isOnlyCandidate
			if rule.unsharedPredecessor = unshared[rule.Table]; override.kind == KindOwned {
				rule.unsharedPredecessor = nil
			}
		}
	}
	if r.Root != nil {
		r.addOwnedTables(all, owners)
	}
	for _, rule := range all {
		if rule.Positions == nil {
			r.Ordered = append(r.Ordered, rule)
		}
	}
	return r
}

// bindRoot sets Root, and returns each table that is or was the root under the present definition.
func (r *Rules) bindRoot(history lineage) []binding {
	root := r.Definitions.Root
	if root == nil {
		return nil
	}
	chain := history.followReference(root.Table, []schema.ColumnReference{root.Column}, func(schema.Succession) bool { return true })
	if len(chain) == 0 || chain[len(chain)-1].table.Drop != nil {
		return chain
	}
	last := chain[len(chain)-1]
	if positions := history.findPositions(last); positions != nil && CanAssignRows(last.table.Columns[positions[0]]) {
		r.Root = r.ByTable[last.table.ID]
		r.Root.Kind, r.Root.Positions = KindRoot, positions
		r.bindRootColumns(chain)
		for _, root := range chain {
			r.rootTables = append(r.rootTables, root.table)
		}
	}
	return chain
}

// ListRootTables returns the tables that migrations by copy have replaced, oldest first, and last that of Root. It is nil without a Root.
func (r *Rules) ListRootTables() []*schema.Table { return r.rootTables }

// addOwnedTables adds the root and its descendants to Ordered. A table whose owner keys lead elsewhere, or in a cycle, stays full_only.
func (r *Rules) addOwnedTables(all []*Rule, owners map[*Rule]*schema.ForeignKey) {
	r.Ordered = []*Rule{r.Root}
	for index := 0; index < len(r.Ordered); index++ {
		parent := r.Ordered[index]
		for _, rule := range all {
			if key := owners[rule]; key != nil && key.Parent == parent.Table {
				rule.Kind, rule.OwnerKey, rule.Parent, rule.Positions = KindOwned, key, parent, key.ChildIndex.Positions[:key.ColumnCount]
				rule.unenforcedClock = key.PreviousDropClock
				if _, creationClock := r.Catalog.GetCreation(rule.Table.ID, 0); r.Catalog.GetDeclarationClock(key) > creationClock {
					rule.unenforcedClock = max(rule.unenforcedClock, r.Catalog.GetDeclarationClock(key))
				}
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
