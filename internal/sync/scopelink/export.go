package scopelink

import (
	"cmp"
	"context"
	"encoding/binary"
	"fmt"
	"slices"

	"github.com/cespare/xxhash/v2"

	"meshdb/internal/model/causal"
	"meshdb/internal/storage/disk"
	"meshdb/internal/storage/store"
	"meshdb/internal/sync/replication"
	"meshdb/internal/sync/scopesync"
	"meshdb/internal/sync/snapshot"
)

// minCancelledBytes is the least rest of a sealed copy that a confirmation cancels.
const minCancelledBytes = 2 * chunkBytes

// export implements replication.ScopeExport.
type export struct {
	transferReader
	replica *Replica
	// name is that of the sent file.
	name    string
	awaited *causal.CommitSet
	// writeSuffix writes the trailer and the sealed copies. It is nil once the sent file is complete.
	writeSuffix func(ctx context.Context, output *transferWriter, bytesPerSecond float64) error
	// download, unless nil, holds the view that writeSuffix needs.
	download *scopesync.Download
	// hasCancelledCopy is true once the sent file has no sealed copy that a confirmation could make unnecessary.
	hasCancelledCopy bool
}

// OpenExport answers a ScopeRequest. The result is nil if options.NeedsChanges is set and there are none.
func (r *Replica) OpenExport(ctx context.Context, options replication.ScopeExportOptions) (replication.ScopeExport, error) {
	open := r.openDownload
	if r.IsScoped() {
		r.installMutex.RLock()
		defer r.installMutex.RUnlock()
		if len(options.Query.Request) == 0 {
			open = r.openStoredCopies
		}
	}
	e := &export{replica: r, transferReader: newTransferReader(r.Store), hasCancelledCopy: r.IsScoped()}
	err := open(ctx, e, options)
	if err == nil && e.name != "" && r.IsScoped() {
		err = e.Seal(ctx, 0)
	}
	if err == nil && e.id == options.Query.StagedID && e.sent != nil && options.Query.StagedBytes <= uint64(e.CountUnreadBytes()) {
		err = e.skipBytes(ctx, int64(options.Query.StagedBytes))
	}
	if err != nil || e.name == "" {
		e.Close()
		return nil, err
	}
	return e, nil
}

func (r *Replica) generateID() (uint64, error) {
	var random [8]byte
	err := r.Store.ReadRandom(random[:])
	return binary.BigEndian.Uint64(random[:]) | 1, err
}

// openStoredCopies gives equal copies an equal ID, so that a server receives them once.
func (r *Replica) openStoredCopies(_ context.Context, e *export, options replication.ScopeExportOptions) error {
	last := r.receipt.Load()
	e.id = xxhash.Sum64String(fmt.Sprint(last.copySummary, last.FirstBlock, last.ByteCount)) | 1
	fileID, err := r.generateID()
	r.files.RemoveFiles(getSentPrefix(options.Member))
	e.name = sentName{member: options.Member, id: fileID}.String()
	e.writeSuffix = func(_ context.Context, output *transferWriter, _ float64) error { return r.writeStoredCopies(output) }
	return err
}

func (r *Replica) findAssignment(member string) (string, error) {
	roster, err := r.Members.GetRoster()
	if err != nil {
		return "", err
	}
	return r.Authority.FindAssignment(roster, member)
}

func (r *Replica) exportRows(ctx context.Context, member, scopeName string, request scopesync.Request) (*scopesync.Download, error) {
	request.Member = member
	return r.exporter.Export(ctx, scopeName, request, func(view *store.View) ([]snapshot.Setting, error) { return r.selectSettings(view, scopeName) })
}

func (r *Replica) openDownload(ctx context.Context, e *export, options replication.ScopeExportOptions) error {
	q, queryErr := decodeQuery(options.Query.Request)
	scopeName, err := r.findAssignment(options.Member)
	if err := cmp.Or(queryErr, err); err != nil {
		return err
	}
	// A download is resumed only under the definitions and the tables that selected its rows.
	name := sentName{member: options.Member, base: abbreviateBase(q.rows.Base.Digest), id: options.Query.StagedID}
	if name.selection, err = r.hashSelection(scopeName); err != nil {
		return err
	} else if name.id != 0 && e.resumeDownload(ctx, name.String(), options.AcceptsParts) {
		e.id, e.name = name.id, name.String()
		return nil
	}
	for _, tip := range options.Held { // the member can have committed since its query, and needs no rows that it wrote itself
		if !slices.Contains(q.rows.Base.Vector, tip) {
			q.rows.TailTips = append(q.rows.TailTips, tip)
		}
	}
	q.rows.MinCommitCount, q.rows.IsBaseIncluded = options.MinCommitCount, r.IsScoped() && r.GetScopeBase().IncludesCursor(q.rows.Base.Cursor)
	q.rows.CanRetry, q.rows.AcceptsParts = true, options.AcceptsParts && !r.mayNeedRowFormOfOnePart()
	if e.download, err = r.exportRows(ctx, options.Member, scopeName, q.rows); err != nil {
		return err
	}
	view := e.download.GetView()
	if !r.IsScoped() {
		_ = r.saveQuery(options.Member, options.Query.Request) // only a bundle needs it
		plan, err := r.planSeal(view, &q)
		if err != nil || options.NeedsChanges && !e.download.HasChanges() && !plan.invalidates(&q) {
			return err
		}
		// On a lasting link, a copy would cost another download to drop it.
		if plan.PublicKey != "" && (options.NeedsChanges || plan.IsRowForm || measureCommits(view, plan.sentRanges, maxPromptCopyBytes) > maxPromptCopyBytes) {
			e.awaited = view.SelectCommits()
		}
	}
	if name.id, err = r.generateID(); err != nil {
		return err
	}
	r.files.RemoveFiles(getSentPrefix(options.Member))
	e.id, e.name = name.id, name.String()
	e.setContent(e.download.GetContent().Retain())
	e.writeSuffix = func(ctx context.Context, output *transferWriter, bytesPerSecond float64) error {
		if r.IsScoped() {
			return r.writeStoredCopies(output)
		}
		return r.writeSeal(ctx, output, e.download, &q, bytesPerSecond)
	}
	return nil
}

// resumeDownload opens the sent file of an earlier download, if that and its parts are complete.
func (e *export) resumeDownload(ctx context.Context, name string, acceptsParts bool) bool {
	file, err := e.replica.files.OpenFile(name, disk.WriterScopeExport)
	if err != nil {
		return false
	}
	var content *scopesync.Content
	sent, err := readTransfer(file, 0)
	if err == nil {
		content, err = sent.openContent(ctx, e.replica.files)
	}
	if err == nil && (acceptsParts || !content.HasParts()) {
		e.sent = sent
		e.setContent(content)
		return true
	}
	if file.Close(); content != nil {
		content.Close()
	}
	return false
}

func (e *export) GetAwaitedCommits() *causal.CommitSet { return e.awaited }

// Seal writes the sent file.
func (e *export) Seal(ctx context.Context, bytesPerSecond float64) (err error) {
	if e.writeSuffix == nil {
		return nil
	}
	defer e.closeDownload()
	var description []byte
	if e.content != nil {
		if description, err = e.content.Save(ctx, e.replica.files, e.name); err != nil {
			return err
		}
	}
	file, err := e.replica.files.OpenFile(e.name, disk.WriterScopeExport)
	if err != nil {
		return err
	}
	output := newTransferWriter(file)
	if err = output.writeRows(func(rows *transferWriter) error { _, err := rows.Write(description); return err }); err == nil {
		err = e.writeSuffix(ctx, output, bytesPerSecond)
	}
	if err == nil {
		e.sent, err = output.finishFile(file)
	}
	if err != nil {
		file.Close()
	}
	return err
}

func (e *export) ReadChunk(ctx context.Context) (chunk []byte, isLast bool, err error) {
	if err := e.cancelReplicatedCopy(); err != nil {
		return nil, false, err
	}
	return e.readChunk(ctx)
}

// cancelReplicatedCopy replaces the unread rest of the sealed copy by a trailer without one, once another server has its commits.
func (e *export) cancelReplicatedCopy() error {
	if e.hasCancelledCopy || e.sent == nil || e.offset < e.measureRows() || e.CountUnreadBytes() <= minCancelledBytes {
		return nil
	}
	key, replicated, err := e.replica.getSealingKey()
	if err != nil || replicated == nil || slices.ContainsFunc(e.sent.Tips, func(tip causal.Dot) bool { return !replicated.Covers(tip) }) {
		return err
	}
	e.hasCancelledCopy = true
	return e.replaceUnreadSuffix(e.replica.files, &trailer{copySummary: copySummary{Generation: key.generation}})
}

func (e *export) closeDownload() {
	if e.writeSuffix = nil; e.download != nil {
		e.download.Close()
		e.download = nil
	}
}

// Close keeps the files only if a later link can resume the transfer.
func (e *export) Close() {
	canResume := e.sent != nil && e.offset+e.CountUnreadBytes() > e.chunkBytes
	e.closeDownload()
	if e.close(); !canResume && e.name != "" {
		e.replica.files.RemoveFiles(e.name)
	}
}
