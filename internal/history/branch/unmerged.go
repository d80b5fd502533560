package branch

import (
	"cmp"
	"encoding/json"
	"errors"
	"slices"

	"meshdb/internal/history"
	"meshdb/internal/model/causal"
	"meshdb/internal/model/commit"
	"meshdb/internal/model/merge"
	"meshdb/internal/storage/store"
)

// settingPrefix starts the key of each mergeRecord.
const settingPrefix = history.MergeKeyPrefix

// source is an open branch.
type source struct {
	manifest manifest
	store    *store.Store
	// original is set if a repair has rebuilt store on a later state of the node: the commits that the branch had held.
	original causal.Coverage
	// keepsLocalRows is set for the refreshes of a repair, which the user has not asked for. They copy the rows of the node-local tables too.
	keepsLocalRows bool
}

// mergeRecord is the value of the replicated setting "branch/ID/POSITION", which a merge's commit holds. ID is
// the branch's first. The setting is never pruned, and the store knows which commit wrote it.
type mergeRecord struct {
	Name string       `json:"name"`
	Base []causal.Dot `json:"base"`
	// Position is the branch's last merged commit.
	Position causal.Dot `json:"position"`
	// An older copy of the branch finds its own commits among the tips.
	history.MergedOrigins
	// DeliveredDrops lists the dropped objects whose writes the merge has. It omitted those to any other that it dropped.
	DeliveredDrops []droppedObject `json:"delivered_drops,omitempty"`

	commit causal.Dot
	clock  causal.Clock
}

func (m manifest) getFirstID() string { return cmp.Or(m.FirstID, m.ID) }

// hasBaseIn reports whether target holds every commit that the branch is based on.
func (m manifest) hasBaseIn(target *store.Store) bool {
	return !slices.ContainsFunc(m.Base, func(head causal.Dot) bool { return !target.GetGraph().Covers(head) })
}

func (m manifest) getSettingPrefix() string { return settingPrefix + m.getFirstID() + "/" }

func (s source) newMergeSetting(work *unmergedWork, delivered []droppedObject) commit.Setting {
	position := work.view.GetHeads()[0]
	origins := history.MergedOrigins{Tips: work.tips}
	if !s.manifest.Carrier.IsZero() && work.state.IsUnmerged(s.manifest.Carrier) {
		origins.Carrier, origins.FirstCarrier = s.manifest.Carrier, s.manifest.FirstCarrier
	}
	for _, tip := range work.tips {
		origins.Firsts = append(origins.Firsts, causal.Dot{Epoch: tip.Epoch, Sequence: work.state.Delivered.GetLast(tip.Epoch) + 1})
	}
	return commit.Setting{
		Key:   s.manifest.getSettingPrefix() + position.String(),
		Value: history.EncodeJSON(mergeRecord{Name: s.manifest.Name, Base: s.manifest.Base, Position: position, MergedOrigins: origins, DeliveredDrops: delivered}),
	}
}

// unmergedWork is a branch's commits since its last merge.
type unmergedWork struct {
	// view is the branch's, and must be released.
	view  *store.View
	state merge.BranchState
	// base and merged are the sets of those names in state.
	base, merged *causal.CommitSet
	// ranges holds the commits, newest epoch first.
	ranges []causal.Range
	// tips has the last commit of each range but the carrier's, and the manifest's CarriedTips until a merge has recorded them.
	tips []causal.Dot
	// mergesByPosition has the record of each merge, by its last commit.
	mergesByPosition map[causal.Dot]mergeRecord
	// repeatedDrops lists the objects that the branch restored, wrote and dropped again before a refresh. listSchemaChanges sets it.
	repeatedDrops []droppedObject
}

func (s source) findUnmergedWorkOn(node *store.Store) (*unmergedWork, error) {
	view := node.AcquireView()
	defer view.Release()
	return s.findUnmergedWork(view)
}

// listMerges returns the merges in target of every copy of the branch.
func (m manifest) listMerges(target *store.View) (merges []mergeRecord, err error) {
	scanErr := target.ScanSettings(m.getSettingPrefix(), func(_ string, version store.SettingVersion) {
		if record := (mergeRecord{commit: version.Dot, clock: version.Clock}); len(version.Value) > 0 {
			err = errors.Join(err, json.Unmarshal(version.Value, &record))
			merges = append(merges, record)
		}
	})
	return merges, errors.Join(err, scanErr)
}

// findUnmergedWork returns the branch's commits that no merge in target holds.
func (s source) findUnmergedWork(target *store.View) (*unmergedWork, error) {
	merges, err := s.manifest.listMerges(target)
	if err != nil {
		return nil, err
	}
	graph := s.store.GetGraph()
	checkReads := graph.WatchReads()
	legacyMerges, err := s.listMergesUnderOtherIDs(target, graph.SelectAll())
	if err != nil {
		return nil, err
	}
	merges = append(merges, legacyMerges...)
	work := &unmergedWork{state: merge.BranchState{MergeCommits: map[causal.Dot]bool{}, ForeignMerges: map[causal.Dot]bool{}, DeliveredBeforeBase: causal.Coverage{}}}
	work.view, work.mergesByPosition = s.store.AcquireView(), map[causal.Dot]mergeRecord{}
	held := graph.SelectAll()
	work.base, work.merged = held.SelectNodes(func(node string) bool { return node != s.store.GetOptions().Node }), held.Clone()
	if s.original != nil {
		held = graph.NewSet(s.original)
		for epoch, last := range s.original {
			// The rows have versions of merged commits under IDs that the rebuilt store lacks.
			work.merged.SetLast(epoch, cmp.Or(work.merged.GetLast(epoch), last))
		}
	}
	work.state.Held, work.state.Base, work.state.Merged = held, work.base, work.merged

	var positions causal.Vector
	for _, record := range merges {
		positions = append(append(positions, record.Position), record.Tips...)
		work.mergesByPosition[record.Position] = record
		if work.state.Held.Covers(record.commit) {
			for _, tip := range append(slices.Clip(record.Tips), record.Position) {
				work.state.DeliveredBeforeBase.Add(tip)
			}
		}
		if work.state.Held.Covers(record.Position) {
			work.state.MergeCommits[record.commit] = true
		} else if !work.state.Held.Covers(record.commit) {
			work.state.ForeignMerges[record.commit] = true
			if len(record.Tips) == 0 && held.GetLast(record.Position.Epoch) == 0 {
				work.state.LegacyMergeClock = max(work.state.LegacyMergeClock, record.clock)
			}
		}
	}
	merged := graph.Expand(positions)
	work.tips = slices.DeleteFunc(slices.Clone(s.manifest.CarriedTips), merged.Covers)
	// Another copy of the branch can have merged all the work that a refresh carried.
	if len(work.tips) == 0 && !s.manifest.Carrier.IsZero() {
		merged.Add(s.manifest.Carrier)
	}
	work.state.Carrier, work.state.Carried, work.state.Delivered = s.manifest.Carrier, causal.Coverage{}, merged
	for _, tip := range s.manifest.CarriedTips {
		work.state.Carried.Add(tip)
	}
	if !s.manifest.FirstCarrier.IsZero() {
		work.state.Carried.Add(s.manifest.FirstCarrier)
	}
	// The branch's own commits are a path that ends in its only head.
	for dots := slices.Clone(work.view.GetHeads()); len(dots) == 1 && !merged.Covers(dots[0]) && !work.state.Base.Covers(dots[0]); {
		record, _ := graph.GetRecord(dots[0].Epoch)
		work.ranges = append(work.ranges, causal.Range{Epoch: record.Epoch, First: merged.GetLast(record.Epoch) + 1, Last: dots[0].Sequence})
		// The carrier stands for the carried tips. Another copy of the branch merges those, and never the carrier.
		if dots[0] != s.manifest.Carrier {
			work.tips = append(work.tips, dots[0])
		}
		work.merged.SetLast(record.Epoch, merged.GetLast(record.Epoch))
		dots[0] = record.Continues
	}
	if err := checkReads(); err != nil {
		work.view.Release()
		return nil, err
	}
	return work, nil
}
