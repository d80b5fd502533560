package replication

import "meshdb/internal/model/causal"

// BlockSet has bit i set for block i of a segment.
type BlockSet = uint64

// Offer describes a segment that the sender holds or is fetching. Unlike an Announcement, it confirms nothing.
type Offer struct {
	Digest, Length uint64 // of the item
	// Rank orders segments alike on all nodes, so that they fetch, and can trade, the same ones at the same time.
	Rank         uint64
	Ranges       []causal.Range
	Dependencies []causal.Dot
}

// RebuildRequest asks a peer that has announced the commits of a stalled segment to encode it again and serve its blocks. An
// Availability answers it, with no block if the bytes differ.
type RebuildRequest struct{ Offer }

// SegmentBlocks is blocks of the segment with Digest.
type SegmentBlocks struct {
	Digest uint64
	Blocks BlockSet
}

// Availability lists all blocks that the sender has of some offered segments. An empty set withdraws the offer.
type Availability struct{ Segments []SegmentBlocks }

// BlockID names a block of the segment with Digest.
type BlockID struct{ Digest, Index uint64 }

// BlockRequest asks for one Block.
type BlockRequest struct {
	BlockID
	// AcceptsOther allows the source of a segment to answer with a block that it has not sent to anybody yet.
	AcceptsOther bool
}

// Block answers the oldest unanswered BlockRequest. Bytes is empty if the sender no longer has the block, or has
// just sent it.
type Block struct {
	BlockID
	SentAtMillis uint64
	Bytes        []byte
}

func (m *Offer) code(c *coder) {
	c.codeDigest(&m.Digest)
	c.codeNumber(&m.Length)
	c.codeNumber(&m.Rank)
	codeList(c, &m.Ranges, c.codeRange)
	codeList(c, &m.Dependencies, c.codeDot)
	c.requireValid(m.isWithinLimits())
}

func (m *Offer) isWithinLimits() bool {
	return m.Length > 0 && m.Length <= maxRelayedBytes && len(m.Ranges) > 0 && len(m.Ranges)+len(m.Dependencies) <= maxOfferEntryCount
}

func (m *Availability) code(c *coder) {
	codeList(c, &m.Segments, func(segment *SegmentBlocks) {
		c.codeDigest(&segment.Digest)
		c.codeNumber(&segment.Blocks)
	})
}

func (c *coder) codeBlockID(id *BlockID) {
	c.codeDigest(&id.Digest)
	c.codeNumber(&id.Index)
	c.requireValid(id.Index < maxBlockCount)
}

func (m *BlockRequest) code(c *coder) {
	c.codeBlockID(&m.BlockID)
	c.codeFlag(&m.AcceptsOther)
}

func (m *Block) code(c *coder) {
	c.codeBlockID(&m.BlockID)
	c.codeNumber(&m.SentAtMillis)
	c.codeBytes(&m.Bytes)
}
