package backend

import (
	"maps"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"weak"

	"meshdb/internal/history/schemachange"
	"meshdb/internal/model/commit"
	"meshdb/internal/model/schema"
	"meshdb/internal/storage/store"
)

// nodeCopies holds what the connections of the process share of their clientCopies, since a client can read, write and drop on different ones.
type nodeCopies struct {
	mutex  sync.Mutex
	stores map[weak.Pointer[store.Store]]*storeCopies
}

type storeCopies struct {
	queries   map[commit.TableID]*tableQueries
	fills     map[fillTarget]*nodeFill
	published map[publishedKey]publishedCopy
	scans     map[publishedKey]*publishedScan
}

// tableQueries summarizes the queries of a table that were no lookups by equality.
type tableQueries struct {
	// periods has an entry for each of the last catalogs that had a query, oldest first.
	periods []queryPeriod
	catalog weak.Pointer[schema.Catalog]
	// scanCount counts the queries without an index.
	scanCount atomic.Int64
}

// queryPeriod has the columns of all its queries at the snapshot of the first. lastScan is the last query without an index, or else the first.
type queryPeriod struct{ first, lastScan tableRead }

const maxQueryPeriodCount = 16

// nodeFill is the part of a clientFill that all writers of its target share. sources is not modified.
type nodeFill struct {
	sources  []fillSource
	rowCount atomic.Int64
}

// publishedCopy is the result of a clientFill.
type publishedCopy struct {
	tableRead
	target       fillTarget
	rowCount     int64
	nodeRowCount *atomic.Int64
}

// publishedScan is a tableScan after which its connection has written as many rows of one table as it had. Further rows or a repetition of the scan withdraw it.
type publishedScan struct {
	schemachange.Copy
	rowCount    int64
	isWithdrawn atomic.Bool
}

type publishedKey struct {
	source commit.TableID
	target fillTarget
}

// lockStore returns the entry of the store of opened. The caller unlocks n.mutex.
func (n *nodeCopies) lockStore(opened *source) *storeCopies {
	key := weak.Make(opened.GetView().Store)
	n.mutex.Lock()
	if n.stores[key] == nil {
		if n.stores == nil {
			n.stores = map[weak.Pointer[store.Store]]*storeCopies{}
		}
		maps.DeleteFunc(n.stores, func(other weak.Pointer[store.Store], _ *storeCopies) bool { return other.Value() == nil })
		n.stores[key] = &storeCopies{map[commit.TableID]*tableQueries{}, map[fillTarget]*nodeFill{}, map[publishedKey]publishedCopy{}, map[publishedKey]*publishedScan{}}
	}
	return n.stores[key]
}

// removeDropped removes the entries of the tables that catalog has dropped.
func (s *storeCopies) removeDropped(catalog *schema.Catalog) {
	isDropped := func(id commit.TableID) bool { return catalog.Tables[id] != nil && catalog.Tables[id].Drop != nil }
	maps.DeleteFunc(s.queries, func(id commit.TableID, _ *tableQueries) bool { return isDropped(id) })
	maps.DeleteFunc(s.fills, func(target fillTarget, _ *nodeFill) bool { return isDropped(target.table) })
	maps.DeleteFunc(s.published, func(key publishedKey, _ publishedCopy) bool { return isDropped(key.source) })
	maps.DeleteFunc(s.scans, func(key publishedKey, _ *publishedScan) bool { return isDropped(key.source) })
}

func (n *nodeCopies) addQuery(opened *source, read tableRead, isTableScan bool) {
	copies := n.lockStore(opened)
	defer n.mutex.Unlock()
	queries := copies.queries[read.table.ID]
	if queries == nil {
		queries = new(tableQueries)
		copies.queries[read.table.ID] = queries
	}
	if queries.catalog.Value() != opened.GetCatalog() {
		if len(queries.periods) == maxQueryPeriodCount {
			queries.periods = slices.Delete(queries.periods, 0, 1)
		}
		queries.periods, queries.catalog = append(queries.periods, queryPeriod{read, read}), weak.Make(opened.GetCatalog())
	}
	period := &queries.periods[len(queries.periods)-1]
	for _, id := range read.columns {
		if !slices.Contains(period.first.columns, id) {
			period.first.columns = append(slices.Clip(period.first.columns), id)
		}
	}
	if isTableScan {
		period.lastScan = read
		queries.scanCount.Add(1)
	}
}

// findRead returns the queries since the creation of target, at the snapshot of the first, or else the last scan before it.
func (q *tableQueries) findRead(opened *source, target fillTarget) tableRead {
	index := slices.IndexFunc(q.periods, func(period queryPeriod) bool { return period.first.followsCreation(opened, target) })
	if index < 0 {
		return q.periods[len(q.periods)-1].lastScan
	}
	read := q.periods[index].first
	for _, period := range q.periods[index+1:] {
		read.columns = slices.Compact(slices.Sorted(slices.Values(slices.Concat(read.columns, period.first.columns))))
	}
	return read
}

// startFill returns the fill of target, which the first writer of an empty one starts with the queries that selectColumns accepts.
func (n *nodeCopies) startFill(opened *source, target fillTarget, isEmpty bool, selectColumns func(*fillSource) bool) (_ *nodeFill, isFirst bool) {
	copies, catalog := n.lockStore(opened), opened.GetCatalog()
	defer n.mutex.Unlock()
	if fill := copies.fills[target]; fill != nil && (!isEmpty || target.column != 0) {
		return fill, false
	}
	fill := new(nodeFill)
	if copies.fills[target] = fill; !isEmpty {
		return fill, false
	}
	originals := listOriginals(catalog, target)
	for id, queries := range copies.queries {
		source := fillSource{tableRead: queries.findRead(opened, target), otherReader: queries, scanCount: queries.scanCount.Load()}
		if (originals == nil || slices.Contains(originals, id)) && selectColumns(&source) {
			fill.sources = append(fill.sources, source)
		}
	}
	return fill, true
}

// listOriginals returns the older tables, live or dropped, with the name or the column names of a target table. A dump has read every
// table, but each that it loads is the copy of only such a one.
func listOriginals(catalog *schema.Catalog, target fillTarget) (originals []commit.TableID) {
	table := catalog.Tables[target.table]
	hasEqualName := func(left, right *schema.Column) bool { return strings.EqualFold(left.Name, right.Name) }
	for id, other := range catalog.Tables {
		if target.column == 0 && (strings.EqualFold(other.Name, table.Name) || slices.EqualFunc(other.Columns, table.Columns, hasEqualName)) && isNewer(catalog, table, 0, other, 0) {
			originals = append(originals, id)
		}
	}
	return originals
}

// publish replaces the copy with the same source and target, unless that has more rows.
func (n *nodeCopies) publish(opened *source, copied publishedCopy) {
	copies, key := n.lockStore(opened), publishedKey{copied.table.ID, copied.target}
	defer n.mutex.Unlock()
	if copied.rowCount >= copies.published[key].rowCount {
		copies.published[key] = copied
	}
}

func (n *nodeCopies) publishScan(opened *source, scan *publishedScan) {
	copies := n.lockStore(opened)
	defer n.mutex.Unlock()
	copies.scans[publishedKey{scan.Source, fillTarget{table: scan.Target}}] = scan
}

// listScanCopies returns the published scans of table, or of all if that is zero. It omits those of a table that has since doubled, or
// that other connections have halved, because any small table can have had a matching size.
func (n *nodeCopies) listScanCopies(opened *source, table commit.TableID) (found []schemachange.Copy) {
	copies, view := n.lockStore(opened), opened.GetView()
	defer n.mutex.Unlock()
	for key, scan := range copies.scans {
		rowCount := view.GetTableCounts(key.source).Rows
		if (table == 0 || key.source == table) && !scan.isWithdrawn.Load() && view.GetCatalog().Tables[scan.Target] != nil &&
			rowCount < 2*scan.rowCount && (2*rowCount > scan.rowCount || scan.PrecedesOwnDeletion) {
			found = append(found, scan.Copy)
		}
	}
	return found
}

// listPublished returns the copies of table, or of all if that is zero, that have written more than half as many rows as it has, or most of a filled target.
func (n *nodeCopies) listPublished(opened *source, table commit.TableID) (found []schemachange.Copy) {
	copies, catalog := n.lockStore(opened), opened.GetView().GetCatalog()
	defer n.mutex.Unlock()
	copies.removeDropped(catalog)
	for key, copied := range copies.published {
		if table != 0 && key.source != table || len(copied.columns) == 0 || catalog.Tables[key.target.table] == nil {
			continue
		}
		rowCount := opened.countRows(copied.table)
		if key.target.column != 0 {
			rowCount = min(rowCount, copied.nodeRowCount.Load())
		} else {
			rowCount = min(rowCount, opened.countRows(catalog.Tables[key.target.table]))
		}
		if 2*copied.rowCount > rowCount {
			result := copied.toCopy(key.target.table, key.target.column)
			result.IsByClient = true
			found = append(found, result)
		}
	}
	return found
}
