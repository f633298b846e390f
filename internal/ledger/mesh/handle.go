package mesh

import (
	"context"
	"errors"
	"io"
	"net/http"
	"time"

	"capline/internal/ledger/replica"
	"capline/internal/proto/pki"
)

// Handle serves the far end of Post, to ledgers only.
func Handle(serve func(ctx context.Context, body []byte) ([]byte, error)) http.Handler {
	return pki.Require(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		body, err := io.ReadAll(http.MaxBytesReader(w, r.Body, MaxMessage))
		if err == nil {
			ctx, done := ReportHeadway(w, r, time.Second)
			body, err = serve(ctx, body)
			done()
		}
		if err != nil {
			WriteError(w, err)
			return
		}
		_, _ = w.Write(body)
	}), pki.Ledger)
}

// WriteError answers so that the caller tries again if the error came from replication, and otherwise does not.
func WriteError(w http.ResponseWriter, err error) {
	status := http.StatusUnprocessableEntity
	if moved, ok := errors.AsType[*replica.NotLeaderError](err); ok {
		w.Header().Set(leaderHeader, moved.Leader.Addr)
		status = http.StatusServiceUnavailable
	}
	for _, passing := range []error{ErrNotHere, replica.ErrOverloaded, replica.ErrOutcomeUnknown, context.Canceled} {
		if errors.Is(err, passing) {
			status = http.StatusServiceUnavailable
		}
	}
	http.Error(w, err.Error(), status)
}
