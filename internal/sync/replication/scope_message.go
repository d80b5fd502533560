package replication

import (
	"slices"

	"meshdb/internal/model/causal"
	"meshdb/internal/model/scope"
)

// ScopeBase describes the base of a scoped node: the commit set of its last download. It precedes the Summary, and each
// Announcement of a commit that depends on a newer base.
type ScopeBase struct {
	// Scope is empty before the first download.
	Scope       string
	Heads       []causal.Dot
	CommitCount uint64
	Digest      causal.Hash
	Cursor      scope.Cursor
	// EarlierCursors are of other server processes. The base includes theirs.
	EarlierCursors []scope.Cursor
	// HasSealedCopies means that a ScopeRequest of a full node can supply commits of the base.
	HasSealedCopies bool
	// IsSatisfied means that the sender needs nothing more of what the receiver held when the link opened.
	IsSatisfied bool
	// IsWithoutDownloads is the sender's Link.IsWithoutDownloads.
	IsWithoutDownloads bool
	// HasTailOfFormerScope means that the node exchanges nothing with other scoped nodes until its next download.
	HasTailOfFormerScope bool
	// Source is the member that sent the download. It is not encoded.
	Source string
}

// includes reports whether the base is known to have every commit of other. Bases of which one has HasTailOfFormerScope are not compared.
func (m *ScopeBase) includes(other *ScopeBase) bool {
	return !m.HasTailOfFormerScope && !other.HasTailOfFormerScope &&
		(other.Scope == "" || m.Scope == other.Scope && (m.Digest == other.Digest || m.IncludesCursor(other.Cursor)))
}

// IncludesCursor reports whether the base is known to have every commit of the base with cursor.
func (m *ScopeBase) IncludesCursor(cursor scope.Cursor) bool {
	return m.Cursor.Includes(cursor) || slices.ContainsFunc(m.EarlierCursors, func(earlier scope.Cursor) bool { return earlier.Includes(cursor) })
}

// ScopeStatus goes to a scoped node. From a full node it replaces the Summary and the Announcements.
type ScopeStatus struct {
	// Held has the last commits, among those that the receiver has announced, that became durable since the previous ScopeStatus.
	Held []causal.Dot
	// Fault, unless empty, is why the sender sends no download.
	Fault string
	// IsBaseOutdated means that the receiver reported a newer base on an earlier link, as it does after a restore.
	IsBaseOutdated bool
}

// ScopeQuery is the part of a ScopeRequest that only the replicas interpret.
type ScopeQuery struct {
	Request []byte
	// StagedID, unless zero, names an interrupted transfer of which StagedBytes have arrived.
	StagedID, StagedBytes uint64
}

// ScopeRequest asks for the chunks of a download or, from a full node, of the sealed copies.
type ScopeRequest struct {
	ID uint64
	ScopeQuery
	// After delays the download until the receiver holds these commits.
	After []causal.Dot
	// WaitsForChanges delays it until it would change what the sender holds.
	WaitsForChanges bool
	// IsFollowUp means that the sender has just downloaded, and needs nothing newer than After.
	IsFollowUp bool
	Resume     ResumePoint
}

// Call asks the peer's driver to run a procedure, and to answer with a CallResult.
type Call struct {
	ID        uint64
	Procedure string
	Argument  []byte
}

// CallResult answers the Call with the same ID.
type CallResult struct {
	ID     uint64
	Result []byte
	Error  string
}

func (*Call) markNotice()       {}
func (*CallResult) markNotice() {}

func (m *ScopeBase) code(c *coder) {
	c.codeText(&m.Scope, maxTextBytes)
	codeList(c, &m.Heads, c.codeDot)
	c.codeNumber(&m.CommitCount)
	c.codeArray(m.Digest[:])
	codeCursor := func(cursor *scope.Cursor) {
		c.codeDigest(&cursor.Run)
		c.codeNumber(&cursor.Sequence)
		c.codeNumber(&cursor.CommitCount)
	}
	codeCursor(&m.Cursor)
	codeList(c, &m.EarlierCursors, codeCursor)
	c.codeFlag(&m.HasSealedCopies)
	c.codeFlag(&m.IsSatisfied)
	c.codeFlag(&m.IsWithoutDownloads)
	c.codeFlag(&m.HasTailOfFormerScope)
}

func (m *ScopeStatus) code(c *coder) {
	codeList(c, &m.Held, c.codeDot)
	c.codeText(&m.Fault, maxTextBytes)
	c.codeFlag(&m.IsBaseOutdated)
}

func (m *ScopeRequest) code(c *coder) {
	c.codeNumber(&m.ID)
	c.codeBytes(&m.Request)
	c.codeNumber(&m.StagedID)
	c.codeNumber(&m.StagedBytes)
	codeList(c, &m.After, c.codeDot)
	c.codeFlag(&m.WaitsForChanges)
	c.codeFlag(&m.IsFollowUp)
	c.codeResumePoint(&m.Resume)
}

func (m *Call) code(c *coder) {
	c.codeNumber(&m.ID)
	c.codeText(&m.Procedure, maxTextBytes)
	c.codeBytes(&m.Argument)
}

func (m *CallResult) code(c *coder) {
	c.codeNumber(&m.ID)
	c.codeBytes(&m.Result)
	c.codeText(&m.Error, maxTextBytes)
}

// isAllowed is the allow-list of the messages between two kinds of node. Both the sender and the receiver apply it.
func isAllowed(message Message, isSenderScoped, isReceiverScoped bool) bool {
	switch message.(type) {
	case *Hello, *Comparison, *Data, *Credit, *Cancel, *Ping, *Pong, *Finish, *Close, *RelayStatus, *Holders:
		return true
	case ValueMessage:
		return true // the driver authorizes each value, and names to a scoped node only those that it has offered
	case *Summary, *Ancestry, *Announcement, *ExpiredCommits, *Pruned, *HolderQuery:
		return isSenderScoped || !isReceiverScoped
	case *LogRequest, *AbbreviationRequest:
		return !isSenderScoped || isReceiverScoped
	case *ScopeBase:
		return isSenderScoped
	case *ScopeStatus:
		return isReceiverScoped
	case *ScopeRequest:
		return isSenderScoped || isReceiverScoped
	case *Call:
		return !isReceiverScoped
	case *CallResult:
		return !isSenderScoped
	default:
		return !isSenderScoped && !isReceiverScoped
	}
}
