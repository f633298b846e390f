package rollcall

import (
	"context"
	"errors"
	"io"
	"net/http"
)

// NamePath is where a placer tells anyone the name under which it attends the ledgers.
const NamePath = "/v1/placer-name"

// AskName returns the name of the placer that answers at an address.
func AskName(ctx context.Context, client *http.Client, addr string) (string, error) {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, "https://"+addr+NamePath, nil)
	if err != nil {
		return "", err
	}
	reply, err := client.Do(request)
	if err != nil {
		return "", errors.Unwrap(err) // without the method and URL
	}
	defer func() { _ = reply.Body.Close() }()
	name, err := io.ReadAll(io.LimitReader(reply.Body, maxName))
	return string(name), err
}
