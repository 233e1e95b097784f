package s3_test

import (
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

const invocationHeader = "Amz-Sdk-Invocation-Id"

// sendAttempt sends one attempt of an SDK's call, signed at signedAt, and returns the status.
func (f *fixture) sendAttempt(
	invocation string, signedAt time.Time, method, resource, body string, headers ...string,
) int {
	f.Helper()
	request := f.signRequestAt(signedAt, method, resource, body, headers...)
	request.Header.Set(invocationHeader, invocation) // botocore adds it after the signature
	status, _ := f.sendRequest(request)
	return status
}

func TestDelayedAttemptOfAWriteHasNoEffect(t *testing.T) {
	f := newFixture(t)
	const object = "/" + bucket + "/object"
	f.putObject("source", []byte("source"))
	// The pairs cover 28 minutes, so that nearly every run has one whose attempts get different expiries.
	for _, offset := range []time.Duration{-14 * time.Minute, 0} {
		first, id := time.Now().Add(offset), offset.String()
		second := first.Add(14 * time.Minute)
		for name, headers := range map[string][]string{"put": nil, "copy": {"X-Amz-Copy-Source", bucket + "/source"}} {
			require.Equal(t, 200, f.sendAttempt(id+name, second, http.MethodPut, object, "", headers...))
			require.Equal(t, 204, f.sendAttempt(id+name+"delete", first, http.MethodDelete, object, ""))
			require.Equal(t, 200, f.sendAttempt(id+name, first, http.MethodPut, object, "", headers...))
			f.requireAbsent("object")

			f.putObject("object", []byte("later"))
			require.Equal(t, 204, f.sendAttempt(id+name+"delete", second, http.MethodDelete, object, ""))
			f.requireObject("object", []byte("later"))
		}
	}
}

func TestRepeatedInvocation(t *testing.T) {
	f := newFixture(t)
	const object = "/" + bucket + "/object"
	repeat := func(name, method, resource, body string, change func(), headers ...string) {
		t.Helper()
		status := f.sendAttempt(name, time.Now(), method, resource, body, headers...)
		require.Less(t, status, http.StatusMultipleChoices, name)
		change()
		require.Equal(t, status, f.sendAttempt(name, time.Now(), method, resource, body, headers...), name)
	}
	putLater := func() { f.putObject("object", []byte("later")) }
	deletePath := func(resource string) {
		status, _ := f.sendSigned(http.MethodDelete, resource, "")
		require.Equal(t, http.StatusNoContent, status)
	}

	repeat("conditional create", http.MethodPut, object, "first", putLater, "If-None-Match", "*")
	repeat("delete objects", http.MethodPost, "/"+bucket+"?delete",
		"<Delete><Object><Key>object</Key></Object></Delete>", putLater)
	etag := *f.requireObject("object", []byte("later")).ETag
	repeat("conditional delete", http.MethodDelete, object, "", putLater, "If-Match", etag)
	repeat("copy", http.MethodPut, "/"+bucket+"/copy", "", func() { deletePath(object) }, "X-Amz-Copy-Source", object)
	repeat("delete of an absent key", http.MethodDelete, object, "", putLater)
	f.requireObject("object", []byte("later"))
	deletePath(object)
	for range 2 { // The second attempt finds an object with that ETag.
		require.Equal(t, 404, f.sendAttempt("refused delete", time.Now(), http.MethodDelete, object, "", "If-Match", etag))
		putLater()
	}

	repeat("create bucket", http.MethodPut, "/other", "", func() { deletePath("/other") })
	f.requireRefusal("NoSuchBucket", http.MethodGet, "/other", "")

	// One ID on two paths is two writes.
	require.Equal(t, 200, f.sendAttempt("conditional create", time.Now(), http.MethodPut, object+"2", "second"))
	f.requireObject("object2", []byte("second"))
}
