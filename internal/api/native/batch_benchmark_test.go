package native

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wutong-build/dedupvol/internal/api/access"
	"github.com/wutong-build/dedupvol/internal/api/wire"
	"github.com/wutong-build/dedupvol/internal/coordinator/volume"
	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/platform/auth"
)

// acceptingVolume leaves only the cost of the front end.
type acceptingVolume struct{ access.Volume }

func (acceptingVolume) LinkAll(_ context.Context, requests []volume.LinkRequest) []volume.SaveOutcome {
	outcomes := make([]volume.SaveOutcome, len(requests))
	for index, request := range requests {
		outcomes[index].File = core.File{Path: request.Path, Attributes: request.Attributes}
	}
	return outcomes
}

// newLinkBatch returns a function that serves wire.MaxBatchOperations saves by hash, as put -r describes them.
func newLinkBatch(t testing.TB, route string) (serve func()) {
	var body []byte
	for index := range wire.MaxBatchOperations {
		link := wire.PackedWrite{
			Kind: wire.AdvisoryLink, Path: fmt.Sprint("builds/17/src/net/http/file-", index), Size: 10_000,
			SHA256: core.EmptyFingerprint.String(), ContentType: "text/plain",
			Metadata: map[string]string{"file-mode": "644", "file-mtime": "2027-01-09T03:27:33.123456789Z"},
		}
		encoded, err := link.MarshalMsg(nil)
		if route == wire.BatchRoute {
			encoded, err = json.Marshal(wire.Operation{
				Kind: link.Kind, Path: link.Path, Size: &link.Size, SHA256: link.SHA256,
				ContentType: link.ContentType, Metadata: link.Metadata,
			})
			encoded = append(encoded, '\n')
		}
		require.NoError(t, err)
		body = append(body, encoded...)
	}
	session, err := access.NewGate(acceptingVolume{}, nil).Admit(t.Context(), new(auth.NewToken("", auth.AllGrants)))
	require.NoError(t, err)
	frontEnd := handler{session: session}
	return func() {
		request := httptest.NewRequest(http.MethodPost, route, bytes.NewReader(body))
		request.Header = http.Header{wire.KeyHeader: {"key"}, wire.KeyExpiresHeader: {"1"}}
		require.NoError(t, frontEnd.routeRequest(httptest.NewRecorder(), request))
	}
}

func TestAllocationsOfAPackedLink(t *testing.T) {
	require.Less(t, testing.AllocsPerRun(5, newLinkBatch(t, wire.PackedWriteRoute))/wire.MaxBatchOperations, 22.0)
}

func BenchmarkBatchOfLinks(b *testing.B) {
	for name, route := range map[string]string{"json": wire.BatchRoute, "packed": wire.PackedWriteRoute} {
		b.Run(name, func(b *testing.B) {
			b.ReportAllocs()
			for serve := newLinkBatch(b, route); b.Loop(); {
				serve()
			}
		})
	}
}
