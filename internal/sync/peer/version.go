package peer

import (
	"cmp"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/asn1"
	"encoding/binary"
	"fmt"

	"meshdb/internal/base/wire"
	"meshdb/internal/model/commit"
	"meshdb/internal/sync/replication"
)

// versionExtensionID is the X.509 extension that carries a node's versions. They are thus known before the greeting,
// which is the only message in which a node of version 1 accepts a reason for its refusal.
var versionExtensionID = asn1.ObjectIdentifier{2, 999, 1, 2}

// versions must be equal on two nodes that sync.
type versions struct{ protocol, semantics uint64 }

var localVersions = versions{replication.ProtocolVersion, commit.SemanticsVersion}

func (v versions) encode() pkix.Extension {
	return pkix.Extension{Id: versionExtensionID, Value: binary.AppendUvarint(binary.AppendUvarint(nil, v.protocol), v.semantics)}
}

// extractVersions returns the versions in a certificate. Version 1 has no such extension.
func extractVersions(presented *x509.Certificate) versions {
	for _, extension := range presented.Extensions {
		if extension.Id.Equal(versionExtensionID) {
			reader := wire.NewReader(extension.Value)
			return versions{reader.ReadUvarint(), reader.ReadUvarint()}
		}
	}
	return versions{1, 1}
}

// versionError reports a peer with other versions. Its text is right on both nodes.
type versionError struct {
	localName, peerName string
	local, peer         versions
}

func (e *versionError) isLocalOlder() bool {
	return cmp.Or(cmp.Compare(e.local.protocol, e.peer.protocol), cmp.Compare(e.local.semantics, e.peer.semantics)) < 0
}

func (e *versionError) Error() string {
	olderName := e.peerName
	if e.isLocalOlder() {
		olderName = e.localName
	}
	return fmt.Sprintf("%s has protocol version %d and semantics version %d, and %s has versions %d and %d; upgrade meshdb on %s",
		e.peerName, e.peer.protocol, e.peer.semantics, e.localName, e.local.protocol, e.local.semantics, olderName)
}

func (e *versionError) Unwrap() error { return replication.ErrVersionMismatch }

// checkVersions refuses the peer of c, and closes c, unless its versions are those in the certificate own.
func (c *channel) checkVersions(own *x509.Certificate) error {
	local, peer := extractVersions(own), extractVersions(c.stream.ConnectionState().PeerCertificates[0])
	if local == peer {
		return nil
	}
	mismatch := &versionError{own.Subject.CommonName, c.peer.getLeaf().name, local, peer}
	_ = c.refuse(mismatch) // its result would blame the credentials
	return mismatch
}
