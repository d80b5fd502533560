package transport

import "time"

const (
	// maxGreetingBytes leaves room for the heads of a fleet of thousands in an enrolment's reply.
	maxGreetingBytes = 1 << 20
	// frameChunkBytes is how much of a frame is allocated before it has arrived.
	frameChunkBytes = 32 << 10
	// handshakeTimeout applies to each of the TCP handshake, the TLS handshake and the greetings, with retransmissions on a bad link.
	handshakeTimeout = 10 * time.Second
	// LingerTimeout is how long a closing connection waits for its last messages to be read.
	LingerTimeout = time.Second
)
