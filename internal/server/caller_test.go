//go:build linux

package server

import (
	"cmp"
	"crypto/sha256"
	"fmt"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	v4 "github.com/aws/aws-sdk-go-v2/aws/signer/v4"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/wutong-build/dedupvol/internal/node"
	"github.com/wutong-build/dedupvol/internal/platform/auth"
)

// caller sends requests with one token to the root handler of a node, without a socket.
type caller struct {
	t       *testing.T
	handler http.Handler
	token   auth.Token
}

func newCaller(t *testing.T, local *node.Node, token auth.Token, log slog.Handler) caller {
	var tasks errgroup.Group
	t.Cleanup(func() { require.NoError(t, tasks.Wait()) })
	config := &Config{Node: node.Config{Logger: slog.New(log)}}
	return caller{t, newHandler(t.Context(), &tasks, config, local), token}
}

func (c caller) useToken(token auth.Token) caller {
	c.token = token
	return c
}

// sendRequest authenticates as the clients of the target's front end do. line is "METHOD TARGET",
// and headers alternates names and values.
func (c caller) sendRequest(line, body string, headers ...string) *httptest.ResponseRecorder {
	method, target, _ := strings.Cut(line, " ")
	request := httptest.NewRequestWithContext(c.t.Context(), method, "http://node.invalid"+target,
		strings.NewReader(body))
	request.RequestURI = target
	request.Header.Set("Content-Length", fmt.Sprint(len(body)))
	for pair := range slices.Chunk(headers, 2) {
		request.Header.Set(pair[0], pair[1])
	}
	switch {
	case strings.HasPrefix(target, "/-/"):
	case strings.HasPrefix(target, "/v1/"):
		request.Header.Set("Authorization", "Bearer "+c.token.FormatBearer())
	case strings.HasPrefix(target, "/v2/"):
		request.SetBasicAuth(c.token.ID, c.token.Secret)
	default:
		payloadHash := cmp.Or(request.Header.Get("X-Amz-Content-Sha256"), "UNSIGNED-PAYLOAD")
		request.Header.Set("X-Amz-Content-Sha256", payloadHash)
		credentials := aws.Credentials{AccessKeyID: c.token.ID, SecretAccessKey: c.token.Secret}
		require.NoError(c.t, v4.NewSigner().SignHTTP(c.t.Context(), credentials, request, payloadHash,
			"s3", "us-east-1", time.Now()))
	}
	response := httptest.NewRecorder()
	c.handler.ServeHTTP(response, request)
	return response
}

// requireSuccess returns the response body.
func (c caller) requireSuccess(line, body string, headers ...string) string {
	c.t.Helper()
	response := c.sendRequest(line, body, headers...)
	require.Less(c.t, response.Code, http.StatusMultipleChoices, "%s: %s", line, response.Body)
	return response.Body.String()
}

func hashContent(content string) string { return fmt.Sprintf("%x", sha256.Sum256([]byte(content))) }
