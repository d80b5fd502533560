package engine

import (
	"encoding/binary"
	"maps"
	"slices"
	"strings"

	"meshdb/internal/model/schema"
	"meshdb/internal/storage/store"
)

// As in MySQL, dropping a procedure or function removes the grants on it. Any node can drop one, and only an administrator can write a
// grant's setting. So the setting lists the drops that its GRANT had seen, and any other makes it void, unless the present routine
// continues one for which it was given. It is also void while a concurrently created routine stands over that one.

func (g grant) isOnStoredRoutine() bool { return g.Routine != "" && !g.isOnBuiltInProcedure() }

func (g grant) getRoutineKind() schema.ObjectKind {
	if g.IsProcedure {
		return schema.ObjectProcedure
	}
	return schema.ObjectFunction
}

// encodeValue returns the value of a setting of g, which keeps the origins of its previousValue.
func (g grant) encodeValue(catalog *schema.Catalog, previousValue []byte) []byte {
	encoded := []byte{1}
	if !g.isOnStoredRoutine() {
		return encoded
	}
	var origins []schema.ID
	if len(previousValue) > 0 {
		origins = decodeRoutineGrant(&g, previousValue).origins
	}
	if origin := catalog.GetRoutineOrigin(g.Database, g.getRoutineKind(), g.Routine); origin != 0 && !slices.Contains(origins, origin) {
		origins = append(origins, origin)
	}
	for _, id := range slices.Concat(catalog.ListDroppedRoutines(g.Database, g.getRoutineKind(), g.Routine, true), []schema.ID{0}, origins) {
		encoded = binary.BigEndian.AppendUint64(encoded, uint64(id))
	}
	return encoded
}

// nodeCopySeparator joins the key of a routine grant's setting and a node's name in the key of that node's last value, which no concurrent GRANT replaces.
const nodeCopySeparator = "/node/"

// routineGrants holds the grants on stored routines, by the key of their setting. Each has its value and its copies, and is void if all are.
type routineGrants map[string][]routineGrant

type routineGrant struct {
	*grant
	// origins holds the Origin of each routine for which the grant was given.
	seenDrops, origins []schema.ID
}

// decodeRoutineGrant reads a value that is not empty. One of formats 1 to 4 has no IDs.
func decodeRoutineGrant(held *grant, value []byte) routineGrant {
	const idBytes = 8
	var ids []schema.ID
	for rest := value[1:]; len(rest) >= idBytes; rest = rest[idBytes:] {
		ids = append(ids, schema.ID(binary.BigEndian.Uint64(rest)))
	}
	if separator := slices.Index(ids, 0); separator >= 0 {
		return routineGrant{held, ids[:separator], ids[separator+1:]}
	}
	return routineGrant{held, ids, []schema.ID{schema.LegacyRoutineOrigin}}
}

func (g routineGrant) isVoid(catalog *schema.Catalog) bool {
	isUnseen := func(id schema.ID) bool { return !slices.Contains(g.seenDrops, id) }
	if slices.ContainsFunc(catalog.ListRevivedRoutines(g.Database, g.getRoutineKind(), g.Routine), isUnseen) {
		return true
	} else if slices.Contains(g.origins, catalog.GetRoutineOrigin(g.Database, g.getRoutineKind(), g.Routine)) {
		return false
	}
	return catalog.HidesRoutine(g.Database, g.getRoutineKind(), g.Routine, g.origins) ||
		slices.ContainsFunc(catalog.ListDroppedRoutines(g.Database, g.getRoutineKind(), g.Routine, false), isUnseen)
}

func (s accountSettings) collectRoutineGrants(parsed grantCache) routineGrants {
	collected := routineGrants{}
	for key, value := range s {
		if !strings.HasPrefix(key, grantKeyPrefix) || len(value) == 0 {
			continue
		} else if held, unversionedKey, err := parsed.parseKey(key); err == nil && held.isOnStoredRoutine() { // listHeldGrants reports the error
			version, _, _ := strings.Cut(key[len(unversionedKey):], nodeCopySeparator)
			collected[unversionedKey+version] = append(collected[unversionedKey+version], decodeRoutineGrant(held, value))
		}
	}
	return collected
}

// voidGrants lists the sorted keys of those of grants that are void in catalog.
type voidGrants struct {
	grants  routineGrants
	catalog *schema.Catalog
	keys    []string
}

func (r routineGrants) findVoidGrants(catalog *schema.Catalog) *voidGrants {
	void := &voidGrants{grants: r, catalog: catalog}
	for _, key := range slices.Sorted(maps.Keys(r)) {
		if !slices.ContainsFunc(r[key], func(held routineGrant) bool { return !held.isVoid(catalog) }) {
			void.keys = append(void.keys, key)
		}
	}
	return void
}

// removeFrom returns settings without the void grants.
func (v *voidGrants) removeFrom(settings accountSettings) accountSettings {
	if len(v.keys) > 0 {
		settings = maps.Clone(settings)
	}
	for _, key := range v.keys {
		delete(settings, key)
	}
	return settings
}

func getLatestCatalog(source *store.Store) *schema.Catalog {
	view := source.AcquireView()
	defer view.Release()
	return view.GetCatalog()
}

// hasCurrentVoidGrants is false if a schema change has made another set of the loaded grants void.
func (a *accounts) hasCurrentVoidGrants() bool {
	loaded := a.voidGrants.Load()
	if loaded == nil || len(loaded.grants) == 0 {
		return true
	}
	catalog := getLatestCatalog(a.store)
	if catalog == loaded.catalog {
		return true
	}
	current := loaded.grants.findVoidGrants(catalog)
	if !slices.Equal(current.keys, loaded.keys) {
		return false
	}
	a.voidGrants.CompareAndSwap(loaded, current)
	return true
}
