// Package scopesync transfers the rows of one scope: a full node exports a download for a scoped node's request, and that installs it as one
// merge job. It does no network I/O.
//
// A download has whole records without history, and replaces the node's own. The commits of the node's tail are then applied to them again. So
// with an empty tail, the node has exactly what scoping.Selector selects at its base.
package scopesync

import (
	"encoding/binary"
	"fmt"
	"slices"
	"strings"

	"github.com/cespare/xxhash/v2"

	"meshdb/internal/base/wire"
	"meshdb/internal/model/causal"
	"meshdb/internal/storage/store"
)

// settingBucketCount divides the settings, so that a download repeats few beside a changed one.
const settingBucketCount = 128

// settingDigests has, for each bucket, the sum of the hashes of its settings.
type settingDigests [settingBucketCount]uint64

func getSettingBucket(key string) int { return int(xxhash.Sum64String(key) % settingBucketCount) }

// isDownloaded is false for the settings that a scoped node keeps for itself.
func isDownloaded(key string) bool { return !strings.HasPrefix(key, store.ScopeAuthorPrefix) }

func (d *settingDigests) addSetting(key string, dot causal.Dot, value []byte) {
	if isDownloaded(key) {
		d[getSettingBucket(key)] += xxhash.Sum64(binary.BigEndian.AppendUint64(causal.AppendDot([]byte(key), dot), xxhash.Sum64(value)))
	}
}

// Request describes what a scoped node holds. With only Member set, it asks for a first copy.
type Request struct {
	// Member is the node's name. A server takes it from the node's certificate.
	Member string
	// NeedsWholeCopy is set after ErrNeedsWholeCopy, and while the tail has commits of a former scope, whose keys the index does not list.
	NeedsWholeCopy bool
	// IsBaseIncluded tells a scoped sender that its base includes Base, although their cursors are of different processes. It is not encoded.
	IsBaseIncluded bool
	// Base is the zero value before the first download.
	Base store.ScopeState
	// TailTips has the last commit of each epoch of the tail.
	TailTips []causal.Dot
	// MinCommitCount, unless zero, accepts a recent view with that many commits in place of the latest. The server sets it, and it is not encoded.
	MinCommitCount uint64
	// CanRetry means that ErrNeedsWholeCopy costs only a round trip, unlike for a bundle. The server sets it, and it is not encoded.
	CanRetry bool
	// AcceptsParts allows formatVersionWithParts. The server sets it, and it is not encoded.
	AcceptsParts bool
	// NeedsAllSettings means that the node can have received other settings since the request. The server sets it, and it is not encoded.
	NeedsAllSettings bool
	// outsideCommits has some commits of Base that its Vector lacks.
	outsideCommits []causal.Dot
	schemaDigest   uint64
	settings       settingDigests
}

// NewRequest returns the request of a scoped store.
func NewRequest(source *store.Store) (request Request, err error) {
	view := source.AcquireView()
	defer view.Release()
	if request.Member = source.GetOptions().Node; view.GetScope() != nil {
		request.Base, request.outsideCommits = *view.GetScope(), view.GetScope().ListRecentCommits()
		request.NeedsWholeCopy = view.HasTailOfFormerScope()
	}
	for _, commits := range view.ListTail() {
		request.TailTips = append(request.TailTips, causal.Dot{Epoch: commits.Epoch, Sequence: commits.Last})
	}
	if request.schemaDigest, err = view.DigestSchema(); err != nil {
		return request, err
	}
	err = view.ScanSettings("", func(key string, version store.SettingVersion) {
		request.settings.addSetting(key, version.Dot, version.Value)
	})
	return request, err
}

// Encode returns the request's encoding.
func (r Request) Encode() []byte {
	encoded := causal.AppendDots(r.Base.Append(wire.AppendFlag(wire.AppendBytes(nil, r.Member), r.NeedsWholeCopy)), r.TailTips)
	encoded = causal.AppendDots(encoded, r.outsideCommits)
	for _, digest := range slices.Concat([]uint64{r.schemaDigest}, r.settings[:]) {
		encoded = binary.AppendUvarint(encoded, digest)
	}
	return encoded
}

// DecodeRequest is the inverse of Request.Encode.
func DecodeRequest(encoded []byte) (Request, error) {
	reader := wire.NewReader(encoded)
	r := Request{
		Member: reader.ReadString(), NeedsWholeCopy: reader.ReadNumber(1) != 0, Base: *store.ReadScopeState(&reader),
		TailTips: causal.ReadDots(&reader), outsideCommits: causal.ReadDots(&reader), schemaDigest: reader.ReadUvarint(),
	}
	for bucket := range r.settings {
		r.settings[bucket] = reader.ReadUvarint()
	}
	if err := reader.Finish(); err != nil {
		return Request{}, fmt.Errorf("the request for a scope's download: %w", err)
	}
	return r, nil
}
