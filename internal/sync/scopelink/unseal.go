package scopelink

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"slices"

	"filippo.io/age"

	"meshdb/internal/base/wire"
	"meshdb/internal/model/causal"
	"meshdb/internal/model/commit"
	"meshdb/internal/storage/store"
	"meshdb/internal/sync/bundle"
	"meshdb/internal/sync/membership"
	"meshdb/internal/sync/replication"
)

// This file applies a scoped node's sealed copies on a full node.

const (
	maxKeyBytes = 256
	// maxBatchOperationCount bounds the decoded commits of one Apply.
	maxBatchOperationCount = 1 << 17
)

// errCopyDeferred reports copies that this node can apply only after a sync with another full node.
var errCopyDeferred = errors.New("its sealed copies cannot be applied yet")

var errNoMissingCommit = fmt.Errorf("%w: they hold no missing commit", errCopyDeferred)

// UnwrapKey returns the sealing key in envelope, if this node is among its recipients.
func (r *Replica) UnwrapKey(envelope []byte) ([]byte, error) {
	own, err := bundle.ConvertPrivateKey(r.Members.GetIdentity())
	if err != nil {
		return nil, err
	}
	content, err := age.Decrypt(bytes.NewReader(envelope), own)
	if err != nil {
		return nil, err
	}
	key, err := io.ReadAll(io.LimitReader(content, maxKeyBytes))
	if _, parseErr := age.ParseX25519Identity(string(key)); err != nil || parseErr != nil {
		return nil, errors.New("the envelope holds no sealing key")
	}
	return key, nil
}

// ReceiveSealedCopies stages a chunk of the copies of member, and applies them after the last.
func (r *Replica) ReceiveSealedCopies(ctx context.Context, member string, chunk []byte) error {
	if isComplete, err := r.StageChunk(member, chunk); err != nil || !isComplete {
		return err
	}
	result, err := r.InstallStaged(ctx, member)
	if errors.Is(result.Deferral, errNoMissingCommit) {
		return nil
	}
	return cmp.Or(err, result.Deferral)
}

// applyCopies applies, in order, the copies with commits that this node lacks.
func (r *Replica) applyCopies(ctx context.Context, received *transfer) error {
	if r.Store.GetGraph().CoversAll(received.Tips) {
		return nil
	}
	encodedKey, err := r.UnwrapKey(received.Envelope)
	if err != nil {
		if encodedKey, err = r.Servers.RequestKey(ctx, received.Envelope); err != nil {
			return fmt.Errorf("%w: %w", errCopyDeferred, err)
		}
	}
	key, err := age.ParseX25519Identity(string(encodedKey))
	for err == nil {
		if _, err := received.copies.Peek(1); errors.Is(err, io.EOF) {
			return nil
		}
		var own []byte
		err = readSection(received.copies, func(section io.Reader) error {
			content, err := age.Decrypt(section, key)
			if err == nil {
				own, err = io.ReadAll(content)
			}
			return err
		})
		if err == nil {
			err = readSection(received.copies, func(section io.Reader) error { return r.applyCopy(ctx, section, key, own) })
		}
	}
	if _, isMissing := errors.AsType[*store.MissingDependencyError](err); isMissing {
		return fmt.Errorf("%w: they continue commits that only other servers hold", errCopyDeferred)
	}
	return fmt.Errorf("applying a sealed copy: %w", err)
}

// applyCopy takes the scoped node's decrypted section in own. It accepts a revoked signer, because a lost server gets revoked.
func (r *Replica) applyCopy(ctx context.Context, section io.Reader, key age.Identity, own []byte) error {
	reader, err := bundle.NewReader(section, key)
	if err != nil {
		return err
	}
	if err := r.Members.GetIdentity().GetChain().VerifyPeer(reader.Writer, membership.StageEndorsed); err != nil {
		return fmt.Errorf("%w: %w", membership.ErrRefused, err)
	}
	switch {
	case reader.Writer.GetLeaf().IsScoped:
		return fmt.Errorf("%w: its signer %s is a scoped node", membership.ErrRefused, reader.Writer.GetLeaf().Name)
	case r.Store.GetGraph().CoversAll(reader.Header.Vector):
		return nil
	case reader.Header.IsSnapshot:
		return r.applyRowForm(ctx, reader, own)
	}
	merger := &commitMerger{store: r.Store, tailSegments: wire.NewReader(own), added: causal.Coverage{}}
	err = reader.ReadItems(func(item []byte) error {
		commits, err := replication.SplitSegment(item).Decode()
		for index := 0; index < len(commits) && err == nil; index++ {
			if err = merger.addTail(ctx); err == nil {
				err = merger.addCommit(ctx, &commits[index])
			}
		}
		return err
	})
	if err != nil {
		return err
	}
	return merger.finish(ctx)
}

// commitMerger puts the commits of a copy's two sections, each of which is in causal order, into one causal order.
type commitMerger struct {
	store        *store.Store
	tailSegments wire.Reader
	tailCommits  []commit.Commit // precede tailSegments

	batch          []commit.Commit
	operationCount int
	added          causal.Coverage
}

func (m *commitMerger) isMissing(dot causal.Dot) bool {
	return !m.added.Covers(dot) && !m.store.GetGraph().Covers(dot)
}

// addTail adds the scoped node's commits up to the first with a missing dependency.
func (m *commitMerger) addTail(ctx context.Context) (err error) {
	for err == nil && len(m.tailCommits)+len(m.tailSegments.Remaining()) > 0 {
		if len(m.tailCommits) == 0 {
			m.tailCommits, err = replication.SplitSegment(m.tailSegments.ReadBytes()).Decode()
		} else if next := &m.tailCommits[0]; m.isMissing(next.GetPredecessor()) || slices.ContainsFunc(next.Parents, m.isMissing) {
			break
		} else {
			m.tailCommits, err = m.tailCommits[1:], m.addCommit(ctx, next)
		}
	}
	return err
}

func (m *commitMerger) addCommit(ctx context.Context, added *commit.Commit) error {
	m.added.Add(added.Dot)
	if m.batch, m.operationCount = append(m.batch, *added), m.operationCount+1+added.OperationCount; m.operationCount < maxBatchOperationCount {
		return nil
	}
	return m.applyBatch(ctx)
}

func (m *commitMerger) applyBatch(ctx context.Context) (err error) {
	if len(m.batch) > 0 {
		_, err = m.store.Apply(ctx, []commit.Batch{{Commits: m.batch}})
	}
	m.batch, m.operationCount = nil, 0
	return err
}

func (m *commitMerger) finish(ctx context.Context) error {
	if err := m.addTail(ctx); err != nil {
		return err
	}
	if err := m.applyBatch(ctx); err != nil || len(m.tailCommits) == 0 {
		return err
	}
	return &store.MissingDependencyError{Commit: m.tailCommits[0].Dot}
}
