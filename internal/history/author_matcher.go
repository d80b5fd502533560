package history

import (
	"cmp"
	"context"
	"slices"
	"sync"

	"meshdb/internal/base/concurrent"
	"meshdb/internal/model/causal"
	"meshdb/internal/model/commit"
	"meshdb/internal/storage/commitlog"
	"meshdb/internal/storage/store"
)

// AuthorFilter selects the commits that have all of an account, an application user and a node. An empty one matches any.
type AuthorFilter struct {
	Account string `json:"author,omitempty"`
	User    string `json:"user,omitempty"`
	Node    string `json:"node,omitempty"`
	// Generation, unless it is nil, excludes the other accounts that had the name Account.
	Generation *string `json:"-"`
}

// NeedsLog reports whether f names an account or a user, which only the log has.
func (f AuthorFilter) NeedsLog() bool { return f.Account != "" || f.User != "" }

func matchesAuthor(author, expectedAccount, expectedUser string) bool {
	account, user := commit.SplitAuthor(author)
	return (expectedAccount == "" || expectedAccount == account) && (expectedUser == "" || expectedUser == user)
}

func (f AuthorFilter) matchesHeader(header *commit.Header) bool {
	_, _, generation := commit.SplitAuthorWithGeneration(header.Author)
	return matchesAuthor(header.Author, f.Account, f.User) && (f.Generation == nil || *f.Generation == generation)
}

// AuthorMatch is the result of an AuthorFilter. That of several commits is their maximum.
type AuthorMatch uint8

// The values of AuthorMatch.
const (
	AuthorDiffers   AuthorMatch = iota
	AuthorIsUnknown             // the log lacks the commit
	AuthorMatches
)

// AuthorMatcher applies an AuthorFilter to any number of commits. It decodes each block of the log at most once, and none whose
// summary lacks the author. It is not safe for concurrent use.
type AuthorMatcher struct {
	// PendingPositions, an earlier result of Gaps.ListPositions, keeps the accounts and users of the commits that have arrived there since from matching.
	PendingPositions []commitlog.PositionRange

	view   *store.View
	filter AuthorFilter
	// spans holds the ranges of the loaded blocks, sorted.
	spans map[causal.Epoch][]authorSpan
}

type authorSpan struct {
	causal.Range
	matchingSequences []uint64 // sorted
}

// NewAuthorMatcher returns a matcher for the commits of view.
func NewAuthorMatcher(view *store.View, filter AuthorFilter) *AuthorMatcher {
	return &AuthorMatcher{view: view, filter: filter, spans: map[causal.Epoch][]authorSpan{}}
}

// MatchesAll reports whether the filter is empty.
func (m *AuthorMatcher) MatchesAll() bool { return m.filter == AuthorFilter{} }

// MatchCommits returns the result for each list of commits.
func (m *AuthorMatcher) MatchCommits(ctx context.Context, commitLists [][]causal.Dot) ([]AuthorMatch, error) {
	matches, unknown := m.matchLoaded(commitLists)
	if len(unknown) == 0 {
		return matches, nil
	}
	err := m.loadBlocks(ctx, unknown)
	matches, _ = m.matchLoaded(commitLists)
	return matches, err
}

func (m *AuthorMatcher) matchLoaded(commitLists [][]causal.Dot) (matches []AuthorMatch, unknown []causal.Dot) {
	matches = make([]AuthorMatch, len(commitLists))
	for index, dots := range commitLists {
		for _, dot := range dots {
			match := m.matchCommit(dot)
			if matches[index] = max(matches[index], match); match == AuthorIsUnknown {
				unknown = append(unknown, dot)
			}
		}
	}
	return matches, unknown
}

func (m *AuthorMatcher) matchCommit(dot causal.Dot) AuthorMatch {
	if m.filter.Node != "" && m.filter.Node != m.view.GetNodeName(dot) {
		return AuthorDiffers
	} else if !m.filter.NeedsLog() {
		return AuthorMatches
	}
	spans := m.spans[dot.Epoch]
	index := searchSpans(spans, dot.Sequence)
	if index == len(spans) || !spans[index].Contains(dot) {
		return AuthorIsUnknown
	} else if _, isMatch := slices.BinarySearch(spans[index].matchingSequences, dot.Sequence); isMatch {
		return AuthorMatches
	}
	return AuthorDiffers
}

// searchSpans returns the index of the first span that does not end before sequence.
func searchSpans(spans []authorSpan, sequence uint64) int {
	index, _ := slices.BinarySearchFunc(spans, sequence, func(span authorSpan, sequence uint64) int { return cmp.Compare(span.Last, sequence) })
	return index
}

func (m *AuthorMatcher) loadBlocks(ctx context.Context, dots []causal.Dot) error {
	slices.SortFunc(dots, causal.Dot.Compare)
	blocks, err := findBlocks(m.view, slices.Compact(dots))
	if err != nil {
		return classifyLogError(err, ErrNotFound)
	}
	var mutex sync.Mutex
	return concurrent.RunOnAllCores(ctx, len(blocks), func(index int) error {
		spans, err := m.readSpans(blocks[index])
		mutex.Lock()
		defer mutex.Unlock()
		for _, span := range spans {
			m.spans[span.Epoch] = slices.Insert(m.spans[span.Epoch], searchSpans(m.spans[span.Epoch], span.Last), span)
		}
		return err
	})
}

func (m *AuthorMatcher) readSpans(block *commitlog.Block) (spans []authorSpan, _ error) {
	var headers []commit.Header
	wasPending, err := block.MayHaveFilled(m.PendingPositions)
	if err != nil {
		return nil, err
	}
	summary, err := block.GetSummary()
	if err == nil && !wasPending && summary.MayHaveAuthor(m.filter.Account, m.filter.User) {
		headers, err = block.GetHeaders()
	}
	if err != nil {
		return nil, err
	}
	sequences := map[causal.Epoch][]uint64{}
	for index := range headers {
		if header := &headers[index]; m.filter.matchesHeader(header) {
			sequences[header.Dot.Epoch] = append(sequences[header.Dot.Epoch], header.Dot.Sequence)
		}
	}
	ranges, err := block.GetRanges()
	for _, held := range ranges {
		spans = append(spans, authorSpan{held, sequences[held.Epoch]})
	}
	return spans, err
}
