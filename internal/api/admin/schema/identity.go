package schema

// ClusterRoute returns a ClusterIdentity, and needs no token.
const ClusterRoute = "/v1/cluster"

// ClusterIdentity tells a client whether two URLs lead to one cluster.
type ClusterIdentity struct {
	// IDHash is the hexadecimal SHA-256 of the cluster's ID.
	IDHash string `json:"id_sha256"`
}
