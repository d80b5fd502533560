package engine

import (
	"context"
	"time"
)

// cancelledSendTimeout lets a client that still reads take the rows that were being sent when its statement was cancelled.
const cancelledSendTimeout = 2 * time.Second

// sendOrDisconnect returns the result of send. It calls disconnect, which must make send return, if send still waits for its
// client cancelledSendTimeout after ctx has ended. The statement holds its memory and snapshot until then.
func sendOrDisconnect(ctx context.Context, send func() error, disconnect func()) error {
	hasSent, hasEnded := make(chan struct{}), make(chan struct{})
	stop := context.AfterFunc(ctx, func() {
		defer close(hasEnded)
		select {
		case <-hasSent:
		case <-time.After(cancelledSendTimeout):
			disconnect()
		}
	})
	defer func() {
		if close(hasSent); !stop() {
			<-hasEnded
		}
	}()
	return send()
}
