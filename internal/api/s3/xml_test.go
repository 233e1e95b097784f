package s3

import (
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wutong-build/dedupvol/internal/platform/admission"
)

func TestDenseXMLReservesWhatItDecodesTo(t *testing.T) {
	// Each item decodes to 48 bytes, in a slice whose old and new arrays coexist while it grows by a quarter.
	const itemCount, peakItemSize = 10_000, 48 * 9 / 4
	controller := admission.New(admission.Limits{MemoryBytes: 64 << 20})
	for _, body := range []string{
		"<C><Part>" + strings.Repeat("<a/>", itemCount) + "</Part></C>", "<C " + strings.Repeat(`a=""`, itemCount) + "/>",
	} {
		ctx, admitted := controller.StartRequest(t.Context(), nil, 0)
		request := httptest.NewRequest(http.MethodPost, "/", strings.NewReader(body))
		c := &call{ctx: ctx, writer: httptest.NewRecorder(), request: request}
		require.NoError(t, c.decodeXML(c.openPayload, new(partList)))
		require.Greater(t, controller.GetUsage().ReservedBytes, int64(itemCount*peakItemSize))
		admitted.Finish()
	}
}
