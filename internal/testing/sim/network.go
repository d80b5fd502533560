package sim

import (
	"context"
	"errors"
	"slices"
	"strings"
	"time"

	"github.com/stretchr/testify/require"

	"meshdb/internal/sync/replication"
)

var errConnectionReset = errors.New("the connection was reset")

// syncProcess drives a node's protocol machine. Running a task and completing it are separate events, so
// the machine sees every interleaving that its real driver's goroutines allow.
type syncProcess struct {
	machine                     *replication.Machine // nil until the first connection
	waitingTasks, finishedTasks []*replication.Task
	lastLinks                   map[string]*replication.Link // by member
	// deadline is when the machine must advance, or zero.
	deadline time.Duration
	isPaused bool
	// hasStagedPartialSnapshot is set by an event that stages rows of an incomplete snapshot.
	hasStagedPartialSnapshot bool
	// side is the node's side of a partition. Messages pass only between equal sides.
	side int
}

// endpoint is one end of a connection.
type endpoint struct {
	node *node
	link *replication.Link // nil once this end is closed
	// inbox holds the encoded messages on their way to this end.
	inbox [][]byte
}

type connection [2]endpoint

func (n *node) connect(peer *node, isOneShot bool) {
	n.logStep("connection to %s, one-shot %t", peer.label, isOneShot)
	opened := &connection{{node: n}, {node: peer}}
	n.connections = append(n.connections, opened)
	isVersion5 := n.version5Random != nil && n.version5Random.IntN(2) == 0
	for index := range opened {
		end := &opened[index]
		if end.node.machine == nil {
			end.node.machine = replication.NewMachine(observedReplica{end.node.Replica, end.node}, 2)
			end.node.lastLinks = map[string]*replication.Link{}
		}
		options := replication.LinkOptions{Member: opened[1-index].node.GetOptions().Node, IsOneShot: isOneShot && index == 0}
		options.IsPeerVersion5 = isVersion5
		if last := end.node.lastLinks[options.Member]; last != nil && last.IsCompared() {
			options.Baselines = last.ListBaselines()
		}
		end.link = end.node.machine.Connect(n.now, options)
		end.node.lastLinks[options.Member] = end.link
		end.node.advanceMachine()
	}
}

// notifyMachine tells the machine of commits that did not come through it.
func (n *node) notifyMachine() {
	if n.machine != nil {
		n.machine.NotifyCommit()
		n.advanceMachine()
	}
}

func (n *node) advanceMachine() {
	output := n.machine.Advance(n.now)
	n.waitingTasks, n.deadline = append(n.waitingTasks, output.Tasks...), output.Deadline
	for _, envelope := range output.Messages {
		if _, remote := n.findEndpoints(envelope.Link); remote != nil {
			remote.inbox = append(remote.inbox, envelope.Link.AppendMessage(nil, envelope.Message))
		}
	}
	for _, link := range output.Closed {
		if local, _ := n.findEndpoints(link); local != nil {
			local.link = nil
			n.checkLinkError(link.GetError())
		}
	}
	n.removeClosedConnections()
}

func (c *cluster) removeClosedConnections() {
	c.connections = slices.DeleteFunc(c.connections, func(open *connection) bool { return open[0].link == nil && open[1].link == nil })
}

func (c *cluster) findEndpoints(link *replication.Link) (local, remote *endpoint) {
	for _, open := range c.connections {
		for index := range open {
			if open[index].link == link {
				return &open[index], &open[1-index]
			}
		}
	}
	return nil, nil
}

// checkLinkError requires that a link ended for a fault that the history injected. Correct nodes never
// violate the protocol, and sync never fails on the data.
func (n *node) checkLinkError(err error) {
	n.logStep("end of a link: %v", err)
	switch {
	case err == nil:
		n.paths["completed one-shot sync"]++
	case errors.Is(err, replication.ErrTimeout):
		n.paths["link timeout"]++
	case errors.Is(err, replication.ErrClosedByPeer) && strings.Contains(err.Error(), replication.ErrTimeout.Error()):
	default:
		require.ErrorIs(n.t, err, errConnectionReset)
	}
}

// stopSync ends the machine as the death of its process does: what it would still send is lost.
func (n *node) stopSync() {
	if n.machine == nil {
		return
	}
	for _, open := range n.connections {
		for index := range open {
			if open[index].node == n {
				open[index].link = nil
			}
		}
	}
	n.removeClosedConnections()
	cancelled, cancel := context.WithCancel(context.Background())
	cancel()
	n.machine.Shutdown(errConnectionReset)
	for isIdle := false; !isIdle; isIdle = len(n.waitingTasks) == 0 {
		for _, task := range n.waitingTasks {
			task.Run(cancelled)
		}
		for _, task := range append(n.finishedTasks, n.waitingTasks...) {
			n.machine.Complete(task)
		}
		n.waitingTasks, n.finishedTasks = n.machine.Advance(n.now).Tasks, nil
	}
	n.machine, n.deadline = nil, 0
}

// listEvents returns all that can happen next without time passing.
func (c *cluster) listEvents() (events []func()) {
	for _, open := range c.connections {
		for index := range open {
			local, remote := &open[index], &open[1-index]
			isReachable := !local.node.isPaused && local.node.side == remote.node.side
			if local.link != nil && isReachable && (len(local.inbox) > 0 || remote.link == nil) {
				events = append(events, local.receiveMessage)
			}
		}
	}
	for _, n := range c.nodes {
		if len(n.waitingTasks) > 0 && !n.isPaused {
			events = append(events, n.runTask)
		}
		if len(n.finishedTasks) > 0 && !n.isPaused {
			events = append(events, n.completeTask)
		}
		if n.deadline != 0 && n.deadline <= c.now && !n.isPaused {
			events = append(events, n.advanceMachine)
		}
	}
	return events
}

// receiveMessage delivers the next message or, after the last one of a closed connection, its end.
func (e *endpoint) receiveMessage() {
	n := e.node
	if len(e.inbox) == 0 {
		n.machine.Disconnect(e.link, errConnectionReset)
	} else {
		message, err := replication.DecodeMessage(e.inbox[0])
		require.NoError(n.t, err)
		if data, isData := message.(*replication.Data); isData && data.Offset > 0 {
			n.paths["item in several messages"]++
		}
		e.inbox = e.inbox[1:]
		n.machine.Receive(n.now, e.link, message)
	}
	n.advanceMachine()
}

func (n *node) takeRandomTask(tasks *[]*replication.Task) *replication.Task {
	index := n.random.IntN(len(*tasks))
	task := (*tasks)[index]
	*tasks = slices.Delete(*tasks, index, index+1)
	return task
}

func (n *node) runTask() {
	task := n.takeRandomTask(&n.waitingTasks)
	n.finishedTasks = append(n.finishedTasks, task)
	task.Run(context.Background())
	if added := getCoverage(n.Store).ListMissing(n.durable); len(added) > 0 {
		n.logStep("received %v", added)
		n.paths["merge from a link"]++
		n.checkState()
	}
}

func (n *node) completeTask() {
	n.machine.Complete(n.takeRandomTask(&n.finishedTasks))
	n.advanceMachine()
}

// runEvents runs random events until none is left, but at most maxEventCount.
func (c *cluster) runEvents(maxEventCount int) {
	for range maxEventCount {
		events := c.listEvents()
		if len(events) == 0 {
			return
		}
		chooseItem(c.random, events...)()
	}
}

// cutConnection resets one end of a random connection. The other end gets a part of what is in flight.
func (c *cluster) cutConnection() {
	if len(c.connections) == 0 {
		return
	}
	cut, index := chooseItem(c.random, c.connections...), c.random.IntN(2)
	if local, remote := &cut[index], &cut[1-index]; local.link != nil {
		local.node.logStep("cut of the connection to %s", remote.node.label)
		c.paths["message lost in a cut"] += len(local.inbox)
		remote.inbox = remote.inbox[:c.random.IntN(len(remote.inbox)+1)]
		local.node.machine.Disconnect(local.link, errConnectionReset)
		local.node.advanceMachine()
	}
}
