package valuesync

import (
	"context"
	"errors"
	"fmt"

	"meshdb/internal/base/concurrent"
	"meshdb/internal/storage/valuestore"
	"meshdb/internal/sync/replication"
)

// errRefused reports a peer that does not send a value.
var errRefused = errors.New("refuses")

// download receives one value from one link. Its mutable fields are guarded by Exchange.mutex.
type download struct {
	link      *Link
	reference Reference
	cancel    context.CancelFunc
	// id is that of the current request.
	id                     uint64
	isAwaited, isRequested bool
	// userCount counts those who need the value. The last to leave cancels the download.
	userCount int
	// messages has those that have arrived and are not yet written. wakeup is signalled for each.
	messages []replication.ValueMessage
	wakeup   chan struct{}
	// err is set before done is closed.
	done chan struct{}
	err  error
}

// startDownloadLocked requires a link that has not ended, and a value that has no download.
func (l *Link) startDownloadLocked(reference Reference) *download {
	e := l.exchange
	if !e.self.IsScoped {
		reference = Reference{Key: reference.Key} // the peer can be scoped, and the row outside its scope
	}
	ctx, cancel := context.WithCancel(l.lifetime)
	d := &download{link: l, reference: reference, cancel: cancel, wakeup: make(chan struct{}, 1), done: make(chan struct{})}
	d.assignIDLocked()
	e.downloads[reference.Key] = d
	l.supply.requestedBytes += reference.Key.Length
	e.workers.Go(func() {
		defer cancel()
		err := e.markAsServer()
		if err == nil && !e.values.Has(reference.Key) {
			err = d.receiveValue(ctx)
		}
		d.finish(err)
	})
	return d
}

func (d *download) assignIDLocked() {
	delete(d.link.downloads, d.id)
	d.link.exchange.lastID++
	d.id, d.messages, d.isRequested = d.link.exchange.lastID, nil, false
	d.link.downloads[d.id] = d
}

// addMessageLocked does nothing if d is nil, as it is for a cancelled request.
func (d *download) addMessageLocked(message replication.ValueMessage) {
	if d != nil {
		d.messages = append(d.messages, message)
		concurrent.Signal(d.wakeup)
	}
}

// markAwaitedLocked makes the download repeat its request with the higher priority.
func (d *download) markAwaitedLocked() {
	if !d.isAwaited {
		d.isAwaited, d.isRequested = true, false
		concurrent.Signal(d.wakeup)
	}
}

func (d *download) receiveValue(ctx context.Context) error {
	e := d.link.exchange
	e.mutex.Lock()
	mayUseReserve := d.isAwaited && !e.self.IsServer
	e.mutex.Unlock()
	partial, err := e.values.OpenPartial(d.reference.Key, mayUseReserve)
	if err != nil {
		return err
	}
	isResumed := partial.GetOffset() > 0
	response, err := d.receiveBlocks(ctx, partial)
	if err != nil {
		d.link.transport.SendMessage(&replication.ValueCancel{ID: d.id})
		return errors.Join(err, partial.Close())
	}
	err = partial.Finish(selectSuppliers(d.link.peer, response.Suppliers)...)
	if isResumed && errors.Is(err, valuestore.ErrHashMismatch) {
		e.update(d.assignIDLocked)
		return d.receiveValue(ctx)
	}
	return err
}

// selectSuppliers returns the suppliers of a value whose bytes sender has sent. Only a full node can name others.
func selectSuppliers(sender Member, named []string) []string {
	if sender.IsScoped {
		return []string{sender.Name}
	}
	return named
}

// receiveBlocks requests the rest of partial, and appends it.
func (d *download) receiveBlocks(ctx context.Context, partial *valuestore.Partial) (response *replication.ValueResponse, _ error) {
	e, key, offset := d.link.exchange, d.reference.Key, uint64(partial.GetOffset())
	for isRepeated := false; ; isRepeated = true {
		e.mutex.Lock()
		messages, isRequested, isAwaited := d.messages, d.isRequested, d.isAwaited
		d.messages, d.isRequested = nil, true
		e.mutex.Unlock()
		if !isRequested {
			d.link.transport.SendMessage(&replication.ValueRequest{
				ID: d.id, Key: key, Offset: offset, IsAwaited: isAwaited, IsRepeated: isRepeated, Table: d.reference.Table, RowKey: d.reference.RowKey,
			})
		}
		for _, message := range messages {
			switch message := message.(type) {
			case *replication.ValueResponse:
				if response = message; response.Refusal != "" {
					return nil, fmt.Errorf("%s %w: %q", d.link.peer.Name, errRefused, response.Refusal)
				}
			case *replication.ValueData:
				if response == nil {
					return nil, fmt.Errorf("%w: the data of a value precedes its response", replication.ErrProtocol)
				} else if err := partial.Append(message.Bytes); err != nil {
					return nil, err
				}
			}
		}
		if response != nil && partial.GetOffset() >= key.Length {
			return response, nil
		}
		select {
		case <-d.wakeup:
		case <-ctx.Done():
			return nil, context.Cause(ctx)
		}
	}
}

// finish ends the download. After a failure, a server tries the value's other holders.
func (d *download) finish(err error) {
	l, e, key := d.link, d.link.exchange, d.reference.Key
	if err == nil {
		e.recordArrival(key)
	}
	isPeerFault := errors.Is(err, errRefused) || errors.Is(err, valuestore.ErrHashMismatch) || errors.Is(err, replication.ErrProtocol)
	isLocalFault := err != nil && !isPeerFault && !errors.Is(err, context.Canceled) && !errors.Is(err, errLinkEnded)
	e.update(func() {
		delete(e.downloads, key)
		delete(l.downloads, d.id)
		if l.supply.requestedBytes -= key.Length; isPeerFault && l.supply.held[key] {
			delete(l.supply.held, key)
			l.retryLaterLocked(key)
		} else if isLocalFault {
			l.supply.pauseErr = fmt.Errorf("%s cannot store a value: %w", e.self.Name, err)
		}
		for _, link := range e.links {
			link.enqueueLocked(key)
			link.startDownloadsLocked()
		}
		d.err = err
		close(d.done)
	})
	if isLocalFault {
		l.logFailure(err)
		_ = concurrent.Sleep(l.lifetime, retryDelay)
		e.update(func() {
			l.supply.pauseErr = nil
			l.startDownloadsLocked()
		})
	}
}
