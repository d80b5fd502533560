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
// grant's setting. So the setting lists the drops that its GRANT had seen, and any other makes it void.

func (g grant) listDroppedRoutines(catalog *schema.Catalog, includesContinued bool) []schema.ID {
	if g.Routine == "" || g.isOnBuiltInProcedure() {
		return nil
	} else if g.IsProcedure {
		return catalog.ListDroppedRoutines(g.Database, schema.ObjectProcedure, g.Routine, includesContinued)
	}
	return catalog.ListDroppedRoutines(g.Database, schema.ObjectFunction, g.Routine, includesContinued)
}

// encodeValue returns the value of the settings of g.
func (g grant) encodeValue(catalog *schema.Catalog) []byte {
	encoded := []byte{1}
	for _, id := range g.listDroppedRoutines(catalog, true) {
		encoded = binary.BigEndian.AppendUint64(encoded, uint64(id))
	}
	return encoded
}

// routineGrants holds the grants on stored routines, by the key of their setting.
type routineGrants map[string]routineGrant

type routineGrant struct {
	*grant
	seenDrops []schema.ID
}

func (s accountSettings) collectRoutineGrants(parsed grantCache) routineGrants {
	const idBytes = 8
	collected := routineGrants{}
	for key, value := range s {
		if !strings.HasPrefix(key, grantKeyPrefix) || len(value) == 0 {
			continue
		} else if held, _, err := parsed.parseKey(key); err == nil && held.Routine != "" && !held.isOnBuiltInProcedure() { // listHeldGrants reports the error
			found := routineGrant{grant: held}
			for rest := value[1:]; len(rest) >= idBytes; rest = rest[idBytes:] {
				found.seenDrops = append(found.seenDrops, schema.ID(binary.BigEndian.Uint64(rest)))
			}
			collected[key] = found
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
		if slices.ContainsFunc(r[key].listDroppedRoutines(catalog, false), func(id schema.ID) bool { return !slices.Contains(r[key].seenDrops, id) }) {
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
