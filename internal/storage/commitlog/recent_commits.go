package commitlog

import (
	"slices"
	"sync"
	"unsafe"

	"meshdb/internal/model/commit"
	"meshdb/internal/storage/kv"
)

const (
	// maxRecentCommitBytes holds the unsealed end of the log, even if each of its commits has one operation.
	maxRecentCommitBytes = 12 << 20
	maxRecentEntryBytes  = maxRecentCommitBytes / 4
)

// recentCommits keeps the commits of the last small entries decoded. Under live traffic, each would otherwise be decoded
// again for the neighbours that request it, and for the sealer.
type recentCommits struct {
	mutex sync.Mutex
	// byHeaders needs no invalidation, because a segment's headers hold a digest of its commits.
	byHeaders map[string][]commit.Commit
	order     []string // oldest first
	byteCount int
}

func measureRecentEntry(headers string, commits []commit.Commit) int {
	byteCount := len(headers) + len(commits)*int(unsafe.Sizeof(commit.Commit{}))
	for index := range commits {
		byteCount += len(commits[index].Body)
	}
	return byteCount
}

// NewRecentEntry is NewEntry for commits that are being appended, and that nobody modifies afterwards.
func (l *Log) NewRecentEntry(batch commit.Batch) Entry {
	entry := NewEntry(batch)
	if entry.isSmall() && !slices.ContainsFunc(batch.Commits, func(added commit.Commit) bool { return added.Omitted != nil }) {
		l.recentCommits.addEntry(string(entry.Segment.Headers), batch.Commits)
	}
	return entry
}

func (r *recentCommits) addEntry(headers string, commits []commit.Commit) {
	byteCount := measureRecentEntry(headers, commits)
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if byteCount > maxRecentEntryBytes || r.byHeaders[headers] != nil {
		return
	}
	if r.byHeaders == nil {
		r.byHeaders = map[string][]commit.Commit{}
	}
	r.byHeaders[headers], r.order, r.byteCount = commits, append(r.order, headers), r.byteCount+byteCount
	for r.byteCount > maxRecentCommitBytes {
		oldest := r.order[0]
		r.byteCount -= measureRecentEntry(oldest, r.byHeaders[oldest])
		delete(r.byHeaders, oldest)
		r.order[0], r.order = "", r.order[1:]
	}
}

// findCommits returns the commits of stored, which the caller must not modify, or nil.
func (r *recentCommits) findCommits(stored *Entry) []commit.Commit {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.byHeaders[string(stored.Segment.Headers)]
}

// loadCommits is stored.LoadCommits, except that the caller must not modify the result.
func (r *recentCommits) loadCommits(source kv.State, stored *Entry) ([]commit.Commit, error) {
	if commits := r.findCommits(stored); commits != nil {
		return commits, nil
	}
	return stored.LoadCommits(source)
}

func (r *recentCommits) clearEntries() {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.byHeaders, r.order, r.byteCount = nil, nil, 0
}
