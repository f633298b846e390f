package ticket

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"

	"capline/internal/base/must"
)

// A ticket lasts for a day, and cannot be taken back. That does no harm for packs, which its job's manifest lists and its quota counts.
// For any other blob a placer asks the ledgers' leave.

// LeavePath is where a ledger mounts the LeaveHandler.
const LeavePath = "/v1/placer-leave"

const maxLeaveBytes = 4 << 10

// An Upload is a blob that a placer is about to store under a ticket.
type Upload struct {
	Ticket string `json:"ticket"`
	Key    string `json:"key"`
	Bytes  int64  `json:"bytes"`
}

// ErrClosed refuses an Upload for good.
var ErrClosed = errors.New("nothing but its packs can be added to a job once it is admitted or deleted, or under a token that has ended")

// AskLeave returns nil if the ledgers allow an upload now.
func AskLeave(ctx context.Context, client *http.Client, ledger string, upload Upload) error {
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, "https://"+ledger+LeavePath, bytes.NewReader(must.Get(json.Marshal(upload))))
	if err != nil {
		return err
	}
	reply, err := client.Do(request)
	if err != nil {
		return err
	}
	defer func() { _ = reply.Body.Close() }()
	switch reply.StatusCode {
	case http.StatusOK:
		return nil
	case http.StatusConflict:
		return ErrClosed
	}
	words, _ := io.ReadAll(io.LimitReader(reply.Body, maxLeaveBytes))
	return fmt.Errorf("%s", bytes.TrimSpace(words))
}

// LeaveHandler serves the far end of AskLeave.
func LeaveHandler(allow func(context.Context, Upload) (bool, error)) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		var upload Upload
		if err := json.NewDecoder(http.MaxBytesReader(w, r.Body, maxLeaveBytes)).Decode(&upload); err != nil {
			http.Error(w, "the body must describe an upload", http.StatusBadRequest)
		} else if allowed, err := allow(r.Context(), upload); err != nil {
			http.Error(w, err.Error(), http.StatusServiceUnavailable)
		} else if !allowed {
			w.WriteHeader(http.StatusConflict)
		}
	})
}
