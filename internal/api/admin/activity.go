package admin

import (
	"context"
	"net/http"
	"time"

	"github.com/wutong-build/dedupvol/internal/api/admin/schema"
	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/platform/traffic"
	"github.com/wutong-build/dedupvol/internal/service/index"
)

// examplePathTimeout bounds the delay that an unavailable namespace shard adds to the list of shared contents.
const examplePathTimeout = 2 * time.Second

func (h *Handler) getTraffic(r *http.Request) (any, error) {
	series, err := h.config.Control.FetchTraffic(r.Context())
	if err != nil {
		return nil, err
	}
	response := schema.Traffic{PeriodSeconds: traffic.Period.Seconds(), Periods: []schema.Period{}}
	for _, period := range series.Periods {
		response.Periods = append(response.Periods, schema.Period{
			Reads: computeRates(&period.Reads), Writes: computeRates(&period.Writes),
		})
	}
	return response, nil
}

func computeRates(requests *traffic.Requests) schema.Rates {
	seconds := float32(traffic.Period.Seconds())
	return schema.Rates{
		RequestsPerSecond: float32(requests.Count) / seconds,
		ErrorsPerSecond:   float32(requests.ErrorCount) / seconds,
		BytesPerSecond:    float32(requests.ByteCount) / seconds,
		P50Seconds:        float32(requests.EstimateLatency(0.5).Seconds()),
		P99Seconds:        float32(requests.EstimateLatency(0.99).Seconds()),
	}
}

func (h *Handler) listMostShared(r *http.Request) (any, error) {
	contents, err := index.NewClient(h.config.Router).ListMostShared(r.Context())
	list := schema.SharedContentList{Contents: []schema.SharedContent{}}
	ctx, cancel := context.WithTimeout(r.Context(), examplePathTimeout)
	defer cancel()
	for _, content := range contents {
		described := schema.SharedContent{
			SHA256: content.Fingerprint.String(), Size: content.Size, RefCount: content.RefCount,
		}
		if h.isLive(ctx, content.ExamplePath, content.Fingerprint) {
			described.ExamplePath = string(content.ExamplePath)
		}
		list.Contents = append(list.Contents, described)
	}
	return list, err
}

// isLive reports whether path is a file with fingerprint. A trashed version keeps its ref, and with it its path.
func (h *Handler) isLive(ctx context.Context, path core.Path, fingerprint core.Fingerprint) bool {
	if path.IsHidden() {
		return false
	}
	listing, err := h.config.Volume.List(ctx, core.ListRequest{Prefix: path, Limit: 1}) // counts as no read
	return err == nil && len(listing.Files) == 1 && listing.Files[0].Path == path &&
		listing.Files[0].Fingerprint == fingerprint
}
