package scopelink

import (
	"cmp"
	"context"
	"encoding/binary"
	"encoding/json"
	"fmt"
	"io"
	"slices"

	"github.com/cespare/xxhash/v2"

	"meshdb/internal/model/causal"
	"meshdb/internal/model/scope"
	"meshdb/internal/storage/store"
	"meshdb/internal/sync/replication"
	"meshdb/internal/sync/scopesync"
	"meshdb/internal/sync/snapshot"
)

// chunkBytes is the payload of a chunk:
//
//	chunk = transfer ID (8 bytes), offset, 1 for the last chunk or else 0, payload
const chunkBytes = 64 << 10

// minCancelledBytes is the least rest of a sealed copy that a confirmation cancels.
const minCancelledBytes = 2 * chunkBytes

// export implements replication.ScopeExport.
type export struct {
	replica *Replica
	id      uint64
	file    *transferFile
	offset  int64
	awaited *causal.CommitSet
	// seal is nil once the file is complete.
	seal func(ctx context.Context, bytesPerSecond float64) error
	// cancellable is set while the complete file has a large sealed copy, which a confirmation makes unnecessary.
	cancellable *transfer
	// download, unless nil, holds the view that seal needs.
	download *scopesync.Download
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
	e := &export{replica: r}
	if err := open(ctx, e, options); err != nil || e.file == nil {
		e.Close()
		return nil, err
	}
	if e.id == options.Query.StagedID && options.Query.StagedBytes <= uint64(e.file.size) {
		e.offset = int64(options.Query.StagedBytes)
	}
	return e, nil
}

// createSentFile replaces the earlier transfers to member.
func (r *Replica) createSentFile(member, suffix string) (*transferFile, error) {
	r.files.removeFiles(sentPrefix + getMemberTag(member))
	return r.files.openFile(sentPrefix + getMemberTag(member) + suffix)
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
	suffix, err := r.generateID()
	if err == nil {
		e.file, err = r.createSentFile(options.Member, fmt.Sprint(suffix))
	}
	if err != nil {
		return err
	}
	output := newTransferWriter(e.file)
	return cmp.Or(r.writeStoredCopies(output), output.writeFooter())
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

// resumeDownload opens the file of an earlier download, if that is complete.
func (r *Replica) resumeDownload(name string) *transferFile {
	file, err := r.files.openFile(name)
	if err != nil {
		return nil
	}
	if _, err := file.readTransfer(0); err != nil {
		file.close()
		return nil
	}
	return file
}

// hashSelection identifies what decides the rows and accounts of the named scope, apart from the rows themselves.
func (r *Replica) hashSelection(definitions *scope.Definitions, scopeName string) (uint64, error) {
	view := r.Store.AcquireView()
	defer view.Release()
	schemaDigest, err := view.DigestSchema()
	pins := slices.DeleteFunc(slices.Clone(definitions.Pins), func(pin scope.Pin) bool { return pin.Scope != scopeName })
	encoded, _ := json.Marshal([]any{ // cannot fail
		scopeName, schemaDigest, definitions.Root, definitions.Tables, definitions.Scopes[scopeName], definitions.Accounts[scopeName], pins,
	})
	return xxhash.Sum64(encoded), err
}

func (r *Replica) openDownload(ctx context.Context, e *export, options replication.ScopeExportOptions) error {
	q, queryErr := decodeQuery(options.Query.Request)
	scopeName, err := r.findAssignment(options.Member)
	definitions, definitionErr := r.Authority.GetScopeDefinitions()
	if err := cmp.Or(queryErr, err, definitionErr); err != nil {
		return err
	}
	// A download is resumed only under the definitions and the schema that selected its rows.
	selection, err := r.hashSelection(definitions, scopeName)
	if err != nil {
		return err
	}
	getSuffix := func(id uint64) string {
		return fmt.Sprintf("%x-%x-%x", selection, q.rows.Base.Digest[:8], id)
	}
	if e.id = options.Query.StagedID; e.id != 0 {
		if e.file = r.resumeDownload(sentPrefix + getMemberTag(options.Member) + getSuffix(e.id)); e.file != nil {
			return nil
		}
	}
	for _, tip := range options.Held { // the member can have committed since its query, and needs no rows that it wrote itself
		if !slices.Contains(q.rows.Base.Vector, tip) {
			q.rows.TailTips = append(q.rows.TailTips, tip)
		}
	}
	q.rows.MinCommitCount, q.rows.IsBaseIncluded = options.MinCommitCount, r.IsScoped() && r.GetScopeBase().IncludesCursor(q.rows.Base.Cursor)
	q.rows.CanRetry = true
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
		if plan.PublicKey != "" && (options.NeedsChanges || plan.IsRowForm || plan.measureCommits(view, maxPromptCopyBytes) > maxPromptCopyBytes) {
			e.awaited = view.SelectCommits()
		}
	}
	if e.id, err = r.generateID(); err == nil {
		e.file, err = r.createSentFile(options.Member, getSuffix(e.id))
	}
	if err != nil {
		return err
	}
	output := newTransferWriter(e.file)
	if err := output.writeRows(ctx, e.download); err != nil {
		return err
	}
	e.seal = func(ctx context.Context, bytesPerSecond float64) error {
		return r.finishDownload(ctx, output, e.download, &q, bytesPerSecond)
	}
	if r.IsScoped() {
		return e.Seal(ctx, 0)
	}
	return nil
}

// finishDownload writes what follows the rows of download.
func (r *Replica) finishDownload(ctx context.Context, output *transferWriter, download *scopesync.Download, q *query, bytesPerSecond float64) (err error) {
	if r.IsScoped() {
		err = r.writeStoredCopies(output)
	} else {
		err = r.writeSeal(ctx, output, download, q, bytesPerSecond)
	}
	if err != nil {
		return err
	}
	return output.writeFooter()
}

func (e *export) GetAwaitedCommits() *causal.CommitSet { return e.awaited }

func (e *export) Seal(ctx context.Context, bytesPerSecond float64) (err error) {
	if e.seal != nil {
		err, e.seal = e.seal(ctx, bytesPerSecond), nil
	}
	if err == nil && !e.replica.IsScoped() && e.CountUnreadBytes() > minCancelledBytes {
		e.cancellable, err = e.file.readTransfer(0)
	}
	e.closeDownload()
	return err
}

func (e *export) CountUnreadBytes() int64 { return e.file.size - e.offset }

func (e *export) ReadChunk() (chunk []byte, isLast bool, err error) {
	if err := e.cancelReplicatedCopy(); err != nil {
		return nil, false, err
	}
	length := min(e.CountUnreadBytes(), chunkBytes)
	chunk = append(binary.AppendUvarint(binary.BigEndian.AppendUint64(make([]byte, 0, length+32), e.id), uint64(e.offset)), 0)
	if isLast = e.seal == nil && length == e.CountUnreadBytes(); isLast {
		chunk[len(chunk)-1] = 1
	}
	payload := chunk[len(chunk) : len(chunk)+int(length)]
	_, err = io.ReadFull(io.NewSectionReader(e.file.file, e.offset, length), payload)
	e.offset += length
	return chunk[:len(chunk)+len(payload)], isLast, err
}

// cancelReplicatedCopy replaces the unread rest of the sealed copy by a trailer without one, once another server has its commits.
func (e *export) cancelReplicatedCopy() error {
	if e.cancellable == nil || e.offset < e.cancellable.rows.Size() || e.CountUnreadBytes() <= minCancelledBytes {
		return nil
	}
	key, replicated, err := e.replica.getSealingKey()
	if err != nil || replicated == nil || slices.ContainsFunc(e.cancellable.Tips, func(tip causal.Dot) bool { return !replicated.Covers(tip) }) {
		return err
	}
	files, name := e.replica.files, e.file.name
	files.removeFiles(name + "-next")
	shortened, err := files.openFile(name + "-next")
	if err != nil {
		return err
	}
	output := newTransferWriter(shortened)
	_, err = io.Copy(output, io.NewSectionReader(e.file.file, 0, e.offset))
	output.rowsBytes, e.cancellable = e.cancellable.rows.Size(), nil
	err = cmp.Or(err, output.writeTrailer(&trailer{copySummary: copySummary{Generation: key.generation}}), output.writeFooter())
	shortened.close()
	if err != nil {
		return err
	}
	return files.replaceFile(e.file, shortened.name)
}

func (e *export) closeDownload() {
	if e.download != nil {
		e.download.Close()
		e.download = nil
	}
}

func (e *export) Close() {
	if e.closeDownload(); e.file != nil {
		e.file.close()
	}
}
