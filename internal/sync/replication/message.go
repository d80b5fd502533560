package replication

import (
	"meshdb/internal/model/causal"
	"meshdb/internal/model/commit"
	"meshdb/internal/sync/snapshot"
)

// ProtocolVersion is the version of the positional fields of messageTypes. Both sides of a link must have the same, so later
// additions are a Capability or use extension.go.
const ProtocolVersion = 5

// Message is one of the pointer types in this file. A message is immutable once it is sent.
type Message interface {
	// code encodes or decodes the message's fields.
	code(c *coder)
}

// Tip is the last commit that a node holds of one epoch.
type Tip struct {
	causal.Dot
	// Fingerprint is the start of the commit's chain hash.
	Fingerprint uint64
}

// Hello opens a link. Its version comes first in every version of the protocol.
type Hello struct {
	Version uint64
	// Baselines has the digest of each of the sender's LinkOptions.Baselines.
	Baselines []uint64
}

// Summary answers Hello with the sender's version vector.
type Summary struct {
	// Baseline counts from 1 in the receiver's Hello.Baselines, and is zero for an empty one. The vector is Tips, and that baseline without Removed.
	Baseline uint64
	Tips     []Tip
	// Removed has, for each removed entry, the number of kept ones since the previous.
	Removed []uint64
}

// AncestryQuery names the epochs in a Summary that the sender has no record of.
type AncestryQuery struct{ Epochs []causal.Epoch }

// Ancestry answers AncestryQuery with the commits that those epochs continue, recursively, up to and
// including the first in an epoch that the other side knows. See also ExpiredCommits.
type Ancestry struct{ Dots []causal.Dot }

// Comparison says that the sender knows the receiver's commit set, and accepts announcements.
type Comparison struct {
	// Lost has the last commit of each epoch that the receiver wrote or confirmed, and that its Summary lacks.
	Lost         []causal.Dot
	SentAtMillis uint64
}

// Announcement lists every epoch that advanced since the Summary or the previous Announcement. It both
// offers those commits and confirms that they are durable.
type Announcement struct {
	Tips     []Tip
	Advances []Advance
}

// Advance is the short form of a Tip whose epoch was in the Tips of an earlier Announcement on the link.
type Advance struct {
	// Index counts those earlier Tips, and CommitCount the commits since the epoch was last announced.
	Index, CommitCount uint64
	// Fingerprint is the first byte of the Tip's.
	Fingerprint [1]byte
}

// ResumePoint names the bytes of an item that an earlier connection delivered.
type ResumePoint struct {
	Digest uint64
	Offset uint64
}

// LogRequest asks for announced commits, as segments in causal order.
type LogRequest struct {
	ID uint64
	// Order is the request's position in the sender's merge order. Small responses are sent first, then the lowest Order.
	Order  uint64
	Ranges []causal.Range
	Resume ResumePoint
}

// SnapshotRequest asks for the chunks of a snapshot of what the sender lacks.
type SnapshotRequest struct {
	ID uint64
	// Staged lists interrupted transfers, of which the receiver continues one if it still can.
	Staged []snapshot.Progress
	// Parts describes one of them, for a receiver that cannot.
	Parts         []snapshot.Part
	NeedsFullKeys bool
	Resume        ResumePoint
}

// Cancel ends a request. For a snapshot it is also sent after the last chunk is durable.
type Cancel struct{ ID uint64 }

// Data is a part of an item, which is a segment or a snapshot chunk.
type Data struct {
	ID             uint64
	Digest         uint64 // of the whole item
	Length, Offset uint64
	// FollowingBytes is the sender's estimate of the response's items after this one.
	FollowingBytes uint64
	// SentAtMillis is on the sender's monotonic clock.
	SentAtMillis uint64
	Bytes        []byte
}

// Pruned answers a LogRequest for commits that the sender does not have in its log, or whose rows are faster to send.
type Pruned struct {
	ID uint64
	// Dots has the last pruned commit of each range that starts with one.
	Dots []causal.Dot
}

// Credit allows Data until the total length of Data.Bytes on the link reaches Limit.
type Credit struct {
	Limit, WindowBytes uint64
	// EchoedMillis is the SentAtMillis of the last Data.
	EchoedMillis uint64
}

// HolderQuery asks the receiver to confirm a commit as soon as it holds it, and then to send Holders.
type HolderQuery struct{ Dot causal.Dot }

// Holders says how far the sender's other neighbours hold the epoch of a HolderQuery.
type Holders struct {
	Epoch   causal.Epoch
	Holders []Holder
}

// Holder is a member that has confirmed the commits of an epoch through Last.
type Holder struct {
	Member string
	Last   uint64
}

// Ping asks for a Pong.
type Ping struct{}

// Pong answers Ping.
type Pong struct{}

// Finish asks the receiver to record the sender's confirmations and then to send Close.
type Finish struct{}

// Close is the last message of a link. Reason is empty if it answers Finish.
type Close struct{ Reason string }

func (m *Hello) code(c *coder) {
	c.codeNumber(&m.Version)
	if m.Version == ProtocolVersion {
		codeBoundedList(c, &m.Baselines, maxBaselineCount, c.codeDigest)
	} else {
		c.skipRest()
	}
}

func (m *Summary) code(c *coder) {
	c.codeNumber(&m.Baseline)
	codeEpochList(c, &m.Tips, c.codeTip)
	codeEpochList(c, &m.Removed, c.codeNumber)
}

func (m *AncestryQuery) code(c *coder) { codeEpochList(c, &m.Epochs, c.codeEpoch) }
func (m *Ancestry) code(c *coder)      { codeEpochList(c, &m.Dots, c.codeDot) }

func (m *Comparison) code(c *coder) {
	codeEpochList(c, &m.Lost, c.codeDot)
	c.codeNumber(&m.SentAtMillis)
}

func (m *Announcement) code(c *coder) {
	codeEpochList(c, &m.Tips, c.codeTip)
	codeList(c, &m.Advances, func(advance *Advance) {
		c.codeNumber(&advance.Index)
		c.codeSequence(&advance.CommitCount)
		c.codeArray(advance.Fingerprint[:])
	})
}

func (m *LogRequest) code(c *coder) {
	c.codeNumber(&m.ID)
	c.codeNumber(&m.Order)
	codeEpochList(c, &m.Ranges, c.codeRange)
	c.codeResumePoint(&m.Resume)
}

func (m *SnapshotRequest) code(c *coder) {
	c.codeNumber(&m.ID)
	codeList(c, &m.Staged, func(staged *snapshot.Progress) {
		c.codeArray(staged.ID[:])
		c.codeNumber(&staged.ChunkCount)
	})
	codeList(c, &m.Parts, func(part *snapshot.Part) {
		c.codeArray(part.ID[:])
		c.codeDigest((*uint64)(&part.LastRow.Table))
		c.codeBytes(&part.LastRow.Key)
		codeList(c, (*[]causal.Dot)(&part.Vector), c.codeDot)
		c.codeFlag(&part.LacksRowHistory)
		codeList(c, (*[]commit.TableID)(&part.ParentTables), func(table *commit.TableID) { c.codeDigest((*uint64)(table)) })
		c.requireValid(len(part.ParentTables) <= snapshot.MaxParentTableCount)
	})
	c.requireValid(len(m.Parts) <= snapshot.MaxPartCount)
	c.codeFlag(&m.NeedsFullKeys)
	c.codeResumePoint(&m.Resume)
}

func (m *Data) code(c *coder) {
	c.codeNumber(&m.ID)
	c.codeDigest(&m.Digest)
	c.codeNumber(&m.Length)
	c.codeNumber(&m.Offset)
	c.codeNumber(&m.FollowingBytes)
	c.codeNumber(&m.SentAtMillis)
	c.codeBytes(&m.Bytes)
}

func (m *Credit) code(c *coder) {
	c.codeNumber(&m.Limit)
	c.codeNumber(&m.WindowBytes)
	c.codeNumber(&m.EchoedMillis)
}

func (m *HolderQuery) code(c *coder) { c.codeDot(&m.Dot) }

func (m *Holders) code(c *coder) {
	c.codeEpoch(&m.Epoch)
	codeList(c, &m.Holders, func(holder *Holder) {
		c.codeText(&holder.Member, maxTextBytes)
		c.codeSequence(&holder.Last)
	})
}

func (m *Pruned) code(c *coder) {
	c.codeNumber(&m.ID)
	codeEpochList(c, &m.Dots, c.codeDot)
}

func (m *Cancel) code(c *coder) { c.codeNumber(&m.ID) }
func (*Ping) code(*coder)       {}
func (*Pong) code(*coder)       {}
func (*Finish) code(*coder)     {}
func (m *Close) code(c *coder)  { c.codeText(&m.Reason, maxTextBytes) }
