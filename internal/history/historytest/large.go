package historytest

import (
	"context"
	"fmt"
	"runtime/pprof"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"meshdb/internal/model/causal"
	"meshdb/internal/storage/store"
	"meshdb/internal/storage/store/storetest"
)

// The size of NewLargeClinic, which has two visits per patient and a prescription per visit: 3,000,000 rows.
const (
	LargePatientCount = 600_000
	// BulkRowCount is the size of a bulk commit. WriteBulk spreads it evenly over the patients.
	BulkRowCount = 100_000
)

// NewDiskNode opens an empty store with the default options, in a temporary directory.
func NewDiskNode(b testing.TB, name string) *storetest.Node {
	opened, err := store.Open(store.Options{Directory: b.TempDir(), Node: name})
	require.NoError(b, err)
	b.Cleanup(func() { require.NoError(b, opened.Close()) })
	return storetest.WrapStore(b, opened)
}

// NewLargeClinic returns a node on disk with 3,000,000 rows.
func NewLargeClinic(b *testing.B) *storetest.Node {
	clinic := NewDiskNode(b, "clinic")
	clinic.ChangeSchema(Schema)
	const batchPatientCount = 50_000
	for first := 0; first < LargePatientCount; first += batchPatientCount {
		clinic.Write(func(w *storetest.Writer) {
			for id := first; id < first+batchPatientCount; id++ {
				InsertFamily(w, id)
			}
		})
	}
	return clinic
}

// InsertFamily inserts a patient with two visits and two prescriptions.
func InsertFamily(w *storetest.Writer, patient int) {
	w.Insert("patients", patient, fmt.Sprint("Patient number ", patient), fmt.Sprint("+1 555 ", patient), fmt.Sprint("MRN-", patient))
	for visit := 2 * patient; visit < 2*patient+2; visit++ {
		w.Insert("visits", visit, patient, fmt.Sprint("Routine examination number ", visit))
		w.Insert("prescriptions", visit, visit, "amoxicillin", 500)
	}
}

// WriteBulk commits a call of write for rowCount evenly spaced patients of NewLargeClinic.
func WriteBulk(node *storetest.Node, rowCount int, write func(w *storetest.Writer, patient int)) causal.Dot {
	return node.Write(func(w *storetest.Writer) {
		for index := range rowCount {
			write(w, index*(LargePatientCount/rowCount))
		}
	})
}

// SetPhones is WriteBulk for a change of the phone number.
func SetPhones(node *storetest.Node, rowCount int, phone string) causal.Dot {
	return WriteBulk(node, rowCount, func(w *storetest.Writer, patient int) { w.Update("patients", patient, "phone", phone) })
}

// RunUnderLoad times b.N calls of the function that prepare returns, while clinic takes 300 edits a second.
// It reports the longest wait of an edit, counted from when the edit was due. The calls have the profile label
// "benchmark".
func RunUnderLoad(b *testing.B, clinic *storetest.Node, prepare func(iteration int) func()) {
	var waits []time.Duration
	b.ResetTimer()
	for iteration := range b.N {
		b.StopTimer()
		measured := prepare(iteration)
		ctx, stop := context.WithCancel(context.Background())
		var editor sync.WaitGroup
		editor.Go(func() {
			for due := time.Now(); ; due = due.Add(time.Second / 300) {
				time.Sleep(time.Until(due))
				// An edit can lose a race for its row, which costs the same wait.
				_, _ = clinic.TryWrite(func(w *storetest.Writer) {
					w.Update("visits", len(waits)*7919%LargePatientCount, "note", due.String()[:30])
				})
				if waits = append(waits, time.Since(due)); ctx.Err() != nil {
					return
				}
			}
		})
		b.StartTimer()
		pprof.Do(ctx, pprof.Labels("benchmark", b.Name()), func(context.Context) { measured() })
		b.StopTimer()
		stop()
		editor.Wait()
	}
	b.ReportMetric(slices.Max(waits).Seconds()*1000, "max-edit-ms")
}
