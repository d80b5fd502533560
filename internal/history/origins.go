package history

import (
	"cmp"
	"encoding/json"
	"slices"
	"strings"

	"meshdb/internal/model/causal"
	"meshdb/internal/model/commit"
	"meshdb/internal/storage/store"
)

// MergeKeyPrefix starts the key of the replicated setting that records a branch's merge. Its value is JSON with the fields of MergedOrigins.
const MergeKeyPrefix = "branch/"

// MergedOrigins names the private commits that a merge was the first to deliver. They are the origins of its versions.
type MergedOrigins struct {
	// Firsts and Tips have the first and the last of those commits in each epoch. Formats 1 to 3 have no Firsts, and formats 1 and 2 no Tips.
	Firsts []causal.Dot `json:"firsts,omitempty"`
	Tips   []causal.Dot `json:"tips"`
	// Carrier is the commit of a refresh among them. In format 3 it is the origin of all work that it holds.
	Carrier causal.Dot `json:"carrier,omitzero"`
	// FirstCarrier is that of the first refresh, if Carrier has carried its work again.
	FirstCarrier causal.Dot `json:"first_carrier,omitzero"`
}

func (o MergedOrigins) contains(origin causal.Dot) bool {
	return (origin == o.Carrier || origin == o.FirstCarrier) && !origin.IsZero() ||
		slices.ContainsFunc(o.Firsts, func(first causal.Dot) bool { return first.Epoch == origin.Epoch && first.Sequence <= origin.Sequence }) &&
			slices.ContainsFunc(o.Tips, func(tip causal.Dot) bool { return tip.Epoch == origin.Epoch && origin.Sequence <= tip.Sequence })
}

// readOwnOrigins returns the commits whose writes header was the first to make on a node: those that it has merged or salvaged.
func readOwnOrigins(header *commit.Header) (origins MergedOrigins, err error) {
	for _, setting := range header.Settings {
		if strings.HasPrefix(setting.Key, MergeKeyPrefix) && len(setting.Value) > 0 {
			err = json.Unmarshal(setting.Value, &origins)
		}
	}
	if original := store.FindSalvagedCommit(header); !original.IsZero() {
		origins.Firsts, origins.Tips = append(origins.Firsts, original), append(origins.Tips, original)
	}
	return origins, err
}

// OriginResolver finds the commit of a node that stands for the origin of a version. It is not safe for concurrent use.
type OriginResolver struct {
	view          *store.View
	mergesByEpoch map[causal.Epoch][]deliveringMerge // nil until it is needed
}

type deliveringMerge struct {
	MergedOrigins
	dot causal.Dot
}

// NewOriginResolver returns a resolver for the versions in view.
func NewOriginResolver(view *store.View) *OriginResolver { return &OriginResolver{view: view} }

// Resolve returns the merge that delivered origin, if that is a private commit of a branch, or else origin.
func (r *OriginResolver) Resolve(origin causal.Dot) (_ causal.Dot, err error) {
	if origin.IsZero() || r.view.Store.GetGraph().Covers(origin) || r.view.IsOutsideCommit(origin) {
		return origin, nil
	}
	if r.mergesByEpoch == nil {
		r.mergesByEpoch = map[causal.Epoch][]deliveringMerge{}
		scanErr := r.view.ScanSettings(MergeKeyPrefix, func(_ string, version store.SettingVersion) {
			delivering := deliveringMerge{dot: version.Dot}
			if len(version.Value) > 0 {
				err = cmp.Or(err, json.Unmarshal(version.Value, &delivering.MergedOrigins))
			}
			for _, first := range append(delivering.Firsts, delivering.Carrier, delivering.FirstCarrier) {
				r.mergesByEpoch[first.Epoch] = append(r.mergesByEpoch[first.Epoch], delivering)
			}
		})
		err = cmp.Or(err, scanErr)
	}
	for _, delivering := range r.mergesByEpoch[origin.Epoch] {
		if delivering.contains(origin) {
			return delivering.dot, err
		}
	}
	return origin, err
}
