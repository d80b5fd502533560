package valuesync

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"golang.org/x/sync/semaphore"

	"meshdb/internal/base/concurrent"
	"meshdb/internal/storage/valuestore"
	"meshdb/internal/sync/replication"
)

// errLinkEnded is the cause of a closed link's context.
var errLinkEnded = errors.New("the link has ended")

// Transport sends on one connection. Its methods do not wait for the network.
type Transport interface {
	SendMessage(replication.ValueMessage)
	SendValue(*replication.OutgoingValue)
	// IsResponsive reports whether the peer has answered recently.
	IsResponsive() bool
}

// Link is the state of the values on one connection.
type Link struct {
	exchange  *Exchange
	peer      Member
	transport Transport
	lifetime  context.Context
	stop      context.CancelCauseFunc
	// uploadBudgets bounds the bytes that are read and not sent, by OutgoingValue.IsAwaited.
	uploadBudgets map[bool]*semaphore.Weighted

	// These fields are guarded by Exchange.mutex.
	answers       map[uint64]chan *replication.ValueAnswer
	downloads     map[uint64]*download
	uploads       map[uint64]*upload
	peerTaskCount int
	confirmations *confirmations
	// offeredPins has this node's offers that the peer has yet to confirm, and lastOfferedNumber the highest Pin.Number offered.
	offeredPins       map[valuestore.Key]valuestore.Pin
	lastOfferedNumber uint64
	// peerOffers has the peer's offers of values that this node lacks.
	peerOffers map[valuestore.Key]offer
	supply     supply
}

// Connect adds a link whose commit sets are compared. peerGeneration is the peer's GetGeneration.
func (e *Exchange) Connect(peer Member, peerGeneration uint64, transport Transport) *Link {
	l := &Link{
		exchange: e, peer: peer, transport: transport,
		uploadBudgets: map[bool]*semaphore.Weighted{false: semaphore.NewWeighted(maxRequestedBytes), true: semaphore.NewWeighted(maxRequestedBytes)},
		answers:       map[uint64]chan *replication.ValueAnswer{}, downloads: map[uint64]*download{}, uploads: map[uint64]*upload{},
		offeredPins: map[valuestore.Key]valuestore.Pin{}, peerOffers: map[valuestore.Key]offer{}, supply: supply{held: map[valuestore.Key]bool{}, retryDelays: map[valuestore.Key]time.Duration{}},
	}
	l.lifetime, l.stop = context.WithCancelCause(e.lifetime)
	e.update(func() {
		e.links = append(e.links, l)
		if l.startLoopLocked(l.offerPinsContinuously); !peer.IsServer {
			return
		}
		l.confirmations = e.getConfirmationsLocked(peer.Name, peerGeneration)
		if e.self.IsServer {
			l.supply.unqueried = e.missing.listNewest()
			l.startLoopLocked(l.lookUpContinuously)
		}
	})
	return l
}

// Close ends the link's transfers.
func (l *Link) Close() {
	l.exchange.update(func() {
		l.stop(fmt.Errorf("%s: %w", l.peer.Name, errLinkEnded))
		l.exchange.links = slices.DeleteFunc(slices.Clone(l.exchange.links), func(other *Link) bool { return other == l })
	})
}

// startLoopLocked calls run again after each failure, until the link ends.
func (l *Link) startLoopLocked(run func() error) {
	if l.lifetime.Err() != nil {
		return
	}
	l.exchange.workers.Go(func() {
		for err := run(); l.lifetime.Err() == nil; err = run() {
			l.logFailure(err)
			_ = concurrent.Sleep(l.lifetime, retryDelay)
		}
	})
}

func (l *Link) logFailure(err error) {
	if err != nil {
		l.exchange.logger.Warn("exchanging lazy values failed", "member", l.peer.Name, "error", err)
	}
}

// bindContext returns a context that also ends with the link.
func (l *Link) bindContext(ctx context.Context) (context.Context, context.CancelFunc) {
	ctx, cancel := context.WithCancelCause(ctx)
	stop := context.AfterFunc(l.lifetime, func() { cancel(context.Cause(l.lifetime)) })
	return ctx, func() { stop(); cancel(nil) }
}

// Receive takes the peer's next message. An error must end the link.
func (l *Link) Receive(message replication.ValueMessage) error {
	if arrival, isArrival := message.(*replication.ValueArrival); isArrival {
		l.receiveArrival(arrival.Key)
		return l.receiveSuppliers(arrival)
	}
	l.exchange.mutex.Lock()
	defer l.exchange.mutex.Unlock()
	switch message := message.(type) {
	case *replication.ValueQuery:
		return l.startPeerTaskLocked(func() { l.answerQuery(message) })
	case *replication.ValueAnswer:
		if waiter := l.answers[message.ID]; waiter != nil {
			delete(l.answers, message.ID)
			waiter <- message
		}
	case *replication.ValueRequest:
		return l.receiveRequestLocked(message)
	case *replication.ValueCancel:
		if cancelled := l.uploads[message.ID]; cancelled != nil {
			cancelled.cancel()
		}
	case *replication.ValueResponse:
		l.downloads[message.ID].addMessageLocked(message)
	case *replication.ValueData:
		l.downloads[message.ID].addMessageLocked(message)
	}
	return nil
}

func (l *Link) startPeerTaskLocked(run func()) error {
	if l.peerTaskCount == maxPeerTaskCount {
		return fmt.Errorf("%w: more than %d unanswered requests for values", replication.ErrProtocol, maxPeerTaskCount)
	} else if l.lifetime.Err() != nil {
		return nil //nolint:nilerr // a closed link answers nothing, and the request is not the peer's error
	}
	l.peerTaskCount++
	l.exchange.workers.Go(func() {
		run()
		l.exchange.mutex.Lock()
		defer l.exchange.mutex.Unlock()
		l.peerTaskCount--
	})
	return nil
}

// listLinks returns the links that isSelected selects. It is called under the mutex.
func (e *Exchange) listLinks(isSelected func(*Link) bool) []*Link {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	return slices.DeleteFunc(slices.Clone(e.links), func(link *Link) bool { return !isSelected(link) })
}

// HasServer reports whether either end is a server.
func (l *Link) HasServer() bool { return l.peer.IsServer || l.exchange.self.IsServer }

func (l *Link) isToServer() bool { return l.peer.IsServer }

// Complete returns once each end that is a server holds all the values that it needs and the other has, or until the copies of NeedsCopies are stored.
func (l *Link) Complete(ctx context.Context) error {
	ctx, cancel := l.bindContext(ctx)
	defer cancel()
	if _, err := l.offerNewPins(ctx); err != nil {
		return err
	}
	// The answers can have withdrawn confirmations.
	pins, _ := l.exchange.values.ListPins(0)
	if _, err := l.offerNewPins(ctx); err != nil {
		return err
	}
	if _, err := l.sendQuery(ctx, &replication.ValueQuery{Kind: replication.QueryCompletion}); err != nil {
		return err
	}
	if err := l.fetchAllHeld(ctx); err != nil {
		return err
	}
	// An answer that an arrival has overtaken can have withdrawn one too.
	if _, err := l.offerNewPins(ctx); err != nil {
		return err
	}
	return l.checkConfirmed(ctx, pins)
}
