package valuesync

import (
	"context"
	"crypto/hmac"
	"crypto/sha256"
	"fmt"
	"slices"

	"meshdb/internal/storage/valuestore"
	"meshdb/internal/sync/replication"
)

// This file has both sides of a writer's offers of its pinned values to a server.

// confirmations has the pins that a server has answered that it holds, in one of its generations.
type confirmations struct {
	generation uint64
	pinNumbers map[valuestore.Key]uint64
}

func (e *Exchange) getConfirmationsLocked(server string, generation uint64) *confirmations {
	if known := e.confirmations[server]; known == nil || known.generation != generation {
		e.confirmations[server] = &confirmations{generation, map[valuestore.Key]uint64{}}
	}
	return e.confirmations[server]
}

// computeProof returns what only a holder of content can compute, and is of no use to another member.
func computeProof(member string, content []byte) []byte {
	proof := hmac.New(sha256.New, []byte("meshdb value proof\x00"+member))
	proof.Write(content)
	return proof.Sum(nil)
}

func (l *Link) offerPinsContinuously() error {
	for {
		pinsChanged, err := l.offerNewPins(l.lifetime)
		if err != nil {
			return err
		}
		select {
		case <-pinsChanged:
		case <-l.lifetime.Done():
			return nil
		}
	}
}

// offerNewPins returns once a peer that is a server has answered for all present pins.
func (l *Link) offerNewPins(ctx context.Context) (pinsChanged <-chan struct{}, _ error) {
	if !l.peer.IsServer {
		return nil, nil
	}
	e := l.exchange
	e.mutex.Lock()
	lastNumber := l.lastOfferedNumber
	e.mutex.Unlock()
	pins, pinsChanged := e.values.ListPins(lastNumber)
	byConfirmation := map[bool][]valuestore.Pin{}
	e.mutex.Lock()
	for _, pin := range pins {
		if lastNumber = pin.Number; l.confirmations.pinNumbers[pin.Key] != pin.Number && l.offeredPins[pin.Key].Number <= pin.Number {
			l.offeredPins[pin.Key], byConfirmation[pin.IsConfirmed] = pin, append(byConfirmation[pin.IsConfirmed], pin)
		}
	}
	e.mutex.Unlock()
	for _, isConfirmed := range []bool{false, true} {
		for batch := range slices.Chunk(byConfirmation[isConfirmed], replication.MaxQueriedValueCount) {
			if err := l.offerPins(ctx, batch); err != nil {
				return nil, err
			}
		}
	}
	e.mutex.Lock()
	defer e.mutex.Unlock()
	l.lastOfferedNumber = max(l.lastOfferedNumber, lastNumber)
	return pinsChanged, nil
}

// forgetConfirmations makes the next offerNewPins offer every pin.
func (l *Link) forgetConfirmations() {
	l.exchange.update(func() {
		if l.lastOfferedNumber = 0; l.confirmations != nil {
			clear(l.confirmations.pinNumbers)
		}
	})
}

// offerPins sends one offer. All of pins have the same IsConfirmed.
func (l *Link) offerPins(ctx context.Context, pins []valuestore.Pin) error {
	e := l.exchange
	query := &replication.ValueQuery{Kind: replication.QueryOfferUnconfirmed, After: e.replica.ListOwnTips()}
	for _, pin := range pins {
		if query.Keys = append(query.Keys, pin.Key); pin.IsConfirmed {
			query.Kind = replication.QueryOffer
		} else if e.self.IsScoped {
			content, _ := e.values.Read(pin.Key) // the proof of an unreadable value is wrong
			query.Proofs = append(query.Proofs, computeProof(e.self.Name, content))
		}
	}
	states, err := l.sendQuery(ctx, query)
	for index, state := range states {
		l.recordAnswer(pins[index], state)
	}
	return err
}

// recordAnswer takes a server's state of an offered pin, unless a ValueArrival has overtaken it.
func (l *Link) recordAnswer(pin valuestore.Pin, state replication.ValueState) {
	e, isConfirmed := l.exchange, state.IsHeld || !state.IsNeeded
	e.confirmationMutex.Lock()
	defer e.confirmationMutex.Unlock()
	e.mutex.Lock()
	isCurrent, isHeldElsewhere := l.offeredPins[pin.Key].Number == pin.Number, false
	if isCurrent && isConfirmed {
		delete(l.offeredPins, pin.Key)
	}
	if isCurrent && state.IsHeld {
		l.confirmations.pinNumbers[pin.Key] = pin.Number
	}
	for _, other := range e.confirmations {
		isHeldElsewhere = isHeldElsewhere || other.pinNumbers[pin.Key] == pin.Number
	}
	e.mutex.Unlock()
	if isCurrent {
		l.logFailure(e.values.SetConfirmed(pin, isConfirmed || isHeldElsewhere))
	}
}

func (l *Link) receiveArrival(key valuestore.Key) {
	if !l.peer.IsServer {
		return
	}
	var pin valuestore.Pin
	l.exchange.update(func() {
		pin = l.offeredPins[key]
		l.addHeldLocked(key)
		l.startDownloadsLocked()
	})
	if pin.Number != 0 {
		l.recordAnswer(pin, replication.ValueState{IsHeld: true})
	}
}

// checkConfirmed returns an error if the peer has fetched all it could, and still needs one of pins that was unconfirmed.
func (l *Link) checkConfirmed(pins []valuestore.Pin) error {
	l.exchange.mutex.Lock()
	defer l.exchange.mutex.Unlock()
	pins = slices.DeleteFunc(pins, func(pin valuestore.Pin) bool { return pin.IsConfirmed || l.offeredPins[pin.Key].Number != pin.Number })
	if len(pins) > 0 {
		return fmt.Errorf("%s could not get %d of the values that were written here, such as %s; run `meshdb verify`", l.peer.Name, len(pins), pins[0].Key)
	}
	return nil
}

// offer is what a server remembers of an offered value that it lacks.
type offer struct {
	isUnconfirmed bool
	proof         []byte
}

// receiveOffer starts to fetch the offered values that this server needs, and returns once it knows of each whether it does.
func (l *Link) receiveOffer(query *replication.ValueQuery) error {
	e, isUnconfirmed := l.exchange, query.Kind == replication.QueryOfferUnconfirmed
	var err error
	e.update(func() {
		if len(l.peerOffers) >= maxOfferedCount {
			err = fmt.Errorf("%d offered values are outstanding, which is the limit", maxOfferedCount)
			return
		}
		for index, key := range query.Keys {
			received := offer{isUnconfirmed: isUnconfirmed}
			if len(query.Proofs) > 0 {
				received.proof = query.Proofs[index]
			}
			l.peerOffers[key] = received
			l.addHeldLocked(key)
		}
		l.startDownloadsLocked()
	})
	if err == nil {
		err = e.replica.WaitForCommits(l.lifetime, query.After)
	}
	if err == nil {
		err = e.scanOnce(l.lifetime)
	}
	isUnknown := func(key valuestore.Key) bool { return !e.isMissing(key) && !e.values.Has(key) }
	if err == nil && isUnconfirmed && slices.ContainsFunc(query.Keys, isUnknown) {
		err = e.Rescan(l.lifetime)
	}
	for _, key := range query.Keys {
		if err == nil && e.values.Has(key) {
			_, err = l.closeOffer(key)
		}
	}
	return err
}

// closeOffer forgets the peer's offer of a value that this server holds. A correct proof makes the peer a supplier.
func (l *Link) closeOffer(key valuestore.Key) (wasOffered bool, _ error) {
	e := l.exchange
	e.mutex.Lock()
	closed, wasOffered := l.peerOffers[key]
	delete(l.peerOffers, key)
	e.mutex.Unlock()
	if !l.peer.IsScoped || closed.proof == nil || slices.Contains(e.values.ListSuppliers(key), l.peer.Name) {
		return wasOffered, nil
	}
	content, err := e.readValue(key)
	if err == nil && hmac.Equal(closed.proof, computeProof(l.peer.Name, content)) {
		err = e.addSuppliers(key, []string{l.peer.Name})
	}
	return wasOffered, err
}
