package history

import (
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"maps"
	"math"
	"slices"
	"strings"

	"meshdb/internal/history/changeset"
	"meshdb/internal/model/causal"
	"meshdb/internal/model/commit"
	"meshdb/internal/model/merge"
	"meshdb/internal/model/schema"
	"meshdb/internal/storage/commitlog"
	"meshdb/internal/storage/store"
)

// MaxDependentRowCount bounds the review list in a RevertResult.
const MaxDependentRowCount = 10_000

// operationsPerChildLookup is the cost of finding and reading one parent's children under one foreign key,
// in operations read from the log.
const operationsPerChildLookup = 4

// ReviewList is one page of the rows whose author had seen a reverted commit but not its revert, and that refer to
// a row which the revert changes or moves references away from.
type ReviewList struct {
	DependentRows     []DependentRow `json:"dependent_rows"`
	DependentRowCount int            `json:"dependent_row_count"` // on all pages
}

// DependentRow is a row whose reference needs a person's review.
type DependentRow struct {
	RowName
	ForeignKey string `json:"foreign_key"`
	// Parent.Key is nil if no row holds the referenced value.
	Parent RowName    `json:"parent"`
	Commit causal.Dot `json:"commit"` // wrote the reference
	// WrittenBy describes Commit. Only DescribeAuthors sets it.
	WrittenBy *Commit `json:"written_by,omitempty"`
}

// Review is the review list of an applied revert.
type Review struct {
	Commit causal.Dot `json:"commit"`
	ReviewList
}

// GetReview returns the current review list of a revert. id names the revert, or a commit that it reverted.
func GetReview(ctx context.Context, view *store.View, id string, page Page) (Review, error) {
	if err := page.Validate(); err != nil {
		return Review{}, err
	}
	revert, err := findReviewedRevert(view, id)
	if err != nil {
		return Review{}, err
	}
	list, err := buildReviewList(ctx, view, revert, page)
	return Review{revert.Dot, list}, err
}

// findReviewedRevert returns the commit id if it is a revert, and otherwise its revert.
func findReviewedRevert(view *store.View, id string) (*commit.Commit, error) {
	dot, err := ParseCommitID(id)
	if err != nil {
		return nil, err
	}
	revertedBy, err := findRevert(view, dot)
	if err != nil {
		return nil, err
	}
	revert, err := view.GetCommit(dot)
	if !revertedBy.IsZero() && (err != nil || revert.Kind != commit.KindRevert) {
		revert, err = view.GetCommit(revertedBy)
	}
	if err != nil {
		return nil, classifyLogError(err, ErrRefused)
	} else if !slices.ContainsFunc(revert.Settings, isRevertSetting) {
		return nil, NewError(ErrNotFound, "commit %s has no review list: it is neither a revert nor reverted", dot)
	}
	return revert, nil
}

// DescribeAuthors sets the WrittenBy of each row.
func (l ReviewList) DescribeAuthors(ctx context.Context, view *store.View) error {
	var dots []causal.Dot
	for _, row := range l.DependentRows {
		dots = append(dots, row.Commit)
	}
	slices.SortFunc(dots, causal.Dot.Compare)
	described, err := DescribeCommits(ctx, view, slices.Compact(dots))
	for index, row := range l.DependentRows {
		if found, isFound := described[row.Commit]; isFound {
			l.DependentRows[index].WrittenBy = &found
		}
	}
	return err
}

// listDependents derives the review list of revert from the current rows. A revert that is only planned has no Dot.
func listDependents(ctx context.Context, view *store.View, revert *commit.Commit) ([]changeset.Dependent, error) {
	scope, err := loadReviewScope(ctx, view, revert)
	if err != nil {
		return nil, err
	}
	dependents, err := scope.findDependents(ctx)
	if err != nil {
		return nil, err
	}
	return scope.selectUnreviewed(ctx, dependents)
}

// ListUnreviewedRows returns the children by keys, which can be dropped, that the review list of a retained revert has or would have.
func ListUnreviewedRows(ctx context.Context, view *store.View, keys []*schema.ForeignKey) (rows []merge.RowID, _ error) {
	writers, err := view.ListSettingCommits(RevertKeyPrefix)
	if err != nil {
		return nil, err
	}
	for _, dot := range slices.Compact(slices.SortedFunc(maps.Values(writers), causal.Dot.Compare)) {
		revert, err := view.GetCommit(dot)
		if errors.Is(err, commitlog.ErrPruned) {
			continue
		} else if err != nil {
			return nil, err
		}
		scope, err := loadReviewScope(ctx, view, revert)
		if err != nil {
			return nil, err
		}
		dependents, err := scope.search.FindUnder(ctx, keys)
		if err == nil {
			dependents, err = scope.selectUnreviewed(ctx, dependents)
		}
		if err != nil {
			return nil, err
		}
		for _, dependent := range dependents {
			rows = append(rows, dependent.Child)
		}
	}
	return rows, nil
}

// selectUnreviewed returns the review list that the results of s.search give.
func (s reviewScope) selectUnreviewed(ctx context.Context, dependents []changeset.Dependent) (_ []changeset.Dependent, err error) {
	view, revert, origins := s.view, s.revert, NewOriginResolver(s.view)
	for index := 0; index < len(dependents) && err == nil; index++ {
		dependent := &dependents[index]
		// A repair can have lost the author's commit, and made it again.
		if dependent.Author, err = origins.Resolve(dependent.Author); !view.Store.GetGraph().Covers(dependent.Author) {
			dependent.Author = cmp.Or(dependent.Writer, dependent.Author)
		}
	}
	if err == nil && len(dependents) > 0 {
		dependents, err = s.selectByAuthor(ctx, dependents)
	}
	dependents = slices.CompactFunc(dependents, func(left, right changeset.Dependent) bool {
		return left.ForeignKey == right.ForeignKey && left.Child == right.Child
	})
	if err != nil || revert.Dot.IsZero() {
		return dependents, err
	}
	return removeReviewed(view, revert.Dot, dependents)
}

func buildReviewList(ctx context.Context, view *store.View, revert *commit.Commit, page Page) (ReviewList, error) {
	dependents, err := listDependents(ctx, view, revert)
	if err != nil {
		return ReviewList{}, err
	}
	list := ReviewList{DependentRows: []DependentRow{}, DependentRowCount: len(dependents)}
	rows := view.NewRowReaders()
	defer rows.Close()
	for index, dependent := range dependents {
		if !page.Contains(index) {
			continue
		}
		child, childErr := readRowName(rows, dependent.ForeignKey.Child, dependent.Child)
		parent, parentErr := readParentName(view, rows, dependent)
		if err := errors.Join(childErr, parentErr); err != nil {
			return list, err
		}
		list.DependentRows = append(list.DependentRows, DependentRow{child, dependent.ForeignKey.Name, parent, dependent.Author, nil})
	}
	return list, nil
}

func readParentName(view *store.View, rows *store.RowReaders, dependent changeset.Dependent) (RowName, error) {
	table, id := dependent.ForeignKey.Parent, dependent.Parent
	if id == nil {
		err := view.FindRowIDs(table, dependent.ForeignKey.ParentIndex, []byte(dependent.Reference), func(found merge.RowID) error {
			id = &found
			return errStopScan
		})
		if id == nil {
			return RowName{Database: table.DatabaseName, Table: table.Name}, err
		}
	}
	return readRowName(rows, table, *id)
}

// reviewScope is a revert with the commits that it reverted.
type reviewScope struct {
	view   *store.View
	revert *commit.Commit
	// targets is nil if gc has pruned one. Any commit with a clock above oldestClock may then have seen it.
	targets     []causal.Dot
	oldestClock causal.Clock
	search      changeset.DependentSearch
}

func loadReviewScope(ctx context.Context, view *store.View, revert *commit.Commit) (reviewScope, error) {
	clocks := map[causal.Dot]causal.Clock{}
	for _, setting := range revert.Settings {
		if id, isRevertKey := strings.CutPrefix(setting.Key, RevertKeyPrefix); isRevertKey && len(setting.Value) > 0 {
			target, err := causal.ParseDot(id)
			if err != nil {
				return reviewScope{}, err
			}
			clock, _ := binary.Uvarint(setting.Value)
			clocks[target] = causal.Clock(clock)
		}
	}
	scope := reviewScope{view: view, revert: revert, targets: slices.Collect(maps.Keys(clocks)), oldestClock: math.MaxUint64}
	described, err := DescribeCommits(ctx, view, scope.targets)
	var retained []causal.Range
	for target, clock := range clocks {
		if scope.oldestClock = min(scope.oldestClock, clock); described[target].IsPruned {
			scope.targets = nil
		} else {
			retained = append(retained, causal.Range{Epoch: target.Epoch, First: target.Sequence, Last: target.Sequence})
		}
	}
	var targets []commit.Commit
	if err == nil {
		targets, err = view.ReadCommits(ctx, retained)
	}
	scope.search = changeset.NewDependentSearch(view, *revert, targets, scope.oldestClock)
	return scope, err
}

// findDependents searches the cheaper side: the children of the affected rows, which for a bulk update can
// be most of the database, or the commits since the first target, which for an old one can be most of the log.
// A later reading always searches the children, and so does one after a state sync has brought rows without their commits.
func (s reviewScope) findDependents(ctx context.Context) ([]changeset.Dependent, error) {
	search := s.search
	maxWeight := min(operationsPerChildLookup*search.EstimateLookupCount(), maxDiffWeight)
	if maxWeight == 0 {
		return nil, nil
	} else if s.targets == nil || !s.revert.Dot.IsZero() {
		return search.FindByIndex(ctx)
	}
	suffix, err := findLongestLogSuffix(s.view, s.targets, maxWeight)
	if err != nil {
		return nil, err
	}
	if suffix.weight > maxWeight {
		return search.FindByIndex(ctx)
	}
	commits, err := s.view.ReadCommits(ctx, slices.Collect(maps.Values(suffix.ranges)))
	if err != nil {
		return nil, err
	}
	if late, err := findLatePrunedCommits(s.view, &suffix, append(listParents(commits), s.view.GetHeads()...)); err != nil {
		return nil, err
	} else if len(late) > 0 {
		return search.FindByIndex(ctx)
	}
	return search.FindInCommits(ctx, commits)
}

// selectByAuthor keeps the dependents whose author had seen a target but not the revert. One whose author is
// pruned stays, if its clock allows that.
func (s reviewScope) selectByAuthor(ctx context.Context, dependents []changeset.Dependent) ([]changeset.Dependent, error) {
	targetDescendants, err := findPossibleDescendants(ctx, s.view, s.targets)
	hasSeenRevert := func(causal.Dot) bool { return false }
	if err == nil && !s.revert.Dot.IsZero() {
		hasSeenRevert, err = FindObservers(ctx, s.view, s.revert.Dot)
	}
	return slices.DeleteFunc(dependents, func(dependent changeset.Dependent) bool {
		switch author := dependent.Author; {
		case hasSeenRevert(author) || slices.Contains(s.targets, author):
			return true
		case targetDescendants.contains(author):
			return false
		case author != dependent.Writer:
			return true
		}
		_, err := s.view.FindLogBlock(dependent.Author)
		return s.targets != nil && !errors.Is(err, commitlog.ErrPruned)
	}), err
}
