package memory

import (
	"fmt"

	"github.com/KimMachineGun/automemlimit/memlimit"
)

const (
	// A server's block cache has 1/serverCacheDivisor of its memory. 3,000,000 rows and their indexes take 600 MB there.
	serverCacheDivisor  = 8
	maxServerCacheBytes = 4 << 30
	// Its heap's headroom is 1/serverHeadroomDivisor of its memory.
	serverHeadroomDivisor  = 32
	maxServerHeadroomBytes = 256 << 20
)

// ConfigureServer lets a server's heap grow further between collections, and returns the size for its block cache. Both follow
// the memory of its control group or machine. A server merges all day, and a laptop's memory limit does not apply to it.
func ConfigureServer() (cacheBytes int64, _ error) {
	limit, err := memlimit.ApplyFallback(memlimit.FromCgroup, memlimit.FromSystem)()
	if err != nil {
		return 0, fmt.Errorf("reading the size of this machine's memory, which --cache-mib makes unnecessary: %w", err)
	}
	serverHeadroomBytes.Store(min(limit/serverHeadroomDivisor, maxServerHeadroomBytes))
	return int64(min(limit/serverCacheDivisor, maxServerCacheBytes)), nil
}
