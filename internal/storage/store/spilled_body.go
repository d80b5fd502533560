package store

import (
	"slices"

	"meshdb/internal/base/concurrent"
	"meshdb/internal/base/wire"
	"meshdb/internal/model/commit"
	"meshdb/internal/storage/commitlog"
	"meshdb/internal/storage/derive"
	"meshdb/internal/storage/extsort"
	"meshdb/internal/storage/kv"
)

const (
	// A part of a spilledBody ends just before a chunk of a segment would: at a ninth of Options.StepBytes, or at
	// maxPartOperationCount.
	partsPerStep          = 9
	maxPartOperationCount = 2*commit.SegmentOperationCount - 1
)

// spilledBody is the body of a large local commit, in its transaction's file. The operations ascend by table and key.
type spilledBody struct {
	commit.OmittedBody
	file  *extsort.File
	parts []bodyPart
}

type bodyPart struct {
	block          extsort.BlockHandle
	operationCount int
}

// spillBody moves the operations in memory to the end of c.spilled.
func (c *localCommit) spillBody() (err error) {
	if c.spilled == nil {
		c.spilled = &spilledBody{file: c.file}
	}
	b, partBytes := c.spilled, c.base.Store.options.StepBytes/partsPerStep
	for reader := wire.NewReader(c.commit.Body); len(reader.Remaining()) > 0 && err == nil; {
		operations, length, part := reader.Remaining(), 0, bodyPart{}
		for ; length < len(operations) && length <= partBytes && part.operationCount < maxPartOperationCount; part.operationCount++ {
			commit.ReadEnvelope(&reader)
			length = len(operations) - len(reader.Remaining())
		}
		b.AddPart(operations[:length])
		part.block, err = b.file.AppendBlock(operations[:length])
		b.parts = append(b.parts, part)
	}
	c.commit.Body = c.commit.Body[:0]
	return err
}

// loadPart returns a commit with header that has only the operations of part.
func (b *spilledBody) loadPart(header commit.Header, part bodyPart) (_ *commit.Commit, err error) {
	loaded := &commit.Commit{Header: header}
	loaded.OperationCount = part.operationCount
	loaded.Body, err = b.file.ReadBlock(part.block)
	return loaded, err
}

// scanBody calls visit for consecutive parts of the commit, until it returns an error.
func (c *localCommit) scanBody(visit func(*commit.Commit) error) error {
	if c.spilled == nil {
		return visit(&c.commit)
	}
	for _, part := range c.spilled.parts {
		loaded, err := c.spilled.loadPart(c.commit.Header, part)
		if err == nil {
			err = visit(loaded)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// loadBodyIf moves a spilled body to memory, if isNeeded is true of one of its parts.
func (c *localCommit) loadBodyIf(isNeeded func(*commit.Commit) bool) error {
	if c.spilled == nil {
		return nil
	}
	needsBody := false
	err := c.scanBody(func(part *commit.Commit) error {
		needsBody = needsBody || isNeeded(part)
		return nil
	})
	if err != nil || !needsBody {
		return err
	}
	c.commit.Body = make([]byte, 0, c.spilled.ByteCount)
	err = c.scanBody(func(part *commit.Commit) error {
		c.commit.Body = append(c.commit.Body, part.Body...)
		return nil
	})
	c.spilled, c.commit.Omitted = nil, nil
	return err
}

// planSteps returns a step for each part.
func (b *spilledBody) planSteps(job *mergeJob, header commit.Header) (steps []derive.FoldStep) {
	pool, catalog := concurrent.Pool{Context: job.Pool.Context, Size: 1}, job.Result.After.Catalog
	for _, part := range b.parts {
		steps = append(steps, func(run func(derive.FoldTask) error) error {
			loaded, err := b.loadPart(header, part)
			if err != nil {
				return err
			}
			tasks, err := derive.PlanOperations(pool, catalog, []*commit.Commit{loaded})
			for index := 0; index < len(tasks) && err == nil; index++ {
				// A planned task would take its part for all operations on the table, and so for sparse ones.
				err = run(derive.FoldTask{Table: tasks[index].Table, Run: tasks[index].Run})
			}
			return err
		})
	}
	return steps
}

// encodeBodies writes the bodies of the commit's log entry to tables.
func (b *spilledBody) encodeBodies(log *commitlog.Log, pool concurrent.Pool, header commit.Header, entry *commitlog.Entry, tables *kv.Spill) error {
	for parts := range slices.Chunk(b.parts, pool.Size) {
		encoded := make([][]byte, len(parts))
		err := pool.Run(len(parts), func(index int) error {
			loaded, err := b.loadPart(header, parts[index])
			if err == nil {
				encoded[index] = commit.EncodeBodies([]commit.Commit{*loaded})
			}
			return err
		})
		if err != nil {
			return err
		}
		writes := kv.Layer{}
		for _, bodies := range encoded {
			log.AppendBodies(entry, bodies, writes)
		}
		if err := tables.AddLayer(pool, writes); err != nil {
			return err
		}
	}
	return nil
}
