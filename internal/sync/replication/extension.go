package replication

import (
	"reflect"

	"google.golang.org/protobuf/encoding/protowire"

	"meshdb/internal/base/wire"
)

// This file lets messages grow without a new version. A value is its positional fields, and then numbered ones in the wire format of
// Protocol Buffers. A receiver skips the numbered fields and the message types that it does not know.

// addedMessageTypes has the types that follow messageTypes, by their first byte. A released number is never reused.
var addedMessageTypes = map[byte]reflect.Type{
	// From 64, for links between full nodes:

	// From 96, for links with a scoped node:

	// From 128, others:
}

// unknownMessage is a message of a later release. A machine ignores it.
type unknownMessage struct{}

// unknownMessageType is reserved, so that an unknownMessage has an encoding.
const unknownMessageType = 255

func (*unknownMessage) code(c *coder) { c.skipRest() }

// codeField codes field under number, unless it is the zero value, which codeValue therefore does not validate. Numbered fields follow all
// positional ones of their value, so an element of a positional list cannot have any. codeValue can code both kinds.
func codeField[T any](c *coder, number protowire.Number, field *T, codeValue func(*T)) {
	if c.isDecoding {
		var zero T
		c.decodeFields(number, func() {
			*field = zero // the last occurrence counts
			codeValue(field)
		})
	} else if !reflect.ValueOf(field).Elem().IsZero() {
		c.encodeField(number, func() { codeValue(field) })
	}
}

// codeListField is codeField for a list of up to maxLength elements, each of which can have numbered fields.
func codeListField[T any](c *coder, number protowire.Number, list *[]T, maxLength int, codeElement func(*T)) {
	if !c.isDecoding {
		for index := range *list {
			c.encodeField(number, func() { codeElement(&(*list)[index]) })
		}
		return
	}
	c.decodeFields(number, func() {
		*list = append(*list, *new(T))
		codeElement(&(*list)[len(*list)-1])
		c.requireValid(len(*list) <= maxLength)
	})
}

func (c *coder) encodeField(number protowire.Number, encodeValue func()) {
	if c.omitsNumberedFields {
		return
	}
	start := len(c.output)
	encodeValue()
	value := append([]byte(nil), c.output[start:]...)
	c.output = protowire.AppendBytes(protowire.AppendTag(c.output[:start], number, protowire.BytesType), value)
}

// decodeFields calls decodeValue with each occurrence of a field as the input. It consumes nothing.
func (c *coder) decodeFields(number protowire.Number, decodeValue func()) {
	outer := c.input
	for rest := outer.Remaining(); len(rest) > 0; {
		found, wireType, length := protowire.ConsumeField(rest)
		if length < 0 || found == number && wireType != protowire.BytesType {
			c.input.Fail()
			return
		}
		if found == number {
			_, _, tagLength := protowire.ConsumeTag(rest)
			value, _ := protowire.ConsumeBytes(rest[tagLength:])
			c.input = wire.NewReader(value)
			decodeValue()
			if c.finishValue() != nil {
				c.input.Fail()
				return
			}
		}
		rest = rest[length:]
	}
	c.input = outer
}

// finishValue fails unless the input was valid, and only numbered fields remain.
func (c *coder) finishValue() error {
	c.decodeFields(0, nil) // no valid field has the number 0
	return c.input.Err()
}
