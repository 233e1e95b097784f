package schema

// Figure is one entry of Status.Summary. Its texts are for display; programs read the numeric fields of Status.
type Figure struct {
	// Name identifies the figure, such as "repair".
	Name  string `json:"name"`
	Label string `json:"label"`
	Value string `json:"value"`
	Note  string `json:"note,omitempty"`
	// Bytes is set in the figures that the status page compares as bars.
	Bytes *int64 `json:"bytes,omitempty"`
	// IsWarning means that Value is worse than the cluster promises.
	IsWarning bool `json:"warning,omitempty"`
}
