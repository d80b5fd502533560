package sqlengine

import (
	"encoding/binary"
	"net"

	"github.com/dolthub/vitess/go/mysql"
)

const (
	packetHeaderBytes = 4
	// errorPrefixBytes counts what precedes the message of an error packet: its type, its number, '#' and its SQLSTATE.
	errorPrefixBytes = 9
)

// errorCorrector replaces the error packet of an execution under a cursor, in which the protocol library reports error 1105
// instead of the cause. It sits above any TLS.
type errorCorrector struct {
	net.Conn
	// getError is set while the next packet can only be an error, and returns what to send instead.
	getError func(libraryMessage string) *mysql.SQLError
	packet   []byte // the part of that packet that the library has written
}

func (c *errorCorrector) Write(buffer []byte) (int, error) {
	if c.getError == nil {
		return c.Conn.Write(buffer)
	}
	// The library writes the header and the payload in one call or in two.
	if c.packet = append(c.packet, buffer...); len(c.packet) < packetHeaderBytes || len(c.packet) < packetHeaderBytes+getPayloadLength(c.packet) {
		return len(buffer), nil
	}
	corrected, sequence := c.getError(string(c.packet[packetHeaderBytes+errorPrefixBytes:])), c.packet[packetHeaderBytes-1]
	c.getError, c.packet = nil, nil
	_, err := c.Conn.Write(encodeSQLError(sequence, corrected))
	return len(buffer), err
}

func getPayloadLength(packet []byte) int {
	return int(binary.LittleEndian.Uint32(packet) & mysql.MaxPacketSize)
}

// encodeErrorPacket returns a packet with its header: the length in three bytes, then the sequence number.
func encodeErrorPacket(sequence byte, errorNumber uint16, text string) []byte {
	payload := append(binary.LittleEndian.AppendUint16([]byte{mysql.ErrPacket}, errorNumber), text...)
	return append(binary.LittleEndian.AppendUint32(nil, uint32(len(payload))|uint32(sequence)<<24), payload...)
}

func encodeSQLError(sequence byte, cause *mysql.SQLError) []byte {
	return encodeErrorPacket(sequence, uint16(cause.Num), "#"+cause.State+cause.Message)
}
