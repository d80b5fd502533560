package valuesync

import (
	"context"

	"meshdb/internal/storage/valuestore"
	"meshdb/internal/sync/replication"
)

// upload answers one ValueRequest.
type upload struct {
	replication.OutgoingValue
	// waiting ends with lifetime, or when the value becomes awaited and so need not wait behind others.
	lifetime, waiting   context.Context
	cancel, stopWaiting context.CancelFunc
}

func (l *Link) receiveRequestLocked(request *replication.ValueRequest) error {
	if running := l.uploads[request.ID]; running != nil {
		running.IsAwaited.Store(true)
		running.stopWaiting()
		return nil
	} else if request.IsRepeated {
		return nil
	}
	started := &upload{OutgoingValue: replication.OutgoingValue{ID: request.ID, Sent: make(chan struct{})}}
	started.IsAwaited.Store(request.IsAwaited)
	started.lifetime, started.cancel = context.WithCancel(l.lifetime)
	started.waiting, started.stopWaiting = context.WithCancel(started.lifetime)
	l.uploads[request.ID] = started
	return l.startPeerTaskLocked(func() {
		defer started.cancel()
		if err := l.sendValue(request, started); err != nil {
			l.transport.SendMessage(&replication.ValueResponse{ID: request.ID, Refusal: err.Error()})
		}
		l.exchange.mutex.Lock()
		defer l.exchange.mutex.Unlock()
		delete(l.uploads, request.ID)
	})
}

func (l *Link) sendValue(request *replication.ValueRequest, u *upload) error {
	e, reference := l.exchange, Reference{Key: request.Key, Table: request.Table, RowKey: request.RowKey}
	if request.IsAwaited && e.isMissing(request.Key) {
		// This also brings the suppliers that the authorization needs. After a failure, the read below fails too.
		_ = e.fetchForPeer(u.lifetime, reference, l)
	}
	if err := e.authorizeUpload(u.lifetime, l.peer, reference); err != nil {
		return err
	}
	budget, byteCount := l.uploadBudgets[request.IsAwaited], min(request.Key.Length, maxRequestedBytes)
	if budget.Acquire(u.waiting, byteCount) != nil {
		budget = l.uploadBudgets[true]
		if err := budget.Acquire(u.lifetime, byteCount); err != nil {
			return err
		}
	}
	defer budget.Release(byteCount)
	content, err := e.readValue(request.Key)
	if err != nil {
		return err
	}
	u.Bytes = content[request.Offset:]
	l.transport.SendMessage(&replication.ValueResponse{ID: request.ID, Suppliers: e.listSuppliersFor(l.peer, request.Key)})
	l.transport.SendValue(&u.OutgoingValue)
	select {
	case <-u.Sent:
	case <-u.lifetime.Done():
		u.IsCancelled.Store(true)
	}
	return nil
}

func (e *Exchange) authorizeRead(reader Member, reference Reference) error {
	if !reader.IsScoped {
		return nil
	}
	return e.replica.AuthorizeRead(reader.Name, reference)
}

func (e *Exchange) listSuppliersFor(receiver Member, key valuestore.Key) []string {
	if receiver.IsScoped {
		return nil
	}
	return e.values.ListSuppliers(key)
}
