package mesh

import (
	"context"
	"io"
	"net/http"
	"net/http/httptrace"
	"net/textproto"
	"time"

	"capline/internal/base/headway"
)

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

// AskForHeadway does so if the request's context is from FollowHeadway, and reports whether it is.
func AskForHeadway(r *http.Request) bool {
	follows := r.Context().Value(followsKey{}) != nil
	if follows {
		r.Header.Set(headwayHeader, "1")
	}
	return follows
}

// longReply counts a reply as headway only once it has been arriving for a while. Otherwise a caller that asks again and again would never time out.
func longReply(ctx context.Context, body io.ReadCloser) io.ReadCloser {
	began := time.Now()
	return headway.Reader(headway.Listen(headway.Apart(ctx), func() {
		if time.Since(began) > time.Second {
			headway.Note(ctx)
		}
	}), body)
}

// ReportHeadway gives a caller that has asked an interim answer for each period with headway. done must come before the answer.
func ReportHeadway(w http.ResponseWriter, r *http.Request, period time.Duration) (_ context.Context, done func()) {
	if r.Header.Get(headwayHeader) == "" {
		return r.Context(), func() {}
	}
	return headway.Report(r.Context(), period, func() { w.WriteHeader(http.StatusProcessing) })
}
