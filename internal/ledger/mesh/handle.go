package mesh

import (
	"context"
	"errors"
	"io"
	"net/http"
	"net/http/httptrace"
	"net/textproto"
	"time"

	"capline/internal/base/headway"
	"capline/internal/ledger/replica"
	"capline/internal/proto/pki"
)

// Handle serves the far end of Post, to ledgers only.
func Handle(serve func(ctx context.Context, body []byte) ([]byte, error)) http.Handler {
	return pki.Require(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		body, err := io.ReadAll(http.MaxBytesReader(w, r.Body, MaxMessage))
		if err == nil {
			ctx, done := r.Context(), func() {}
			if r.Header.Get(headwayHeader) != "" {
				ctx, done = headway.Report(ctx, time.Second, func() { w.WriteHeader(http.StatusProcessing) })
			}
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

const headwayHeader = "Capline-Headway"

type followsKey struct{}

// FollowHeadway returns a context whose calls pass on to it the headway that their handlers make.
func FollowHeadway(ctx context.Context) context.Context {
	return httptrace.WithClientTrace(context.WithValue(ctx, followsKey{}, true), &httptrace.ClientTrace{
		Got1xxResponse: func(int, textproto.MIMEHeader) error {
			headway.Note(ctx)
			return nil
		},
	})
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
