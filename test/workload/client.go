package workload

import (
	"bytes"
	"context"
	"errors"
	"io"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wutong-build/dedupvol/client"
	"github.com/wutong-build/dedupvol/internal/testsupport/history"
	"github.com/wutong-build/dedupvol/test/testcluster"
)

// NewClient returns a Go client with default settings.
func NewClient(t testing.TB, endpoints []testcluster.Endpoint) *client.Client {
	created, err := client.New(client.Config{Endpoints: testcluster.ListURLs(endpoints), Token: endpoints[0].Token})
	require.NoError(t, err)
	t.Cleanup(created.Close)
	return created
}

// clientDriver treats all retries and hedges of a write as one operation, as the client promises.
type clientDriver struct{ *client.Client }

func (clientDriver) getName() string { return "client" }

func (clientDriver) adaptOperation(operation *Operation) {
	operation.Variant, operation.Timeout = VariantPlain, 0
}

func (d clientDriver) sendOperation(ctx context.Context, operation Operation) (received reply) {
	switch operation.Kind {
	case history.Put:
		options := &client.WriteOptions{
			Metadata: map[string]string{tagName: operation.Value.Tag}, IfMatch: operation.IfMatch,
		}
		if operation.IfAbsent {
			options.IfNoneMatch = "*"
		}
		_, received.err = d.Put(ctx, operation.Path, bytes.NewReader(operation.Content.Generate()), options)
	case history.Delete:
		received.err = d.Delete(ctx, operation.Path, nil)
	case history.Get:
		reader, err := d.Get(ctx, operation.Path, nil)
		if received.err = err; err != nil {
			break
		}
		defer reader.Close()
		received.tag = reader.Metadata[tagName]
		// The client's own hash check must not hide wrong bytes from verifyRead.
		if received.body, err = io.ReadAll(reader); err != nil && !errors.Is(err, client.ErrHashMismatch) {
			return reply{outcome: history.Unknown, err: err}
		}
	}
	received.outcome = classifyClientError(received.err)
	return received
}

func classifyClientError(err error) history.Outcome {
	switch {
	case err == nil:
		return history.Succeeded
	case errors.Is(err, client.ErrOutcomeUnknown):
		return history.Unknown
	case errors.Is(err, client.ErrNotFound):
		return history.NotFound
	case errors.Is(err, client.ErrPrecondition):
		return history.PreconditionFailed
	}
	return history.Refused
}
