package scopelink

import (
	"bufio"
	"context"
	"errors"
	"sync"
	"time"

	"meshdb/internal/base/concurrent"
	"meshdb/internal/storage/disk"
	"meshdb/internal/sync/scopesync"
	"meshdb/internal/sync/transferfile"
)

// earlyInstallTimeout is the time without a chunk after which an early install releases its memory.
const earlyInstallTimeout = 10 * time.Second

// earlyInstall prepares the install of a download while its chunks arrive. It holds no lock, and InstallStaged starts over if it has failed.
type earlyInstall struct {
	member string
	id     uint64
	cancel context.CancelFunc
	// prepared passes on the result, with the duty to discard it. It is closed when the goroutine ends.
	prepared chan *scopesync.PreparedInstall
	wakeup   chan struct{}
	// stagedBytes is the size of the staged file. staging.fileMutex guards it.
	stagedBytes int64
}

// staging is the state of a scoped node's staged download.
type staging struct {
	mutex sync.Mutex
	early *earlyInstall
	// fileMutex keeps the early install from reading half of a sector that an append encrypts again.
	fileMutex sync.Mutex
}

// advanceEarlyInstall follows each staged chunk of the transfer id.
func (r *Replica) advanceEarlyInstall(member string, id uint64, stagedBytes int64, isComplete bool) {
	s := &r.staging
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.early != nil && (s.early.member != member || s.early.id != id) {
		s.stopEarlyInstallLocked()
	}
	if s.early == nil && !isComplete && r.IsScoped() {
		ctx, cancel := context.WithCancel(r.Store.GetLifetime())
		s.early = &earlyInstall{member: member, id: id, cancel: cancel, prepared: make(chan *scopesync.PreparedInstall), wakeup: make(chan struct{}, 1)}
		go r.runEarlyInstall(ctx, s.early)
	}
	if s.early != nil {
		s.fileMutex.Lock()
		s.early.stagedBytes = stagedBytes
		s.fileMutex.Unlock()
		concurrent.Signal(s.early.wakeup)
	}
}

func (r *Replica) runEarlyInstall(ctx context.Context, early *earlyInstall) {
	defer close(early.prepared)
	defer early.cancel()
	base := r.Store.AcquireView()
	defer base.Release()
	go func() {
		select {
		case <-base.GetSuperseded():
			early.cancel()
		case <-ctx.Done():
		}
	}()
	definitions, err := r.Authority.GetScopeDefinitions()
	if err != nil {
		return
	}
	file, err := r.files.OpenFile(getStagedName(early.member), disk.WriterCommit)
	if err != nil {
		return
	}
	source := bufio.NewReaderSize(&stagedReader{ctx, &r.staging, early, file, idBytes}, chunkBytes)
	prepared, _ := scopesync.PrepareInstall(ctx, base, source, definitions) // InstallStaged repeats an error
	if file.Close(); prepared == nil {
		return
	}
	select {
	case early.prepared <- prepared:
		return
	case <-time.After(earlyInstallTimeout):
	case <-ctx.Done():
	}
	prepared.Discard()
}

// stopEarlyInstall returns when the staged file is closed, which Windows requires before its removal.
func (s *staging) stopEarlyInstall() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.stopEarlyInstallLocked()
}

func (s *staging) stopEarlyInstallLocked() {
	if s.early != nil {
		s.early.cancel()
		if prepared := <-s.early.prepared; prepared != nil {
			prepared.Discard()
		}
		s.early = nil
	}
}

// takeEarlyInstall waits for the prepared install of the complete transfer id from member. It returns nil if there is none.
func (s *staging) takeEarlyInstall(ctx context.Context, member string, id uint64) (prepared *scopesync.PreparedInstall) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	defer s.stopEarlyInstallLocked()
	if s.early != nil && s.early.member == member && s.early.id == id {
		select {
		case prepared = <-s.early.prepared:
		case <-ctx.Done():
		}
	}
	return prepared
}

// stagedReader reads a staged file, and waits at its end for the next chunk.
type stagedReader struct {
	ctx     context.Context
	staging *staging
	early   *earlyInstall
	file    *transferfile.File
	offset  int64
}

func (r *stagedReader) Read(buffer []byte) (int, error) {
	for {
		if readCount, err := r.readStagedBytes(buffer); readCount > 0 || err != nil {
			return readCount, err
		}
		select {
		case <-r.early.wakeup:
		case <-time.After(earlyInstallTimeout):
			return 0, errors.New("no chunk has arrived within earlyInstallTimeout")
		case <-r.ctx.Done():
			return 0, r.ctx.Err()
		}
	}
}

func (r *stagedReader) readStagedBytes(buffer []byte) (readCount int, err error) {
	r.staging.fileMutex.Lock()
	defer r.staging.fileMutex.Unlock()
	if length := min(int64(len(buffer)), r.early.stagedBytes-r.offset); length > 0 {
		readCount, err = r.file.ReadAt(buffer[:length], r.offset)
		r.offset += int64(readCount)
	}
	return readCount, err
}
