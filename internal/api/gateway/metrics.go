package gateway

import (
	"strconv"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/wutong-build/dedupvol/internal/platform/admission"
)

type requestMetrics struct {
	inFlight                           prometheus.Gauge
	requests, receivedBytes, sentBytes *prometheus.CounterVec
	duration                           *prometheus.HistogramVec
	// cache maps seriesKey to *series. It replaces four locked label lookups with one lock-free one.
	cache sync.Map
}

type seriesKey struct {
	frontEnd, operation string
	status              int
}

type series struct {
	requests, receivedBytes, sentBytes prometheus.Counter
	duration                           prometheus.Observer
}

func newRequestMetrics(registry prometheus.Registerer) *requestMetrics {
	factory := promauto.With(prometheus.WrapRegistererWithPrefix("dedupvol_http_", registry))
	labels := []string{"front_end", "operation"}
	return &requestMetrics{
		inFlight: factory.NewGauge(prometheus.GaugeOpts{
			Name: "requests_in_flight", Help: "Requests being served.",
		}),
		requests: factory.NewCounterVec(prometheus.CounterOpts{Name: "requests_total", Help: "Finished requests."},
			append(labels, "status")),
		receivedBytes: factory.NewCounterVec(prometheus.CounterOpts{
			Name: "received_bytes_total", Help: "Request body bytes read.",
		}, labels),
		sentBytes: factory.NewCounterVec(prometheus.CounterOpts{
			Name: "sent_bytes_total", Help: "Response body bytes written.",
		}, labels),
		duration: factory.NewHistogramVec(prometheus.HistogramOpts{
			Name: "request_duration_seconds", Help: "Time from the request headers to the end of the response.",
			Buckets: prometheus.ExponentialBuckets(0.00025, 2, 20),
		}, labels),
	}
}

func registerAdmissionMetrics(registry prometheus.Registerer, controller *admission.Controller) {
	addGauge := func(name, help string, getValue func() int64) {
		options := prometheus.GaugeOpts{Name: "dedupvol_http_" + name, Help: help}
		registry.MustRegister(prometheus.NewGaugeFunc(options, func() float64 { return float64(getValue()) }))
	}
	addGauge("requests_admitted", "Requests that hold a slot.", func() int64 {
		return controller.GetUsage().AdmittedCount
	})
	addGauge("requests_queued", "Waits for a slot or memory.", func() int64 {
		return controller.GetUsage().QueuedCount
	})
	addGauge("reserved_bytes", "Memory that requests hold.", func() int64 {
		return controller.GetUsage().ReservedBytes
	})
}

func registerAccessLogMetrics(registry prometheus.Registerer, log *AccessLog) {
	options := prometheus.CounterOpts{
		Name: "dedupvol_http_access_log_dropped_lines_total", Help: "Lines that the access log could not write.",
	}
	registry.MustRegister(prometheus.NewCounterFunc(options, func() float64 { return float64(log.addDroppedLines(0)) }))
}

func (m *requestMetrics) observeRequest(frontEnd string, record *recorder, duration time.Duration) {
	key := seriesKey{frontEnd, record.operation, record.status}
	cached, ok := m.cache.Load(key)
	if !ok {
		cached = &series{
			requests:      m.requests.WithLabelValues(frontEnd, key.operation, strconv.Itoa(key.status)),
			receivedBytes: m.receivedBytes.WithLabelValues(frontEnd, key.operation),
			sentBytes:     m.sentBytes.WithLabelValues(frontEnd, key.operation),
			duration:      m.duration.WithLabelValues(frontEnd, key.operation),
		}
		m.cache.Store(key, cached)
	}
	observed := cached.(*series)
	observed.requests.Inc()
	observed.receivedBytes.Add(float64(record.body.byteCount.Load()))
	observed.sentBytes.Add(float64(record.sentBytes))
	observed.duration.Observe(duration.Seconds())
}
