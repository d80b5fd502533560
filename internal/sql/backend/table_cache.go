package backend

import (
	"runtime"
	"sync"
	"weak"

	"meshdb/internal/model/schema"
)

// tableCache holds the tables of each catalog until that is garbage. A table retains, through its foreign keys, most definitions of its catalog.
type tableCache struct {
	byCatalog sync.Map // weak.Pointer[schema.Catalog] to *sync.Map
}

// getTables returns the map from tableKey to *table for catalog.
func (c *tableCache) getTables(catalog *schema.Catalog) *sync.Map {
	key := weak.Make(catalog)
	tables, isLoaded := c.byCatalog.Load(key)
	if !isLoaded {
		if tables, isLoaded = c.byCatalog.LoadOrStore(key, new(sync.Map)); !isLoaded {
			runtime.AddCleanup(catalog, c.byCatalog.Delete, any(key))
		}
	}
	return tables.(*sync.Map)
}
