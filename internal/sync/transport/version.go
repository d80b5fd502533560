package transport

import (
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/asn1"
	"encoding/json"
	"fmt"

	"meshdb/internal/model/commit"
	"meshdb/internal/sync/replication"
)

// versionExtensionID is the X.509 extension that carries a node's Versions as JSON. They are thus known before the greeting, so that
// negotiation takes no round trip.
var versionExtensionID = asn1.ObjectIdentifier{2, 999, 1, 3}

// Versions is what a node's build supports. Two nodes sync if their ranges of cluster versions overlap.
type Versions struct {
	Oldest       uint64                   `json:"oldest"`
	Latest       uint64                   `json:"latest"`
	Capabilities []replication.Capability `json:"capabilities,omitempty"`
}

// LocalVersions is that of this build.
var LocalVersions = Versions{commit.OldestClusterVersion, commit.LatestClusterVersion, replication.Capabilities}

func (v Versions) encode() []pkix.Extension {
	encoded, _ := json.Marshal(v) // cannot fail
	return []pkix.Extension{encodeLegacyVersion(v.Oldest), {Id: versionExtensionID, Value: encoded}}
}

func findExtension(presented *x509.Certificate, id asn1.ObjectIdentifier) []byte {
	for _, extension := range presented.Extensions {
		if extension.Id.Equal(id) {
			return extension.Value
		}
	}
	return nil
}

func extractVersions(presented *x509.Certificate) (versions Versions) {
	if json.Unmarshal(findExtension(presented, versionExtensionID), &versions) != nil {
		version := extractLegacyVersion(presented)
		return Versions{Oldest: version, Latest: version}
	}
	return versions
}

func (v Versions) describe() string {
	if v.Oldest == v.Latest {
		return fmt.Sprint("version ", v.Latest)
	}
	return fmt.Sprintf("versions %d to %d", v.Oldest, v.Latest)
}

// VersionError reports a peer without a common version. Its text is right on both nodes.
type VersionError struct {
	localName, PeerName string
	local, Peer         Versions
}

// IsLocalOlder reports whether this node is the one to upgrade.
func (e *VersionError) IsLocalOlder() bool { return e.local.Latest < e.Peer.Latest }

func (e *VersionError) Error() string {
	olderName := e.PeerName
	if e.IsLocalOlder() {
		olderName = e.localName
	}
	return fmt.Sprintf("%s supports cluster %s, and %s supports %s; upgrade meshdb on %s", e.PeerName, e.Peer.describe(), e.localName, e.local.describe(), olderName)
}

func (e *VersionError) Unwrap() error { return replication.ErrVersionMismatch }

// checkVersions sets c.PeerVersions. It refuses the peer, and closes c, unless they overlap those in the certificate own.
func (c *Channel) checkVersions(own *x509.Certificate) error {
	local := extractVersions(own)
	c.PeerVersions = extractVersions(c.stream.ConnectionState().PeerCertificates[0])
	if max(local.Oldest, c.PeerVersions.Oldest) <= min(local.Latest, c.PeerVersions.Latest) {
		return nil
	}
	mismatch := &VersionError{own.Subject.CommonName, c.Peer.GetLeaf().Name, local, c.PeerVersions}
	_ = c.Refuse(mismatch) // its result would blame the credentials
	return mismatch
}
