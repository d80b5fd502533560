package replication

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/encoding/protowire"

	"meshdb/internal/base/wire"
	"meshdb/internal/model/causal"
)

// addedExampleMessages has a message of each of addedMessageTypes, and those of messageTypes with numbered fields.
var addedExampleMessages = []Message{
	// Links between full nodes:

	// Links with a scoped node:

	// Others:
}

func TestAddedMessagesRoundTrip(t *testing.T) {
	for _, message := range addedExampleMessages {
		decoded, err := DecodeMessage(AppendMessage(nil, message))
		require.NoError(t, err)
		require.Equal(t, message, decoded)
	}
	for number, added := range addedMessageTypes {
		require.GreaterOrEqual(t, int(number), len(messageTypes))
		require.True(t, slices.ContainsFunc(addedExampleMessages, func(message Message) bool { return getMessageType(message) == added }), added)
	}
}

// laterCancel is Cancel as a later release could define it.
type laterCancel struct {
	Cancel
	Count   uint64
	Holders []Holder
	Last    causal.Dot
}

func (m *laterCancel) code(c *coder) {
	m.Cancel.code(c)
	codeField(c, 1, &m.Count, c.codeNumber)
	codeListField(c, 2, &m.Holders, 2, func(holder *Holder) {
		c.codeText(&holder.Member, maxTextBytes)
		codeField(c, 1, &holder.Last, c.codeNumber)
	})
	codeField(c, 300, &m.Last, c.codeDot)
}

func (m *laterCancel) encode(encoder coder) []byte {
	encoder.output = []byte{getTypeNumber(&m.Cancel)}
	m.code(&encoder)
	return encoder.output
}

func decodeLaterCancel(encoded []byte) (*laterCancel, error) {
	decoded, decoder := new(laterCancel), coder{isDecoding: true, input: wire.NewReader(encoded[1:])}
	decoded.code(&decoder)
	return decoded, decoder.finishValue()
}

func TestNumberedFieldsAreOptional(t *testing.T) {
	later := &laterCancel{Cancel{4}, 5, []Holder{{"east", 6}, {"west", 0}}, exampleTip.Dot}
	encoded := protowire.AppendVarint(protowire.AppendTag(later.encode(coder{}), 7, protowire.VarintType), 1)
	decoded, err := decodeLaterCancel(encoded)
	require.NoError(t, err)
	require.Equal(t, later, decoded)

	earlier, err := DecodeMessage(encoded)
	require.NoError(t, err)
	require.Equal(t, &later.Cancel, earlier)

	positional := AppendMessage(nil, earlier)
	require.Equal(t, positional, later.encode(coder{omitsNumberedFields: true}))
	require.Equal(t, positional, (&laterCancel{Cancel: later.Cancel}).encode(coder{}))
	decoded, err = decodeLaterCancel(positional)
	require.NoError(t, err)
	require.Equal(t, &laterCancel{Cancel: later.Cancel}, decoded)
}

func TestInvalidNumberedFieldsAreRefused(t *testing.T) {
	valid := (&laterCancel{Count: 5}).encode(coder{})
	for name, encoded := range map[string][]byte{
		"truncated":       valid[:len(valid)-1],
		"long list":       (&laterCancel{Holders: make([]Holder, 3)}).encode(coder{}),
		"invalid dot":     (&laterCancel{Last: causal.Dot{Sequence: 1}}).encode(coder{}),
		"other wire type": protowire.AppendVarint(protowire.AppendTag(slices.Clone(valid), 1, protowire.VarintType), 1),
	} {
		_, err := decodeLaterCancel(encoded)
		require.ErrorIs(t, err, wire.ErrMalformed, name)
	}
}

func TestUnknownMessageTypeIsSkipped(t *testing.T) {
	message, err := DecodeMessage([]byte{unknownMessageType - 1, 1, 2, 3})
	require.NoError(t, err)
	machine := new(Machine)
	link := newLink(machine, LinkOptions{})
	machine.Receive(1, link, message)
	require.NoError(t, link.GetError())
	require.False(t, newLink(machine, LinkOptions{IsPeerVersion5: true}).isReadableByPeer(message))
}

func TestLinkHasOnlyCommonCapabilities(t *testing.T) {
	link := newLink(new(Machine), LinkOptions{MissingCapabilities: []Capability{"missing"}})
	require.True(t, link.HasCapability("common"))
	require.False(t, link.HasCapability("missing"))
	require.False(t, newLink(new(Machine), LinkOptions{IsPeerVersion5: true}).HasCapability("common"))
	require.Empty(t, ListMissingCapabilities(append([]Capability{"later"}, Capabilities...)))
}
