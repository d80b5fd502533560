package scopelink

import (
	"bufio"
	"context"
	"encoding/binary"
	"errors"
	"fmt"

	"meshdb/internal/base/wire"
	"meshdb/internal/model/causal"
	"meshdb/internal/storage/disk"
	"meshdb/internal/storage/store"
	"meshdb/internal/sync/replication"
	"meshdb/internal/sync/scopesync"
	"meshdb/internal/sync/transferfile"
)

// A staged file is the ID of a transfer, and as much of it as has arrived.
const idBytes = 8

func getStagedName(member string) string { return "staged-" + getMemberTag(member) }

// readID returns zero for a file without one.
func readID(staged *transferfile.File) uint64 {
	var id [idBytes]byte
	if byteCount, _ := staged.ReadAt(id[:], 0); byteCount < idBytes {
		return 0
	}
	return binary.BigEndian.Uint64(id[:])
}

// BuildQuery asks member for a download or, on a full node, for its sealed copies.
func (r *Replica) BuildQuery(member string) (built replication.ScopeQuery, _ error) {
	staged, err := r.files.OpenFile(getStagedName(member), disk.WriterCommit)
	if err != nil {
		return built, err
	}
	defer staged.Close()
	if built.StagedID = readID(staged); built.StagedID != 0 {
		built.StagedBytes = uint64(staged.GetSize() - idBytes)
	}
	if !r.IsScoped() {
		return built, nil
	}
	r.installMutex.RLock()
	defer r.installMutex.RUnlock()
	q, err := r.newQuery()
	built.Request = q.encode()
	return built, err
}

// StageChunk adds a chunk to the staged transfer from member. One at offset zero replaces that.
func (r *Replica) StageChunk(member string, chunk []byte) (isComplete bool, _ error) {
	reader := wire.NewReader(chunk)
	id, offset, isLast := reader.ReadUint64(), reader.ReadUvarint(), reader.ReadUint8() == 1
	if offset == 0 {
		r.staging.stopEarlyInstall()
		r.files.RemoveFile(getStagedName(member))
	}
	staged, err := r.files.OpenFile(getStagedName(member), disk.WriterCommit)
	if err != nil {
		return false, err
	}
	defer staged.Close()
	if offset == 0 {
		if _, err := staged.Write(binary.BigEndian.AppendUint64(nil, id)); err != nil {
			return false, err
		}
	}
	if reader.Err() != nil || id != readID(staged) || offset != uint64(staged.GetSize()-idBytes) {
		return false, fmt.Errorf("%w: a chunk at offset %d does not continue the staged transfer", replication.ErrProtocol, offset)
	}
	r.staging.fileMutex.Lock()
	_, err = staged.Write(reader.Remaining())
	if r.staging.fileMutex.Unlock(); err == nil {
		r.advanceEarlyInstall(member, id, staged.GetSize(), isLast)
	}
	return isLast, err
}

// InstallStaged installs the complete transfer from member, and removes it unless a retry can succeed.
func (r *Replica) InstallStaged(ctx context.Context, member string) (result replication.ScopeResult, _ error) {
	staged, err := r.files.OpenFile(getStagedName(member), disk.WriterCommit)
	if err != nil {
		return result, err
	}
	result.TransferID = readID(staged)
	received, err := readTransfer(staged, idBytes)
	if err == nil {
		result.CommitCount, err = r.installTransfer(ctx, member, received, r.staging.takeEarlyInstall(ctx, member, result.TransferID))
	}
	r.staging.stopEarlyInstall()
	staged.Close()
	if err == nil && !r.IsScoped() && result.CommitCount == 0 {
		err = errNoMissingCommit
	}
	if !errors.Is(err, errCopyDeferred) && !errors.Is(err, disk.ErrFull) && ctx.Err() == nil || err == nil {
		r.files.RemoveFile(getStagedName(member))
	}
	for _, temporary := range []error{errCopyDeferred, errDamagedTransfer, scopesync.ErrStaleDownload, store.ErrTailRemains, scopesync.ErrNeedsWholeCopy} {
		if errors.Is(err, temporary) {
			result.Deferral, err = err, nil
		}
	}
	return result, err
}

// installTransfer installs a download on a scoped node, or applies sealed copies on a full one. It returns the number of added commits.
// It discards prepared, which can be nil.
func (r *Replica) installTransfer(ctx context.Context, member string, received *transfer, prepared *scopesync.PreparedInstall) (commitCount int64, err error) {
	if prepared != nil {
		defer prepared.Discard()
	}
	if !r.IsScoped() {
		graph := r.Store.GetGraph()
		before := graph.SelectAll()
		if err := r.applyCopies(ctx, received); err != nil || !graph.CoversAll(received.Tips) {
			return 0, err
		}
		return graph.Expand(received.Tips).CountMissing(before), nil
	}
	r.installMutex.Lock()
	defer r.installMutex.Unlock()
	definitions, err := r.Authority.GetScopeDefinitions()
	if err != nil {
		return 0, err
	}
	var next *receipt
	knownCount := int64(r.GetScopeBase().CommitCount)
	var coveredCount int64
	_, err = scopesync.Install(ctx, r.Store, bufio.NewReaderSize(received.rows, chunkBytes), scopesync.InstallOptions{
		Definitions: definitions, DelaysCommits: true, Prepared: prepared,
		PrepareLocalValues: func(before *store.View, covered []causal.Range) (values map[string][]byte, err error) {
			coveredCount = causal.CountCommits(covered)
			next, values, err = r.prepareReceipt(before, member, received)
			return values, err
		},
	})
	if err == nil || errors.Is(err, scopesync.ErrNeedsWholeCopy) {
		r.needsWholeCopy.Store(err != nil)
	}
	if err != nil || next == nil {
		return 0, err
	}
	r.receipt.Store(next)
	return int64(r.GetScopeBase().CommitCount) - knownCount - coveredCount, nil
}
