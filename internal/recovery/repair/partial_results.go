package repair

import (
	"errors"
	"fmt"
	"strings"

	"meshdb/internal/model/commit"
	"meshdb/internal/model/merge"
	"meshdb/internal/recovery/evidence"
)

// ErrPartialResult reports that the repair could show a state which the node never had, or discard readable edits. Nothing was changed.
var ErrPartialResult = errors.New("the damage has destroyed the only copy of a write")

// maxListedPartialResultCount bounds the length of the error.
const maxListedPartialResultCount = 10

func (r *Report) addPartialResult(format string, arguments ...any) {
	r.PartialResults = append(r.PartialResults, fmt.Sprintf(format, arguments...))
}

// checkPartialResults fails with ErrPartialResult unless the report has none, or the operator allows them.
func (r *storeRepair) checkPartialResults() error {
	results := r.report.PartialResults
	if len(results) == 0 || r.AllowsPartialResults {
		return nil
	} else if len(results) > maxListedPartialResultCount {
		results = append(results[:maxListedPartialResultCount:maxListedPartialResultCount], fmt.Sprintf("and %d more", len(results)-maxListedPartialResultCount))
	}
	return fmt.Errorf("%w (%s)", ErrPartialResult, strings.Join(results, "; "))
}

// addPartialResults judges the rewriting of salvaged, whose replacement has rowCount operations.
func (r *rewriter) addPartialResults(salvaged *salvagedCommit, rowCount int, hasOmittedEdits bool) {
	dot := salvaged.Header.Dot
	// The versions of another node's commit replace nothing outside a conflict; see restrictForeignCommits.
	if r.evidence.ScopeBase != nil && !r.evidence.IsOwnEpoch(dot.Epoch) {
		return
	}
	switch {
	case rowCount > 0 && !salvaged.HasBody && r.mayLackRows && !r.isWhole[dot]:
		r.report.addPartialResult("commit %s can be a part of its transaction", dot)
	case hasOmittedEdits && !r.isOffline:
		r.report.addPartialResult("commit %s edits rows or columns of a lost commit, and those edits are omitted", dot)
	case r.rewrittenSinceLoss != nil && r.removesValuesFromBeforeLoss(salvaged):
		r.report.addPartialResult("commit %s deletes rows or values that a lost commit can have copied", dot)
	}
	if r.rewrittenSinceLoss != nil {
		r.rewrittenSinceLoss[dot] = true
	}
}

// removesValuesFromBeforeLoss reports whether salvaged deletes a row, or assigns NULL to a column, that a lost commit can have read.
func (r *rewriter) removesValuesFromBeforeLoss(salvaged *salvagedCommit) bool {
	for _, operation := range salvaged.Operations {
		for reference := range operation.Supersedes {
			if dot := reference.ID.Dot; !r.rewrittenSinceLoss[dot] && !r.translateDot(dot).IsZero() && removesColumn(operation, reference.Column) {
				return true
			}
		}
	}
	return false
}

// removesColumn is false for an insert, which also writes the deletions of its key's earlier rows.
func removesColumn(operation *evidence.Operation, column commit.ColumnID) (isRemoved bool) {
	for _, write := range operation.Writes {
		version := merge.Version{Column: write.Column, Priority: write.Priority, Value: write.Value, Annotation: write.Annotation}
		if write.Column == commit.PresenceColumn && !version.IsDeletion() {
			return false
		}
		isRemoved = isRemoved || write.Column == commit.PresenceColumn || write.Column == column && write.Value.IsNull()
	}
	return isRemoved
}
