package membership

import (
	"bytes"
	"crypto/ed25519"
	"crypto/sha256"
	"encoding/binary"
	"encoding/hex"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"

	"meshdb/internal/base/wire"
)

// chainVersion is the first byte of an encoded chain.
const chainVersion = 1

// scopedSuffix follows the encoded name of a scoped member. A release without scopes refuses such a name, whereas it would ignore a flag.
const scopedSuffix = "/scoped"

// assignedSuffix follows scopedSuffix if NeedsOwnAssignment is true.
const assignedSuffix = "/assigned"

// conversionSeparator and the conversionCount in decimal end the encoded name, unless that count is zero.
const conversionSeparator = "/conversion-"

const (
	MaxNameBytes = 64
	// maxChainLength bounds the signatures that an unauthenticated client can make a node verify. It is the number of
	// administrators, each invited by the one before, between the founder and a member.
	maxChainLength = 32
)

// A Certificate admits one member, in three steps with a signature each:
//
//   - An administrator grants a name to a one-time invitation key.
//   - The invited node accepts, by signing its own new key with the invitation key. An old invitation is
//     therefore no credential.
//   - The member that enrols the node endorses that with the cluster's endorsement key. This proves, to
//     members that have not heard of the node, that the invitation was redeemed before it expired.
//
// No step is judged by a clock afterwards.
type Certificate struct {
	Name string
	// generation is the number of revocations of name that the certificate is newer than.
	generation uint64
	// conversionCount is the number of times that name has changed between full and scoped, as far as the issuer knew.
	conversionCount uint64
	IsAdministrator bool
	// IsScoped means that the member holds only the rows of the scope that an administrator assigns to it.
	IsScoped bool
	// NeedsOwnAssignment means that only an assignment with its InvitationKey counts. Every scoped certificate since format 5 has it.
	NeedsOwnAssignment bool
	ExpiryUnix         int64 // of the invitation, on the issuer's clock
	InvitationKey      []byte
	grantSignature     []byte

	NodeKey             []byte
	acceptanceSignature []byte

	endorsementSignature []byte
}

// stage is the last step that a certificate has passed.
type stage int

const (
	stageGranted stage = iota
	StageAccepted
	StageEndorsed
)

// Chain leads from a cluster's root through administrators to a member. The root is the founder's name and
// key and the public endorsement key. The founder's own chain has no certificate.
type Chain struct {
	founderName                string
	founderKey, endorsementKey []byte
	certificates               []Certificate
}

func (c *Chain) appendRoot(buffer []byte) []byte {
	return wire.AppendBytes(wire.AppendBytes(wire.AppendBytes(buffer, c.founderName), c.founderKey), c.endorsementKey)
}

func (c *Chain) getClusterID() string {
	digest := sha256.Sum256(c.appendRoot(nil))
	return hex.EncodeToString(digest[:16])
}

// getCertificate returns the certificate at index, or an equivalent for the founder if index is -1.
func (c *Chain) getCertificate(index int) *Certificate {
	if index < 0 {
		return &Certificate{Name: c.founderName, IsAdministrator: true, NodeKey: c.founderKey}
	}
	return &c.certificates[index]
}

func (c *Chain) GetLeaf() *Certificate { return c.getCertificate(len(c.certificates) - 1) }

func (c *Chain) GetIssuer() *Certificate { return c.getCertificate(len(c.certificates) - 2) }

func (c *Chain) GetStage() stage {
	switch leaf := c.GetLeaf(); {
	case len(c.certificates) == 0 || len(leaf.endorsementSignature) > 0:
		return StageEndorsed
	case len(leaf.NodeKey) > 0:
		return StageAccepted
	default:
		return stageGranted
	}
}

// extend returns a copy of c with leaf added.
func (c *Chain) extend(leaf Certificate) *Chain {
	extended := *c
	extended.certificates = append(slices.Clone(c.certificates), leaf)
	return &extended
}

func (c *Certificate) appendGrant(buffer []byte) []byte {
	flags := c.generation << 1
	if c.IsAdministrator {
		flags |= 1
	}
	name := c.Name
	if c.IsScoped {
		name += scopedSuffix
	}
	if c.NeedsOwnAssignment {
		name += assignedSuffix
	}
	if c.conversionCount != 0 {
		name += conversionSeparator + strconv.FormatUint(c.conversionCount, 10)
	}
	buffer = binary.AppendVarint(binary.AppendUvarint(wire.AppendBytes(buffer, name), flags), c.ExpiryUnix)
	return wire.AppendBytes(buffer, c.InvitationKey)
}

// getSignedText returns what is signed at one stage of a certificate in c.
func (c *Chain) getSignedText(signed *Certificate, signedStage stage) []byte {
	text := signed.appendGrant(c.appendRoot(append([]byte("meshdb certificate\x00"), chainVersion, byte(signedStage))))
	if signedStage == stageGranted {
		return text
	}
	return wire.AppendBytes(text, signed.NodeKey)
}

func IsSignatureValid(key, text, signature []byte) bool {
	return len(key) == ed25519.PublicKeySize && ed25519.Verify(key, text, signature)
}

// verify checks that the leaf has passed exactly leafStage, and that each issuer is an endorsed administrator.
func (c *Chain) verify(leafStage stage) error {
	if c.GetStage() != leafStage {
		return errors.New("the certificate is not at the expected stage of enrolment")
	}
	for index := range c.certificates {
		issuer, issued, required := c.getCertificate(index-1), &c.certificates[index], StageEndorsed
		if index == len(c.certificates)-1 {
			required = leafStage
		}
		if !issuer.IsAdministrator {
			return fmt.Errorf("%s was invited by %s, which is not an administrator", issued.Name, issuer.Name)
		}
		keys := [][]byte{issuer.NodeKey, issued.InvitationKey, c.endorsementKey}
		signatures := [][]byte{issued.grantSignature, issued.acceptanceSignature, issued.endorsementSignature}
		for checked := stageGranted; checked <= required; checked++ {
			if !IsSignatureValid(keys[checked], c.getSignedText(issued, checked), signatures[checked]) {
				return fmt.Errorf("the certificate of %s has an invalid signature", issued.Name)
			}
		}
	}
	return nil
}

// VerifyPeer is verify for the chain of a node that must be in c's cluster.
func (c *Chain) VerifyPeer(peer *Chain, leafStage stage) error {
	if !bytes.Equal(peer.appendRoot(nil), c.appendRoot(nil)) {
		return fmt.Errorf("%s belongs to cluster %s, and %s to the %w %s",
			peer.GetLeaf().Name, peer.getClusterID(), c.GetLeaf().Name, errDifferentCluster, c.getClusterID())
	}
	return peer.verify(leafStage)
}

func (c *Chain) Encode() []byte {
	buffer := c.appendRoot([]byte{chainVersion})
	for index := range c.certificates {
		encoded := &c.certificates[index]
		buffer = encoded.appendGrant(buffer)
		for _, field := range [][]byte{encoded.grantSignature, encoded.NodeKey, encoded.acceptanceSignature, encoded.endorsementSignature} {
			buffer = wire.AppendBytes(buffer, field)
		}
	}
	return buffer
}

// DecodeChain decodes the output of chain.encode. It checks no signature.
func DecodeChain(encoded []byte) (*Chain, error) {
	reader := wire.NewReader(encoded)
	if version := reader.ReadUint8(); version != chainVersion {
		return nil, fmt.Errorf("the certificate chain has format version %d, and this build reads version %d", version, chainVersion)
	}
	decoded := &Chain{founderName: reader.ReadString(), founderKey: reader.ReadBytes(), endorsementKey: reader.ReadBytes()}
	err := ValidateName(decoded.founderName)
	for err == nil && len(reader.Remaining()) > 0 && len(decoded.certificates) < maxChainLength {
		name, conversionCount := cutConversionCount(reader.ReadString())
		name, needsOwnAssignment := strings.CutSuffix(name, assignedSuffix)
		name, isScoped := strings.CutSuffix(name, scopedSuffix)
		flags := reader.ReadUvarint()
		decoded.certificates = append(decoded.certificates, Certificate{
			Name: name, generation: flags >> 1, IsAdministrator: flags&1 == 1, IsScoped: isScoped, NeedsOwnAssignment: needsOwnAssignment,
			conversionCount: conversionCount, ExpiryUnix: reader.ReadVarint(),
			InvitationKey: reader.ReadBytes(), grantSignature: reader.ReadBytes(), NodeKey: reader.ReadBytes(),
			acceptanceSignature: reader.ReadBytes(), endorsementSignature: reader.ReadBytes(),
		})
		err = ValidateName(name)
	}
	if err != nil || reader.Finish() != nil {
		return nil, errors.New("the certificate chain is malformed")
	}
	return decoded, nil
}

// cutConversionCount splits an encoded name. It leaves a count that appendGrant would not write, which makes the name invalid.
func cutConversionCount(encodedName string) (name string, count uint64) {
	name, digits, _ := strings.Cut(encodedName, conversionSeparator)
	if count, _ = strconv.ParseUint(digits, 10, 64); count == 0 || strconv.FormatUint(count, 10) != digits {
		return encodedName, 0
	}
	return name, count
}
