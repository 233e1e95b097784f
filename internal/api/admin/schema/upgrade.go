package schema

// The routes of an upgrade.
const (
	UpgradeRoute      = "/v1/upgrade"
	FinalizationRoute = "/v1/upgrade/finalize"
)

// Upgrade is the response to GET UpgradeRoute and to POST FinalizationRoute.
type Upgrade struct {
	// ActiveVersion is the cluster version, and TargetVersion the newest that the answering node supports.
	ActiveVersion int `json:"active_version"`
	TargetVersion int `json:"target_version"`
	// CanRollBack means that the nodes can restart with the release of ActiveVersion.
	CanRollBack bool `json:"can_roll_back"`
	// CanFinalize means that ActiveVersion is below TargetVersion, and that a finalization would succeed.
	CanFinalize bool `json:"can_finalize"`
	// Steps lists what is left to do, in order.
	Steps []string      `json:"steps"`
	Nodes []UpgradeNode `json:"nodes"`
}

// UpgradeNode describes what one member runs.
type UpgradeNode struct {
	ID   string `json:"id"`
	Host string `json:"host"`
	Zone string `json:"zone"`
	// Binary is the last reported Node.Version.
	Binary string `json:"binary"`
	// State is "old", "upgraded", "prepared", "finalized", "refused", "unreachable" or "dead".
	State string `json:"state"`
}
