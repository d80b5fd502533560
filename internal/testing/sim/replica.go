package sim

import (
	"fmt"
	"strings"

	"github.com/stretchr/testify/require"

	"meshdb/internal/model/causal"
	"meshdb/internal/model/commit"
	"meshdb/internal/storage/store/storetest"
	"meshdb/internal/testing/sim/reference"
)

// replica is a store that takes transactions, reverts and resolutions: a node's own, or its branch's.
type replica struct {
	*storetest.Node
	*cluster
	// label names the replica in the trace. After a disk is cloned, two machines have one member name.
	label string
	// durable holds the commits that the disk has shown or acknowledged.
	durable causal.Coverage
	shown   []shownState
	// checkCount is that of checkLookupCaches.
	checkCount int
}

func (r *replica) logStep(format string, arguments ...any) {
	r.trace = append(r.trace, r.label+": "+fmt.Sprintf(format, arguments...))
}

// checkState records the replica's new commits, and checks the promises.
func (r *replica) checkState() {
	r.checkLookupCaches()
	r.checkPast()
	if r.skipsReference {
		r.durable = getCoverage(r.Store)
		return
	}
	for _, made := range r.recordCommits(r.Store) {
		r.logStep("made %s commit %s%s", made.Kind, made.Dot, r.describeOperations(made))
		r.checkNewCommit(made, r.durable)
	}
	r.durable = r.checkStore(r.Store, r.durable)
}

func (r *replica) getCurrentState() *reference.State { return r.getState(r.durable) }

// describeOperations returns a line per row, with the versions that it loses (-) and gains (+) by column ID.
// A generation follows #.
func (r *replica) describeOperations(made *commit.Commit) string {
	var text strings.Builder
	_, after := r.getStatesAround(made.Dot)
	for operation, err := range commit.ReadOperations(made.Body) {
		require.NoError(r.t, err)
		fmt.Fprintf(&text, "\n    %s", after.DescribeRow(reference.RowID{Table: operation.Table, Key: string(operation.Key)}))
		for _, superseded := range operation.Supersedes {
			fmt.Fprintf(&text, " -%d:%s", superseded.Column, superseded.ID.Dot.String()[12:])
		}
		for _, write := range operation.Writes {
			fmt.Fprintf(&text, " +%d:%s=%s", write.Column, write.Priority, write.Value)
			if write.Generation > 0 {
				fmt.Fprintf(&text, "#%d", write.Generation)
			}
		}
	}
	return text.String()
}
