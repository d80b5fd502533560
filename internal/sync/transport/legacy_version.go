package transport

import (
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/asn1"
	"encoding/binary"
)

// legacyVersionExtensionID is the X.509 extension of versions 2 to 5: a protocol version and a semantics version, which were always equal. Those
// releases refuse a peer with other numbers than their own.
var legacyVersionExtensionID = asn1.ObjectIdentifier{2, 999, 1, 2}

func encodeLegacyVersion(version uint64) pkix.Extension {
	return pkix.Extension{Id: legacyVersionExtensionID, Value: binary.AppendUvarint(binary.AppendUvarint(nil, version), version)}
}

// extractLegacyVersion returns the protocol version in a certificate. Version 1 has no such extension.
func extractLegacyVersion(presented *x509.Certificate) uint64 {
	version, _ := binary.Uvarint(findExtension(presented, legacyVersionExtensionID))
	return max(1, version)
}
