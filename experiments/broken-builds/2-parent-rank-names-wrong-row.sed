# internal/sync/snapshot/parent_keys.go
# Flags: --import-rows 5000 --faults absence,kill,partition
# A state sync decodes a rank as the next parent's key, after its checksum was computed.
s/d.rankChecksum = addToChecksum(d.rankChecksum, write.Value\[1:\])/&; copy(write.Value[1:], keys[code%len(keys)][:])/
