package scopesync

import (
	"cmp"
	"context"
	"fmt"
	"math"
	"slices"

	"meshdb/internal/model/causal"
	"meshdb/internal/model/scope"
	"meshdb/internal/storage/derive"
	"meshdb/internal/storage/scoping"
	"meshdb/internal/storage/store"
)

// This file chooses the parts of a full node's download: the shared parts after the request's cursor, and a new part with the rest.
// See journal/scope-parts.md.

const (
	// overheadDivisor bounds what shared parts add to the records that a node needs, as a fraction of those.
	overheadDivisor = 3
	// maxComparedKeyCount is about the number of sampled keys from which a request estimates that.
	maxComparedKeyCount = 2048
)

func isWithinOverhead(sentCount, neededCount int) bool {
	return sentCount-neededCount <= neededCount/overheadDivisor
}

// partLimits are the sizes that follow store.Options.StepBytes. The comments give the defaults.
type partLimits struct {
	// minSharedKeyCount (4,096) is the least size of a shared part. One of sampleInterval (64) keys is in its sample.
	minSharedKeyCount, sampleInterval int
	// minStreamedKeyCount (65,536) is the number of keys from which a part starts before its pass ends.
	minStreamedKeyCount int
	// frameKeyCount (8,192) and frameRowBytes (4 MiB) end a frame.
	frameKeyCount, frameRowBytes int
	// chainRowBytes (32 MiB) bounds the sum of the largest frame of each part, which an install decodes together.
	chainRowBytes int
}

func newPartLimits(source *store.Store) partLimits {
	stepBytes := source.GetOptions().StepBytes
	return partLimits{
		minSharedKeyCount: max(1, stepBytes>>13), sampleInterval: max(1, stepBytes>>19), minStreamedKeyCount: max(1, stepBytes>>9),
		frameKeyCount: max(1, stepBytes>>12), frameRowBytes: getMaxFrameRowBytes(source), chainRowBytes: stepBytes,
	}
}

// partChoice is the state of one request.
type partChoice struct {
	*Exporter
	ctx       context.Context
	scopeName string
	request   Request
	// cursor is zero if the request needs a whole copy.
	cursor scope.Cursor
	// held has the commits of the receiver's graph.
	held      *causal.CommitSet
	selection uint64

	// download has the parts so far. rest, unless nil, has the keys of delta, which no part has yet.
	download *Download
	delta    scoping.Delta
	rest     *keyList
}

func (e *Exporter) startFromIndex(ctx context.Context, scopeName string, request Request) (*Download, error) {
	graph := e.store.GetGraph()
	for _, head := range request.Base.Heads {
		if !graph.Covers(head) {
			return nil, fmt.Errorf("%w, such as %s", ErrBaseMissing, head)
		}
	}
	c := &partChoice{Exporter: e, ctx: ctx, scopeName: scopeName, request: request, held: graph.Expand(slices.Concat(request.Base.Vector, request.TailTips))}
	if !request.NeedsWholeCopy {
		c.cursor = request.Base.Cursor
	}
	err := c.addSharedParts()
	if err == nil && c.rest != nil {
		err = c.addPrivatePart()
	}
	if err != nil {
		c.discardDownload()
	}
	return c.download, err
}

func (c *partChoice) discardDownload() {
	if c.rest != nil {
		c.rest.close()
	}
	if c.download != nil {
		c.download.Close()
	}
	c.download, c.rest = nil, nil
}

// addSharedParts sets download.
func (c *partChoice) addSharedParts() (err error) {
	defer c.cache.lockScope(c.scopeName)()
	if c.selection, err = c.HashSelection(c.scopeName); err != nil {
		return err
	}
	c.removeUnusableParts(map[string]uint64{c.scopeName: c.selection})
	chain := c.cache.acquireChain(c.scopeName, c.cursor, c.limits)
	if chain == nil {
		// Only the index can tell that a cursor of its own needs a whole copy.
		if err := c.startDownload(nil); err != nil {
			return err
		} else if c.delta.IsWhole && c.cursor.Run != 0 {
			chain = c.cache.acquireChain(c.scopeName, scope.Cursor{}, c.limits)
		}
	}
	if chain != nil {
		c.discardDownload()
		if isShared, err := c.continueChain(chain); isShared || err != nil {
			return err
		}
		c.discardDownload()
		if err := c.startDownload(nil); err != nil {
			return err
		}
	}
	_, err = c.shareParts(nil)
	return err
}

// continueChain takes over the references of chain. It returns false if the request cannot use that.
func (c *partChoice) continueChain(chain []*sharedPart) (isShared bool, _ error) {
	defer releaseParts(chain)
	if err := c.startDownload(chain[len(chain)-1]); err != nil {
		return false, err
	}
	if c.rest != nil && c.delta.IsWhole || slices.ContainsFunc(chain, func(used *sharedPart) bool {
		return used.cursor.Run != c.delta.Cursor.Run || slices.ContainsFunc(used.vector, func(tip causal.Dot) bool { return !c.download.known.Covers(tip) })
	}) {
		c.cache.removeParts(func(cached *sharedPart) bool { return slices.Contains(chain, cached) })
		return false, nil
	}
	c.download.header.isWhole, c.download.header.earlierCursors = chain[0].isWhole, chain[0].earlier
	return c.shareParts(chain)
}

// startDownload sets download without a part, delta, and rest. Those are the changes after previous, or if that is nil after cursor.
func (c *partChoice) startDownload(previous *sharedPart) (err error) {
	cursor := c.cursor
	if previous != nil {
		if c.delta.Membership, c.delta.Cursor, cursor = c.retainSufficientView(previous), previous.cursor, previous.cursor; c.delta.Membership != nil {
			c.download = c.newDownload()
			return nil
		}
	}
	if c.delta, err = c.indexer.ListChanges(c.ctx, c.scopeName, cursor); err != nil {
		return err
	}
	c.download, c.rest = c.newDownload(), openKeyList(c.delta, c.limits.sampleInterval)
	return nil
}

// retainSufficientView returns the scope in the view of last, if that is being encoded and answers the request. A newer view would wait for its pass.
func (c *partChoice) retainSufficientView(last *sharedPart) *scoping.Membership {
	if c.request.MinCommitCount == 0 || last.cursor.CommitCount < c.request.MinCommitCount {
		return nil
	}
	membership := last.retainMembership()
	if membership == nil {
		return nil
	}
	commits := membership.View.SelectCommits()
	if slices.ContainsFunc(slices.Concat(c.request.Base.Heads, c.request.TailTips), func(dot causal.Dot) bool { return !commits.Covers(dot) && c.store.GetGraph().Covers(dot) }) {
		membership.View.Release()
		return nil
	}
	return membership
}

// newDownload takes over the view of delta.
func (c *partChoice) newDownload() *Download {
	membership, view := c.delta.Membership, c.delta.View
	// The graph of a scoped node keeps the nodes that it has, whatever they write later.
	isHeld := map[string]bool{c.request.Member: true}
	for _, tip := range slices.Concat(c.request.Base.Vector, c.request.TailTips) {
		isHeld[view.GetNodeName(tip)] = true
	}
	c.heldNodes.unite(c.scopeName, isHeld)
	base := store.ScopeState{Name: c.scopeName, Cursor: c.delta.Cursor, Heads: view.GetHeads(), CommitCount: view.GetCommitCount(), Digest: view.GetCommitSet()}
	isScopeNode := membership.ListScopeNodes()
	for path := range view.GetPaths().IterateTips() {
		if isHeld[path.Last.Node] || isScopeNode[path.Last.Node] {
			base.Vector, base.VectorHashes = append(base.Vector, path.Last.GetTip()), append(base.VectorHashes, path.Last.Hash)
		}
	}
	return &Download{
		recordSource: recordSource{view, membership, func() recordSelector { return newMemberSelector(membership) }, c.store.GetGraph().Expand(base.Vector)},
		header:       header{base: base, isWhole: c.delta.IsWhole, earlierCursors: c.delta.Earlier},
	}
}

// shareParts adds chain to download, and a shared part with rest unless that is small. It adds nothing if the request cannot use them.
func (c *partChoice) shareParts(chain []*sharedPart) (isShared bool, _ error) {
	var samples []*keySample
	for _, used := range chain {
		samples = append(samples, used.sample)
	}
	isRestLarge, partCount := false, len(chain)
	if c.rest != nil {
		minCount := c.limits.minStreamedKeyCount
		if c.delta.IsWhole && c.canOmitKnownRecords() { // the first tables are no sample of the changed records
			minCount = math.MaxInt
		}
		if err := c.rest.readTables(minCount); err != nil {
			return false, err
		}
		samples, isRestLarge = append(samples, c.rest.sample), c.rest.estimatedCount >= c.limits.minSharedKeyCount
		partCount += min(1, c.rest.listedCount)
	}
	if len(chain) == 0 && !isRestLarge || partCount > 1 && !c.request.AcceptsParts {
		return false, nil
	}
	selection, selectionErr := c.HashSelection(c.scopeName)
	isWorthSharing, err := c.isWorthSharing(samples)
	if err := cmp.Or(selectionErr, err); err != nil || selection != c.selection || !isWorthSharing {
		return false, err
	}
	for _, used := range chain {
		c.download.addPart(used.retain())
	}
	if isRestLarge {
		return true, c.addSharedRest()
	} else if c.rest != nil {
		return true, c.addRest() // an omitted record could be in an earlier part
	}
	return true, nil
}

// isWorthSharing compares the records in the parts of samples with those that the receiver needs.
func (c *partChoice) isWorthSharing(samples []*keySample) (bool, error) {
	isWhole, sentCount, isNeeded := c.download.header.isWhole, 0, map[derive.RowID]bool{}
	sampledCount := 0
	for _, sample := range samples {
		sampledCount += len(sample.listChanges())
	}
	for index, sample := range samples {
		changes := sample.selectChanges(uint64(1 + sampledCount/maxComparedKeyCount))
		sentCount += len(changes)
		if isWhole && index == 0 && c.canOmitKnownRecords() {
			var err error
			if changes, err = c.selectUnknownRecords(changes); err != nil {
				return false, err
			}
		}
		for _, change := range changes {
			if isWhole || change.LastSequence > c.cursor.Sequence && !isComputedBy(c.held, change) {
				isNeeded[change.RowID] = true
			}
		}
	}
	return isWithinOverhead(sentCount, len(isNeeded)), nil
}

func (c *partChoice) addSharedRest() error {
	shared := &sharedPart{
		scopeName: c.scopeName, selection: c.selection, createdAt: c.store.GetOptions().Now(), vector: c.download.header.base.Vector, sample: c.rest.sample,
		cursor: c.delta.Cursor, earlier: c.delta.Earlier, isWhole: c.delta.IsWhole, afterSequence: c.delta.AfterSequence,
	}
	if err := c.addRest(); err != nil {
		return err
	}
	shared.part = c.download.content.parts[len(c.download.content.parts)-1]
	c.cache.addPart(shared)
	return nil
}

func (c *partChoice) addRest() error {
	keys := c.rest
	c.rest = nil
	return c.encodeKeys(c.download, keys)
}

// addPrivatePart adds the only part, which omits the records that the receiver has.
func (c *partChoice) addPrivatePart() (err error) {
	if err := c.rest.readTables(math.MaxInt); err != nil {
		return err
	}
	keys, header := keyRange{changes: c.rest.concatenateTables()}, &c.download.header
	keys.changes = slices.DeleteFunc(keys.changes, func(change scoping.Change) bool {
		isOmitted := isComputedBy(c.held, change)
		if isOmitted {
			header.omittedChecksum += change.Fingerprint
		}
		return isOmitted
	})
	if header.isWhole && c.canOmitKnownRecords() {
		if keys, err = c.omitKnownRecords(keys.changes); err != nil {
			return err
		}
	}
	c.rest.close()
	c.rest = newKeyList(keys)
	return c.addRest()
}

// isComputedBy reports whether a node with the commits in held has the changed record already.
func isComputedBy(held causal.Coverer, change scoping.Change) bool {
	return len(change.Writers) > 0 && !slices.ContainsFunc(change.Writers, func(writer causal.Dot) bool { return !held.Covers(writer) })
}
