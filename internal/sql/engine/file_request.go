package engine

import (
	"bufio"
	"errors"
	"io"
	"slices"

	"github.com/dolthub/vitess/go/mysql"

	"meshdb/internal/model/hooks"
)

// requestClientFile asks the client for the file name, and copies it to destination. It reads below prepareReader, which
// would take every 256th packet for a command.
func requestClientFile(connection *mysql.Conn, name string, destination io.Writer) error {
	const blockBytes = 1 << 20
	client := getClient(connection)
	client.watcher.stop()
	defer client.watcher.start()
	err := hooks.FlushWrites(connection)
	if err == nil {
		_, err = connection.Conn.Write(encodePacket(hooks.TakeSequenceNumber(connection), append([]byte{mysql.LocalInfilePacket}, name...)))
	}
	blocks, header, payload := bufio.NewWriterSize(destination, blockBytes), make([]byte, packetHeaderBytes), []byte(nil)
	for isContinued := false; err == nil; isContinued = len(payload) == mysql.MaxPacketSize {
		client.socket.requestBytes.Store(0)
		if _, err = io.ReadFull(client.reader.source, header); err != nil {
			break
		} else if header[packetHeaderBytes-1] != hooks.TakeSequenceNumber(connection) {
			err = errors.New("a packet has a wrong sequence number")
		} else if payload = slices.Grow(payload[:0], getPayloadLength(header))[:getPayloadLength(header)]; len(payload) == 0 && !isContinued {
			return blocks.Flush()
		} else if _, err = io.ReadFull(client.reader.source, payload); err == nil {
			_, _ = blocks.Write(payload) // Flush reports an error, once the rest of the file is drained
		}
	}
	client.session.disconnect()
	return mysql.NewSQLError(mysql.CRMalformedPacket, "", "receiving the file of LOAD DATA LOCAL: %v", err)
}
