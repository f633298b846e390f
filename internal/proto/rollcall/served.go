package rollcall

import (
	"context"
	"io"
	"net/http"
)

// ServedPath is where a placer names the incarnation of the cluster that it serves. It names none until that has shown that it shares its store.
const ServedPath = "/v1/served"

const maxServed = 128

// AskServed returns the incarnation that an address leads to, or "" if the placer there does not say.
func AskServed(ctx context.Context, client *http.Client, addr string) (string, error) {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, "https://"+addr+ServedPath, nil)
	if err != nil {
		return "", err
	}
	request.Close = true // Behind a load balancer, the next connection may lead to another placer.
	reply, err := client.Do(request)
	if err != nil {
		return "", err
	}
	defer func() { _ = reply.Body.Close() }()
	if reply.StatusCode != http.StatusOK {
		return "", nil
	}
	incarnation, err := io.ReadAll(io.LimitReader(reply.Body, maxServed))
	return string(incarnation), err
}
