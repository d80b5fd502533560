package peer

import (
	"crypto/ed25519"
	"encoding/json"
	"fmt"

	"meshdb/internal/model/commit"
)

// The categories of signed records. A category is part of the setting's key and of the signed text.
const (
	categoryRevocation = "revocation"
	categoryAccount    = "account"
)

// signedRecord is the value of a setting that counts only with an administrator's signature.
type signedRecord struct {
	Content   json.RawMessage `json:"content"`
	Chain     []byte          `json:"chain"` // of the signer
	Signature []byte          `json:"signature"`
}

func getRecordText(root *chain, category string, content []byte) []byte {
	return append(root.appendRoot([]byte("meshdb "+category+"\x00")), content...)
}

// signRecord returns an immutable setting, so that no member can remove the record either.
func signRecord(signer *Identity, category string, content any) commit.Setting {
	encoded, _ := json.Marshal(content) // cannot fail
	signature := ed25519.Sign(signer.key, getRecordText(signer.chain, category, encoded))
	value, _ := json.Marshal(signedRecord{encoded, signer.chain.encode(), signature})
	return commit.NewImmutableSetting(category, value)
}

// recordVerifier verifies the records of one cluster, and each signer's chain only once.
type recordVerifier struct {
	root    *chain
	signers map[string]*chain // by encoded chain
	// skipsSignatures is set for a record that an earlier process has verified.
	skipsSignatures bool
}

func newRecordVerifier(root *chain) recordVerifier {
	return recordVerifier{root: root, signers: map[string]*chain{}}
}

// verifyRecord decodes a setting's value into content. It does not check whether the signer is revoked.
func (v recordVerifier) verifyRecord(category string, value []byte, content any) (signer *chain, signature []byte, err error) {
	var signed signedRecord
	if err := json.Unmarshal(value, &signed); err != nil {
		return nil, nil, err
	}
	if signer = v.signers[string(signed.Chain)]; signer == nil {
		if signer, err = decodeChain(signed.Chain); err == nil {
			err = v.root.verifyPeer(signer, stageEndorsed)
		}
		if err != nil {
			return nil, nil, err
		}
		v.signers[string(signed.Chain)] = signer
	}
	if leaf := signer.getLeaf(); !leaf.isAdministrator ||
		!v.skipsSignatures && !isSignatureValid(leaf.nodeKey, getRecordText(v.root, category, signed.Content), signed.Signature) {
		return nil, nil, fmt.Errorf("the %s record in the name of %s is not signed by an administrator", category, leaf.name)
	}
	return signer, signed.Signature, json.Unmarshal(signed.Content, content)
}
