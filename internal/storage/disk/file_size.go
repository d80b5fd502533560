package disk

import "fmt"

// A file ends with the write that takes it past 1/targetFileDivisor of the process's file size limit, and a batch has at most
// 1/maxBatchDivisor of it. The rest is for framing, and for records that the write-ahead log still buffers.
const (
	targetFileDivisor = 4
	maxBatchDivisor   = 4
)

func getTargetFileBytes() int64 { return getFileSizeLimit() / targetFileDivisor }

// GetTargetBatchBytes returns a size of keys and values that fits in a batch under the file size limit, with its framing and log entries.
func GetTargetBatchBytes() int64 { return getFileSizeLimit() / maxBatchDivisor / 4 }

// reserveLogSpace returns ErrFull unless a batch of batchBytes fits under the file size limit. It starts a new file of the
// write-ahead log if the active one has reached its target size.
func (g *Guard) reserveLogSpace(batchBytes int) error {
	limitBytes := getFileSizeLimit()
	if int64(batchBytes) > limitBytes/maxBatchDivisor {
		return fmt.Errorf("%w: the file size limit (ulimit -f) is %d KiB, and this write needs %d KiB", ErrFull, limitBytes>>10, maxBatchDivisor*batchBytes>>10)
	}
	if active, database := g.activeLog.Load(), g.database.Load(); active != nil && database != nil && active.offset.Load()+g.log.queuedBytes.Load() > limitBytes/targetFileDivisor {
		_, err := database.AsyncFlush()
		return err
	}
	return nil
}
