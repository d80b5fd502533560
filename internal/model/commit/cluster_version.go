package commit

// A cluster version identifies the replicated encodings that members may write. A release supports its own and the previous one, so
// that a cluster can be upgraded one node at a time.
const (
	OldestClusterVersion = 5
	LatestClusterVersion = 6
)

// ClusterVersionCategory is that of the immutable settings in which an administrator raises the cluster version.
const ClusterVersionCategory = "cluster-version"
