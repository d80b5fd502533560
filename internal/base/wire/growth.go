package wire

import "slices"

// maxAnnouncedGrowthFactor bounds what a sender makes GrowToward allocate, as a multiple of the bytes that have arrived.
const maxAnnouncedGrowthFactor = 16

// GrowToward returns buffer with capacity for addedBytes more of announcedBytes in all. It allocates the whole length early,
// because growing a large buffer step by step leaves several copies of it in memory.
func GrowToward(buffer []byte, addedBytes, announcedBytes int) []byte {
	if length := len(buffer) + addedBytes; length > cap(buffer) && length <= announcedBytes && announcedBytes/maxAnnouncedGrowthFactor <= length {
		return append(make([]byte, 0, announcedBytes), buffer...)
	}
	return slices.Grow(buffer, addedBytes)
}
