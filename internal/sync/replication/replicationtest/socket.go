package replicationtest

// The payload of a TCP segment under an MTU of 1,500, and its TCP and IPv4 headers.
const packetPayloadBytes, packetHeaderBytes = 1448, 52

// Socket is the sending half of a TCP connection, without losses. At most WindowBytes are unacknowledged, so that
// the connections of one Queue share it. Other messages wait in order.
type Socket struct {
	WindowBytes int
	// BufferedBytes is what waits for the window.
	BufferedBytes int

	unacknowledgedBytes int
	buffered            []bufferedMessage
}

type bufferedMessage struct {
	byteCount int
	arrive    func()
}

func countHeaderBytes(payloadBytes int, startsPacket bool) int {
	byteCount := payloadBytes * packetHeaderBytes / packetPayloadBytes
	if startsPacket {
		byteCount += packetHeaderBytes
	}
	return byteCount
}

func (e *End) writeSocket(byteCount int, arrive func()) {
	e.Socket.buffered = append(e.Socket.buffered, bufferedMessage{byteCount, arrive})
	e.Socket.BufferedBytes += byteCount
	e.flushSocket()
}

func (e *End) flushSocket() {
	for socket := e.Socket; len(socket.buffered) > 0 && socket.unacknowledgedBytes < socket.WindowBytes && !e.isCut; {
		next := socket.buffered[0]
		socket.buffered, socket.BufferedBytes = socket.buffered[1:], socket.BufferedBytes-next.byteCount
		socket.unacknowledgedBytes += next.byteCount
		e.crossPath(next.byteCount, func() {
			e.node.network.Schedule(e.Path.Delay, func() {
				socket.unacknowledgedBytes -= next.byteCount
				e.flushSocket()
			})
			next.arrive()
		})
	}
}
