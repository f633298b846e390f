package independent

import (
	"bytes"
	"io"
	"net/http"
	"slices"

	"capline/internal/proto/api"
)

// ServeHTTP relays customers' calls and uploads by way of an honest placer, and meddles with the calls.
func (c *crook) ServeHTTP(w http.ResponseWriter, call *http.Request) {
	body, _ := io.ReadAll(call.Body) // a short body is refused further on
	status, reply := c.relay(call, body)
	if call.URL.Path == api.CallPath {
		c.locked(func() { c.calls, c.replies = append(c.calls, body), append(c.replies, reply) })
		switch {
		case c.plays("replay an old call", 8):
			c.relay(call, anyOf(c, &c.calls))
		case c.plays("answer a call with an old reply", 8):
			reply = anyOf(c, &c.replies)
		case c.plays("alter a call's reply", 8):
			reply = c.flipBit(reply)
		}
	}
	w.WriteHeader(status)
	_, _ = w.Write(reply)
}

func (c *crook) relay(call *http.Request, body []byte) (status int, reply []byte) {
	request, err := http.NewRequestWithContext(c.ctx, call.Method, "https://"+c.cluster.Placers[0].Addr+call.URL.RequestURI(), bytes.NewReader(body))
	if err != nil {
		return http.StatusBadGateway, nil
	}
	request.Header = call.Header
	response, err := c.honest.Do(request)
	if err != nil {
		return http.StatusBadGateway, nil
	}
	defer response.Body.Close()
	reply, _ = io.ReadAll(response.Body) // the caller refuses a short reply
	var headers bytes.Buffer
	_ = call.Header.Write(&headers)
	c.locked(func() {
		c.seen = append(c.seen, slices.Concat([]byte(call.URL.RequestURI()), headers.Bytes(), body, reply)...)
	})
	return response.StatusCode, reply
}
