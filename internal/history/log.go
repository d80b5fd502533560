package history

import (
	"context"
	"errors"
	"iter"
	"runtime"
	"slices"
	"strings"
	"time"

	"meshdb/internal/base/concurrent"
	"meshdb/internal/base/wire"
	"meshdb/internal/model/causal"
	"meshdb/internal/model/commit"
	"meshdb/internal/model/schema"
	"meshdb/internal/storage/arrivallog"
	"meshdb/internal/storage/commitlog"
	"meshdb/internal/storage/store"
)

// LogFilter selects commits. Its zero value selects all.
type LogFilter struct {
	Since   time.Time `json:"since"` // inclusive
	Until   time.Time `json:"until"` // exclusive
	Author  string    `json:"author"`
	User    string    `json:"user"`
	Node    string    `json:"node"`
	Kind    string    `json:"kind"`
	Message string    `json:"message"` // a substring, compared without case
	Table   string    `json:"table"`
	RowKey  string    `json:"row_key"` // needs Table
	// IncludesArrivals also lets a commit pass Since if it may have arrived since, whatever its own time.
	IncludesArrivals bool `json:"arrived"`
	// Before is a commit ID. The list starts after that commit, which pages through the log.
	Before string `json:"before"`
	Limit  int    `json:"limit"` // zero for no limit
}

// RaiseSince excludes the commits before bound.
func (f *LogFilter) RaiseSince(bound time.Time) {
	if f.Since.IsZero() || bound.After(f.Since) {
		f.Since = bound
	}
}

// LowerUntil excludes the commits from bound on.
func (f *LogFilter) LowerUntil(bound time.Time) {
	if f.Until.IsZero() || bound.Before(f.Until) {
		f.Until = bound
	}
}

// ListCommitKinds returns the values of Commit.Kind, indexed by commit.Kind.
func ListCommitKinds() (kinds []string) {
	for kind := range commit.KindCount {
		kinds = append(kinds, kind.String())
	}
	return kinds
}

// ReadLog iterates over the retained commits that pass filter, from the last that this node applied to the
// first. With a RowKey, the order is that of the row's history. An error ends the iteration.
func ReadLog(ctx context.Context, view *store.View, filter LogFilter) iter.Seq2[Commit, error] {
	return func(yield func(Commit, error) bool) {
		commitCount := 0
		search := logSearch{ctx: ctx, view: view, filter: filter, emit: func(found Commit) error {
			if commitCount++; !yield(found, nil) || commitCount == filter.Limit {
				return errStopScan
			}
			return nil
		}}
		if err := ignoreStop(search.run()); err != nil {
			yield(Commit{}, err)
		}
	}
}

// ReadLogExtremes iterates, in no particular order, over commits that pass filter. They include the count
// latest or earliest of those by time, and any others of an equal time. filter has no RowKey, Before or Limit.
func ReadLogExtremes(ctx context.Context, view *store.View, filter LogFilter, count int, isLatest bool) iter.Seq2[Commit, error] {
	return func(yield func(Commit, error) bool) {
		// Times roughly follow the log, so the first blocks of the scan give a bound that excludes most others.
		search := logSearch{ctx: ctx, view: view, filter: filter, isOldestFirst: !isLatest}
		var times []time.Time
		search.emit = func(found Commit) error {
			if !search.filter.overlapsTimes(found.Time.UnixMilli(), found.Time.UnixMilli()) {
				return nil
			} else if !yield(found, nil) {
				return errStopScan
			}
			if times = append(times, found.Time); len(times)/2 < count {
				return nil
			}
			if slices.SortFunc(times, time.Time.Compare); isLatest {
				times = slices.Delete(times, 0, len(times)-count)
				search.filter.RaiseSince(times[0])
			} else {
				times = times[:count]
				search.filter.LowerUntil(times[count-1].Add(time.Nanosecond))
			}
			return nil
		}
		if err := ignoreStop(search.run()); err != nil {
			yield(Commit{}, err)
		}
	}
}

// ListCommits collects ReadLog.
func ListCommits(ctx context.Context, view *store.View, filter LogFilter) ([]Commit, error) {
	commits, memory := []Commit{}, NewListingCharge(view)
	for found, err := range ReadLog(ctx, view, filter) {
		if err == nil {
			err = memory.AddEntry(len(found.Message))
		}
		if err != nil {
			return nil, err
		}
		commits = append(commits, found)
	}
	return commits, nil
}

type logSearch struct {
	ctx      context.Context
	view     *store.View
	filter   LogFilter
	emit     func(Commit) error
	table    *schema.Table
	before   causal.Dot
	arrivals *arrivallog.Reader
	// earlyArrivals is the commits that arrived before filter.Since, under filter.IncludesArrivals.
	earlyArrivals *causal.CommitSet
	// isOldestFirst reverses the order of the commits.
	isOldestFirst bool
}

func (s *logSearch) run() error {
	if err := s.parseFilter(); err != nil {
		return err
	}
	if s.filter.RowKey != "" {
		return s.searchRow()
	}
	s.arrivals = s.view.NewArrivalReader()
	return s.searchLog()
}

func (s *logSearch) parseFilter() (err error) {
	kinds := ListCommitKinds()
	switch filter := &s.filter; {
	case filter.Kind != "" && !slices.Contains(kinds, filter.Kind):
		return NewError(ErrInvalidInput, "unknown commit kind %q: expected one of %s", filter.Kind, strings.Join(kinds, ", "))
	case filter.RowKey != "" && filter.Table == "":
		return NewError(ErrInvalidInput, "a row key needs a table")
	case filter.Limit < 0:
		return NewError(ErrInvalidInput, "limit %d must not be negative", filter.Limit)
	}
	s.filter.Message = strings.ToLower(s.filter.Message)
	if s.filter.Before != "" {
		before, err := GetCommit(s.view, s.filter.Before)
		if err != nil {
			return err
		}
		s.before = before.ID
	}
	if s.filter.IncludesArrivals {
		if s.earlyArrivals, err = s.view.Store.FindCommitsArrivedBefore(s.filter.Since); err != nil {
			return err
		}
	}
	if s.filter.Table != "" {
		s.table, err = FindTable(s.view.GetCatalog(), s.filter.Table)
	}
	return err
}

// matches applies the filters that need neither the commit's node nor its body.
func (f *LogFilter) matches(author, kind, message string, unixMillis int64) bool {
	return matchesAuthor(author, f.Author, f.User) && (f.Kind == "" || f.Kind == kind) && f.overlapsTimes(unixMillis, unixMillis) &&
		(f.Message == "" || strings.Contains(strings.ToLower(message), f.Message))
}

// overlapsTimes reports whether Since and Until allow a time from minUnixMillis through maxUnixMillis.
func (f *LogFilter) overlapsTimes(minUnixMillis, maxUnixMillis int64) bool {
	return (f.Since.IsZero() || !time.UnixMilli(maxUnixMillis).Before(f.Since)) &&
		(f.Until.IsZero() || time.UnixMilli(minUnixMillis).Before(f.Until))
}

// getComparedTime returns the time by which the filter judges a commit whose own is unixMillis.
func (s *logSearch) getComparedTime(dot causal.Dot, unixMillis int64) int64 {
	if s.filter.IncludesArrivals && !s.earlyArrivals.Covers(dot) {
		return max(unixMillis, s.filter.Since.UnixMilli()+1)
	}
	return unixMillis
}

// mayMatchBlock returns false if the block's summary shows that none of its commits passes the filter.
func (s *logSearch) mayMatchBlock(block *commitlog.Block, ranges []causal.Range) (bool, error) {
	summary, err := block.GetSummary()
	for _, held := range ranges {
		summary.MaxUnixMillis = s.getComparedTime(causal.Dot{Epoch: held.Epoch, Sequence: held.Last}, summary.MaxUnixMillis)
	}
	filter := &s.filter
	return err == nil && filter.overlapsTimes(summary.MinUnixMillis, summary.MaxUnixMillis) &&
		summary.MayHaveAuthor(filter.Author, filter.User) &&
		(filter.Kind == "" || summary.MayHaveKind(commit.Kind(slices.Index(ListCommitKinds(), filter.Kind)))) &&
		(filter.Message == "" || summary.MayHaveMessage()) &&
		(s.table == nil || summary.MayChangeTable(s.table.ID)), err
}

func (s *logSearch) matchesNode(epoch causal.Epoch) bool {
	return s.filter.Node == "" || s.filter.Node == s.view.GetNodeName(causal.Dot{Epoch: epoch})
}

// searchRow takes the commits from the row's own versions and history.
func (s *logSearch) searchRow() error {
	err := readRowIndex(s.ctx, s.view, RowSelector{Table: s.filter.Table, Key: s.filter.RowKey}, func(index *rowIndex) error {
		for position, entry := range slices.Backward(index.entries) {
			if entry.dot == s.before {
				index.entries = index.entries[position+1:]
				break
			}
		}
		return index.scanPages(s.ctx, func(commits []Commit, _ map[int]bool) error { return s.emitMatches(commits) })
	})
	if errors.Is(err, ErrNotFound) {
		return nil
	}
	return err
}

func (s *logSearch) emitMatches(commits []Commit) error {
	for _, found := range commits {
		if !found.IsPruned && s.matchesNode(found.ID.Epoch) &&
			s.filter.matches(commit.JoinAuthor(found.Author, found.User), found.Kind, found.Message, s.getComparedTime(found.ID, found.Time.UnixMilli())) {
			if err := s.emit(found); err != nil {
				return err
			}
		}
	}
	return nil
}

// searchLog decodes blocks in parallel batches. The batches start at one block and double, so that a search
// with a small limit decodes little.
func (s *logSearch) searchLog() error {
	var batch []*commitlog.Block
	batchWeight, maxBatchWeight := 0, 1
	isSkipping := !s.before.IsZero()
	err := s.view.ScanLog(!s.isOldestFirst, func(block *commitlog.Block) error {
		ranges, err := block.GetRanges()
		isSkipping = isSkipping && !containsDot(ranges, s.before)
		if err != nil || isSkipping || !slices.ContainsFunc(ranges, func(held causal.Range) bool { return s.matchesNode(held.Epoch) }) {
			return err
		}
		if mayMatch, err := s.mayMatchBlock(block, ranges); !mayMatch {
			return err
		}
		batch = append(batch, block)
		if batchWeight += block.GetWeight(); batchWeight < maxBatchWeight {
			return nil
		}
		maxBatchWeight = min(2*batchWeight, 2*runtime.GOMAXPROCS(0)*commit.SegmentOperationCount)
		err = s.searchBlocks(batch)
		batch, batchWeight = batch[:0], 0
		return err
	})
	if err != nil {
		return err
	}
	return s.searchBlocks(batch)
}

func (s *logSearch) searchBlocks(blocks []*commitlog.Block) error {
	found := make([][]commit.Header, len(blocks))
	err := concurrent.RunOnAllCores(s.ctx, len(blocks), func(index int) (err error) {
		found[index], err = s.searchBlock(blocks[index])
		return err
	})
	for _, headers := range found {
		if !s.isOldestFirst {
			slices.Reverse(headers)
		}
		for index := 0; index < len(headers) && err == nil; index++ {
			var described Commit
			if described, err = describeHeader(s.view, s.arrivals, &headers[index]); err == nil {
				err = s.emit(described)
			}
		}
	}
	return err
}

// searchBlock returns the headers that pass the filter, oldest first.
func (s *logSearch) searchBlock(block *commitlog.Block) ([]commit.Header, error) {
	headers, err := block.GetHeaders()
	if err != nil {
		return nil, err
	}
	found := headers[:0]
	var commits []commit.Commit // parallel to headers; decoded only if a header passes
	for index := 0; index < len(headers) && headers[index].Dot != s.before; index++ {
		header := &headers[index]
		if !s.filter.matches(header.Author, header.Kind.String(), header.Message, s.getComparedTime(header.Dot, header.UnixMillis)) ||
			!s.matchesNode(header.Dot.Epoch) {
			continue
		}
		if s.table != nil && commits == nil {
			if commits, err = block.GetCommits(); err != nil {
				return nil, err
			}
		}
		if s.table == nil || changesTable(&commits[index], s.table.ID) {
			found = append(found, *header)
		}
	}
	return found, nil
}

// changesTable reports whether a commit changes rows of a table, or its definition.
func changesTable(candidate *commit.Commit, table commit.TableID) bool {
	for reader := wire.NewReader(candidate.Body); len(reader.Remaining()) > 0; {
		if written, _, _ := commit.ReadEnvelope(&reader); written == table {
			return true
		}
	}
	if len(candidate.Schema) == 0 {
		return false
	}
	changes, _ := schema.DecodeChanges(candidate.Schema) // the store has validated them
	return slices.ContainsFunc(changes, func(change schema.Change) bool { return change.Table == table })
}
