package past

import (
	"cmp"
	"slices"

	"meshdb/internal/base/wire"
	"meshdb/internal/model/causal"
	"meshdb/internal/model/schema"
	"meshdb/internal/storage/kv"
	"meshdb/internal/storage/store"
)

// State is the replicated tables of a store after one of its writes. It is valid while its view is held, and safe for concurrent use.
type State struct {
	Catalog *schema.Catalog
	view    *store.View
	window  *window
}

// NewState returns the state with an ordinal that is not after that of view, or arrivallog.ErrNotRetained.
func NewState(view *store.View, ordinal uint64) (*State, error) {
	log := view.NewArrivalReader()
	if err := log.CheckRetained(ordinal); err != nil {
		return nil, err
	}
	states, err := newWindow(log, ordinal, nil)
	if err != nil {
		return nil, err
	}
	catalog, err := loadCatalog(view, (&ordinalIndex{window: states, present: view.SelectCommits()}).isInLast)
	return &State{catalog, view, states}, err
}

// HasIndex reports whether a table of an earlier state of view can be read through one of its indexes. That needs the index's present entries.
func HasIndex(view *store.View, table *schema.Table, index *schema.Index) bool {
	_, present := findPresentIndex(view, table, index)
	return index == table.Primary || present != nil
}

// findPresentIndex returns the definitions in view of a table and its secondary index, or nil if the index's entries are gone.
func findPresentIndex(view *store.View, table *schema.Table, index *schema.Index) (*schema.Table, *schema.Index) {
	if present := view.GetCatalog().Tables[table.ID]; present != nil {
		for _, other := range present.Indexes {
			if other.StorageID == index.StorageID {
				return present, other
			}
		}
	}
	return nil, nil
}

func listSchemaCommits(view *store.View) (dots []causal.Dot, err error) {
	err = view.GetState().ScanPrefix(kv.SchemaSpace, nil, func(key, _ []byte) error {
		dots = append(dots, causal.ReadDot(new(wire.NewReader(key))))
		return nil
	})
	return dots, err
}

// catalogKey is a number of schema commits. It identifies a catalog, since each state of a store has the commits of the earlier ones.
type catalogKey int

// catalogBytesPerTable estimates the memory of a catalog.
const catalogBytesPerTable = 16 << 10

// loadCatalog returns the catalog of the state that has the commits for which isApplied is true.
func loadCatalog(view *store.View, isApplied func(causal.Dot) bool) (*schema.Catalog, error) {
	checkReads := view.Store.GetGraph().WatchReads()
	dots, err := listSchemaCommits(view)
	key := catalogKey(len(dots) - len(slices.DeleteFunc(dots, isApplied)))
	if err = cmp.Or(err, checkReads()); err != nil || int(key) == len(dots) {
		return view.GetCatalog(), err
	} else if cached, isCached := getCache(view).getValue(key).(*schema.Catalog); isCached {
		return cached, nil
	}
	records, err := store.LoadSchemaRecords(view.GetState())
	records = slices.DeleteFunc(records, func(record schema.Record) bool { return !isApplied(record.Dot) })
	if err = cmp.Or(err, checkReads()); err != nil {
		return nil, err
	}
	catalog := schema.NewCatalog().Replay(records)
	getCache(view).setValue(key, catalog, len(catalog.Tables)*catalogBytesPerTable)
	return catalog, nil
}
