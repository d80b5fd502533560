package transport

import (
	"context"
	"crypto/tls"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"meshdb/internal/base/concurrent"
)

// DialHedged dials address, and calls reportConnected between the TCP and TLS handshakes. Unless hedgeInterval is zero, it
// adds an attempt every hedgeInterval until a byte arrives, since the retransmissions of one attempt back off.
func DialHedged(
	ctx context.Context, config *tls.Config, address string, totals *ByteCounts, hedgeInterval time.Duration, reportConnected func(),
) (opened *Channel, err error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	var attempts sync.WaitGroup
	var hasAnswer, hasResult atomic.Bool
	runAttempt := func() {
		var attempted *Channel
		socket, attemptErr := DialSocket(ctx, address)
		if attemptErr == nil {
			reportConnected()
			wrap := func(counted net.Conn, config *tls.Config) *tls.Conn {
				return tls.Client(observedSocket{counted, &hasAnswer}, config)
			}
			attempted, attemptErr = OpenChannel(ctx, config, socket, wrap, totals)
		}
		if !hasResult.Swap(true) {
			opened, err = attempted, attemptErr
			cancel()
		} else if attemptErr == nil {
			attempted.socket.Close()
		}
	}
	attempts.Go(runAttempt)
	for hedgeInterval > 0 && concurrent.Sleep(ctx, hedgeInterval) == nil && !hasAnswer.Load() {
		attempts.Go(runAttempt)
	}
	attempts.Wait()
	return opened, err
}

// observedSocket sets hasRead when a byte arrives.
type observedSocket struct {
	net.Conn
	hasRead *atomic.Bool
}

func (s observedSocket) Read(buffer []byte) (int, error) {
	byteCount, err := s.Conn.Read(buffer)
	if byteCount > 0 {
		s.hasRead.Store(true)
	}
	return byteCount, err
}
