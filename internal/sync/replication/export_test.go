package replication

import "fmt"

// CountHeldBytes returns the memory of the segments that have arrived in whole or in part.
func (m *Machine) CountHeldBytes() int {
	byteCount := m.allocatedBytes + m.cachedBytes
	for _, pending := range m.requests {
		byteCount += measureSegments(pending.segments).itemBytes
	}
	return byteCount
}

// DescribeResources returns a line for each kind of resource that the machine still holds.
func (m *Machine) DescribeResources() (held []string) {
	for name, count := range map[string]int{
		"links": len(m.links), "requests": len(m.requests), "requested epochs": len(m.requested),
		"buffered bytes": m.bufferedBytes, "decoded bytes": m.waiting.decodedBytes, "decoders": m.decodingCount,
		"partial items": len(m.partialItems), "exports": len(m.exports), "relayed segments": len(m.relayed),
		"cached bytes": m.cachedBytes, "fetching bytes": m.fetchingBytes, "allocated bytes": m.allocatedBytes,
	} {
		if count != 0 {
			held = append(held, fmt.Sprintf("%d %s", count, name))
		}
	}
	if m.snapshotImport != nil {
		held = append(held, "an import")
	}
	return held
}
