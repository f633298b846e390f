package rollcall

import (
	"bytes"
	"context"
	"encoding/json"
	"net/http"

	"capline/internal/base/must"
	"capline/internal/proto/ident"
)

// OutdatedPath is where a ledger mounts the OutdatedHandler.
const OutdatedPath = "/v1/placer-outdated"

const maxOutdatedBytes = 64 << 10

// ReportOutdated tells a ledger which machines have come with the worker of an earlier release, if it can.
func ReportOutdated(ctx context.Context, client *http.Client, ledger string, machines []ident.Machine) {
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, "https://"+ledger+OutdatedPath, bytes.NewReader(must.Get(json.Marshal(machines))))
	if err != nil {
		return
	}
	if reply, err := client.Do(request); err == nil {
		_ = reply.Body.Close()
	}
}

// OutdatedHandler passes such reports to note. Nothing proves them: a worker says who it is before any ledger has heard it.
func OutdatedHandler(note func([]ident.Machine)) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		var machines []ident.Machine
		if err := json.NewDecoder(http.MaxBytesReader(w, r.Body, maxOutdatedBytes)).Decode(&machines); err != nil {
			http.Error(w, "the body must list machines' numbers", http.StatusBadRequest)
			return
		}
		note(machines)
	})
}
