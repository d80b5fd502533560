package engine

import (
	"bufio"
	"bytes"
	"encoding/binary"
	"fmt"
	"io"
	"slices"

	"github.com/dolthub/vitess/go/mysql"

	"meshdb/internal/model/hooks"
)

// prepareReader keeps the text of each COM_STMT_PREPARE from the protocol library, which would parse it without the
// extensions and limits of the package syntax. It sits between any TLS and the library's buffer.
type prepareReader struct {
	connection *mysql.Conn
	source     *bufio.Reader
	// hasCursor tells whether the last COM_STMT_EXECUTE asked for a cursor, and executedID is its statement.
	hasCursor  bool
	executedID uint32
	// wideStatement is set while request holds its execution.
	wideStatement *mysql.PrepareData
	// forwardedByteCount is the rest of the current packet, if that is passed on as it is.
	forwardedByteCount int
	// skippedByteCount is the rest of a packet that the library does not get.
	skippedByteCount int
	// request holds the packets of a COM_STMT_PREPARE, or of an execution of wideStatement, so far. A deadline can interrupt it.
	request          bytes.Buffer
	missingByteCount int
	isLastPacket     bool
	replacement      []byte
	// text is that of the last COM_STMT_PREPARE.
	text     string
	longData longDataCounter
	// releaseStatement is called for each COM_STMT_CLOSE, of which the library does not tell its handler.
	releaseStatement func(id uint32)
}

// replacedPrepare is the request that the library sees instead.
var replacedPrepare = append([]byte{9, 0, 0, 0, mysql.ComPrepare}, "SELECT 1"...)

// replacedReset has the response of a COM_STMT_RESET, and no effect.
var replacedReset = []byte{1, 0, 0, 0, mysql.ComPing}

// replaceUnknownRequest applies to a request of one packet that names a statement which the connection lacks. The library would close the connection,
// or send a client's error number. It gets a query that fails with error 1243 instead, or nothing for long data, which has no response.
func (r *prepareReader) replaceUnknownRequest(head []byte, length int) (isReplaced bool) {
	if length < requestHeadBytes || !r.isLastPacket ||
		!slices.Contains([]byte{mysql.ComStmtExecute, mysql.ComStmtReset, mysql.ComStmtFetch, mysql.ComStmtSendLongData}, head[0]) {
		return false
	}
	id := binary.LittleEndian.Uint32(head[1:])
	if r.connection.PrepareData[id] != nil {
		return false
	}
	if r.skippedByteCount = packetHeaderBytes + length; head[0] != mysql.ComStmtSendLongData {
		r.replacement = encodePacket(0, fmt.Appendf([]byte{mysql.ComQuery}, "DEALLOCATE PREPARE `statement ID %d`", id))
	}
	return true
}

// resetStatement discards the long data of a COM_STMT_RESET, where the library would leave nil values. It returns true if the library
// must not get the request, because it would discard the cursor of another statement.
func (r *prepareReader) resetStatement(id uint32) (isComplete bool) {
	clear(r.connection.PrepareData[id].BindVars)
	return r.hasCursor && id != r.executedID
}

// attachTo must run when the library has read all that the client has sent.
func (r *prepareReader) attachTo(connection *mysql.Conn) {
	r.connection, r.source = connection, bufio.NewReaderSize(connection.Conn, mysql.DefaultConnBufferSize)
	hooks.GetReadBuffer(connection).Reset(r)
}

// Read returns no more than one request, so that text is not replaced before the library has handled its request.
func (r *prepareReader) Read(buffer []byte) (byteCount int, err error) {
	for r.forwardedByteCount == 0 && len(r.replacement) == 0 && err == nil {
		if r.missingByteCount == 0 {
			err = r.startPacket()
		} else {
			err = r.collectPacket()
		}
	}
	if err != nil {
		return 0, err
	}
	if r.forwardedByteCount > 0 {
		byteCount, err = r.source.Read(buffer[:min(len(buffer), r.forwardedByteCount)])
		r.forwardedByteCount -= byteCount
		return byteCount, err
	}
	byteCount = copy(buffer, r.replacement)
	if r.replacement = r.replacement[byteCount:]; len(r.replacement) == 0 {
		r.replacement = nil
	}
	return byteCount, nil
}

// collectPacket adds the rest of the current packet to request, and sets replacement if that is then complete.
func (r *prepareReader) collectPacket() error {
	copiedCount, err := io.CopyN(&r.request, r.source, int64(r.missingByteCount))
	if r.missingByteCount -= int(copiedCount); err != nil || !r.isLastPacket {
		return err
	}
	packets, wideStatement := r.request.Bytes(), r.wideStatement
	if r.request, r.wideStatement = (bytes.Buffer{}), nil; wideStatement == nil {
		r.text, r.replacement = string(packets[packetHeaderBytes+1:]), replacedPrepare
		return nil
	}
	r.replacement = packets
	return bindWideParameters(wideStatement, packets)
}

// startPacket passes on a COM_STMT_PREPARE of several packets, whose sequence numbers the library must count.
func (r *prepareReader) startPacket() error {
	discardedCount, err := r.source.Discard(r.skippedByteCount)
	if r.skippedByteCount -= discardedCount; err != nil {
		return err
	}
	header, err := r.source.Peek(packetHeaderBytes)
	if err != nil {
		return err
	}
	length, isFirst, isPrepare := getPayloadLength(header), header[packetHeaderBytes-1] == 0, false
	r.isLastPacket = length < mysql.MaxPacketSize
	if isFirst && length > 0 && r.wideStatement == nil {
		if header, err = r.source.Peek(packetHeaderBytes + min(length, requestHeadBytes+1)); err != nil {
			return err
		}
		head := header[packetHeaderBytes:]
		if r.replaceUnknownRequest(head, length) {
			return nil
		}
		r.longData.startRequest(head[:min(length, requestHeadBytes)])
		isPrepare, r.wideStatement = head[0] == mysql.ComPrepare && r.isLastPacket, findWideStatement(r.connection, head)
		if head[0] == mysql.ComStmtClose && length >= requestHeadBytes {
			id := binary.LittleEndian.Uint32(head[1:])
			// The library would discard the cursor of another statement. The request has no response.
			if r.releaseStatement(id); r.hasCursor && id != r.executedID && length == requestHeadBytes {
				delete(r.connection.PrepareData, id)
				_, err = r.source.Discard(packetHeaderBytes + length)
				return err
			}
		}
		if head[0] == mysql.ComStmtReset && length == requestHeadBytes && r.resetStatement(binary.LittleEndian.Uint32(head[1:])) {
			r.replacement = replacedReset
			_, err = r.source.Discard(packetHeaderBytes + length)
			return err
		}
		if head[0] == mysql.ComStmtExecute && length > requestHeadBytes {
			r.executedID = binary.LittleEndian.Uint32(head[1:])
			r.hasCursor = head[requestHeadBytes] != mysql.NoCursor && head[requestHeadBytes] != mysql.ParameterCountAvailable
		}
	}
	if isPrepare || r.wideStatement != nil {
		r.missingByteCount = packetHeaderBytes + length
		return nil
	}
	r.forwardedByteCount = packetHeaderBytes + length
	return r.longData.addPacket(length)
}
