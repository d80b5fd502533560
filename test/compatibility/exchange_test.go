package compatibility

import (
	"context"
	"fmt"
	"os"
	"reflect"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"meshdb/internal/storage/store/storetest"
	"meshdb/internal/sync/replication"
)

// recordedMessage is a line of a .messages file.
type recordedMessage struct {
	sentAt  time.Duration
	sender  string
	encoded []byte
}

func (m recordedMessage) decode(t *testing.T) replication.Message {
	message, err := replication.DecodeMessage(m.encoded)
	require.NoError(t, err)
	return message
}

func getTypeName(message replication.Message) string { return reflect.TypeOf(message).Elem().Name() }

func writeMessages(t *testing.T, path string, messages []recordedMessage) {
	var text []byte
	for _, recorded := range messages {
		text = fmt.Appendf(text, "%d %s %s %x\n", recorded.sentAt, recorded.sender, getTypeName(recorded.decode(t)), recorded.encoded)
	}
	require.NoError(t, os.WriteFile(path, text, 0o644))
}

func readMessages(t *testing.T, path string) (messages []recordedMessage) {
	for line := range strings.Lines(readFile(t, path)) {
		var recorded recordedMessage
		var typeName string
		_, err := fmt.Sscanf(line, "%d %s %s %x", &recorded.sentAt, &recorded.sender, &typeName, &recorded.encoded)
		require.NoError(t, err)
		messages = append(messages, recorded)
	}
	return messages
}

// endpoint drives one side of a one-shot sync, in virtual time. The clinic's side is the one that accepts.
type endpoint struct {
	t        *testing.T
	member   string
	machine  *replication.Machine
	link     *replication.Link
	sent     []recordedMessage
	isClosed bool
}

func openEndpoint(local *testNode, peerName string) *endpoint {
	machine := replication.NewMachine(storetest.WrapStore(local.t, local.Store).Replica, 1)
	isOutbound := peerName == "clinic"
	link := machine.Connect(0, replication.LinkOptions{Member: peerName, IsOutbound: isOutbound, IsOneShot: isOutbound, IsPeerVersion5: true})
	opened := &endpoint{t: local.t, member: local.Identity.GetName(), machine: machine, link: link}
	local.t.Cleanup(func() {
		machine.Shutdown(context.Canceled)
		opened.runUntilIdle(time.Hour)
	})
	return opened
}

func (e *endpoint) runUntilIdle(now time.Duration) {
	for {
		output := e.machine.Advance(now)
		for _, envelope := range output.Messages {
			e.sent = append(e.sent, recordedMessage{now, e.member, e.link.AppendMessage(nil, envelope.Message)})
		}
		if e.isClosed = e.isClosed || len(output.Closed) > 0; len(output.Tasks) == 0 {
			return
		}
		for _, task := range output.Tasks {
			task.Run(context.Background())
			e.machine.Complete(task)
		}
	}
}

// replay gives the endpoint the other side's messages, each at its recorded time.
func (e *endpoint) replay(messages []recordedMessage) {
	for _, recorded := range messages {
		e.runUntilIdle(recorded.sentAt)
		if recorded.sender != e.member {
			e.machine.Receive(recorded.sentAt, e.link, recorded.decode(e.t))
			e.runUntilIdle(recorded.sentAt)
		}
	}
}

func (e *endpoint) requireCompleted() {
	require.NoError(e.t, e.link.GetError(), e.member)
	require.True(e.t, e.isClosed, "the link of %s is still open", e.member)
}

// recordExchange syncs member with clinic, and returns the messages of both in the order of their delivery.
func recordExchange(member, clinic *testNode) (messages []recordedMessage) {
	ends := [2]*endpoint{openEndpoint(member, "clinic"), openEndpoint(clinic, member.Identity.GetName())}
	for now := time.Duration(0); !ends[0].isClosed && now < time.Minute; now += 10 * time.Millisecond {
		for index, sender := range ends {
			sender.runUntilIdle(now)
			for position := range sender.sent {
				sender.sent[position].sentAt = now
			}
			ends[1-index].replay(sender.sent)
			messages, sender.sent = append(messages, sender.sent...), nil
		}
	}
	ends[0].requireCompleted()
	ends[1].requireCompleted()
	return messages
}
