package scopelink

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"math"

	"meshdb/internal/model/causal"
	"meshdb/internal/storage/disk"
	"meshdb/internal/storage/store"
	"meshdb/internal/sync/bundle"
	"meshdb/internal/sync/scopesync"
)

// A bundle from a scoped node has its query, its sealed copies as a stream, and its tail. One for a scoped node has a download
// as a stream, which answers the last query of that node by link or bundle.

// queryKeyPrefix, with a member's name, is the local key of that query.
const queryKeyPrefix = "scope/query/"

// saveQuery is not durable, since an older query only makes a bundle larger or fail.
func (r *Replica) saveQuery(member string, encoded []byte) error {
	if saved, err := r.Store.GetLocal(queryKeyPrefix + member); err != nil || bytes.Equal(saved, encoded) {
		return err
	}
	return r.Store.SetLocal(queryKeyPrefix+member, encoded, false)
}

// WriteBundle completes header, and writes the items to the result of startBundle. It returns the number of commits that the bundle adds.
func (r *Replica) WriteBundle(ctx context.Context, header bundle.Header, startBundle func(bundle.Header) (*bundle.Writer, error)) (int64, error) {
	if header.IsScoped = true; r.IsScoped() {
		return r.writeUpload(ctx, header, startBundle)
	}
	scopeName, err := r.findAssignment(header.Recipient)
	if err != nil {
		return 0, fmt.Errorf("%w: this node cannot write it: %w", bundle.ErrOutOfOrder, err)
	}
	var q query
	encoded, err := r.Store.GetLocal(queryKeyPrefix + header.Recipient)
	if encoded != nil {
		q, err = decodeQuery(encoded)
	}
	if err != nil {
		return 0, err
	}
	// An earlier download can have replaced the rows that the tail wrote, and any setting.
	q.rows.TailTips, q.rows.NeedsAllSettings = nil, true
	download, err := r.exportRows(ctx, header.Recipient, scopeName, q.rows)
	if errors.Is(err, scopesync.ErrBaseMissing) {
		return 0, newMissingBaseError(header.Recipient)
	} else if err != nil {
		return 0, err
	}
	defer download.Close()
	writer, err := startBundle(header)
	if err != nil {
		return 0, err
	}
	err = writer.WriteStream(func(stream io.Writer) error {
		output := newTransferWriter(stream)
		if err := output.writeRows(func(rows *transferWriter) error { return download.GetContent().Write(ctx, rows) }); err != nil {
			return err
		}
		// An earlier bundle can have changed the recipient's tail and copies, so this one relies on neither.
		if err := r.writeSeal(ctx, output, download, new(query), math.Inf(1)); err != nil {
			return err
		}
		return output.writeFooter()
	})
	if err != nil {
		return 0, err
	}
	return int64(download.GetView().GetCommitCount() - q.rows.Base.CommitCount), writer.Finish()
}

func newMissingBaseError(member string) error {
	return fmt.Errorf("%w: %s has downloaded commits that this node lacks; sync this node with another server first", bundle.ErrOutOfOrder, member)
}

func (r *Replica) writeUpload(ctx context.Context, header bundle.Header, startBundle func(bundle.Header) (*bundle.Writer, error)) (int64, error) {
	r.installMutex.RLock()
	defer r.installMutex.RUnlock()
	q, err := r.newQuery()
	if err != nil {
		return 0, err
	}
	header.ScopeSource = r.GetLastSource()
	header.ScopeQuery, header.Base, header.Vector = q.encode(), r.GetScopeBase().Heads, r.Store.GetGraph().GetVector()
	writer, err := startBundle(header)
	if err != nil {
		return 0, err
	}
	err = writer.WriteStream(func(stream io.Writer) error {
		output := newTransferWriter(stream)
		return cmp.Or(r.writeStoredCopies(output), output.writeFooter())
	})
	if err == nil && len(q.tail) > 0 {
		err = writer.WriteSegments(ctx, r.Snapshots, q.tail)
	}
	if err != nil {
		return 0, err
	}
	return causal.CountCommits(q.tail), writer.Finish()
}

// ApplyBundle applies the items of a bundle whose writer is authorized.
func (r *Replica) ApplyBundle(ctx context.Context, reader *bundle.Reader, report *bundle.Report) error {
	header, writer, self := &reader.Header, reader.Writer.GetLeaf(), r.Members.GetIdentity().GetName()
	if !header.IsScoped || writer.IsScoped == r.IsScoped() || r.IsScoped() && header.Recipient != self {
		return fmt.Errorf("%w: it is from %s for %s, and a scoped node exchanges only its own bundles with full nodes", bundle.ErrInvalid, writer.Name, header.Recipient)
	}
	var err error
	switch report.CommitCount, err = r.applyStream(ctx, reader); {
	case errors.Is(err, scopesync.ErrAlreadyInstalled):
		return nil
	case errors.Is(err, scopesync.ErrStaleDownload) || errors.Is(err, store.ErrTailRemains) || errors.Is(err, scopesync.ErrNeedsWholeCopy):
		return fmt.Errorf("%w: %w; apply a bundle from this node on %s, and write a new one there", bundle.ErrOutOfOrder, err, writer.Name)
	case r.IsScoped() || err != nil && !errors.Is(err, errCopyDeferred):
		return err
	case !r.Store.GetGraph().CoversAll(header.Base):
		return newMissingBaseError(writer.Name)
	}
	return cmp.Or(reader.ApplySegments(ctx, r.Snapshots, report), r.saveQuery(writer.Name, header.ScopeQuery))
}

func (r *Replica) applyStream(ctx context.Context, reader *bundle.Reader) (commitCount int64, _ error) {
	id, err := r.generateID()
	if err != nil {
		return 0, err
	}
	name := fmt.Sprintf("bundle-%016x", id)
	file, err := r.files.OpenFile(name, disk.WriterCommit)
	if err != nil {
		return 0, err
	}
	defer r.files.RemoveFile(name)
	defer file.Close()
	if err := reader.CopyStream(file); err != nil {
		return 0, err
	}
	received, err := readTransfer(file, 0)
	if err != nil {
		return 0, fmt.Errorf("%w: %w", bundle.ErrInvalid, err)
	}
	return r.installTransfer(ctx, reader.Writer.GetLeaf().Name, received, nil)
}
