package upgrade

import (
	"context"
	"crypto/sha256"
	"fmt"
	"math/rand/v2"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/stretchr/testify/require"

	"meshdb/internal/app/cluster"
	"meshdb/internal/base/concurrent"
)

// load writes on members until the test ends, and records what they acknowledge.
type load struct {
	*fleet
	// gate is held for reading during each transaction.
	gate   sync.RWMutex
	lastID atomic.Int64

	mutex sync.Mutex
	// acknowledged has the photo's hash, or "", of each visit whose transaction succeeded. Each also adds 1 to the balance of its patient.
	acknowledged map[int64]string
}

// firstLoadID is above the IDs of clinicSchema.
const firstLoadID = 1000

func newLoad(f *fleet) *load {
	created := &load{fleet: f, acknowledged: map[int64]string{}}
	created.lastID.Store(firstLoadID)
	return created
}

// newTransaction returns the statements that add a visit of patientID, and the function that records their success.
func (l *load) newTransaction(patientID int) (statements []string, recordSuccess func()) {
	const photoInterval, repeatCount = 8, 8000
	id, photo, hash := l.lastID.Add(1), "NULL", ""
	if id%photoInterval == 0 {
		photo, hash = fmt.Sprintf("REPEAT('%d', %d)", id, repeatCount), fmt.Sprintf("%x", sha256.Sum256([]byte(strings.Repeat(fmt.Sprint(id), repeatCount))))
	}
	statements = []string{
		"BEGIN",
		fmt.Sprintf("INSERT INTO main.visits (id, patient_id, photo) VALUES (%d, %d, %s)", id, patientID, photo),
		fmt.Sprintf("UPDATE main.patients SET balance = balance + 1, status = '%d', note = IF(%[1]d MOD 16 = 1, '%[1]d', note) WHERE id = %d", id, patientID),
		"COMMIT",
	}
	return statements, func() {
		l.mutex.Lock()
		defer l.mutex.Unlock()
		l.acknowledged[id] = hash
	}
}

// writeOffline makes enough transactions on a stopped member to include a photo.
func (l *load) writeOffline(writer member, patientID int) {
	l.gate.Lock()
	defer l.gate.Unlock()
	var script []string
	for range 8 {
		statements, recordSuccess := l.newTransaction(patientID)
		script = append(script, statements...)
		defer recordSuccess()
	}
	writer.runSQL("%s", strings.Join(script, "; "))
}

// startWriter writes on a serving member. A transaction can fail while that is down.
func (l *load) startWriter(writer member, patientID int) {
	const transactionTimeout, maxPause = 5 * time.Second, 60 * time.Millisecond
	pool := writer.openSQL("root", writer.GetToken())
	runTransaction := func(ctx context.Context) {
		l.gate.RLock()
		defer l.gate.RUnlock()
		ctx, cancel := context.WithTimeout(ctx, transactionTimeout)
		defer cancel()
		connection, err := pool.Conn(ctx)
		if err != nil {
			return
		}
		defer connection.Close()
		statements, recordSuccess := l.newTransaction(patientID)
		for _, statement := range statements {
			if _, err := connection.ExecContext(ctx, statement); err != nil {
				_, _ = connection.ExecContext(ctx, "ROLLBACK") // after a failure, the driver discards the connection
				return
			}
		}
		recordSuccess()
	}
	ctx, stop := context.WithCancel(l.ctx)
	var writers sync.WaitGroup
	writers.Go(func() {
		for concurrent.Sleep(ctx, rand.N(maxPause)) == nil {
			runTransaction(ctx)
		}
	})
	l.t.Cleanup(func() {
		stop()
		writers.Wait()
	})
}

func (l *load) countAcknowledged() int {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return len(l.acknowledged)
}

// waitForTransactions returns once count more are acknowledged.
func (l *load) waitForTransactions(count int) {
	expected := l.countAcknowledged() + count
	require.NoError(l.t, cluster.WaitUntil(l.ctx, func() error {
		if actual := l.countAcknowledged(); actual < expected {
			return fmt.Errorf("%d of %d transactions are acknowledged", actual, expected)
		}
		return nil
	}))
}

// requireAcknowledged requires that the full member shows every acknowledged visit with its photo, and whole transactions. The caller holds gate.
func (l *load) requireAcknowledged(checked member) {
	shown := map[string]bool{}
	for row := range strings.SplitSeq(checked.runSQL("SELECT id, IFNULL(SHA2(photo, 256), '') FROM visits WHERE id > %d", firstLoadID), "; ") {
		shown[row] = true
	}
	for id, hash := range l.acknowledged {
		require.True(l.t, shown[strings.TrimSpace(fmt.Sprint(id, " ", hash))], "%s lacks the acknowledged visit %d, or its photo", checked.Name, id)
	}
	require.Equal(l.t, fmt.Sprint(len(shown)), checked.runSQL("SELECT SUM(balance) FROM patients"), checked.Name)
}
