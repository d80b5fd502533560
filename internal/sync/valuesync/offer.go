package valuesync

import (
	"context"
	"crypto/hmac"
	"crypto/sha256"
	"errors"
	"fmt"
	"slices"

	"meshdb/internal/model/causal"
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
		return l.offerCopies(ctx)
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
			l.offeredPins[pin.Key], byConfirmation[hasAnswer(pin)] = pin, append(byConfirmation[hasAnswer(pin)], pin)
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

// hasAnswer reports whether a server has answered that it holds the value of pin, or does not need it.
func hasAnswer(pin valuestore.Pin) bool { return pin.State != valuestore.PinUnconfirmed }

// offerPins sends one offer. All of pins have the same hasAnswer.
func (l *Link) offerPins(ctx context.Context, pins []valuestore.Pin) error {
	states, err := l.sendQuery(ctx, l.exchange.newOffer(pins, l.exchange.replica.ListOwnTips()))
	l.recordAnswers(pins[:len(states)], states)
	return err
}

// newOffer returns an offer that a server answers once it holds the commits after.
func (e *Exchange) newOffer(pins []valuestore.Pin, after []causal.Dot) *replication.ValueQuery {
	query := &replication.ValueQuery{Kind: replication.QueryOfferUnconfirmed, After: after}
	for _, pin := range pins {
		if query.Keys = append(query.Keys, pin.Key); hasAnswer(pin) {
			query.Kind = replication.QueryOffer
		} else if e.self.IsScoped {
			content, _ := e.values.Read(pin.Key) // the proof of an unreadable value is wrong
			query.Proofs = append(query.Proofs, computeProof(e.self.Name, content))
		}
	}
	return query
}

// recordAnswers takes a server's states of offered pins, except those that a ValueArrival has overtaken. A withdrawn pin is offered again.
func (l *Link) recordAnswers(pins []valuestore.Pin, states []replication.ValueState) {
	e := l.exchange
	e.confirmationMutex.Lock()
	defer e.confirmationMutex.Unlock()
	var withdrawn []valuestore.Pin
	for index, pin := range pins {
		state := states[index]
		switch holder, isCurrent := l.findHolder(pin, state); {
		case !isCurrent:
		case state.NeedsProof && e.values.Has(pin.Key), holder == "" && state.IsNeeded:
			withdrawn = append(withdrawn, pin)
		case holder == "":
			l.logFailure(e.values.MarkUnneeded(pin))
		default:
			l.logFailure(e.values.Confirm(pin, holder))
		}
	}
	l.logFailure(e.values.WithdrawAnswers(withdrawn...))
}

// findHolder remembers state if the offer of pin is current, and returns a connected server that has answered that it holds the value, or "".
func (l *Link) findHolder(pin valuestore.Pin, state replication.ValueState) (holder string, isCurrent bool) {
	e := l.exchange
	e.mutex.Lock()
	defer e.mutex.Unlock()
	if l.offeredPins[pin.Key].Number != pin.Number || e.confirmations[l.peer.Name] == nil {
		return "", false
	} else if state.IsHeld || !state.IsNeeded {
		delete(l.offeredPins, pin.Key)
	}
	if state.IsHeld {
		l.confirmations.pinNumbers[pin.Key] = pin.Number
		return l.peer.Name, true
	}
	delete(l.confirmations.pinNumbers, pin.Key)
	// A server without a link can have lost the value since.
	for _, other := range e.links {
		if other.peer.IsServer && other.confirmations == e.confirmations[other.peer.Name] && other.confirmations.pinNumbers[pin.Key] == pin.Number {
			holder = other.peer.Name
		}
	}
	return holder, true
}

// WithdrawConfirmations durably withdraws what server has confirmed of the values that isAffected selects, after it has lost commits or was revoked.
func (e *Exchange) WithdrawConfirmations(server string, isAffected func(valuestore.Key) bool) error {
	return e.withdrawPins([]string{server}, func(pin valuestore.Pin) bool {
		return (pin.IsConfirmedBy(server) || pin.HasUnknownHolder()) && isAffected(pin.Key)
	})
}

// ForgetServers is WithdrawConfirmations for all values of revoked servers, whose later answers no longer count either.
func (e *Exchange) ForgetServers(servers []string) error {
	if len(servers) == 0 {
		return nil
	}
	e.update(func() {
		for _, server := range servers {
			delete(e.confirmations, server)
		}
	})
	return e.withdrawPins(nil, func(pin valuestore.Pin) bool {
		return pin.HasUnknownHolder() || slices.ContainsFunc(servers, pin.IsConfirmedBy)
	})
}

// AdoptValues makes a server pin the held values that writers have written, as unconfirmed. Their own pins no longer protect those.
func (e *Exchange) AdoptValues(ctx context.Context, writers []string) error {
	if !e.self.IsServer || len(writers) == 0 {
		return nil
	}
	lease := e.values.NewLease()
	defer lease.Release()
	var keys []valuestore.Key
	err := e.replica.ScanReferences(ctx, false, func(reference Reference) {
		if writer, _ := e.replica.FindWriter(reference.Commit); slices.Contains(writers, writer) {
			if lease.Add(reference.Key); e.values.Has(reference.Key) {
				keys = append(keys, reference.Key)
			}
		}
	})
	return errors.Join(err, lease.Pin(keys...))
}

// withdrawPins also forgets what servers have answered in this process.
func (e *Exchange) withdrawPins(servers []string, isWithdrawn func(valuestore.Pin) bool) error {
	e.confirmationMutex.Lock()
	defer e.confirmationMutex.Unlock()
	e.update(func() {
		for _, server := range servers {
			if known := e.confirmations[server]; known != nil {
				clear(known.pinNumbers)
			}
		}
	})
	pins, _ := e.values.ListPins(0)
	return e.values.WithdrawAnswers(slices.DeleteFunc(pins, func(pin valuestore.Pin) bool { return !isWithdrawn(pin) })...)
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
		l.recordAnswers([]valuestore.Pin{pin}, []replication.ValueState{{IsHeld: true}})
	}
}

// checkConfirmed returns an error if the peer has fetched all it could, and still needs one of earlier that is unconfirmed.
func (l *Link) checkConfirmed(ctx context.Context, earlier []valuestore.Pin) error {
	// The answer to a concurrent offer can have taken the place of an arrival, and still be under way.
	for batch := range slices.Chunk(l.listOpenOffers(earlier), replication.MaxQueriedValueCount) {
		if err := l.offerPins(ctx, batch); err != nil {
			return err
		}
	}
	if pins := l.listOpenOffers(earlier); len(pins) > 0 {
		return fmt.Errorf("%s could not get %d of the values that were written here, such as %s; run `meshdb verify`", l.peer.Name, len(pins), pins[0].Key)
	}
	return nil
}

// listOpenOffers returns those of earlier, a result of ListPins, that are unconfirmed and offered to the peer.
func (l *Link) listOpenOffers(earlier []valuestore.Pin) []valuestore.Pin {
	if len(earlier) == 0 {
		return nil
	}
	l.exchange.confirmationMutex.Lock()
	defer l.exchange.confirmationMutex.Unlock()
	pins, _ := l.exchange.values.ListPins(0)
	l.exchange.mutex.Lock()
	defer l.exchange.mutex.Unlock()
	return slices.DeleteFunc(pins, func(pin valuestore.Pin) bool {
		return pin.Number > earlier[len(earlier)-1].Number || hasAnswer(pin) || l.offeredPins[pin.Key].Number != pin.Number
	})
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
	if isUnconfirmed {
		if err := e.verifyHeld(query.Keys); err != nil {
			return err
		}
	}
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
