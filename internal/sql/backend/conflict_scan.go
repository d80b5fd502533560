package backend

import (
	"context"
	"regexp"
	"slices"
	"strings"

	"github.com/cespare/xxhash/v2"
	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/expression"
	"github.com/dolthub/go-mysql-server/sql/types"

	"meshdb/internal/history/conflict"
	"meshdb/internal/storage/store"
)

// ConflictScan returns rows of mesh_conflicts, and notes which of them the statement shows; see conflict.Viewer.
type ConflictScan struct {
	sql.RowIter
	condition sql.Expression // nil if every row is returned
	listing   *pendingListing
}

// pendingListing holds the conflicts that the running statement has read from view. A join, subquery, limit or aggregate can
// still remove one, so it counts as shown only once its ID or detail is in a value that leaves the statement.
type pendingListing struct {
	// view is nil, and receipt is set, once the statement that read it has ended.
	view    *store.View
	receipt conflict.ListingReceipt
	// isShown has an entry for each ID, and idsByDetail one for the hash of each detail that was read and not yet shown.
	isShown     map[string]bool
	idsByDetail map[uint64][]string
	// firstCommits lists the commits that the detail of the first conflict names.
	firstCommits []string
	// hasReadAuthors is true if the statement has read mesh_conflict_authors.
	hasReadAuthors bool
}

var commitIDPattern = regexp.MustCompile(`[0-9a-f]{16}-\d+`)

// NoteOutput takes the values that the running statement returns, assigns to variables or passes to a procedure.
func (t *Transaction) NoteOutput(values ...any) {
	for _, listing := range t.pendingListings {
		for _, output := range values {
			var text string
			switch output := output.(type) {
			case string:
				text = output
			case []byte:
				text = string(output)
			case lazyJSON:
				text = string(output)
			case sql.JSONWrapper:
				text, _ = types.JsonToMySqlString(context.Background(), output) // a document without text shows nothing
			}
			// A function such as JSON_PRETTY changes a detail, which only the sole conflict of a query can then be.
			if len(listing.isShown) == 1 && len(listing.firstCommits) > 0 &&
				!slices.ContainsFunc(listing.firstCommits, func(id string) bool { return !strings.Contains(text, id) }) {
				for id := range listing.isShown {
					listing.isShown[id] = true
				}
			}
			listing.markIDsShown(text)
			hash := xxhash.Sum64String(text)
			for _, id := range listing.idsByDetail[hash] {
				listing.isShown[id] = true
			}
			delete(listing.idsByDetail, hash) // a bulk update gives many conflicts one detail
		}
	}
}

// markIDsShown marks the conflicts whose ID is in text. A regular expression would take most of a listing's time.
func (l *pendingListing) markIDsShown(text string) {
	start := 0
	for index, digit := range []byte(text) {
		if (digit < '0' || digit > '9') && (digit < 'a' || digit > 'f') {
			start = index + 1
		} else if id := text[start : index+1]; len(id) == 2*len(store.ConflictID{}) {
			if _, isRead := l.isShown[id]; isRead {
				l.isShown[id] = true
			}
			start = index + 1
		}
	}
}

// SuspendedListings holds what a statement has read of mesh_conflicts, apart from its snapshots.
type SuspendedListings []*pendingListing

// SuspendListings removes what the finished statement has read of mesh_conflicts. It must precede CloseCursors.
func (t *Transaction) SuspendListings() (suspended SuspendedListings) {
	suspended, t.pendingListings = t.pendingListings, nil
	for _, listing := range suspended {
		if listing.view != nil {
			listing.view, listing.receipt = nil, conflict.NewListingReceipt(listing.view, listing.hasReadAuthors)
		}
	}
	return suspended
}

// ResumeListings makes suspended a part of the running statement, which returns its rows.
func (t *Transaction) ResumeListings(suspended SuspendedListings) {
	t.pendingListings = append(t.pendingListings, suspended...)
}

// ListReceipts returns a receipt for each listing.
func (s SuspendedListings) ListReceipts() (receipts []conflict.ListingReceipt) {
	for _, listing := range s {
		receipt := listing.receipt
		for id, isShown := range listing.isShown {
			if isShown {
				receipt.ShownIDs = append(receipt.ShownIDs, id)
			}
		}
		receipts = append(receipts, receipt)
	}
	return receipts
}

// RecordListings records what the finished statement has read of mesh_conflicts. It must precede CloseCursors.
func (t *Transaction) RecordListings(ctx *sql.Context) error {
	for _, receipt := range t.SuspendListings().ListReceipts() {
		view, err := t.TakeSnapshot(ctx, receipt.BranchName)
		if err == nil {
			err = conflict.Viewer{Account: ctx.Client().User, Connection: &t.ConflictListings}.RecordListing(view, receipt)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// ForgetListings follows a reset of the connection, whose next user has seen no conflict and no preview.
func (t *Transaction) ForgetListings() {
	t.ConflictListings, t.PreviewToken = conflict.ConnectionListings{}, ""
}

// openConflictScan returns nil unless t is mesh_conflicts, and the plan reads more than the IDs that it looks up.
func (t *systemTable) openConflictScan(ctx *sql.Context, lookup sql.IndexLookup) (sql.RowIter, error) {
	if t.name != conflictsTableName || t.conflicts.skipsDetails && (t.conflicts.skipsIDs || !lookup.IsEmpty()) {
		return nil, nil
	}
	transaction := getTransaction(ctx)
	view, err := transaction.GetView(ctx, t.database.branchName)
	if err != nil {
		return nil, err
	}
	rows, err := t.PartitionRows(ctx, &partition{lookup: lookup})
	return &ConflictScan{RowIter: rows, listing: transaction.getPendingListing(view)}, err
}

func (t *Transaction) getPendingListing(view *store.View) *pendingListing {
	index := slices.IndexFunc(t.pendingListings, func(listing *pendingListing) bool { return listing.view == view })
	if index < 0 {
		index = len(t.pendingListings)
		t.pendingListings = append(t.pendingListings, &pendingListing{view: view, isShown: map[string]bool{}, idsByDetail: map[uint64][]string{}})
	}
	return t.pendingListings[index]
}

// AddCondition makes the scan skip the rows for which condition is not true, so that their details are not taken for those of others.
func (s *ConflictScan) AddCondition(condition sql.Expression) {
	s.condition = expression.JoinAnd(s.condition, condition)
}

// Next implements sql.RowIter.
func (s *ConflictScan) Next(ctx *sql.Context) (sql.Row, error) {
	for {
		row, err := s.RowIter.Next(ctx)
		var isSelected any = true
		if err == nil && s.condition != nil {
			isSelected, err = sql.EvaluateCondition(ctx, s.condition, row)
		}
		if err != nil {
			return nil, err
		}
		if sql.IsTrue(isSelected) {
			s.listing.addConflict(row[0].(string), row[len(row)-1])
			return row, nil
		}
	}
}

func (l *pendingListing) addConflict(id string, detail any) {
	if _, isRead := l.isShown[id]; isRead {
		return
	}
	l.isShown[id] = false
	if text, hasDetail := detail.(lazyJSON); hasDetail {
		hash := xxhash.Sum64String(string(text))
		l.idsByDetail[hash] = append(l.idsByDetail[hash], id)
		if len(l.isShown) == 1 {
			l.firstCommits = commitIDPattern.FindAllString(string(text), -1)
		}
	}
}
