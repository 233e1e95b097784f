package schema

// ClusterRoute returns a ClusterDescription, and needs no token.
const ClusterRoute = "/v1/cluster"

// ClusterIdentity tells a client whether two URLs lead to one cluster.
type ClusterIdentity struct {
	// IDHash is the hexadecimal SHA-256 of the cluster's ID.
	IDHash string `json:"id_sha256"`
}

// ClusterDescription is the response of ClusterRoute.
type ClusterDescription struct {
	ClusterIdentity
	// CanRaiseRanks is false for a release before disk format 4, which ranks each tag that it writes as the newest.
	CanRaiseRanks bool `json:"can_raise_ranks"`
}
