package scopesync

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"iter"
	"sync"
	"sync/atomic"

	"meshdb/internal/base/concurrent"
	"meshdb/internal/model/commit"
	"meshdb/internal/storage/disk"
	"meshdb/internal/storage/scoping"
	"meshdb/internal/sync/transferfile"
)

// partPrefix starts the name of a part's file, which lasts only as long as the process.
const partPrefix = "part-"

var errDamagedPart = errors.New("a stored part of the download does not match its checksum")

// part is the encoded records of a list of keys, in one view. Its frames can be read while later ones are encoded. It is safe for concurrent use.
type part struct {
	file *transferfile.File
	// tableOrder is that of the frames. Nil means by ID.
	tableOrder []commit.TableID
	// encoder is nil in a part of OpenContent.
	encoder        *partEncoder
	referenceCount atomic.Int32

	mutex sync.Mutex
	// frames only grows. progressed is closed and replaced after each change.
	frames     []partFrame
	progressed chan struct{}
	isComplete bool
	err        error
	// The sizes are those of frames.
	keyCount, maxRowBytes int
	byteCount             int64
}

// partFrame locates the encoding of a recordFrame in a part's file.
type partFrame struct {
	table    commit.TableID
	firstKey string
	offset   int64
	length   int
	checksum uint32
	// The remaining fields are not saved. isUnaltered has scoping.Change.IsUnaltered of each record.
	keyCount, rowBytes int
	isUnaltered        []bool
}

// partEncoder encodes the key ranges of a part in any order, and publishes their frames in order.
type partEncoder struct {
	recordSource
	estimatedKeyCount int
	directory         transferfile.Directory
	ctx               context.Context
	cancel            context.CancelFunc
	// workers is empty if hasWorkers is false. The readers then do the encoding.
	workers    sync.WaitGroup
	hasWorkers bool

	inputMutex sync.Mutex
	readRange  func() (keyRange, error, bool)
	stopRanges func()

	// part.mutex guards the remaining fields. finishedRanges has the frames of the ranges from number publishedCount on.
	startedCount, publishedCount, activeCount int
	isExhausted                               bool
	finishedRanges                            map[int][]partFrame
}

// startPart returns a part with one reference. It retains the view of source until it is complete.
func (e *Exporter) startPart(source recordSource, keys *keyList) (*part, error) {
	file, err := e.directory.OpenFile(partPrefix+rand.Text(), disk.WriterScopeExport)
	if err != nil {
		keys.close()
		return nil, err
	}
	options := e.store.GetOptions()
	encoder := &partEncoder{
		recordSource: source, estimatedKeyCount: keys.estimatedCount, directory: e.directory, finishedRanges: map[int][]partFrame{},
		hasWorkers: !options.DisableBackgroundWork && keys.estimatedCount >= e.limits.minSharedKeyCount,
	}
	encoder.ctx, encoder.cancel = context.WithCancel(e.store.GetLifetime())
	readRange, stopRanges := iter.Pull2(keys.iterateRanges(e.limits.frameKeyCount))
	encoder.readRange, encoder.stopRanges = readRange, func() { stopRanges(); keys.close() }
	source.view.Retain()
	p := &part{file: file, tableOrder: keys.tableOrder, encoder: encoder, progressed: make(chan struct{})}
	p.referenceCount.Store(1)
	for index := 0; encoder.hasWorkers && index < options.WorkerCount; index++ {
		encoder.workers.Go(func() {
			for p.encodeNextRange() {
			}
		})
	}
	return p, nil
}

// encodeNextRange returns false if no range is left to start.
func (p *part) encodeNextRange() bool {
	e := p.encoder
	e.inputMutex.Lock()
	p.mutex.Lock()
	number, hasEnded := e.startedCount, e.isExhausted || p.err != nil
	if !hasEnded {
		e.startedCount, e.activeCount = number+1, e.activeCount+1
	}
	if p.mutex.Unlock(); hasEnded {
		e.inputMutex.Unlock()
		return false
	}
	keys, err, hasRange := keyRange{}, e.ctx.Err(), true
	if err == nil {
		keys, err, hasRange = e.readRange()
	}
	e.inputMutex.Unlock()

	var frames []partFrame
	if hasRange && err == nil {
		frames, err = p.writeRange(keys)
	}
	p.finishRange(number, frames, !hasRange, err)
	return true
}

func (p *part) writeRange(keys keyRange) (frames []partFrame, _ error) {
	if p.encoder.hasWorkers {
		defer concurrent.AcquireCore()()
	}
	for len(keys.changes) > 0 {
		payload, frame, err := p.encoder.encodeFrame(keys)
		if err != nil {
			return nil, err
		}
		frame.length, frame.checksum = len(payload), crc32.Checksum(payload, checksumTable)
		if frame.offset, err = p.file.Append(payload); err != nil {
			return nil, err
		}
		frames, keys = append(frames, frame), keys.slice(frame.keyCount, len(keys.changes))
	}
	return frames, nil
}

func (p *part) finishRange(number int, frames []partFrame, isLast bool, err error) {
	e := p.encoder
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if e.activeCount, e.isExhausted = e.activeCount-1, e.isExhausted || isLast; p.err == nil {
		p.err, e.finishedRanges[number] = err, frames
	}
	for next, isFinished := e.finishedRanges[e.publishedCount]; isFinished && p.err == nil; next, isFinished = e.finishedRanges[e.publishedCount] {
		for _, frame := range next {
			p.addFrameLocked(frame)
		}
		delete(e.finishedRanges, e.publishedCount)
		e.publishedCount++
	}
	p.completeIfIdleLocked()
}

func (p *part) addFrameLocked(frame partFrame) {
	p.frames, p.keyCount, p.byteCount = append(p.frames, frame), p.keyCount+frame.keyCount, p.byteCount+int64(frame.length)
	p.maxRowBytes = max(p.maxRowBytes, frame.rowBytes)
}

// completeIfIdleLocked releases the encoder's input once no range needs it, and wakes the readers.
func (p *part) completeIfIdleLocked() {
	if e := p.encoder; e != nil && !p.isComplete && e.activeCount == 0 && (e.isExhausted || p.err != nil) {
		e.stopRanges()
		e.view.Release()
		p.isComplete, e.recordSource, e.readRange, e.stopRanges = true, recordSource{}, nil, nil
	}
	close(p.progressed)
	p.progressed = make(chan struct{})
}

// fail makes each later read of the part return err.
func (p *part) fail(err error) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.err == nil {
		p.err = err
	}
	p.completeIfIdleLocked()
}

// waitForFrames returns the frames once there are minCount of them, or the part is complete.
func (p *part) waitForFrames(ctx context.Context, minCount int) ([]partFrame, error) {
	for ctx.Err() == nil {
		p.mutex.Lock()
		frames, isComplete, progressed, err := p.frames, p.isComplete, p.progressed, p.err
		if p.mutex.Unlock(); err != nil || isComplete || len(frames) >= minCount {
			return frames, err
		} else if !p.encoder.hasWorkers && p.encodeNextRange() {
			continue
		}
		select {
		case <-progressed:
		case <-ctx.Done():
		}
	}
	return nil, ctx.Err()
}

// readFrame appends the payload of frame to buffer.
func (p *part) readFrame(buffer []byte, frame partFrame) ([]byte, error) {
	buffer = append(buffer, make([]byte, frame.length)...)
	payload := buffer[len(buffer)-frame.length:]
	_, err := io.ReadFull(io.NewSectionReader(p.file, frame.offset, int64(frame.length)), payload)
	if err == nil && crc32.Checksum(payload, checksumTable) != frame.checksum {
		err = errDamagedPart
	}
	if err != nil {
		err = fmt.Errorf("reading %s at offset %d: %w", p.file.Name, frame.offset, err)
		p.fail(err)
	}
	return buffer, err
}

// partSize describes a part. It is an estimate unless isFinal is true.
type partSize struct {
	byteCount               int64
	frameCount, maxRowBytes int
	isFinal, hasFailed      bool
}

func (p *part) measure() partSize {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	size := partSize{p.byteCount, len(p.frames), p.maxRowBytes, p.isComplete, p.err != nil}
	if !p.isComplete && p.keyCount > 0 {
		size.byteCount = max(p.byteCount, p.byteCount*int64(p.encoder.estimatedKeyCount)/int64(p.keyCount))
	}
	return size
}

// retainMembership returns the part's scope, with a new reference to its view, while the part is being encoded. Afterwards it returns nil.
func (p *part) retainMembership() *scoping.Membership {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.isComplete {
		return nil
	}
	p.encoder.view.Retain()
	return p.encoder.membership
}

func (p *part) retain() *part {
	p.referenceCount.Add(1)
	return p
}

// release ends the encoding and removes the file with the last reference.
func (p *part) release() {
	if p.referenceCount.Add(-1) > 0 {
		return
	} else if p.encoder == nil {
		p.file.Close()
		return
	}
	p.encoder.cancel()
	p.encoder.workers.Wait()
	p.fail(context.Canceled)
	p.file.Close()
	p.encoder.directory.RemoveFile(p.file.Name)
}
