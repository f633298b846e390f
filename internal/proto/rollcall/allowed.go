package rollcall

import (
	"context"
	"encoding/json"
	"io"
	"net/http"
	"net/url"
	"strconv"

	"capline/internal/proto/pki"
)

// AllowedPath is where a ledger tells placers which others may share their caches.
const AllowedPath = "/v1/allowed-placers"

const maxAllowed = 16 << 20

// AllowedHandler serves AllowedPath. It answers with an empty list unless it has a later one than its caller.
func AllowedHandler(doorman *pki.Doorman) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		list := doorman.List()
		if known, _ := strconv.ParseUint(r.URL.Query().Get("known"), 10, 64); list.Version <= known {
			list = pki.AllowList{}
		}
		_ = json.NewEncoder(w).Encode(list) // The placer asks again.
	})
}

// LearnAllowed gives a placer's doorman the list of the ledger at addr.
func LearnAllowed(ctx context.Context, client *http.Client, addr string, doorman *pki.Doorman) error {
	reply, err := post(ctx, client, addr, AllowedPath, 0, url.Values{"known": {strconv.FormatUint(doorman.List().Version, 10)}})
	if err != nil {
		return err
	}
	defer func() { _ = reply.Body.Close() }()
	var list pki.AllowList
	if err := json.NewDecoder(io.LimitReader(reply.Body, maxAllowed)).Decode(&list); err != nil {
		return err
	}
	doorman.Learn(list)
	return nil
}
