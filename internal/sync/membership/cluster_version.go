package membership

import "meshdb/internal/model/commit"

// clusterVersionRecord is the content of a record of CategoryClusterVersion.
type clusterVersionRecord struct {
	Version uint64 `json:"version"`
}

// SignClusterVersion returns the setting that raises the cluster to version. It counts only if i is an administrator.
func (i *Identity) SignClusterVersion(version uint64) commit.Setting {
	return SignRecord(i, CategoryClusterVersion, clusterVersionRecord{version})
}

// VerifyClusterVersion is store.Options.VerifyClusterVersion for the cluster of i. A record outlasts the revocation of its signer,
// because the commits that descend from it can need its version.
func (i *Identity) VerifyClusterVersion(record []byte) uint64 {
	var verified clusterVersionRecord
	if _, _, err := newRecordVerifier(i.chain).verifyRecord(CategoryClusterVersion, record, &verified); err != nil {
		return 0
	}
	return verified.Version
}
