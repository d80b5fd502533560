package scopelink

import (
	"cmp"
	"context"
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"strings"

	"github.com/cespare/xxhash/v2"

	"meshdb/internal/model/causal"
	"meshdb/internal/sync/scopesync"
	"meshdb/internal/sync/transferfile"
)

// A sender keeps the last transfer to each member until that has installed it. The sent file is a transfer whose rows are the description of
// scopesync.Content.Save, and its name starts those of the links to its parts.

const sentPrefix = "sent-"

// sentName is the name of a sent file. base and selection are zero for sealed copies without a download.
type sentName struct {
	member string
	// base is that of the request, and selection the result of Replica.hashSelection.
	base, selection, id uint64
}

func abbreviateBase(digest causal.Hash) uint64 { return binary.BigEndian.Uint64(digest[:]) }

func getSentPrefix(member string) string { return sentPrefix + getMemberTag(member) }

func (n sentName) String() string {
	return fmt.Sprintf("%s%016x-%016x-%016x", getSentPrefix(n.member), n.base, n.selection, n.id)
}

// parseSentName also takes the name of a link to a part.
func parseSentName(name string) (n sentName, _ error) {
	_, err := fmt.Sscanf(strings.TrimPrefix(name, sentPrefix), "%x-%x-%x-%x", &n.member, &n.base, &n.selection, &n.id)
	return n, err
}

// openContent returns the rows of a sent file.
func (t *transfer) openContent(ctx context.Context, files transferfile.Directory) (*scopesync.Content, error) {
	description, err := io.ReadAll(t.rows)
	if err != nil {
		return nil, err
	}
	return scopesync.OpenContent(ctx, files, t.file.Name, description)
}

// hashSelection identifies what decides the rows and accounts of the named scope, apart from the rows themselves. It is not zero.
func (r *Replica) hashSelection(scopeName string) (uint64, error) {
	definitions, definitionErr := r.Authority.GetScopeDefinitions()
	records, err := r.exporter.HashSelection(scopeName)
	if err := cmp.Or(definitionErr, err); err != nil {
		return 0, err
	}
	encoded, _ := json.Marshal([]any{records, definitions.Accounts[scopeName]}) // cannot fail
	return xxhash.Sum64(encoded) | 1, nil
}

// RemoveInstalledTransfer removes the download to member unless it continues the base with digest, which member has reported.
func (r *Replica) RemoveInstalledTransfer(member string, digest causal.Hash) {
	for _, name := range r.files.ListFiles(getSentPrefix(member)) {
		if parsed, err := parseSentName(name); err != nil || parsed.base != abbreviateBase(digest) {
			r.files.RemoveFile(name)
		}
	}
}

// RemoveExpiredTransfers removes the files that have reached transferLifetime, and the parts and downloads that no request can use.
func (r *Replica) RemoveExpiredTransfers() error {
	r.rowForms.clear()
	for _, name := range r.files.ListFiles(sentPrefix) {
		if parsed, err := parseSentName(name); err != nil || parsed.selection != 0 && !r.hasSelection(parsed.member, parsed.selection) {
			r.files.RemoveFile(name)
		}
	}
	return errors.Join(r.exporter.RemoveExpiredParts(), r.files.RemoveOldFiles(transferLifetime))
}

func (r *Replica) hasSelection(member string, selection uint64) bool {
	scopeName, assignmentErr := r.findAssignment(member)
	present, err := r.hashSelection(scopeName)
	return assignmentErr == nil && err == nil && present == selection
}
