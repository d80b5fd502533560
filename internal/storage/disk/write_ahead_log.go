package disk

import (
	"bytes"
	"errors"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

const (
	// maxRetainedBufferBytes bounds the memory that the log keeps after a large batch.
	maxRetainedBufferBytes = 1 << 20
	// A write above maxSmallWriteBytes is not followed by padding. Unless the disk is slow, it gets a second round
	// in place of a copy in the watermark.
	maxSmallWriteBytes = 32 << 10
	// A disk is slow if its last round took minSlowRoundDuration. If callers shared that round, the next is delayed by
	// 1/roundDelayDivisor of it, so that their next commits join that one and not the one after it.
	minSlowRoundDuration = 8 * time.Millisecond
	roundDelayDivisor    = 16
	maxRoundDelay        = 20 * time.Millisecond
)

// writeAheadLog queues what Pebble does to its write-ahead log, and performs it when somebody needs it to be durable.
//
// Pebble waits for several fsyncs whenever it starts a log file, and blocks every write meanwhile. Here it only appends to
// memory. The callers of syncQueued take turns to run a round, which writes the oldest file's queued bytes, and takes the time of
// one fsync. A file is complete and durable before the next exists, as Pebble's recovery expects. See journal/write-ahead-log.md.
type writeAheadLog struct {
	guard       *Guard
	directory   atomic.Pointer[guardedDirectory] // nil until DeferLogSyncs
	isDeferring atomic.Bool
	queuedBytes atomic.Int64

	mutex      sync.Mutex
	roundEnded sync.Cond
	files      []*queuedLogFile // those that are not closed on disk, oldest first
	// Operations are numbered. A confirmed one is synced, and the watermark would reveal its loss.
	lastQueued, lastSynced, lastConfirmed uint64
	isRoundRunning                        bool
	callerCount                           int // of syncQueued
	isSlow                                bool
	nextRoundStart                        time.Time
	spareBuffer                           []byte
	err                                   error // of a round, after which no other runs
}

// DeferLogSyncs makes Pebble's syncs of its log and its directory return at once. From then on, a write is durable
// only after SyncLog.
func (g *Guard) DeferLogSyncs() error {
	directory, err := g.openDirectory(g.options.Directory.Path)
	g.log.directory.Store(directory)
	g.log.isDeferring.Store(err == nil)
	return err
}

// ResumeLogSyncs ends DeferLogSyncs, so that the log is complete before Pebble unlocks the directory.
func (g *Guard) ResumeLogSyncs() { g.log.isDeferring.Store(false) }

// SyncLog makes everything durable that Pebble has passed to the file system.
func (g *Guard) SyncLog() error { return g.log.syncQueued() }

// syncWatermark is syncQueued, and also makes the tracker's current state durable.
func (l *writeAheadLog) syncWatermark() error {
	l.mutex.Lock()
	l.lastQueued++
	l.mutex.Unlock()
	return l.syncQueued()
}

func (l *writeAheadLog) syncQueued() error {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.callerCount++
	defer func() { l.callerCount-- }()
	for target := l.lastQueued; l.lastConfirmed < target; {
		switch {
		case l.err != nil:
			return l.err
		case l.isRoundRunning:
			l.roundEnded.Wait()
		default:
			l.runRoundLocked()
		}
	}
	return nil
}

// runRoundLocked releases the mutex while it uses the disk.
func (l *writeAheadLog) runRoundLocked() {
	l.isRoundRunning = true
	if delay := time.Until(l.nextRoundStart); delay > 0 && len(l.files) == 1 && l.lastConfirmed == l.lastSynced {
		l.mutex.Unlock()
		time.Sleep(delay)
		l.mutex.Lock()
	}
	next, lastOperation := logRound{guard: l.guard, isDiskSlow: l.isSlow, hasUnconfirmedRound: l.lastConfirmed < l.lastSynced}, l.lastQueued
	if len(l.files) > 0 && l.files[0].stored == nil && next.hasUnconfirmedRound {
		// The watermark covers a file before the next exists. Otherwise recovery could not tell that it was truncated, and would replay the next.
		lastOperation = l.lastSynced
	} else if len(l.files) > 0 {
		next.file = l.files[0]
		next.data, next.isClosing = next.file.queued, next.file.isClosed
		next.file.queued, l.spareBuffer = l.spareBuffer, nil
		if len(l.files) > 1 {
			lastOperation = next.file.lastOperation
		}
		if next.isClosing {
			l.files = l.files[1:]
		}
	}
	l.mutex.Unlock()
	start := time.Now()
	isConfirmed, err := next.run()
	duration := time.Since(start)
	l.queuedBytes.Add(-int64(len(next.data)))
	l.mutex.Lock()
	if l.err = err; err == nil {
		l.lastConfirmed, l.lastSynced = l.lastSynced, lastOperation
		if isConfirmed {
			l.lastConfirmed = lastOperation
		}
	}
	if l.isSlow = duration >= minSlowRoundDuration; l.isSlow && l.callerCount > 1 {
		l.nextRoundStart = start.Add(duration + min(duration/roundDelayDivisor, maxRoundDelay))
	}
	if cap(next.data) <= maxRetainedBufferBytes {
		l.spareBuffer = next.data[:0]
	}
	l.isRoundRunning = false
	l.roundEnded.Broadcast()
}

// logRound is a write to one log file, or to none, and to the watermark.
type logRound struct {
	guard                                      *Guard
	file                                       *queuedLogFile
	data                                       []byte
	isClosing, isDiskSlow, hasUnconfirmedRound bool
}

// run syncs the file, the watermark and, if necessary, the directory concurrently. Unless isConfirmed, the
// watermark describes only the earlier rounds.
func (r logRound) run() (isConfirmed bool, err error) {
	tracker, file := r.guard.Tracker, r.file
	if file == nil {
		tracker.SyncWatermark()
		return true, nil
	}
	isNew := file.stored == nil
	if isNew {
		if file.stored, err = file.openStored(); err != nil {
			return false, err
		}
	}
	if len(r.data) > 0 {
		tracker.CreateWatermark()
		// vfs.File.Write may modify its argument.
		if _, err := file.stored.Write(bytes.Clone(r.data)); err != nil {
			return false, err
		}
	}
	var others sync.WaitGroup
	var directoryErr error
	// The entries of ingested tables must be durable before the next file, which names them.
	if directory := r.guard.log.directory.Load(); directory != nil && (isNew || r.isClosing) {
		others.Go(func() { directoryErr = directory.syncEntries() })
	}
	if isConfirmed = len(r.data) == 0; isConfirmed {
		tracker.SyncWatermark()
	} else {
		isConfirmed = (len(r.data) <= maxSmallWriteBytes || r.isDiskSlow) && tracker.CopyTail(file.name, r.data)
		if isConfirmed || r.hasUnconfirmedRound {
			others.Go(tracker.SyncWatermark)
		}
		err = file.stored.syncRange(file.stored.File.SyncData, file.syncedBytes, r.data)
	}
	others.Wait()
	if err = errors.Join(err, directoryErr); err != nil {
		return false, err
	}
	if len(r.data) > 0 {
		tracker.RecordSync(file.name, file.syncedBytes, r.data)
		file.syncedBytes += int64(len(r.data))
	}
	if r.isClosing {
		err = file.stored.Close()
	}
	return isConfirmed, err
}

// queuedLogFile is a file of the write-ahead log as Pebble sees it. It has the methods that Pebble's log writer calls.
type queuedLogFile struct {
	vfs.File   // nil
	log        *writeAheadLog
	name       string
	recycled   vfs.FileInfo // of the file that openStored renames, if any
	openStored func() (*guardedFile, error)

	// The log's mutex guards these.
	queued        []byte
	lastOperation uint64
	isClosed      bool

	// Only a round uses these.
	stored      *guardedFile
	syncedBytes int64
}

// addFile queues the creation of a log file.
func (l *writeAheadLog) addFile(name string, recycled vfs.FileInfo, open func() (vfs.File, error)) (vfs.File, error) {
	file := &queuedLogFile{log: l, name: name, recycled: recycled, openStored: func() (*guardedFile, error) {
		return l.guard.openGuarded(writerLog, func() (vfs.File, error) { return l.guard.openPadded(name, open) })
	}}
	file.queueOperation(func() { l.files = append(l.files, file) })
	return file, file.SyncData()
}

func (f *queuedLogFile) queueOperation(operation func()) {
	f.log.mutex.Lock()
	defer f.log.mutex.Unlock()
	operation()
	f.log.lastQueued++
	f.lastOperation = f.log.lastQueued
}

// Write implements vfs.File.
func (f *queuedLogFile) Write(data []byte) (int, error) {
	f.log.queuedBytes.Add(int64(len(data)))
	f.log.guard.unflushedBytes.Add(int64(len(data)))
	f.queueOperation(func() { f.queued = append(f.queued, data...) })
	return len(data), nil
}

// SyncData implements vfs.File.
func (f *queuedLogFile) SyncData() error {
	if f.log.isDeferring.Load() {
		return nil
	}
	return f.log.syncQueued()
}

// Close implements vfs.File.
func (f *queuedLogFile) Close() error {
	f.queueOperation(func() { f.isClosed = true })
	return f.SyncData()
}

// Stat implements vfs.File, for a recycled file.
func (f *queuedLogFile) Stat() (vfs.FileInfo, error) { return f.recycled, nil }

// Fd implements vfs.File. Without a descriptor, Pebble preallocates nothing.
func (*queuedLogFile) Fd() uintptr { return vfs.InvalidFd }
