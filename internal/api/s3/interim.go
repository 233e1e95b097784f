package s3

import "net/http"

// continueEmptyBody answers "Expect: 100-continue" for a body of length 0, which net/http does not.
//
// If a final response arrives in place of the 100, older versions of botocore keep its status line,
// and take it for that of the connection's next upload. No connection may therefore outlive such a
// response. For any other length net/http sends the 100 or closes the connection.
func (c *call) continueEmptyBody() {
	if c.request.ContentLength == 0 && c.request.Header.Get("Expect") != "" && c.request.ProtoAtLeast(1, 1) {
		c.writer.WriteHeader(http.StatusContinue)
	}
}
