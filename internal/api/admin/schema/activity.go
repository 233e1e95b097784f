package schema

// Traffic is the response to GET /v1/traffic.
type Traffic struct {
	PeriodSeconds float64 `json:"period_seconds"`
	// Periods are consecutive, and the last one has just ended.
	Periods []Period `json:"periods"`
}

// Period describes the client requests that all nodes finished in one period.
type Period struct {
	Reads  Rates `json:"reads"`
	Writes Rates `json:"writes"`
}

// Rates has no latencies if there was no request.
type Rates struct {
	RequestsPerSecond float32 `json:"requests_per_second"`
	ErrorsPerSecond   float32 `json:"errors_per_second"`
	BytesPerSecond    float32 `json:"bytes_per_second"`
	P50Seconds        float32 `json:"p50_seconds,omitempty"`
	P99Seconds        float32 `json:"p99_seconds,omitempty"`
}

// SharedContentList is the response to GET /v1/shared.
type SharedContentList struct {
	Contents []SharedContent `json:"contents"`
}

// SharedContent describes content with many refs.
type SharedContent struct {
	SHA256   string `json:"sha256"`
	Size     int64  `json:"size"`
	RefCount int64  `json:"ref_count"`
	// ExamplePath is empty if the sampled ref belongs to the registry or to a multipart upload.
	ExamplePath string `json:"example_path,omitempty"`
}
