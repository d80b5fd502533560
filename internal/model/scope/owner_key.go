package scope

import (
	"cmp"
	"slices"

	"meshdb/internal/model/causal"
	"meshdb/internal/model/commit"
	"meshdb/internal/model/schema"
)

// This file chooses the owner key of each table. Every foreign key that has led to the root counts, whether or not it can be followed now. So a
// migration can leave a table without an owner key, but cannot make it follow another one.

// declaredKey is a foreign key of a table, or of a table that it has replaced.
type declaredKey struct {
	schema.Declaration
	// binding has the referring columns. An ID is zero if the table lacks that column of its predecessor.
	binding
	declaredIn, parent *schema.Table
}

// referenceGraph is the declared keys of every replicated table, live or dropped.
type referenceGraph struct {
	lineage
	roots     []binding
	rootClock causal.Clock
	keys      map[*schema.Table][]declaredKey
	// rebound has the successions whose new table has taken over a key to the dropped one.
	rebound []schema.Succession
	// followable has, by child, the foreign keys to live tables for which CanOwnRows is true.
	followable map[*schema.Table][]*schema.ForeignKey
}

func newReferenceGraph(history lineage, roots []binding, rootClock causal.Clock) referenceGraph {
	g := referenceGraph{lineage: history, roots: roots, rootClock: rootClock, keys: map[*schema.Table][]declaredKey{}, followable: map[*schema.Table][]*schema.ForeignKey{}}
	if len(roots) == 0 {
		return g
	}
	isRebound := map[*schema.Table]bool{}
	for _, table := range g.catalog.ListTablesByCreation() {
		for _, declaration := range g.catalog.ListDeclarations(table.ID) {
			key := declaredKey{declaration, binding{table: table}, table, g.catalog.Tables[declaration.ParentID]}
			for _, column := range declaration.Columns {
				key.columns = append(key.columns, column.ID)
			}
			g.keys[table] = append(g.keys[table], key)
			if key.parent != nil && key.DeclaredAt < g.catalog.GetCreationClock(key.parent) {
				isRebound[key.parent] = true
			}
		}
		if table.Drop != nil {
			continue
		}
		for _, key := range slices.Concat(table.ReferencedBy, g.catalog.ListFormerReferences(table)) {
			if CanOwnRows(key) { // the child of a key without one of its columns is a copy of the table, which nothing looks up
				g.followable[key.Child] = append(g.followable[key.Child], key)
			}
		}
	}
	g.rebound = slices.DeleteFunc(slices.Clone(g.successions), func(succession schema.Succession) bool {
		return succession.Previous.Drop == nil || !isRebound[succession.Next]
	})
	for _, succession := range g.successions {
		if len(g.keys[succession.Previous]) > 0 && !g.isDroppedByFormat4(succession.Previous) {
			g.inheritKeys(succession)
		}
	}
	return g
}

// inheritKeys gives a new table the keys of the one that had its name, if it has the columns of any that leads to the root.
func (g referenceGraph) inheritKeys(succession schema.Succession) {
	var inherited []declaredKey
	hasAnyColumns, connectedAt := false, g.dateConnections(succession.Previous)
	for _, key := range g.keys[succession.Previous] {
		var hasColumns bool
		if _, isConnected := connectedAt[key.parent]; isConnected && key.DroppedAt > g.rootClock {
			key.binding, hasColumns = g.copyBinding(key.binding, succession.Next)
			inherited, hasAnyColumns = append(inherited, key), hasAnyColumns || hasColumns
		}
	}
	if hasAnyColumns {
		g.keys[succession.Next] = append(inherited, g.keys[succession.Next]...)
	}
}

// dateConnections returns, for each table that has reached the root without passing excluded, the first clock at which it did.
func (g referenceGraph) dateConnections(excluded *schema.Table) map[*schema.Table]causal.Clock {
	connectedAt, hasChanged := map[*schema.Table]causal.Clock{}, true
	for _, root := range g.roots {
		connectedAt[root.table] = g.rootClock
	}
	connect := func(child, parent *schema.Table, clock causal.Clock) {
		since, isConnected := connectedAt[parent]
		if previous, isKnown := connectedAt[child]; isConnected && child != excluded && (!isKnown || max(since, clock) < previous) {
			connectedAt[child], hasChanged = max(since, clock), true
		}
	}
	for hasChanged {
		hasChanged = false
		for child, keys := range g.keys {
			for _, key := range keys {
				if key.DroppedAt > g.rootClock {
					connect(child, key.parent, key.DeclaredAt)
				}
			}
		}
		// A key passes to the table that takes the name of its dropped parent, and keeps its rank.
		for _, succession := range g.rebound {
			connect(succession.Next, succession.Previous, 0)
		}
	}
	return connectedAt
}

// candidate is the keys towards the root that have the same referring columns, the first to lead there first.
type candidate struct {
	// positions is nil if a column is dropped and not replaced.
	positions []int
	keys      []connectedKey
}

type connectedKey struct {
	declaredKey
	connectedAt causal.Clock
}

// listCandidates returns the candidates of table in the order in which they first led to the root. It omits the keys that were dropped before
// the root was set, unless includesEarlier is true.
func (g referenceGraph) listCandidates(table *schema.Table, includesEarlier bool) (candidates []candidate) {
	if len(g.keys[table]) == 0 {
		return nil
	}
	var keys []connectedKey
	connectedAt := g.dateConnections(table)
	for _, key := range g.keys[table] {
		if since, isConnected := connectedAt[key.parent]; isConnected && (includesEarlier || key.DroppedAt > g.rootClock) {
			keys = append(keys, connectedKey{key, max(since, key.DeclaredAt)})
		}
	}
	slices.SortStableFunc(keys, func(left, right connectedKey) int { return cmp.Compare(left.connectedAt, right.connectedAt) })
	for _, key := range keys {
		positions := g.findPositions(key.binding)
		if index := slices.IndexFunc(candidates, func(other candidate) bool { return positions != nil && slices.Equal(other.positions, positions) }); index >= 0 {
			candidates[index].keys = append(candidates[index].keys, key)
		} else {
			candidates = append(candidates, candidate{positions, []connectedKey{key}})
		}
	}
	return candidates
}

// precedes reports whether c led to the root before later did, as far as the author of later could see.
func (c candidate) precedes(g referenceGraph, later candidate) bool {
	first := later.keys[0]
	// The addition that connected a key can be of an ancestor's table.
	if !slices.ContainsFunc(c.keys, func(key connectedKey) bool {
		return key.connectedAt < first.connectedAt && g.hasSeenAddition(key.connectedAt, first.connectedAt)
	}) {
		return false
	}
	return first.SeenKeys == nil || first.DeclaredAt < first.connectedAt || c.keys[0].declaredIn != first.declaredIn ||
		slices.ContainsFunc(c.keys, func(key connectedKey) bool { return slices.Contains(first.SeenKeys, key.ID) })
}

// hasSeenAddition reports whether the author of the key addition with the clock later had seen the one with the clock earlier, or another of
// the same columns and parent.
func (g referenceGraph) hasSeenAddition(earlier, later causal.Clock) bool {
	if !g.catalog.AreKeyAdditionsConcurrent(earlier, later) {
		return true
	}
	for _, keys := range g.keys {
		for _, added := range keys {
			if added.DeclaredAt == earlier && slices.ContainsFunc(keys, func(other declaredKey) bool {
				return other.parent == added.parent && slices.Equal(other.columns, added.columns) && other.DeclaredAt < later &&
					!g.catalog.AreKeyAdditionsConcurrent(other.DeclaredAt, later)
			}) {
				return true
			}
		}
	}
	return false
}

// ownerChoice is the owner key of a table, which can be nil.
type ownerChoice struct {
	key *schema.ForeignKey
	// names has the last name of each candidate.
	names []string
	// isOnlyCandidate is true if no other columns can ever have been the owner key.
	isOnlyCandidate bool
}

// chooseOwnerKey applies rule, which is zero if table has none.
func (g referenceGraph) chooseOwnerKey(table *schema.Table, rule boundRule) (choice ownerChoice) {
	candidates := g.listCandidates(table, rule.kind == KindOwned)
	choice.isOnlyCandidate = len(candidates) == 1
	if all := candidates; len(all) > 1 {
		candidates = slices.DeleteFunc(slices.Clone(all), func(listed candidate) bool { return rule.kind != KindOwned && g.isEndedByFormat4(table, listed, all) })
	}
	if rule.kind == KindOwned {
		positions := g.findPositions(rule.binding)
		if index := slices.IndexFunc(candidates, func(other candidate) bool { return slices.Equal(other.positions, positions) }); index >= 0 {
			choice.key = g.findFollowableKey(table, candidates[index])
		}
	} else if len(candidates) > 0 && !slices.ContainsFunc(candidates[1:], func(later candidate) bool { return !candidates[0].precedes(g, later) }) {
		choice.key = g.findFollowableKey(table, candidates[0])
	}
	for _, listed := range candidates {
		choice.names = append(choice.names, listed.keys[len(listed.keys)-1].Name)
	}
	return choice
}

// isEndedByFormat4 reports whether format 4, which then followed the next key, has dropped the column or parent of listed, or its keys while another
// of all tied with it. So an upgrade changes no table's owner key.
func (g referenceGraph) isEndedByFormat4(table *schema.Table, listed candidate, all []candidate) bool {
	isDropped := func(key connectedKey) bool {
		return g.catalog.IsDroppedByFormat4(schema.KindDropForeignKey, key.declaredIn.ID, uint64(key.ID))
	}
	isTied := slices.ContainsFunc(all, func(other candidate) bool {
		return other.keys[0].connectedAt == listed.keys[0].connectedAt && slices.ContainsFunc(other.keys, func(key connectedKey) bool { return !isDropped(key) })
	})
	return !slices.ContainsFunc(listed.keys, func(key connectedKey) bool {
		hasLostColumn := listed.positions == nil && slices.ContainsFunc(key.columns, func(id commit.ColumnID) bool {
			return g.catalog.IsDroppedByFormat4(schema.KindDropColumn, table.ID, uint64(id))
		})
		return !hasLostColumn && !g.isDroppedByFormat4(key.parent) && (!isTied || !isDropped(key))
	})
}

// findFollowableKey returns the first key of chosen that has a live parent and can own rows. It returns nil if there is none, or two tie.
func (g referenceGraph) findFollowableKey(table *schema.Table, chosen candidate) (found *schema.ForeignKey) {
	var foundAt causal.Clock
	for _, declared := range chosen.keys {
		index := slices.IndexFunc(g.followable[table], func(key *schema.ForeignKey) bool {
			return key.Parent == declared.parent && slices.Equal(key.ChildIndex.Positions[:key.ColumnCount], chosen.positions)
		})
		if index >= 0 && found == nil {
			found, foundAt = g.followable[table][index], declared.connectedAt
		} else if index >= 0 && declared.connectedAt == foundAt && declared.parent != found.Parent {
			return nil
		}
	}
	return found
}
