package backend

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sort"
	"strings"
	"sync/atomic"
	"time"

	"github.com/dolthub/vitess/go/mysql"

	"meshdb/internal/history"
	"meshdb/internal/history/schemachange"
	"meshdb/internal/model/causal"
	"meshdb/internal/model/merge"
	"meshdb/internal/model/schema"
	"meshdb/internal/storage/arrivallog"
	"meshdb/internal/storage/store"
)

// DropCutoffVariable names the state of the node whose writes a drop covers.
const DropCutoffVariable = "mesh_drop_cutoff"

const (
	// nowRefusalDuration is the time after a refused drop during which the cutoff cannot be 'now'.
	nowRefusalDuration = time.Hour
	// refusalTimeKey is the local key of the last refused drop's time. Each command on a stopped node is a new process.
	refusalTimeKey = "sql/drop-refusal-time"
	// listedSchemaCommitCount keeps an error within the 512 bytes that MySQL's client library shows.
	listedSchemaCommitCount = 3
	// maxOwnRangeCount bounds the memory of Transaction.ownCommits. A drop lists the writes of the commits before them.
	maxOwnRangeCount = 1 << 14
)

// dropCutoff is a state of the node.
type dropCutoff struct {
	ordinal uint64
	commits *causal.CommitSet
}

// dropSettings is what the connections of a node share.
type dropSettings struct {
	cutoff          atomic.Pointer[dropCutoff]
	hasOtherMembers func() (bool, error)
}

// RequireDropCutoffs makes a drop of rows need a cutoff whenever hasOtherMembers returns true. It precedes the first statement.
func (p *Provider) RequireDropCutoffs(hasOtherMembers func() (bool, error)) {
	p.drops.hasOtherMembers = hasOtherMembers
}

// SetDropCutoff sets DropCutoffVariable to point: a commit ID, a time, 'now', or empty for none.
func (t *Transaction) SetDropCutoff(ctx context.Context, point string, isGlobal bool) (err error) {
	var cutoff *dropCutoff
	if point != "" {
		if cutoff, err = t.findDropCutoff(ctx, point); err != nil {
			return err
		}
	}
	if isGlobal {
		t.provider.drops.cutoff.Store(cutoff)
	} else {
		t.dropCutoff = cutoff
	}
	return nil
}

// SaveDropCutoffs precedes a SET. If that fails, restore must follow the restoration of the variables' texts, which evaluates 'now' again.
func (t *Transaction) SaveDropCutoffs(setsGlobal bool) (restore func()) {
	own, global := t.dropCutoff, t.provider.drops.cutoff.Load()
	return func() {
		if t.dropCutoff = own; setsGlobal {
			t.provider.drops.cutoff.Store(global)
		}
	}
}

// ResetDropCutoff forgets the connection's cutoff and its commits.
func (t *Transaction) ResetDropCutoff() { t.dropCutoff, t.ownCommits = nil, nil }

// wasDropRefusedRecently reports whether the node has refused a drop within nowRefusalDuration.
func (p *Provider) wasDropRefusedRecently() (bool, error) {
	encoded, err := p.store.GetLocal(refusalTimeKey)
	if encoded == nil {
		return false, err
	}
	var refusalTime time.Time
	err = refusalTime.UnmarshalText(encoded)
	return p.store.GetOptions().Now().Sub(refusalTime) < nowRefusalDuration, err
}

func (t *Transaction) findDropCutoff(ctx context.Context, point string) (*dropCutoff, error) {
	view, err := t.provider.store.AcquireCompleteView(ctx)
	if err != nil {
		return nil, err
	}
	defer view.Release()
	if strings.EqualFold(point, "now") {
		if wasRefused, err := t.provider.wasDropRefusedRecently(); err != nil {
			return nil, err
		} else if wasRefused {
			return nil, newCutoffError(view, "%s cannot be 'now' for an hour after a refused drop, because the migration's copy can be older", DropCutoffVariable)
		}
		visible := view
		for _, opened := range t.sources {
			if opened.branchName == "" && t.hasUsedTable { // a copy in this transaction reads its snapshot
				visible = opened.GetView()
			}
		}
		return &dropCutoff{visible.GetOrdinal(), visible.SelectCommits()}, nil
	}
	ordinal, err := history.FindState(view, point)
	if err != nil {
		return nil, fmt.Errorf("%s %.80q: %w", DropCutoffVariable, point, err)
	}
	commits, err := view.NewArrivalReader().SelectCommits(ordinal)
	return &dropCutoff{ordinal, commits}, err
}

// newCutoffError returns a refusal that tells how to choose a cutoff in view, which is the node's.
func newCutoffError(view *store.View, causeFormat string, arguments ...any) error {
	records, err := store.LoadSchemaRecords(view.GetState())
	if err != nil {
		return err
	}
	slices.SortFunc(records, func(left, right schema.Record) int { return cmp.Compare(right.Clock, left.Clock) })
	var listed []string
	for _, record := range records[:min(len(records), listedSchemaCommitCount)] {
		if arrival, err := view.NewArrivalReader().FindCommit(record.Dot); err == nil && arrival != nil && len(record.Changes) > 0 {
			listed = append(listed, fmt.Sprintf("%s at %s (%.32s)", record.Dot, arrival.GetTime().Format(arrivallog.TimeLayout), record.Changes[0].Describe()))
		}
	}
	return mysql.NewSQLError(mysql.EROptionPreventsStatement, "", "%s. Set it to a commit ID or UTC time from before the rows were copied, or to the present time if nothing copied them. "+
		"Latest schema commits: %s", fmt.Sprintf(causeFormat, arguments...), cmp.Or(strings.Join(listed, "; "), "none is retained"))
}

// RecordOwnCommit notes a commit of the connection, which can be zero, to branchName.
func (t *Transaction) RecordOwnCommit(branchName string, dot causal.Dot) {
	if dot.IsZero() || branchName != "" {
		return
	} else if last := len(t.ownCommits) - 1; last >= 0 && t.ownCommits[last].Epoch == dot.Epoch && t.ownCommits[last].Last+1 == dot.Sequence {
		t.ownCommits[last].Last++
		return
	} else if len(t.ownCommits) == maxOwnRangeCount {
		t.ownCommits = slices.Delete(t.ownCommits, 0, maxOwnRangeCount/4)
	}
	t.ownCommits = append(t.ownCommits, causal.Range{Epoch: dot.Epoch, First: dot.Sequence, Last: dot.Sequence})
}

// getDropCutoff returns that of a drop in target, or nil if none is stated.
func (t *Transaction) getDropCutoff(target *source) *schemachange.Cutoff {
	stated, node := cmp.Or(t.dropCutoff, t.provider.drops.cutoff.Load()), t.provider.store
	if stated == nil {
		return nil
	}
	view := node.AcquireView()
	defer view.Release()
	present, historyErr, own := view.SelectCommits(), view.NewArrivalReader().CheckRetained(stated.ordinal), slices.Clone(t.ownCommits)
	slices.SortStableFunc(own, func(left, right causal.Range) int { return cmp.Compare(left.Epoch, right.Epoch) })
	isOwn := func(dot causal.Dot) bool {
		index := sort.Search(len(own), func(index int) bool {
			return dot.Compare(causal.Dot{Epoch: own[index].Epoch, Sequence: own[index].Last}) <= 0
		})
		return index < len(own) && own[index].Epoch == dot.Epoch && own[index].First <= dot.Sequence || target.branchName != "" && !present.Covers(dot)
	}
	return &schemachange.Cutoff{IsLater: func(dot causal.Dot) bool { return !stated.commits.Covers(dot) }, IsOwn: isOwn, CheckHistory: func() error { return historyErr }}
}

var errHasRecord = errors.New("the table has a record")

// refuseDrop returns the error of a drop without a cutoff, if that can hide a write which a copy has missed.
func (p *Provider) refuseDrop(target *source, table *schema.Table) error {
	if p.drops.hasOtherMembers == nil {
		return nil
	} else if hasOtherMembers, err := p.drops.hasOtherMembers(); !hasOtherMembers || err != nil {
		return err
	}
	if target.branchName != "" {
		handle, err := p.branches.Acquire(target.branchName)
		if err != nil {
			return err
		}
		defer handle.Release()
		if !handle.WasRefreshed() {
			return nil
		}
	}
	if err := target.GetView().ScanRows(table.ID, func([]byte, *merge.Record) error { return errHasRecord }); !errors.Is(err, errHasRecord) {
		return err
	}
	if err := p.store.SetLocal(refusalTimeKey, []byte(p.store.GetOptions().Now().Format(time.RFC3339Nano)), true); err != nil {
		return err
	}
	view := p.store.AcquireView()
	defer view.Release()
	return newCutoffError(view, "dropping data of table %s needs %s, unless the copy runs on a new branch too", table.Name, DropCutoffVariable)
}
