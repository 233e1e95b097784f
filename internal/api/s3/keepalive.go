package s3

import (
	"io"
	"net/http"
	"sync"
	"time"
)

const keepaliveInterval = 5 * time.Second

// writeSlowResult responds with the result of an operation whose duration grows with an object's size. As in S3, one
// that outlasts keepaliveInterval gets status 200 and spaces, and then its result or its error. compute must not use
// the response.
func (c *call) writeSlowResult(rootName string, compute func() (any, error)) error {
	stopKeepalive := c.startKeepalive()
	defer stopKeepalive() // A panic must not leave a goroutine that writes the response.
	result, err := compute()
	switch hasSentStatus := stopKeepalive(); {
	case err != nil && hasSentStatus:
		_, body := c.prepareError(err)
		c.encodeXML(body)
		return nil
	case err != nil:
		return err
	case !hasSentStatus:
		c.startXML(http.StatusOK)
	}
	c.encodeXML(resultDocument{rootName, result})
	return nil
}

// startKeepalive sends a space at every keepaliveInterval, so that the read of a client or proxy does not time out.
func (c *call) startKeepalive() (stop func() (hasSentStatus bool)) {
	stopped := make(chan bool)
	go func() {
		for hasSentStatus := false; ; hasSentStatus = true {
			select {
			case stopped <- hasSentStatus:
				return
			case <-time.After(keepaliveInterval):
			}
			if !hasSentStatus {
				c.startXML(http.StatusOK)
			}
			// A failed connection cancels c.ctx.
			_, _ = io.WriteString(c.writer, " ")
			_ = http.NewResponseController(c.writer).Flush()
		}
	}()
	return sync.OnceValue(func() bool { return <-stopped })
}
