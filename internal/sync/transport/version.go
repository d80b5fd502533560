package transport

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

// Versions must be equal on two nodes that sync.
type Versions struct{ Protocol, Semantics uint64 }

var LocalVersions = Versions{replication.ProtocolVersion, commit.SemanticsVersion}

func (v Versions) encode() pkix.Extension {
	return pkix.Extension{Id: versionExtensionID, Value: binary.AppendUvarint(binary.AppendUvarint(nil, v.Protocol), v.Semantics)}
}

// extractVersions returns the versions in a certificate. Version 1 has no such extension.
func extractVersions(presented *x509.Certificate) Versions {
	for _, extension := range presented.Extensions {
		if extension.Id.Equal(versionExtensionID) {
			reader := wire.NewReader(extension.Value)
			return Versions{reader.ReadUvarint(), reader.ReadUvarint()}
		}
	}
	return Versions{1, 1}
}

// VersionError reports a peer with other versions. Its text is right on both nodes.
type VersionError struct {
	localName, PeerName string
	local, peer         Versions
}

func (e *VersionError) IsLocalOlder() bool {
	return cmp.Or(cmp.Compare(e.local.Protocol, e.peer.Protocol), cmp.Compare(e.local.Semantics, e.peer.Semantics)) < 0
}

func (e *VersionError) Error() string {
	olderName := e.PeerName
	if e.IsLocalOlder() {
		olderName = e.localName
	}
	return fmt.Sprintf("%s has protocol version %d and semantics version %d, and %s has versions %d and %d; upgrade meshdb on %s",
		e.PeerName, e.peer.Protocol, e.peer.Semantics, e.localName, e.local.Protocol, e.local.Semantics, olderName)
}

func (e *VersionError) Unwrap() error { return replication.ErrVersionMismatch }

// checkVersions refuses the peer of c, and closes c, unless its versions are those in the certificate own.
func (c *Channel) checkVersions(own *x509.Certificate) error {
	local, peer := extractVersions(own), extractVersions(c.stream.ConnectionState().PeerCertificates[0])
	if local == peer {
		return nil
	}
	mismatch := &VersionError{own.Subject.CommonName, c.Peer.GetLeaf().Name, local, peer}
	_ = c.Refuse(mismatch) // its result would blame the credentials
	return mismatch
}
