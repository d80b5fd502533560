package engine

import (
	"cmp"
	"encoding/binary"
	"net"

	"github.com/dolthub/vitess/go/mysql"
	"github.com/dolthub/vitess/go/sqltypes"

	"meshdb/internal/model/hooks"
)

const packetHeaderBytes = 4

// endFlagsOffset locates the status flags in both forms of the packet that ends rows.
const endFlagsOffset = packetHeaderBytes + 3

// errorCorrector replaces a packet of the protocol library: the error of an execution under a cursor, which is 1105 instead
// of the cause, and an OK whose warnings, summary or flags are wrong. It also adds the OK that
// follows the rows of a stored procedure. It sits above any TLS.
type errorCorrector struct {
	net.Conn
	// replacement is set while the next packet is known. It is the payload to send instead.
	replacement []byte
	// finalOK is set while the next packet ends such rows. It is the payload to send after that.
	finalOK []byte
	packet  []byte // the part of that packet that the library has written
}

func (c *errorCorrector) replaceError(cause *mysql.SQLError) {
	c.replacement = encodeSQLError(0, cause)[packetHeaderBytes:]
}

func (c *errorCorrector) replaceOK(result *sqltypes.Result, statusFlags, warningCount uint16) {
	c.replacement = encodeOK(result, statusFlags, warningCount)
}

// addFinalOK runs after the last batch of rows of a request.
func (c *errorCorrector) addFinalOK(connection *mysql.Conn, warningCount uint16) error {
	err := hooks.FlushWrites(connection)
	c.finalOK = encodeOK(&sqltypes.Result{}, connection.StatusFlags, warningCount)
	return err
}

// sendOK calls send, which writes the OK of result for a COM_QUERY. The library gives a summary a wrong length.
func (c *errorCorrector) sendOK(connection *mysql.Conn, result *sqltypes.Result, statusFlags, warningCount uint16, send func() error) error {
	if err := hooks.FlushWrites(connection); err != nil {
		return err
	}
	c.replaceOK(result, statusFlags, warningCount)
	return cmp.Or(send(), hooks.FlushWrites(connection))
}

func encodeOK(result *sqltypes.Result, statusFlags, warningCount uint16) []byte {
	payload := appendLengthEncoded(appendLengthEncoded([]byte{mysql.OKPacket}, result.RowsAffected), result.InsertID)
	payload = binary.LittleEndian.AppendUint16(binary.LittleEndian.AppendUint16(payload, statusFlags), warningCount)
	if result.Info != "" {
		payload = append(appendLengthEncoded(payload, uint64(len(result.Info))), result.Info...)
	}
	return payload
}

// appendLengthEncoded uses the shortest and the longest form of the protocol's variable-length integer.
func appendLengthEncoded(payload []byte, number uint64) []byte {
	if number < 0xfb {
		return append(payload, byte(number))
	}
	return binary.LittleEndian.AppendUint64(append(payload, 0xfe), number)
}

func (c *errorCorrector) Write(buffer []byte) (int, error) {
	if c.replacement == nil && c.finalOK == nil {
		return c.Conn.Write(buffer)
	}
	// The library writes the header and the payload in one call or in two.
	if c.packet = append(c.packet, buffer...); len(c.packet) < packetHeaderBytes || len(c.packet) < packetHeaderBytes+getPayloadLength(c.packet) {
		return len(buffer), nil
	}
	sequence := c.packet[packetHeaderBytes-1]
	corrected := encodePacket(sequence, c.replacement)
	if c.finalOK != nil {
		c.packet[endFlagsOffset] |= mysql.ServerMoreResultsExists
		corrected = append(c.packet, encodePacket(sequence+1, c.finalOK)...)
	}
	c.replacement, c.finalOK, c.packet = nil, nil, nil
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
