package peer

import (
	"bytes"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"net"
	"slices"
	"sync"
	"time"

	"meshdb/internal/base/concurrent"
	"meshdb/internal/base/oserror"
	"meshdb/internal/storage/disk"
	"meshdb/internal/sync/membership"
	"meshdb/internal/sync/replication"
	"meshdb/internal/sync/transport"
	"meshdb/internal/sync/valuesync"
)

// connection carries one link of the machine.
type connection struct {
	vectors *contactVectors // of link
	*transport.Channel
	member     string
	address    string
	isOutbound bool
	// isForCalls is set on a connection on which a scoped node downloads nothing.
	isForCalls bool
	// waitsForHistory and greetedAtMillis are fields of the greeting that this node sends.
	waitsForHistory bool
	greetedAtMillis int64
	// isAwaitedAtStartup is set on an inbound connection that guardStartup waits for.
	isAwaitedAtStartup bool
	// authorizedGeneration is the settings generation by which the peer was authorized.
	authorizedGeneration uint64
	// obsolescence is nil unless the peer may receive no commits; see version5.go.
	obsolescence error
	// closed is closed when the link has ended.
	closed chan struct{}

	// These fields are guarded by Network.mutex.
	link            *replication.Link
	values          *valuesync.Link // nil until link is compared; only the reader sets it
	isOneShot       bool
	isPeerTemporary bool
	peerProcess     process
	// hasPeerLostCommits is the HasLostCommits of the peer's greeting.
	hasPeerLostCommits bool
	lastReceivedAt     time.Duration // since Network.startedAt
	// isLossRecorded is set once the link's ListLost is in the Loss.
	isLossRecorded  bool
	id              uint64
	site            siteMember
	referredAddress string
	// sentReportNumber is the number of the last contact report that was considered for this connection.
	sentReportNumber                 uint64
	reportsSentAt                    time.Duration
	sentRelayStatus, peerRelayStatus replication.RelayStatus
	// callResults has an entry for each unanswered call of this node.
	callResults      map[uint64]*replication.CallResult
	lastCallID       uint64
	runningCallCount int

	queueMutex sync.Mutex
	queue      []replication.Message
	wakeup     chan struct{}
	encoded    []byte // the buffer of writeGroup
}

func (n *Network) acceptConnections() {
	handshakeSlots := make(chan struct{}, maxHandshakeCount)
	for {
		handshakeSlots <- struct{}{}
		socket, err := n.listener.Accept()
		if errors.Is(err, net.ErrClosed) {
			return
		} else if err != nil {
			<-handshakeSlots
			n.logger.Warn("accepting a sync connection failed", "error", err)
			if concurrent.Sleep(n.lifetime, shortRedialDelay) != nil {
				return
			}
			continue
		}
		n.workers.Go(func() {
			defer func() { <-handshakeSlots }()
			if err := n.accept(socket); err != nil && n.lifetime.Err() == nil && !errors.Is(err, io.EOF) {
				n.logger.Warn("rejected a sync connection", "address", socket.RemoteAddr().String(), "error", err)
			}
		})
	}
}

func (n *Network) accept(socket net.Conn) error {
	isAwaitedAtStartup := n.isWithinStartup()
	if isAwaitedAtStartup {
		n.step(func(time.Duration) { n.startupHandshakeCount++ })
		defer n.step(func(time.Duration) { n.startupHandshakeCount-- })
	}
	opened, err := transport.OpenChannel(n.lifetime, n.tlsConfig, socket, tls.Server, &n.byteTotals)
	if err != nil {
		n.recordInboundRefusal(opened, err)
		return err
	}
	if opened.Peer.GetStage() == membership.StageAccepted {
		return n.enrol(opened)
	}
	_, err = n.startConnection(&connection{Channel: opened, address: socket.RemoteAddr().String(), isAwaitedAtStartup: isAwaitedAtStartup})
	return err
}

func (n *Network) dialOneShot(ctx context.Context, address string, waitsForHistory bool) (*connection, error) {
	opened, err := transport.DialChannel(ctx, n.tlsConfig, address, &n.byteTotals)
	if err != nil {
		return nil, err
	}
	return n.startConnection(&connection{Channel: opened, address: address, isOutbound: true, isOneShot: true, waitsForHistory: waitsForHistory})
}

// startConnection authorizes the peer and starts the protocol, without waiting for the peer's greeting.
func (n *Network) startConnection(c *connection) (*connection, error) {
	c.member, c.closed, c.wakeup = c.Peer.GetLeaf().Name, make(chan struct{}), make(chan struct{}, 1)
	c.callResults = map[uint64]*replication.CallResult{}
	var err error
	if c.authorizedGeneration, err = n.members.Authorize(c.Peer); err != nil {
		return nil, c.Refuse(err)
	}
	c.MarkAuthorized()
	n.logPartialItemFailure(n.restorePartialItem(c.member))
	n.publishInheritedAccounts()
	sent := greeting{UnixMillis: n.getWallTime().UnixMilli(), IsOneShot: c.isOneShot, Uptime: n.store.ReadUptime(), Version: n.describeRelease()}
	sent.Site, sent.WaitsForHistory, c.greetedAtMillis = n.describeSite(c), c.waitsForHistory, sent.UnixMillis
	c.sentRelayStatus.FallbackMillis = uint64(sent.Site.FallbackMillis)
	sent.ValueGeneration, sent.IsRestoring = n.values.GetGeneration(), n.loadRestoreRecord().IsPending
	n.mutex.Lock()
	sent.HasLostCommits, sent.ConnectedProcesses = n.hasLostCommitsLocked(), n.listProcessesLocked(c)
	sent.IsTemporary, sent.RelayFault, c.sentRelayStatus.Fault = n.isTemporary, n.relayFault, n.relayFault
	n.mutex.Unlock()
	options, err := n.loadLinkOptions(c.Peer.GetLeaf())
	err = errors.Join(err, n.markIfObsolete(c, &sent), c.BufferGreeting(sent), c.SetDeadline(time.Time{}))
	if err == nil {
		n.step(func(now time.Duration) { err = n.addConnectionLocked(now, c, options) })
	}
	if err != nil {
		c.Close()
		return nil, err
	}
	return c, nil
}

func (n *Network) addConnectionLocked(now time.Duration, c *connection, options replication.LinkOptions) error {
	if n.isClosed {
		return ErrClosed
	}
	if len(n.connections) >= maxConnectionCount {
		return fmt.Errorf("this node has %d sync connections, which is the limit", maxConnectionCount)
	}
	options.Member, options.IsOutbound, options.IsOneShot = c.member, c.isOutbound, c.isOneShot
	options.AwaitsValues = c.isOneShot
	options.IsPeerVersion5, options.MissingCapabilities = isPeerVersion5(c.Channel), replication.ListMissingCapabilities(c.PeerVersions.Capabilities)
	if known := n.getContactLocked(c.member); bytes.Equal(known.nodeKey, c.Peer.GetLeaf().NodeKey) {
		options.Confirmed = append(options.Confirmed, known.lost...)
	}
	options.IsSiteFallback = n.isFallback(c) && n.enforced.Addresses[c.member] != ""
	options.IsPeerScoped, options.PeerBaseCommitCount = c.isPeerScoped(), uint64(n.contacts[c.member].confirmedCount)
	c.link = n.machine.Connect(now, options)
	c.vectors = &contactVectors{link: c.link}
	n.lastConnectionID++
	c.id, n.connections[c.link] = n.lastConnectionID, c
	// A revocation can have been enforced since the authorization.
	n.enforceMembershipLocked(c)
	n.workers.Go(func() {
		var halves sync.WaitGroup
		halves.Go(func() {
			// After a reset the reader ends the link, once it has delivered the messages that had already arrived.
			if err := n.writeMessages(c); !oserror.IsConnectionReset(err) {
				n.disconnect(c, err)
			}
		})
		n.disconnect(c, n.readMessages(c))
		if c.values != nil {
			c.values.Close()
		}
		c.Drain()
		halves.Wait()
		if c.Close(); c.member == n.identity.GetName() && !n.isTemporary {
			n.withdrawConfirmations() // a copy of this node can have brought commits that no member holds
		}
	})
	return nil
}

// disconnect ends a link whose connection failed, unless it has ended.
func (n *Network) disconnect(c *connection, cause error) {
	if errors.Is(cause, io.EOF) {
		cause = fmt.Errorf("the connection to %s was cut: %w", c.member, cause)
	}
	if cause != nil {
		n.step(func(time.Duration) { n.machine.Abort(c.link, cause) })
	}
}

func (n *Network) readMessages(c *connection) error {
	var received greeting
	if err := c.ReadGreeting(&received); err != nil {
		return err
	}
	n.step(func(time.Duration) {
		c.isOneShot, c.peerRelayStatus.Fault = c.isOneShot || received.IsOneShot, received.RelayFault
		n.recordSiteLocked(c, received)
		c.hasPeerLostCommits, c.peerProcess = received.HasLostCommits, received.getProcess()
		if c.isPeerTemporary = received.IsTemporary; c.isPeerTemporary || c.member == n.identity.GetName() {
			c.link.SetPeerProvisional()
		}
		if received.IsOneShot {
			c.link.SetPeerOneShot()
		}
		c.link.SetPeerWaitsForHistory(received.WaitsForHistory)
		n.recordGreetingLocked(c.member, received)
		n.startObsoleteLinkLocked(c)
	})
	n.checkGreetingForOriginal(c, received)
	if err := n.store.ObserveUptime(received.Uptime); err != nil && !errors.Is(err, disk.ErrFull) {
		return err
	}
	if received.HasLostCommits && received.ValueGeneration != 0 {
		n.withdrawValueConfirmations(c.member)
	}
	if !c.isOutbound && !received.IsOneShot {
		n.recordInboundLink()
	}
	reportChunk := func() { n.step(func(now time.Duration) { n.machine.ObserveTraffic(now, c.link) }) }
	for {
		encoded, err := transport.ReadFrame(c.Reader, replication.MaxMessageBytes, reportChunk)
		if err != nil {
			return err
		}
		message, err := replication.DecodeMessage(encoded)
		if err != nil {
			return err
		} else if c.isIgnored(message) {
			continue
		}
		// The start or end of a Loss is durable before the sync goes on. saveStateInBackground reports a failure.
		_ = n.saveLoss()
		hasFoundLoss, isOpen := false, false
		n.step(func(now time.Duration) {
			c.lastReceivedAt = now
			wasCompared, hadLoss := c.link.IsCompared(), len(c.link.ListLostByPeer()) > 0
			n.machine.Receive(now, c.link, message)
			hasFoundLoss = !hadLoss && len(c.link.ListLostByPeer()) > 0
			if isOpen = c.link.GetError() == nil; c.values == nil && c.link.IsCompared() {
				n.connectValuesLocked(c, received)
			}
			if notice, isNotice := message.(replication.Notice); isNotice && c.link.IsCompared() && c.link.GetError() == nil {
				n.receiveNoticeLocked(c, notice)
			} else if !wasCompared && c.link.IsCompared() && c.site.Site != "" {
				n.sendReferralsLocked()
			}
		})
		// The peer's next messages can confirm the commits again.
		if hasFoundLoss {
			n.withdrawValueConfirmations(c.member)
			n.withdrawConfirmations()
		}
		if valueMessage, isValueMessage := message.(replication.ValueMessage); isValueMessage && isOpen {
			if err := c.values.Receive(valueMessage); err != nil {
				return err
			}
		}
	}
}

func (n *Network) receiveNoticeLocked(c *connection, notice replication.Notice) {
	switch notice := notice.(type) {
	case *replication.ContactReports:
		n.receiveReportsLocked(c, notice.Reports)
	case *replication.Call:
		n.receiveCallLocked(c, notice)
	case *replication.CallResult:
		c.receiveCallResultLocked(notice)
	case *replication.Referral:
		n.receiveReferralLocked(c, notice)
	case *replication.RelayStatus:
		c.receiveRelayStatusLocked(notice)
		n.updateDialersLocked()
	}
}

// enqueue never blocks. It closes the socket of a peer that does not read.
func (c *connection) enqueue(message replication.Message) {
	c.queueMutex.Lock()
	defer c.queueMutex.Unlock()
	if len(c.queue) >= maxQueuedMessageCount {
		c.Close()
		return
	}
	c.queue = append(c.queue, message)
	concurrent.Signal(c.wakeup)
}

// writeMessages sends the queue until the link has ended and its last messages are out.
func (n *Network) writeMessages(c *connection) error {
	for isLast := false; !isLast; {
		select {
		case <-c.wakeup:
		case <-c.closed:
			isLast = true
		}
		c.queueMutex.Lock()
		messages := c.queue
		c.queue = nil
		c.queueMutex.Unlock()
		for group := range slices.Chunk(n.authorizeMessages(c, messages), maxGroupedMessageCount) {
			if err := c.writeGroup(group); err != nil {
				return err
			}
		}
		if err := c.Writer.Flush(); err != nil {
			return err
		}
	}
	return c.CloseWrite()
}

func (c *connection) writeGroup(messages []replication.Message) error {
	if len(messages) >= minBulkMessageCount {
		defer concurrent.AcquireTransferCore(bulkWriteTimeout)()
	}
	for _, message := range messages {
		c.encoded = c.link.AppendMessage(c.encoded[:0], message)
		err := transport.WriteFrame(c.Writer, c.encoded)
		// The peer can read nothing of a TLS record until all of it has crossed the link.
		if err == nil && c.Writer.Buffered() >= minFlushedBytes {
			err = c.Writer.Flush()
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// removeConnectionLocked is called when the machine has ended c's link.
func (n *Network) removeConnectionLocked(c *connection) {
	n.recordContactLocked(c)
	if vectors := n.contacts[c.member].vectors; vectors != nil {
		n.store.RecordPeerDisconnect(c.member, vectors.getConfirmed())
	}
	concurrent.Signal(n.stateChanged)
	delete(n.connections, c.link)
	timeout := transport.LingerTimeout
	if c.link.GetError() == nil {
		timeout = completionTimeout
	}
	_ = c.SetDeadline(time.Now().Add(timeout)) // fails only on a closed socket
	close(c.closed)
	// Whoever dialled reports an outbound connection's end.
	if err := c.link.GetError(); err != nil && !c.isOutbound && !n.isClosed {
		n.logDisconnection(c.member, c.address, err)
	}
}
