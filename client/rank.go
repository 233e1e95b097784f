package client

import (
	"context"
	"net/http"
	"net/url"
	"time"
)

// RaiseRank makes a retention rule rank the file at path as if it had been saved again at rankTime, unless it ranks
// later or is immutable. That restarts its age. A file with another sha256 is ErrPrecondition.
func (c *Client) RaiseRank(ctx context.Context, path, sha256 string, rankTime time.Time) error {
	query := url.Values{"path": {path}, "sha256": {sha256}, "time": {rankTime.Format(time.RFC3339Nano)}}
	call := &request{method: http.MethodPost, route: "/v1/rank?" + query.Encode()}
	return wrapError("rank", path, c.sendIdempotentWrite(ctx, call))
}
