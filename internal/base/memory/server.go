package memory

import (
	"fmt"

	"github.com/KimMachineGun/automemlimit/memlimit"
)

const (
	// A server's block cache has 1/serverCacheDivisor of its memory. 3,000,000 rows and their indexes take 600 MB there.
	serverCacheDivisor  = 8
	maxServerCacheBytes = 4 << 30
	// Its heap's headroom is 1/serverHeadroomDivisor of that cache.
	serverHeadroomDivisor  = 4
	maxServerHeadroomBytes = 256 << 20
)

// GetServerCacheBytes returns the default size of a server's block cache, which follows the memory of its control group or machine.
func GetServerCacheBytes() (int64, error) {
	limit, err := memlimit.ApplyFallback(memlimit.FromCgroup, memlimit.FromSystem)()
	if err != nil {
		return 0, fmt.Errorf("reading the size of this machine's memory, which --cache-mib makes unnecessary: %w", err)
	}
	return int64(min(limit/serverCacheDivisor, maxServerCacheBytes)), nil
}

// ConfigureServer lets the heap of a server with a block cache of cacheBytes grow further between collections. A server merges all day, and a
// laptop's memory limit does not apply to it.
func ConfigureServer(cacheBytes int64) {
	configuredHeadroomBytes.Store(uint64(min(max(cacheBytes/serverHeadroomDivisor, defaultHeadroomBytes), maxServerHeadroomBytes)))
}
