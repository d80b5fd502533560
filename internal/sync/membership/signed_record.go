package membership

import (
	"cmp"
	"crypto/ed25519"
	"encoding/hex"
	"encoding/json"
	"fmt"
	"slices"

	"meshdb/internal/model/commit"
)

// The categories of signed records. A category is part of the setting's key and of the signed text.
const (
	CategoryRevocation     = "revocation"
	CategoryAccount        = "account"
	CategoryScope          = "scope"
	CategoryRecovery       = "recovery"
	CategoryClusterVersion = commit.ClusterVersionCategory
	// Any full node can sign a record of CategoryPin, and any member one of CategoryPassword.
	CategoryPin      = "pin"
	CategoryPassword = commit.PasswordCategory
)

// recordCategories lists the categories of a Record.
var recordCategories = []string{CategoryAccount, CategoryScope, CategoryPin, CategoryPassword, CategoryRecovery, CategoryClusterVersion}

func (c *Certificate) canSignCategory(category string) bool {
	return c.IsAdministrator || category == CategoryPassword || category == CategoryPin && !c.IsScoped
}

// signedRecord is the value of a setting that counts only with an administrator's signature.
type signedRecord struct {
	Content   json.RawMessage `json:"content"`
	Chain     []byte          `json:"chain"` // of the signer
	Signature []byte          `json:"signature"`
}

func getRecordText(root *Chain, category string, content []byte) []byte {
	return append(root.appendRoot([]byte("meshdb "+category+"\x00")), content...)
}

// SignRecord returns an immutable setting, so that no member can remove the record either.
func SignRecord(signer *Identity, category string, content any) commit.Setting {
	encoded, _ := json.Marshal(content) // cannot fail
	signature := ed25519.Sign(signer.key, getRecordText(signer.chain, category, encoded))
	value, _ := json.Marshal(signedRecord{encoded, signer.chain.Encode(), signature})
	return commit.NewImmutableSetting(category, value)
}

// recordVerifier verifies the records of one cluster, and each signer's chain only once.
type recordVerifier struct {
	root    *Chain
	signers map[string]*Chain // by encoded chain
	// skipsSignatures is set for a record that an earlier process has verified.
	skipsSignatures bool
}

func newRecordVerifier(root *Chain) recordVerifier {
	return recordVerifier{root: root, signers: map[string]*Chain{}}
}

// verifyRecord decodes a setting's value into content. It does not check whether the signer is revoked.
func (v recordVerifier) verifyRecord(category string, value []byte, content any) (signer *Chain, signature []byte, err error) {
	var signed signedRecord
	if err := json.Unmarshal(value, &signed); err != nil {
		return nil, nil, err
	}
	if signer = v.signers[string(signed.Chain)]; signer == nil {
		if signer, err = DecodeChain(signed.Chain); err == nil {
			err = v.root.VerifyPeer(signer, StageEndorsed)
		}
		if err != nil {
			return nil, nil, err
		}
		v.signers[string(signed.Chain)] = signer
	}
	if leaf := signer.GetLeaf(); !leaf.canSignCategory(category) ||
		!v.skipsSignatures && !IsSignatureValid(leaf.NodeKey, getRecordText(v.root, category, signed.Content), signed.Signature) {
		return nil, nil, fmt.Errorf("the %s record in the name of %s is not signed by an administrator", category, leaf.Name)
	}
	return signer, signed.Signature, json.Unmarshal(signed.Content, content)
}

// Record is a verified signed record whose content another package interprets.
type Record struct {
	ID       string // the last 16 bytes of the signature
	Key      string // of its setting
	Category string
	Signer   *Chain
	Content  json.RawMessage
}

func (v recordVerifier) decodeRecord(category, key string, value []byte) (*Record, error) {
	record := &Record{Key: key, Category: category}
	signer, signature, err := v.verifyRecord(category, value, &record.Content)
	if err != nil {
		return nil, err
	}
	record.Signer, record.ID = signer, hex.EncodeToString(signature[len(signature)-16:])
	return record, nil
}

// ListRecords returns the records of category, sorted by ID. The caller must ask IsRecordRevoked.
func (m *Roster) ListRecords(category string) (records []*Record) {
	for _, record := range m.signedRecords {
		if record.Category == category {
			records = append(records, record)
		}
	}
	slices.SortFunc(records, func(left, right *Record) int { return cmp.Compare(left.ID, right.ID) })
	return records
}

// IsRecordRevoked reports whether a revocation of the signer did not keep record, and whether one of those is of format 1 or 2.
// Both are true if a revoked administrator admitted the signer.
func (m *Roster) IsRecordRevoked(record *Record) (isRevoked, isByEarlyFormat bool) {
	if m.checkIssuers(record.Signer) != nil {
		return true, true
	}
	leaf := record.Signer.GetLeaf()
	for _, revoked := range m.revocations[leaf.Name] {
		if _, isKept := slices.BinarySearch(revoked.KeptRecords, record.ID); leaf.generation < revoked.MinGeneration && !isKept {
			isRevoked, isByEarlyFormat = true, isByEarlyFormat || revoked.ID == ""
		}
	}
	return isRevoked, isByEarlyFormat
}
