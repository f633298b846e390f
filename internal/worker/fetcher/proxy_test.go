package fetcher

import (
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"capline/internal/base/must"
)

func TestAMirrorIsReachedOnlyThroughTheProxy(t *testing.T) {
	proxy := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { w.WriteHeader(http.StatusTeapot) }))
	defer proxy.Close()
	mirror := httptest.NewTLSServer(http.NotFoundHandler())
	defer mirror.Close()
	for _, name := range []string{"ALL_PROXY", "HTTPS_PROXY"} {
		for _, other := range []string{"ALL_PROXY", "HTTPS_PROXY", "NO_PROXY"} {
			t.Setenv(other, "")
			t.Setenv(strings.ToLower(other), "")
		}
		t.Setenv(name, proxy.URL)
		response, err := hostTransport.RoundTrip(must.Get(http.NewRequestWithContext(t.Context(), http.MethodGet, mirror.URL, nil)))
		if err == nil {
			_ = response.Body.Close()
		}
		if err == nil || !strings.Contains(err.Error(), "teapot") {
			t.Errorf("with %s, the proxy's refusal gave %v", name, err)
		}
	}
}
