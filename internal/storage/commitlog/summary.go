package commitlog

import (
	"encoding/binary"
	"maps"
	"math"
	"slices"

	"github.com/cespare/xxhash/v2"

	"meshdb/internal/base/wire"
	"meshdb/internal/model/commit"
	"meshdb/internal/storage/kv"
)

// minSummarizedWeight is the weight of a log entry below which decoding it costs little more than a summary's key.
const minSummarizedWeight = 256

// Summary lets a search skip a block of the log without decoding it:
//
//	summary = least wall time, greatest wall time (8 bytes each), term (4 bytes)...
//
// A term is the hash of a property that one of the block's commits has, so a summary can err only toward a match.
type Summary struct {
	MinUnixMillis, MaxUnixMillis int64
	terms                        []uint32 // sorted; nil if the block has no stored summary
}

// The terms without an operand. That of a commit kind is termFirstKind plus the kind.
const (
	termHasMessage = iota
	termHasSchema
	termFirstKind
)

func getAuthorTerm(author string) uint32 { return uint32(xxhash.Sum64String(author)) }

func getUserTerm(user string) uint32 { return ^getAuthorTerm(user) }

// getTableTerm relies on a table's ID being a hash.
func getTableTerm(table commit.TableID) uint32 { return uint32(table) }

// EncodeSummary returns the summary of an entry, or nil if its weight is too low for one.
func EncodeSummary(commits []commit.Commit, weight int) []byte {
	if weight < minSummarizedWeight {
		return nil
	}
	minMillis, maxMillis, terms := int64(math.MaxInt64), int64(math.MinInt64), map[uint32]struct{}{}
	// recent saves most insertions into terms. Zero is its initial content, so termHasMessage bypasses it.
	var recent [1024]uint32
	addTerm := func(term uint32) {
		if cached := &recent[term%uint32(len(recent))]; *cached != term || term == termHasMessage {
			*cached, terms[term] = term, struct{}{}
		}
	}
	for index := range commits {
		summarized := &commits[index]
		minMillis, maxMillis = min(minMillis, summarized.UnixMillis), max(maxMillis, summarized.UnixMillis)
		account, user := commit.SplitAuthor(summarized.Author)
		if addTerm(getAuthorTerm(account)); user != "" {
			addTerm(getUserTerm(user))
		}
		addTerm(termFirstKind + uint32(summarized.Kind))
		if summarized.Message != "" {
			addTerm(termHasMessage)
		}
		if len(summarized.Schema) > 0 {
			addTerm(termHasSchema)
		}
		if summarized.Omitted != nil {
			for _, table := range summarized.Omitted.Tables {
				addTerm(getTableTerm(table))
			}
		}
		for reader := wire.NewReader(summarized.Body); len(reader.Remaining()) > 0; {
			table, _, _ := commit.ReadEnvelope(&reader)
			addTerm(getTableTerm(table))
		}
	}
	encoded := kv.EncodeNumbers(uint64(minMillis), uint64(maxMillis))
	for _, term := range slices.Sorted(maps.Keys(terms)) {
		encoded = binary.BigEndian.AppendUint32(encoded, term)
	}
	return encoded
}

// GetSummary returns the block's summary. That of a block without a stored one matches every search.
func (b *Block) GetSummary() (summary Summary, err error) {
	var encoded []byte
	if b.entry.Weight >= minSummarizedWeight {
		encoded, err = b.reader.source.Get(kv.LogSummarySpace, kv.EncodeNumbers(b.position))
	}
	if encoded == nil {
		return Summary{MinUnixMillis: math.MinInt64, MaxUnixMillis: math.MaxInt64}, err
	}
	reader := wire.NewReader(encoded)
	summary.MinUnixMillis, summary.MaxUnixMillis = int64(reader.ReadUint64()), int64(reader.ReadUint64())
	for len(reader.Remaining()) > 0 {
		if term := reader.ReadFixed(4); term != nil {
			summary.terms = append(summary.terms, binary.BigEndian.Uint32(term))
		}
	}
	return summary, kv.MarkCorrupt(reader.Err())
}

func (s *Summary) mayHaveTerm(term uint32) bool {
	_, found := slices.BinarySearch(s.terms, term)
	return found || s.terms == nil
}

// MayHaveAuthor is false only if no commit of the block has the account and the application user. An empty one matches any.
func (s *Summary) MayHaveAuthor(account, user string) bool {
	return (account == "" || s.mayHaveTerm(getAuthorTerm(account))) && (user == "" || s.mayHaveTerm(getUserTerm(user)))
}

// MayHaveKind is false only if no commit of the block is of the kind.
func (s *Summary) MayHaveKind(kind commit.Kind) bool {
	return s.mayHaveTerm(termFirstKind + uint32(kind))
}

// MayHaveMessage is false only if no commit of the block has a message.
func (s *Summary) MayHaveMessage() bool { return s.mayHaveTerm(termHasMessage) }

// MayChangeTable is false only if no commit of the block changes the table's rows or definition.
func (s *Summary) MayChangeTable(table commit.TableID) bool {
	return s.mayHaveTerm(getTableTerm(table)) || s.mayHaveTerm(termHasSchema)
}
