package scopelink

import (
	"bufio"
	"cmp"
	"encoding/json"
	"fmt"
	"io"
	"slices"
	"strings"
	"time"

	"filippo.io/age"

	"meshdb/internal/model/causal"
	"meshdb/internal/model/commit"
	"meshdb/internal/model/scope"
	"meshdb/internal/storage/kv"
	"meshdb/internal/storage/store"
	"meshdb/internal/sync/transport"
)

// This file stores the sealed copies on a scoped node. They are one byte stream, in blocks under local keys, so a backup has them.
//
//	copy = section(the node's own segments as frames, or the download; encrypted), section(the server's bundle)

const (
	receiptKey  = "scope/receipt"
	envelopeKey = "scope/sealing-key"
	blockPrefix = "scope/sealed/"
	blockBytes  = 1 << 20
)

func getBlockKey(index uint64) string { return fmt.Sprintf("%s%016x", blockPrefix, index) }

// IsSealedCopyKey reports whether a scoped node needs the local value with key to deliver its sealed copies.
func IsSealedCopyKey(key string) bool {
	return key == receiptKey || key == envelopeKey || strings.HasPrefix(key, blockPrefix)
}

// ListSealedTips returns the last commit of each path in the sealed copies of a scoped node.
func (r *Replica) ListSealedTips() []causal.Dot { return r.receipt.Load().Tips }

// copySummary describes all sealed copies of a node.
type copySummary struct {
	// Generation identifies the sealer's key. It is set even if there is no copy.
	Generation uint64 `json:"generation,omitzero"`
	// Tips has the last sealed commit of each path.
	Tips        []causal.Dot `json:"tips,omitempty"`
	CommitCount int64        `json:"commit_count,omitzero"`
}

func (s *copySummary) hasCopies() bool { return len(s.Tips) > 0 }

// trailer follows the rows of a transfer.
type trailer struct {
	copySummary
	// EarlierCursors are those of replication.ScopeBase.
	EarlierCursors []scope.Cursor `json:"earlier_cursors,omitempty"`
	// KeepsCopies means that the transfer's copy follows those that the receiver has.
	KeepsCopies bool `json:"keeps_copies,omitzero"`
	// Envelope is the wrapped key, unless the receiver has it or needs none.
	Envelope []byte `json:"envelope,omitempty"`
	// PublicKey is set if the transfer has the server's section of one copy. The receiver adds the commits in TailRanges or, with IsRowForm, the rows.
	PublicKey        string         `json:"public_key,omitempty"`
	IsRowForm        bool           `json:"row_form,omitzero"`
	TailRanges       []causal.Range `json:"tail,omitempty"`
	IsSourceIsolated bool           `json:"isolated,omitzero"`
}

// receipt is what a scoped node stores with each download. It is immutable.
type receipt struct {
	Source           string    `json:"source"`
	InstalledAt      time.Time `json:"installed_at"`
	IsSourceIsolated bool      `json:"isolated,omitzero"`
	copySummary
	EarlierCursors     []scope.Cursor `json:"earlier_cursors,omitempty"`
	EnvelopeGeneration uint64         `json:"envelope_generation,omitzero"`
	// The copies are in the blocks from FirstBlock up to EndBlock.
	FirstBlock uint64 `json:"first_block,omitzero"`
	EndBlock   uint64 `json:"end_block,omitzero"`
	ByteCount  int64  `json:"byte_count,omitzero"`
}

// blockWriter appends to the copies of a receipt that is not yet stored. It stores the full blocks at once, for store.Store.SyncLocal.
type blockWriter struct {
	store   *store.Store
	receipt *receipt
	pending []byte
}

func (w *blockWriter) Write(data []byte) (_ int, err error) {
	w.receipt.ByteCount += int64(len(data))
	if w.pending = append(w.pending, data...); len(w.pending) >= blockBytes {
		err = w.store.SetLocalBeforeCommit(getBlockKey(w.receipt.EndBlock), w.pending)
		w.receipt.EndBlock, w.pending = w.receipt.EndBlock+1, nil
	}
	return len(data), err
}

// prepareReceipt returns the receipt of a download from source, and the local values that its install must store.
func (r *Replica) prepareReceipt(before *store.View, source string, received *transfer) (*receipt, map[string][]byte, error) {
	next, values := *r.receipt.Load(), map[string][]byte{}
	next.Source, next.InstalledAt = source, r.Store.GetOptions().Now().Round(0)
	next.copySummary, next.IsSourceIsolated = received.copySummary, received.IsSourceIsolated
	next.EarlierCursors = combineCursors(next.EarlierCursors, received.EarlierCursors)
	for ; !received.KeepsCopies && next.FirstBlock < next.EndBlock; next.FirstBlock++ {
		values[getBlockKey(next.FirstBlock)], next.ByteCount = nil, 0
	}
	if received.Envelope != nil {
		values[envelopeKey], next.EnvelopeGeneration = received.Envelope, received.Generation
	}
	blocks := &blockWriter{store: r.Store, receipt: &next}
	output := bufio.NewWriter(blocks)
	if received.PublicKey != "" {
		if err := writeSection(output, func(section io.Writer) error { return encryptOwnSection(section, before, received) }); err != nil {
			return nil, nil, err
		}
	}
	_, err := received.copies.WriteTo(output)
	if err := cmp.Or(err, output.Flush(), r.Store.SyncLocal()); err != nil {
		return nil, nil, err
	}
	if len(blocks.pending) > 0 {
		values[getBlockKey(next.EndBlock)] = blocks.pending
		next.EndBlock++
	}
	values[receiptKey], err = json.Marshal(next)
	return &next, values, err
}

// combineCursors keeps the latest cursor of each of the last processes.
func combineCursors(older, newer []scope.Cursor) []scope.Cursor {
	const maxCursorCount = 256
	combined := slices.Clone(older)
	for _, added := range newer {
		if combined = slices.DeleteFunc(combined, added.Includes); !slices.ContainsFunc(combined, func(kept scope.Cursor) bool { return kept.Includes(added) }) {
			combined = append(combined, added)
		}
	}
	return combined[max(0, len(combined)-maxCursorCount):]
}

func encryptOwnSection(output io.Writer, view *store.View, received *transfer) error {
	recipient, err := age.ParseX25519Recipient(received.PublicKey)
	if err != nil {
		return err
	}
	encryptor, err := age.Encrypt(output, recipient)
	if err != nil {
		return err
	}
	frames := bufio.NewWriter(encryptor)
	if received.IsRowForm {
		_, err = io.Copy(frames, io.NewSectionReader(received.rows, 0, received.rows.Size()))
	} else if len(received.TailRanges) > 0 {
		err = view.ReadSegments(received.TailRanges, func(segment *commit.Segment) error { return transport.WriteFrame(frames, segment.Pack()) })
	}
	return cmp.Or(err, frames.Flush(), encryptor.Close())
}

// writeStoredCopies writes the trailer and the copies of a scoped node. The caller holds installMutex.
func (r *Replica) writeStoredCopies(output *transferWriter) (err error) {
	last := r.receipt.Load()
	written := &trailer{copySummary: last.copySummary, EarlierCursors: last.EarlierCursors}
	if last.hasCopies() {
		if written.Envelope, err = r.Store.GetLocal(envelopeKey); err != nil {
			return err
		}
	}
	err = output.writeTrailer(written)
	for index := last.FirstBlock; index < last.EndBlock && err == nil; index++ {
		var block []byte
		if block, err = r.Store.GetLocal(getBlockKey(index)); block == nil {
			return cmp.Or(err, fmt.Errorf("%w: block %d of the sealed copies is missing", kv.ErrCorrupt, index))
		}
		_, err = output.Write(block)
	}
	return err
}

// Status describes the last download of a scoped node.
type Status struct {
	// Name is empty before the first download.
	Name             string    `json:"name"`
	LastDownload     time.Time `json:"last_download,omitzero"`
	LastDownloadFrom string    `json:"last_download_from,omitempty"`
	// IsSourceIsolated means that the server of that download had no link to another.
	IsSourceIsolated  bool  `json:"source_isolated"`
	TailCommitCount   int64 `json:"tail_commit_count"`
	SealedCommitCount int64 `json:"sealed_commit_count"`
	SealedBytes       int64 `json:"sealed_bytes"`
}

// GetStatus returns the status of a scoped node.
func (r *Replica) GetStatus() Status {
	last := r.receipt.Load()
	return Status{
		Name: r.GetScopeBase().Scope, LastDownload: last.InstalledAt, LastDownloadFrom: last.Source, IsSourceIsolated: last.IsSourceIsolated,
		TailCommitCount: causal.CountCommits(r.ListTail()), SealedCommitCount: last.CommitCount, SealedBytes: last.ByteCount,
	}
}

// GetLastSource returns Status.LastDownloadFrom without reading the store.
func (r *Replica) GetLastSource() string { return r.receipt.Load().Source }
