package s3

import (
	"net/http"
	"sync"
	"time"
)

// sendContinue sends "100 Continue", which a client skips unless it is waiting for it.
func (c *call) sendContinue() {
	if c.request.ProtoAtLeast(1, 1) {
		c.writer.WriteHeader(http.StatusContinue)
	}
}

// continueEmptyBody answers "Expect: 100-continue" for a body of length 0, which net/http does not.
//
// If a final response arrives in place of the 100, older versions of botocore keep its status line,
// and take it for that of the connection's next upload. No connection may therefore outlive such a
// response. For any other length net/http sends the 100 or closes the connection.
func (c *call) continueEmptyBody() {
	if c.request.ContentLength == 0 && c.request.Header.Get("Expect") != "" {
		c.sendContinue()
	}
}

// startKeepalive calls send at every interval, so that the client's read does not time out. The
// caller must not use the response until it has called stop.
func startKeepalive(interval time.Duration, send func(isFirst bool)) (stop func() (hasSent bool)) {
	stopped := make(chan bool)
	go func() {
		for hasSent := false; ; hasSent = true {
			select {
			case stopped <- hasSent:
				return
			case <-time.After(interval):
				send(!hasSent)
			}
		}
	}()
	return sync.OnceValue(func() bool { return <-stopped })
}
