package scopelink

import (
	"context"
	"fmt"
	"slices"
	"sync"

	"meshdb/internal/sync/scopesync"
	"meshdb/internal/sync/snapshot"
)

// The downloads that share their view and parts also share the row form of their sealed copy.

const (
	maxCachedRowFormCount = 4
	maxCachedRowFormBytes = 16 << 20
)

// rowFormCache is safe for concurrent use.
type rowFormCache struct {
	mutex sync.Mutex
	forms []*cachedRowForm // oldest first
}

type cachedRowForm struct {
	key string
	// readChunks returns nil above maxCachedRowFormBytes.
	readChunks func() ([][]byte, error)
}

func (c *rowFormCache) clear() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.forms = nil
}

// openRowForm returns the chunks of the row form of plan.
func (c *rowFormCache) openRowForm(ctx context.Context, plan *sealPlan, download *scopesync.Download) (snapshot.ChunkSource, error) {
	key := fmt.Sprintf("%v %q %x", download.GetView().GetCommitSet(), download.GetContent().ListPartNames(), plan.required.Append(nil))
	c.mutex.Lock()
	index := slices.IndexFunc(c.forms, func(form *cachedRowForm) bool { return form.key == key })
	if index < 0 {
		added := &cachedRowForm{key, sync.OnceValues(func() ([][]byte, error) { return readRowForm(ctx, plan, download) })}
		c.forms = append(slices.Delete(c.forms, 0, max(0, len(c.forms)+1-maxCachedRowFormCount)), added)
		index = len(c.forms) - 1
	}
	form := c.forms[index]
	c.mutex.Unlock()
	if chunks, err := form.readChunks(); err == nil && chunks != nil {
		return cachedChunks(chunks), nil
	}
	return plan.exportRowForm(ctx, download)
}

func readRowForm(ctx context.Context, plan *sealPlan, download *scopesync.Download) (chunks [][]byte, _ error) {
	exporter, err := plan.exportRowForm(ctx, download)
	if err != nil {
		return nil, err
	}
	defer exporter.Close()
	isComplete, err := scanChunks(ctx, exporter, maxCachedRowFormBytes, func(chunk []byte) { chunks = append(chunks, slices.Clone(chunk)) })
	if !isComplete {
		return nil, err
	}
	return chunks, nil
}

// scanChunks visits the chunks of source. It stops, and returns false, once they reach maxBytes.
func scanChunks(ctx context.Context, source snapshot.ChunkSource, maxBytes int64, visit func(chunk []byte)) (isComplete bool, _ error) {
	for index := uint64(0); ; index++ {
		chunk, isLast, err := source.ReadChunk(ctx, index)
		if maxBytes -= int64(len(chunk)); err != nil || maxBytes <= 0 {
			return false, err
		} else if visit(chunk); isLast {
			return true, nil
		}
	}
}

// cachedChunks implements snapshot.ChunkSource.
type cachedChunks [][]byte

func (c cachedChunks) ReadChunk(_ context.Context, index uint64) (chunk []byte, isLast bool, _ error) {
	return c[index], index+1 == uint64(len(c)), nil
}

func (cachedChunks) Close() {}
