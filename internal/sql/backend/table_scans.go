package backend

import (
	"slices"
	"sort"
	"sync"

	"meshdb/internal/history/schemachange"
	"meshdb/internal/model/causal"
	"meshdb/internal/model/commit"
)

// This file follows a connection's scans of a table and its later writes, which can be a copy into a table that has rows.

// tableScan is a query without an index, with the other tables that the connection has then written.
type tableScan struct {
	tableRead
	// rowCount is that of the scanned table, and targets has the number of rows written since in each other table.
	rowCount int64
	targets  []scanTarget
	// published lists the copies that publishScans has last derived from the scan. isChanged is true if they are outdated.
	published []*publishedScan
	isChanged bool
	// isLast is true until the connection scans the table again. isRepeated is true once such a scan has read all of columns.
	isLast, isRepeated bool
	// ownCommits lists the connection's commits that have written the scanned table. hasPendingWrite is true if its transaction has.
	ownCommits      *commitRanges
	hasPendingWrite bool
	// hasOwnDeletion is true once the connection has deleted a row of the scanned table, other than by clearing it.
	hasOwnDeletion bool
}

type scanTarget struct {
	table    commit.TableID
	rowCount int64
}

// commitRanges is a set of commits that are added in their order. Other connections read it.
type commitRanges struct {
	mutex  sync.Mutex
	ranges []commitRange
}

// commitRange is the commits from first to lastSequence in its epoch.
type commitRange struct {
	first        causal.Dot
	lastSequence uint64
}

// maxCommitRangeCount bounds the memory of a commitRanges. A drop lists the writes of the commits beyond it.
const maxCommitRangeCount = 1 << 14

func (c *commitRanges) addCommit(dot causal.Dot) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if index := c.findRange(dot); index >= 0 && c.ranges[index].first.Epoch == dot.Epoch && c.ranges[index].lastSequence+1 == dot.Sequence {
		c.ranges[index].lastSequence++
	} else if len(c.ranges) < maxCommitRangeCount {
		c.ranges = slices.Insert(c.ranges, index+1, commitRange{dot, dot.Sequence})
	}
}

func (c *commitRanges) containsCommit(dot causal.Dot) bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	index := c.findRange(dot)
	return index >= 0 && c.ranges[index].first.Epoch == dot.Epoch && dot.Sequence <= c.ranges[index].lastSequence
}

// findRange returns the index of the last range that starts at dot or before it, or -1.
func (c *commitRanges) findRange(dot causal.Dot) int {
	return sort.Search(len(c.ranges), func(index int) bool { return c.ranges[index].first.Compare(dot) > 0 }) - 1
}

func (s *tableScan) withdrawCopies() {
	for _, published := range s.published {
		published.isWithdrawn.Store(true)
	}
	s.published = nil
}

func (s *tableScan) toClientCopy(target commit.TableID) schemachange.Copy {
	copied := s.toCopy(target, 0)
	copied.IsByClient, copied.FollowsTableScan, copied.PrecedesOwnDeletion, copied.IsOwnCommit = true, true, s.hasOwnDeletion, s.ownCommits.containsCommit
	return copied
}

// addTableScan keeps each earlier scan of the table that has targets, because the new one can be a verification of that copy.
func (c *clientCopies) addTableScan(read tableRead, rowCount int64) {
	read.columns = slices.Clone(read.columns)
	c.tableScans = slices.DeleteFunc(c.tableScans, func(scan *tableScan) bool { return scan.table.ID == read.table.ID && len(scan.targets) == 0 })
	for _, scan := range c.tableScans {
		if scan.table.ID != read.table.ID {
			continue
		}
		scan.isLast = false
		if !slices.ContainsFunc(scan.columns, func(id commit.ColumnID) bool { return !slices.Contains(read.columns, id) }) {
			scan.isRepeated = true
			scan.withdrawCopies()
		}
	}
	c.tableScans = append(c.tableScans, &tableScan{tableRead: read, rowCount: rowCount, isLast: true, ownCommits: new(commitRanges)})
}

// countTargetRow notes a written row of table. A scan that has been repeated is no longer the source of that table.
func (c *clientCopies) countTargetRow(branchName string, table commit.TableID) {
	for _, scan := range c.tableScans {
		if scan.table.ID == table || scan.branchName != branchName {
			continue
		}
		switch index := slices.IndexFunc(scan.targets, func(target scanTarget) bool { return target.table == table }); {
		case index >= 0 && scan.isRepeated:
			scan.targets = slices.Delete(scan.targets, index, index+1)
		case index >= 0:
			scan.targets[index].rowCount, scan.isChanged = scan.targets[index].rowCount+1, true
		case scan.isLast:
			scan.targets, scan.isChanged = append(scan.targets, scanTarget{table, 1}), true
		}
	}
}

// traceScannedWrite notes the connection's write of a row of table, which is no write that its own scans have missed.
func (c *clientCopies) traceScannedWrite(table commit.TableID, isDeletion bool) {
	for _, scan := range c.tableScans {
		if scan.table.ID != table {
			continue
		}
		if scan.hasPendingWrite = true; isDeletion && !scan.hasOwnDeletion {
			scan.hasOwnDeletion, scan.isChanged = true, true
		}
	}
}

// TraceCommit follows a successful Commit, which has returned result.
func (t *Transaction) TraceCommit(result CommitResult) {
	for _, scan := range t.clientCopies.tableScans {
		if scan.hasPendingWrite && scan.branchName == result.BranchName && !result.Commit.IsZero() {
			scan.ownCommits.addCommit(result.Commit)
		}
		scan.hasPendingWrite = false
	}
}

// TraceRevert notes the commit dot, which can be zero, of the connection's revert in branchName. It can have written any scanned table.
func (t *Transaction) TraceRevert(branchName string, dot causal.Dot) {
	for _, scan := range t.clientCopies.tableScans {
		if scan.branchName == branchName && !dot.IsZero() {
			scan.ownCommits.addCommit(dot)
		}
	}
}

// publishScans is the part of publishCopies for the scans.
func (t *Transaction) publishScans(written *source) {
	for _, scan := range t.clientCopies.tableScans {
		if scan.branchName != written.branchName || !scan.isChanged || scan.isRepeated {
			continue
		}
		scan.isChanged = false
		scan.withdrawCopies()
		for _, target := range scan.targets {
			if target.rowCount == scan.rowCount {
				published := &publishedScan{Copy: scan.toClientCopy(target.table), rowCount: scan.rowCount}
				scan.published = append(scan.published, published)
				t.provider.copies.publishScan(written, published)
			}
		}
	}
}
