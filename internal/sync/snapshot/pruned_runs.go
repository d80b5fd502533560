package snapshot

import (
	"encoding/binary"
	"slices"

	"meshdb/internal/base/wire"
	"meshdb/internal/model/causal"
)

// runEpochBytes is the part of a pruned epoch that does not compress.
const runEpochBytes = 8 + causal.HashPrefixBytes + 1

// appendRuns keeps the high bits of the lengths together, because only they compress:
//
//	runs = run count, (node, continued dot, epoch count)..., (epoch (8 bytes), hash prefix, low byte of the length)..., length>>8...
func appendRuns(encoded []byte, runs []causal.Run) []byte {
	encoded = binary.AppendUvarint(encoded, uint64(len(runs)))
	byteCount := 0
	for _, run := range runs {
		epochCount := uint64(0)
		for range run.Epochs.Iterate() {
			epochCount++
		}
		encoded = binary.AppendUvarint(causal.AppendDot(wire.AppendBytes(encoded, run.Node), run.Continues), epochCount)
		byteCount += len(run.Epochs)
	}
	var lengths []byte
	encoded = slices.Grow(encoded, byteCount)
	for _, run := range runs {
		for last, hash := range run.Epochs.Iterate() {
			encoded = append(binary.BigEndian.AppendUint64(encoded, uint64(last.Epoch)), hash[:causal.HashPrefixBytes]...)
			encoded, lengths = append(encoded, byte(last.Sequence)), binary.AppendUvarint(lengths, last.Sequence>>8)
		}
	}
	return append(encoded, lengths...)
}

func readRuns(reader *wire.Reader, hasHashSuffixes bool) (runs []causal.Run) {
	var epochCounts []int
	totalCount := 0
	for count := reader.ReadCount(); count > 0 && reader.Err() == nil; count-- {
		runs = append(runs, causal.Run{Node: reader.ReadString(), Continues: causal.ReadDot(reader)})
		epochCounts = append(epochCounts, reader.ReadCount())
		totalCount = min(totalCount+epochCounts[len(epochCounts)-1], maxManifestBytes/runEpochBytes+1)
	}
	epochs := wire.NewReader(reader.ReadFixed(totalCount * runEpochBytes))
	for index := 0; index < len(runs) && reader.Err() == nil; index++ {
		run := &runs[index]
		run.Epochs = make(causal.EpochList, 0, epochCounts[index]*(runEpochBytes+2))
		for range epochCounts[index] {
			last, hash := causal.Dot{Epoch: causal.Epoch(epochs.ReadUint64())}, causal.Hash{}
			copy(hash[:], epochs.ReadFixed(causal.HashPrefixBytes))
			last.Sequence = uint64(epochs.ReadUint8()) | reader.ReadUvarint()<<8
			if run.Epochs = run.Epochs.Append(last, hash); last.Epoch == 0 || last.Sequence == 0 || last.Sequence > causal.MaxSequence {
				reader.Fail()
			}
		}
		if first, _ := run.CutFirst(); !isValidRecord(first) {
			reader.Fail()
		}
	}
	for index := 0; index < len(runs) && hasHashSuffixes && reader.Err() == nil; index++ {
		runs[index].HashSuffixes = reader.ReadFixed(epochCounts[index] * causal.HashSuffixBytes)
	}
	return runs
}
