package replication

import (
	"encoding/binary"
	"errors"
	"fmt"
	"reflect"

	"meshdb/internal/base/wire"
	"meshdb/internal/model/causal"
	"meshdb/internal/model/commit"
)

// ErrProtocol reports a message that is malformed, above a limit, or not allowed in the link's state.
var ErrProtocol = errors.New("protocol violation")

// messageTypes has those of version 5, and is indexed by the first byte of an encoded message. See also addedMessageTypes.
var messageTypes = []reflect.Type{
	reflect.TypeFor[Hello](), reflect.TypeFor[Close](), reflect.TypeFor[Summary](), reflect.TypeFor[AncestryQuery](),
	reflect.TypeFor[Ancestry](), reflect.TypeFor[Comparison](), reflect.TypeFor[Announcement](),
	reflect.TypeFor[LogRequest](), reflect.TypeFor[SnapshotRequest](), reflect.TypeFor[Cancel](),
	reflect.TypeFor[Data](), reflect.TypeFor[Pruned](), reflect.TypeFor[Credit](), reflect.TypeFor[Ping](),
	reflect.TypeFor[Pong](), reflect.TypeFor[Finish](), reflect.TypeFor[HolderQuery](), reflect.TypeFor[Holders](),
	reflect.TypeFor[ContactReports](), reflect.TypeFor[Offer](), reflect.TypeFor[Availability](), reflect.TypeFor[BlockRequest](),
	reflect.TypeFor[Block](), reflect.TypeFor[Referral](), reflect.TypeFor[PendingHistory](),
	reflect.TypeFor[AbbreviationRequest](), reflect.TypeFor[RebuildRequest](), reflect.TypeFor[RelayStatus](), reflect.TypeFor[ExpiredCommits](),
	reflect.TypeFor[ScopeBase](), reflect.TypeFor[ScopeStatus](), reflect.TypeFor[ScopeRequest](), reflect.TypeFor[Call](), reflect.TypeFor[CallResult](),
	reflect.TypeFor[ValueQuery](), reflect.TypeFor[ValueAnswer](), reflect.TypeFor[ValueArrival](), reflect.TypeFor[ValueRequest](),
	reflect.TypeFor[ValueResponse](), reflect.TypeFor[ValueData](), reflect.TypeFor[ValueCancel](),
}

func getMessageType(message Message) reflect.Type { return reflect.TypeOf(message).Elem() }

// findMessageType returns the type of the messages whose first byte is number.
func findMessageType(number byte) reflect.Type {
	if int(number) < len(messageTypes) {
		return messageTypes[number]
	} else if added := addedMessageTypes[number]; added != nil {
		return added
	}
	return reflect.TypeFor[unknownMessage]()
}

// typeNumbers is the inverse of findMessageType.
var typeNumbers = func() map[reflect.Type]byte {
	numbers := map[reflect.Type]byte{}
	for number := range unknownMessageType + 1 {
		numbers[findMessageType(byte(number))] = byte(number)
	}
	return numbers
}()

func getTypeNumber(message Message) byte {
	number, isListed := typeNumbers[getMessageType(message)]
	if !isListed {
		panic(fmt.Sprintf("addedMessageTypes lacks %T", message))
	}
	return number
}

// AppendMessage appends the encoding of message, without a length. A driver uses Link.AppendMessage.
func AppendMessage(buffer []byte, message Message) []byte {
	return appendMessage(coder{output: buffer}, message)
}

func appendMessage(encoder coder, message Message) []byte {
	encoder.output = append(encoder.output, getTypeNumber(message))
	message.code(&encoder)
	return encoder.output
}

// DecodeMessage decodes the output of AppendMessage. The result aliases encoded.
func DecodeMessage(encoded []byte) (Message, error) {
	if len(encoded) == 0 {
		return nil, fmt.Errorf("%w: empty message", ErrProtocol)
	}
	message := reflect.New(findMessageType(encoded[0])).Interface().(Message)
	decoder := coder{isDecoding: true, input: wire.NewReader(encoded[1:])}
	message.code(&decoder)
	if err := decoder.finishValue(); err != nil {
		return nil, fmt.Errorf("%w: %s message: %w", ErrProtocol, getMessageType(message).Name(), err)
	}
	return message, nil
}

// coder encodes or decodes fields, so that a message's layout is written once. It writes to a field only
// when decoding.
type coder struct {
	isDecoding, omitsNumberedFields bool
	input                           wire.Reader
	output                          []byte
}

func (c *coder) requireValid(isValid bool) {
	if !isValid {
		c.input.Fail()
	}
}

func (c *coder) skipRest() { c.input.ReadFixed(len(c.input.Remaining())) }

func (c *coder) codeNumber(number *uint64) {
	if c.isDecoding {
		*number = c.input.ReadUvarint()
	} else {
		c.output = binary.AppendUvarint(c.output, *number)
	}
}

func (c *coder) codeDigest(digest *uint64) {
	if c.isDecoding {
		*digest = c.input.ReadUint64()
	} else {
		c.output = binary.BigEndian.AppendUint64(c.output, *digest)
	}
}

func (c *coder) codeFlag(flag *bool) {
	switch {
	case c.isDecoding:
		encoded := c.input.ReadUint8()
		*flag = encoded == 1
		c.requireValid(encoded <= 1)
	case *flag:
		c.output = append(c.output, 1)
	default:
		c.output = append(c.output, 0)
	}
}

func (c *coder) codeArray(array []byte) {
	if c.isDecoding {
		copy(array, c.input.ReadFixed(len(array)))
	} else {
		c.output = append(c.output, array...)
	}
}

func (c *coder) codeBytes(data *[]byte) {
	if c.isDecoding {
		*data = c.input.ReadBytes()
	} else {
		c.output = wire.AppendBytes(c.output, *data)
	}
}

// codeText truncates a text above maxLength when encoding, and refuses one when decoding.
func (c *coder) codeText(text *string, maxLength int) {
	if c.isDecoding {
		*text = c.input.ReadString()
		c.requireValid(len(*text) <= maxLength)
	} else {
		c.output = wire.AppendBytes(c.output, (*text)[:min(len(*text), maxLength)])
	}
}

func codeList[T any](c *coder, list *[]T, codeElement func(*T)) {
	codeBoundedList(c, list, maxListLength, codeElement)
}

// codeEpochList codes a list that can have an element for each epoch of the cluster.
func codeEpochList[T any](c *coder, list *[]T, codeElement func(*T)) {
	codeBoundedList(c, list, maxEpochCount, codeElement)
}

func codeBoundedList[T any](c *coder, list *[]T, maxLength uint64, codeElement func(*T)) {
	count := uint64(len(*list))
	c.codeNumber(&count)
	c.requireValid(count <= maxLength)
	for index := 0; uint64(index) < count && (!c.isDecoding || c.input.Err() == nil); index++ {
		if c.isDecoding {
			*list = append(*list, *new(T))
		}
		codeElement(&(*list)[index])
	}
}

func (c *coder) codeEpoch(epoch *causal.Epoch) {
	c.codeDigest((*uint64)(epoch))
	c.requireValid(*epoch != 0)
}

func (c *coder) codeSequence(sequence *uint64) {
	c.codeNumber(sequence)
	c.requireValid(*sequence >= 1 && *sequence <= causal.MaxSequence)
}

func (c *coder) codeDot(dot *causal.Dot) {
	c.codeEpoch(&dot.Epoch)
	c.codeSequence(&dot.Sequence)
}

func (c *coder) codeTip(tip *Tip) {
	c.codeDot(&tip.Dot)
	c.codeDigest(&tip.Fingerprint)
}

func (c *coder) codeRange(coded *causal.Range) {
	c.codeEpoch(&coded.Epoch)
	c.codeSequence(&coded.First)
	c.codeSequence(&coded.Last)
	c.requireValid(coded.First <= coded.Last)
}

func (c *coder) codeResumePoint(point *ResumePoint) {
	if c.codeNumber(&point.Offset); point.Offset > 0 {
		c.codeDigest(&point.Digest)
	}
}

// EncodeSegment returns the item that carries segment.
func EncodeSegment(segment *commit.Segment) []byte {
	return segment.Pack()
}

// SplitSegment returns the segment in an item, unverified and aliasing item.
func SplitSegment(item []byte) *commit.Segment {
	reader := wire.NewReader(item)
	return &commit.Segment{Headers: reader.ReadBytes(), Bodies: reader.Remaining()}
}
