package blobtest

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"testing"

	"capline/internal/base/must"
)

// A Rule stands between a client and its store. It gets each request, and may pass it on to the store.
type Rule func(w http.ResponseWriter, r *http.Request, store http.Handler)

// Proxy returns a location that reaches the bucket at another through a rule, for the length of the test.
func Proxy(t testing.TB, location string, rule Rule) string {
	u := must.Get(url.Parse(location))
	options := u.Query()
	store := httputil.NewSingleHostReverseProxy(must.Get(url.Parse(options.Get("endpoint"))))
	store.ErrorHandler = func(w http.ResponseWriter, _ *http.Request, _ error) { w.WriteHeader(http.StatusBadGateway) }
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) { rule(w, r, store) }))
	t.Cleanup(func() {
		server.CloseClientConnections()
		server.Close()
	})
	options.Set("endpoint", server.URL)
	u.RawQuery = options.Encode()
	return u.String()
}

// Refuse answers with an error as S3 words it.
func Refuse(w http.ResponseWriter, status int, code string) {
	w.WriteHeader(status)
	_, _ = fmt.Fprintf(w, "<Error><Code>%s</Code><Message>%[1]s</Message></Error>", code)
}

func serving(status int, body string) Rule {
	return func(w http.ResponseWriter, _ *http.Request, _ http.Handler) {
		w.WriteHeader(status)
		_, _ = fmt.Fprint(w, body)
	}
}

// Spoilers are the ways in which a store can fail one request, by name.
var Spoilers = map[string]Rule{
	"an error in a 200": func(w http.ResponseWriter, _ *http.Request, _ http.Handler) {
		Refuse(w, http.StatusOK, "InternalError")
	},
	"SlowDown": func(w http.ResponseWriter, _ *http.Request, _ http.Handler) {
		Refuse(w, http.StatusServiceUnavailable, "SlowDown")
	},
	"an empty 200":        serving(http.StatusOK, ""),
	"a page in a 200":     serving(http.StatusOK, "<html><body>Please wait</body></html>"),
	"an idle 204":         serving(http.StatusNoContent, ""),
	"a broken connection": func(http.ResponseWriter, *http.Request, http.Handler) { panic(http.ErrAbortHandler) },
	"a lost answer": func(_ http.ResponseWriter, r *http.Request, store http.Handler) {
		store.ServeHTTP(httptest.NewRecorder(), r)
		panic(http.ErrAbortHandler)
	},
	"half an answer": func(w http.ResponseWriter, r *http.Request, store http.Handler) {
		Halve(w, r, store)
		panic(http.ErrAbortHandler)
	},
}

// Halve sends the store's answer up to the middle of its body.
func Halve(w http.ResponseWriter, r *http.Request, store http.Handler) {
	answer := httptest.NewRecorder()
	store.ServeHTTP(answer, r)
	for name, values := range answer.Header() {
		w.Header()[name] = values
	}
	w.WriteHeader(answer.Code)
	_, _ = w.Write(answer.Body.Bytes()[:answer.Body.Len()/2])
	_ = http.NewResponseController(w).Flush()
}
