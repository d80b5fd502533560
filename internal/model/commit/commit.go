// Package commit defines commits and row operations, their hash chain, and the segment format in which
// they are stored and sent. It does no I/O and needs no schema.
package commit

import (
	"crypto/sha256"
	"encoding/binary"

	"meshdb/internal/base/wire"
	"meshdb/internal/model/causal"
)

// Kind says what made a commit.
type Kind uint8

// The commit kinds. The numbers are part of the disk and wire formats, which give them three bits.
const (
	KindWrite Kind = iota
	KindRevert
	KindMerge
	KindResolution
	KindSchema
	KindMembership
	KindAccount
	KindCount
)

// String returns the name shown in mesh_commits.
func (k Kind) String() string {
	return [KindCount]string{"write", "revert", "merge", "resolution", "schema", "membership", "account"}[k]
}

// Setting is a replicated key-value pair outside the tables, such as a member or an account. The write
// with the highest (clock, dot) wins. An empty Value deletes the key. Settings are never pruned.
type Setting struct {
	Key   string
	Value []byte
}

// Header is everything in a commit except its row operations.
type Header struct {
	Dot            causal.Dot
	Node           string       // set only when Dot.Sequence is 1
	Continues      causal.Dot   // set only when Dot.Sequence is 1; zero in a node's first epoch
	Parents        []causal.Dot // the node's heads, sorted
	Clock          causal.Clock
	UnixMillis     int64 // wall time at the origin
	Kind           Kind
	Author         string // see JoinAuthor
	Message        string
	Schema         []byte // schema.EncodeChanges; empty for most commits
	Settings       []Setting
	OperationCount int
}

// GetPredecessor returns the commit before this one on its node's path, or the zero Dot. Like the
// parents, it must be applied first.
func (h *Header) GetPredecessor() causal.Dot {
	if h.Dot.Sequence == 1 {
		return h.Continues
	}
	return causal.Dot{Epoch: h.Dot.Epoch, Sequence: h.Dot.Sequence - 1}
}

// Commit is the immutable record of one transaction.
type Commit struct {
	Header
	// Body is OperationCount operations encoded by AppendOperation, at most one per row.
	Body []byte
	// PreviousHash is the Hash of the previous commit of the epoch, and zero for the first.
	PreviousHash causal.Hash
	// Hash covers PreviousHash, the header and the body.
	Hash causal.Hash
	// Omitted, unless it is nil, replaces Body.
	Omitted *OmittedBody
}

// HashBody returns the digest of a commit's Body, the input of Seal.
func HashBody(body []byte) [sha256.Size]byte { return sha256.Sum256(body) }

// Seal sets c.PreviousHash and c.Hash. It takes the body's digest so that a large body can be hashed
// before the header is known.
func (c *Commit) Seal(previousHash causal.Hash, bodyDigest [sha256.Size]byte) {
	var storage [256]byte
	input := append(append(storage[:0], previousHash[:]...), bodyDigest[:]...)
	digest := sha256.Sum256(appendHeader(input, &c.Header))
	c.PreviousHash, c.Hash = previousHash, causal.Hash(digest[:len(c.Hash)])
}

// appendHeader appends the canonical encoding of header.
func appendHeader(buffer []byte, header *Header) []byte {
	buffer = causal.AppendDot(buffer, header.Dot)
	if header.Dot.Sequence == 1 {
		buffer = causal.AppendDot(wire.AppendBytes(buffer, header.Node), header.Continues)
	}
	buffer = causal.AppendDots(buffer, header.Parents)
	buffer = binary.AppendUvarint(buffer, uint64(header.Clock))
	buffer = binary.AppendVarint(buffer, header.UnixMillis)
	buffer = append(buffer, byte(header.Kind))
	buffer = wire.AppendBytes(buffer, header.Author)
	buffer = wire.AppendBytes(buffer, header.Message)
	buffer = wire.AppendBytes(buffer, header.Schema)
	buffer = binary.AppendUvarint(buffer, uint64(len(header.Settings)))
	for _, setting := range header.Settings {
		buffer = wire.AppendBytes(wire.AppendBytes(buffer, setting.Key), setting.Value)
	}
	return binary.AppendUvarint(buffer, uint64(header.OperationCount))
}
