package sqlengine

import (
	"encoding/binary"
	"net"

	"github.com/dolthub/vitess/go/mysql"
	"github.com/dolthub/vitess/go/sqltypes"
)

const packetHeaderBytes = 4

// errorCorrector replaces a packet of the protocol library: the error of an execution under a cursor, which is 1105 instead
// of the cause, and the OK of an execution or a reset, which lacks its warnings, summary or flags. It sits above any TLS.
type errorCorrector struct {
	net.Conn
	// replacement is set while the next packet is known. It is the payload to send instead.
	replacement []byte
	packet      []byte // the part of that packet that the library has written
}

func (c *errorCorrector) replaceError(cause *mysql.SQLError) {
	c.replacement = encodeSQLError(0, cause)[packetHeaderBytes:]
}

func (c *errorCorrector) replaceOK(result *sqltypes.Result, statusFlags, warningCount uint16) {
	payload := appendLengthEncoded(appendLengthEncoded([]byte{mysql.OKPacket}, result.RowsAffected), result.InsertID)
	payload = binary.LittleEndian.AppendUint16(binary.LittleEndian.AppendUint16(payload, statusFlags), warningCount)
	if result.Info != "" {
		payload = append(appendLengthEncoded(payload, uint64(len(result.Info))), result.Info...)
	}
	c.replacement = payload
}

// appendLengthEncoded uses the shortest and the longest form of the protocol's variable-length integer.
func appendLengthEncoded(payload []byte, number uint64) []byte {
	if number < 0xfb {
		return append(payload, byte(number))
	}
	return binary.LittleEndian.AppendUint64(append(payload, 0xfe), number)
}

func (c *errorCorrector) Write(buffer []byte) (int, error) {
	if c.replacement == nil {
		return c.Conn.Write(buffer)
	}
	// The library writes the header and the payload in one call or in two.
	if c.packet = append(c.packet, buffer...); len(c.packet) < packetHeaderBytes || len(c.packet) < packetHeaderBytes+getPayloadLength(c.packet) {
		return len(buffer), nil
	}
	corrected := encodePacket(c.packet[packetHeaderBytes-1], c.replacement)
	c.replacement, c.packet = nil, nil
	_, err := c.Conn.Write(corrected)
	return len(buffer), err
}

func getPayloadLength(packet []byte) int {
	return int(binary.LittleEndian.Uint32(packet) & mysql.MaxPacketSize)
}

// encodePacket adds the header: the length in three bytes, then the sequence number.
func encodePacket(sequence byte, payload []byte) []byte {
	return append(binary.LittleEndian.AppendUint32(nil, uint32(len(payload))|uint32(sequence)<<24), payload...)
}

func encodeErrorPacket(sequence byte, errorNumber uint16, text string) []byte {
	return encodePacket(sequence, append(binary.LittleEndian.AppendUint16([]byte{mysql.ErrPacket}, errorNumber), text...))
}

func encodeSQLError(sequence byte, cause *mysql.SQLError) []byte {
	return encodeErrorPacket(sequence, uint16(cause.Num), "#"+cause.State+cause.Message)
}
