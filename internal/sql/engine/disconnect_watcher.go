package engine

import (
	"context"
	"errors"
	"sync"
	"time"

	"github.com/dolthub/vitess/go/mysql"
)

// disconnectWatchDelay spares quick statements the cost of a watch.
const disconnectWatchDelay = 100 * time.Millisecond

// disconnectWatcher cancels a connection's statement if its client goes away. Its timer outlives a statement,
// because setting one wakes another thread, which is a tenth of the cost of a point query.
type disconnectWatcher struct {
	connection *mysql.Conn
	session    *Session

	mutex      sync.Mutex
	isTimerSet bool
	deadline   time.Time // when the watch begins; zero between statements
	// endWatch is set during a watch, and returns when that has ended.
	endWatch func()
}

// start is called before a statement runs, and stop before the connection is used again. stop can be repeated.
func (w *disconnectWatcher) start() {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.deadline = time.Now().Add(disconnectWatchDelay)
	if !w.isTimerSet {
		w.isTimerSet = true
		time.AfterFunc(disconnectWatchDelay, w.checkDeadline)
	}
}

func (w *disconnectWatcher) stop() {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if w.endWatch != nil {
		w.endWatch()
	}
	w.deadline, w.endWatch = time.Time{}, nil
}

func (w *disconnectWatcher) checkDeadline() {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	remaining := time.Until(w.deadline)
	if w.isTimerSet = remaining > 0; w.isTimerSet {
		time.AfterFunc(remaining, w.checkDeadline)
	} else if !w.deadline.IsZero() {
		w.beginWatchLocked()
	}
}

func (w *disconnectWatcher) beginWatchLocked() {
	ctx, cancel := context.WithCancel(context.Background())
	var watch sync.WaitGroup
	watch.Go(func() {
		if err := w.connection.WaitForClientActivity(ctx); err != nil && !errors.Is(err, mysql.ErrClientWroteWhileBusy) {
			w.session.activity.cancelCommand(false)
		}
	})
	w.endWatch = func() {
		cancel()
		watch.Wait()
	}
}
