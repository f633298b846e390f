package cli

import (
	"context"
	"encoding/json"
	"errors"
	"io"
	"net/http"
	"net/http/httptest"
	"net/url"
	"sync"
	"testing"
	"time"

	"capline/internal/base/must"
	"capline/internal/cli/profile"
	"capline/internal/proto/api"
)

func TestTheConsoleReachesAClusterWhoseFirstPlacersHaveGone(t *testing.T) {
	h := newAdvisedCustomer(t)
	token := h.operator.Caller().Token()
	placerListsOf(profile.Profile{Dir: h.home}, token).write(api.Added{News: api.News{AddedPlacers: token.Addrs}})
	noPlacer := httptest.NewServer(http.NotFoundHandler())
	defer noPlacer.Close()
	token.Addrs = []string{noPlacer.Listener.Addr().String()}

	var serving sync.WaitGroup
	defer serving.Wait()
	ctx, stop := context.WithCancel(t.Context())
	defer stop()
	said, out := io.Pipe()
	serving.Go(func() {
		Run(ctx, []string{"console", "--listen", "127.0.0.1:0", "--json", "--home", h.home, "--token", token.Encode()}, nil, out, io.Discard)
		_ = out.Close()
	})
	var console struct{ URL string }
	noError(t, errors.Join(json.NewDecoder(said).Decode(&console), said.Close()))
	visitor := http.Client{CheckRedirect: func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse }}
	// A login has only seconds, so the deadline turns a hang into a failure.
	for code, deadline := 0, time.Now().Add(time.Minute); code != http.StatusSeeOther; {
		response := must.Get(visitor.PostForm(console.URL+"/login", url.Values{"token": {token.Encode()}}))
		noError(t, response.Body.Close())
		if code = response.StatusCode; time.Now().After(deadline) {
			t.Fatalf("a login gives %s", response.Status)
		}
	}
}
