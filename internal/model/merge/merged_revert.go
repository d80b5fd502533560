package merge

import (
	"meshdb/internal/model/causal"
	"meshdb/internal/model/commit"
)

// RecognizeMergedReverts precedes Revert. It makes the versions that a branch's reverts put back count as a revert's, although a merge
// wrote them. revertingMerges holds the merges that delivered any revert, and redoingMerge is the last commit that undid a revert of target.
func (d *Draft) RecognizeMergedReverts(target *Effect, revertingMerges map[causal.Dot]bool, redoingMerge causal.Dot) {
	for index := range d.row.Versions {
		version := &d.row.Versions[index]
		if version.Kind != commit.KindMerge || version.Priority != commit.Derived || version.Dot == target.Dot || !revertingMerges[version.Dot] {
			continue
		}
		// A value that the branch wrote itself has no origin, and a presence version never has one.
		written := target.Written.GetRegister(version.Column)
		isRepeated := len(written) > 0 && version.Origin == written[0].GetOrigin()
		if !isColumn(version.Column) && len(written) > 0 {
			isRepeated = version.Dot == redoingMerge || !version.IsDeletion() && version.Generation == written[0].Generation
		}
		if isRepeated {
			version.Kind = commit.KindRevert
		}
	}
}
