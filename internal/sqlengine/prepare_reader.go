package sqlengine

import (
	"bufio"
	"bytes"
	"io"
	"reflect"

	"github.com/dolthub/vitess/go/mysql"
)

// prepareReader keeps the text of each COM_STMT_PREPARE from the protocol library, which would parse it without the
// extensions and limits of the package syntax. It sits between any TLS and the library's buffer.
type prepareReader struct {
	source *bufio.Reader
	// forwardedByteCount is the rest of the current packet, if that is passed on as it is.
	forwardedByteCount int
	// request holds a COM_STMT_PREPARE so far. A deadline can interrupt it.
	request          bytes.Buffer
	missingByteCount int
	replacement      []byte
	// text is that of the last COM_STMT_PREPARE.
	text     string
	longData longDataCounter
}

// replacedPrepare is the request that the library sees instead.
var replacedPrepare = append([]byte{9, 0, 0, 0, mysql.ComPrepare}, "SELECT 1"...)

// attachTo must run when the library has read all that the client has sent.
func (r *prepareReader) attachTo(connection *mysql.Conn) {
	r.source = bufio.NewReaderSize(connection.Conn, mysql.DefaultConnBufferSize)
	(*bufio.Reader)(reflect.ValueOf(connection).Elem().FieldByName("bufferedReader").UnsafePointer()).Reset(r) // it is not exported
}

// Read returns no more than one packet, so that text is not replaced before the library has handled its request.
func (r *prepareReader) Read(buffer []byte) (byteCount int, err error) {
	if r.forwardedByteCount == 0 && r.missingByteCount == 0 && len(r.replacement) == 0 {
		if err := r.startPacket(); err != nil {
			return 0, err
		}
	}
	if r.forwardedByteCount > 0 {
		byteCount, err = r.source.Read(buffer[:min(len(buffer), r.forwardedByteCount)])
		r.forwardedByteCount -= byteCount
		return byteCount, err
	}
	if r.missingByteCount > 0 {
		copiedCount, err := io.CopyN(&r.request, r.source, int64(r.missingByteCount))
		if r.missingByteCount -= int(copiedCount); err != nil {
			return 0, err
		}
		r.text, r.request, r.replacement = string(r.request.Bytes()[packetHeaderBytes+1:]), bytes.Buffer{}, replacedPrepare
	}
	byteCount = copy(buffer, r.replacement)
	r.replacement = r.replacement[byteCount:]
	return byteCount, nil
}

// startPacket passes on a request of several packets, whose sequence numbers the library must count.
func (r *prepareReader) startPacket() error {
	header, err := r.source.Peek(packetHeaderBytes)
	if err != nil {
		return err
	}
	length, isFirst := getPayloadLength(header), header[packetHeaderBytes-1] == 0
	if isFirst && length > 0 {
		if header, err = r.source.Peek(packetHeaderBytes + min(length, requestHeadBytes)); err != nil {
			return err
		}
		if r.longData.startRequest(header[packetHeaderBytes:]); header[packetHeaderBytes] == mysql.ComPrepare && length < mysql.MaxPacketSize {
			r.missingByteCount = packetHeaderBytes + length
			return nil
		}
	}
	r.forwardedByteCount = packetHeaderBytes + length
	return r.longData.addPacket(length)
}
