package gateway

import (
	"cmp"
	"fmt"
	"log/slog"
	"net/http"
	"strings"
	"time"

	"github.com/wutong-build/dedupvol/internal/api"
	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/platform/tracing"
)

const (
	maxMethodLength = 16
	maxErrorLength  = 4 << 10
	// expectedTimingCount is the number of steps, and of peers, of a typical save.
	expectedTimingCount = 6
)

// logEntry describes one request. It has no header and no query, which may hold a secret or a signature.
type logEntry struct {
	Time          time.Time `json:"time"`
	RequestID     string    `json:"request_id"`
	Client        string    `json:"client"`
	Token         string    `json:"token,omitempty"`
	TokenName     string    `json:"token_name,omitempty"`
	FrontEnd      string    `json:"front_end"`
	Operation     string    `json:"operation"`
	Method        string    `json:"method"`
	Path          string    `json:"path"`
	Status        int       `json:"status"`
	Error         string    `json:"error,omitempty"`
	ReceivedBytes int64     `json:"received_bytes"`
	SentBytes     int64     `json:"sent_bytes"`
	SavedCount    int64     `json:"saved_count,omitempty"`
	SavedBytes    int64     `json:"saved_bytes,omitempty"`
	Microseconds  int64     `json:"duration_us"`
	Steps         timings   `json:"steps,omitempty"`
	Peers         timings   `json:"peers,omitempty"`
}

// timing is a step, or the calls of one method to one host.
type timing struct {
	Step         string `json:"step,omitempty"`
	Host         string `json:"host,omitempty"`
	Method       string `json:"method,omitempty"`
	Microseconds int64  `json:"duration_us"`
	IsUnanswered bool   `json:"unanswered,omitempty"`
}

type timings []timing

// String returns a list such as "seal store-3 content.Seal 1.2s unanswered, link store-1 shard.execute 2ms".
func (list timings) String() string {
	parts := make([]string, len(list))
	for index, item := range list {
		duration := time.Duration(item.Microseconds) * time.Microsecond
		parts[index] = strings.Join(strings.Fields(fmt.Sprintln(item.Step, item.Host, item.Method, duration)), " ")
		if item.IsUnanswered {
			parts[index] += " unanswered"
		}
	}
	return strings.Join(parts, ", ")
}

func truncateText(text string, length int) string { return text[:min(len(text), length)] }

func (g *gateway) buildLogEntry(record *recorder) *logEntry {
	r := &record.request
	entry := &logEntry{
		Time: record.start.UTC(), RequestID: record.Header().Get(api.RequestIDHeader), Client: r.RemoteAddr,
		FrontEnd: record.frontEnd, Operation: record.operation, Method: truncateText(r.Method, maxMethodLength),
		Path: cmp.Or(record.call.Path, getLoggedPath(r)), Status: record.status, Microseconds: record.duration.Microseconds(),
		ReceivedBytes: record.body.byteCount.Load(), SentBytes: record.sentBytes,
		Steps: make(timings, 0, expectedTimingCount), Peers: make(timings, 0, expectedTimingCount),
	}
	if record.err != nil {
		entry.Error = truncateText(record.err.Error(), maxErrorLength)
	}
	summary := record.trace.VisitTimings(func(recorded tracing.Timing) {
		item := timing{
			Step: recorded.Step, Method: recorded.Method, Microseconds: recorded.Duration.Microseconds(),
			IsUnanswered: recorded.IsUnanswered,
		}
		if item.Method == "" {
			entry.Steps = append(entry.Steps, item)
		} else {
			item.Host = g.getHost(recorded.Node)
			entry.Peers = append(entry.Peers, item)
		}
	})
	entry.Token, entry.TokenName = summary.TokenID, summary.TokenName
	entry.SavedCount, entry.SavedBytes = summary.SavedCount, summary.SavedBytes
	return entry
}

func (g *gateway) getHost(node core.NodeID) string {
	if member, isKnown := g.Members.GetMember(node); isKnown {
		return member.Host
	}
	return node.String()
}

func getLoggedPath(r *http.Request) string {
	if isUnder(r.URL.Path, "/v1/tokens") {
		return "/v1/tokens" // An operator may have given a secret in place of a token ID.
	}
	return truncateText(r.URL.Path, core.MaxHiddenPathLength)
}

// listAttributes returns the fields for the node's log, which has its own time.
func (e *logEntry) listAttributes() []slog.Attr {
	attributes := []slog.Attr{
		slog.String("request_id", e.RequestID), slog.String("front_end", e.FrontEnd),
		slog.String("operation", e.Operation), slog.String("path", e.Path), slog.Int("status", e.Status),
		slog.String("client", e.Client), slog.String("token", cmp.Or(e.Token, "none")),
		slog.String("token_name", e.TokenName), slog.Int64("received_bytes", e.ReceivedBytes),
		slog.Int64("sent_bytes", e.SentBytes), slog.Int64("saved_count", e.SavedCount),
		slog.Int64("saved_bytes", e.SavedBytes),
		slog.Duration("duration", time.Duration(e.Microseconds)*time.Microsecond),
		slog.String("steps", e.Steps.String()), slog.String("peers", e.Peers.String()),
	}
	if e.Error != "" {
		attributes = append(attributes, slog.String("error", e.Error))
	}
	return attributes
}
