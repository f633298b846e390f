// Package console is the web console: jobs and their exposure, the fleet, and the cluster's health.
//
// It is a client of the cluster like any other. Each page is made from calls under the token that its reader
// logged in with, so the ledger alone decides who sees what, and no token passes a placer in the clear.
// Pages only read. Their one script keeps them current, and they work without it.
package console

import (
	"context"
	"embed"
	"log/slog"
	"net/http"
	"time"

	"capline/internal/proto/api"
)

//go:embed assets templates
var files embed.FS

const (
	// pageTimeout bounds the calls behind one page.
	pageTimeout = 15 * time.Second
	// Logins have places of their own, so that strangers cannot crowd out those who are logged in.
	concurrentPages  = 16
	concurrentLogins = 4

	contentPolicy = "default-src 'none'; script-src 'self'; connect-src 'self'; style-src 'self'; img-src 'self'; form-action 'self'; base-uri 'none'; frame-ancestors 'none'"
)

// Config names the one cluster that a console shows. It holds no secret.
type Config struct {
	Cluster api.Identity
	// Placers, and those that the operator adds, are the only addresses that the console dials. Those in a visitor's token are ignored.
	Placers []string
	// Follow, if set, has the console's caller start from the added placers that are known already, and keeps those that it hears of.
	Follow func(*api.Caller)
	Logger *slog.Logger
}

type server struct {
	Config
	// cluster has no secret. Every visitor's calls share its connections, and its knowledge of which placer works.
	cluster  *api.Caller
	sessions sessions
}

// New returns the console's handler. Serve it over TLS, or on loopback only.
func New(config Config) http.Handler {
	s := &server{Config: config, cluster: api.NewCaller(api.Token{Cluster: config.Cluster, Addrs: config.Placers})}
	s.cluster.Patience = callPatience
	s.cluster.FollowPlacers(api.Added{}, func(api.Added) {})
	if config.Follow != nil {
		config.Follow(s.cluster)
	}
	pages, logins := make(places, concurrentPages), make(places, concurrentLogins)

	mux := http.NewServeMux()
	mux.Handle("GET /assets/{file}", http.FileServerFS(files))
	mux.HandleFunc("GET /login", s.showLogin)
	mux.HandleFunc("POST /login", func(w http.ResponseWriter, r *http.Request) { s.logIn(w, r, logins) })
	mux.HandleFunc("POST /logout", s.logOut)
	for pattern, load := range map[string]loader{
		"GET /{$}":          loadJobs,
		"GET /jobs/{id...}": loadJob,
		"GET /still-so":     loadStillSo,
		"GET /usage":        loadUsage,
		"GET /fleet":        loadFleet,
		"GET /cluster":      loadCluster,
		"GET /":             loadMissing,
	} {
		mux.HandleFunc(pattern, func(w http.ResponseWriter, r *http.Request) { s.showPage(w, r, load, pages) })
	}
	return withHeaders(http.NewCrossOriginProtection().Handler(mux))
}

func withHeaders(next http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		header := w.Header()
		header.Set("Content-Security-Policy", contentPolicy)
		header.Set("X-Content-Type-Options", "nosniff")
		header.Set("Referrer-Policy", "same-origin")
		header.Set("Cache-Control", "no-store")
		next.ServeHTTP(w, r)
	})
}

// places bounds how many requests call the cluster at once.
type places chan struct{}

// do waits for a place and runs work in it, all within pageTimeout.
func (p places) do(ctx context.Context, work func(context.Context) error) error {
	ctx, cancel := context.WithTimeout(ctx, pageTimeout)
	defer cancel()
	select {
	case p <- struct{}{}:
		defer func() { <-p }()
		return work(ctx)
	case <-ctx.Done():
		return api.Errorf(api.Unavailable, "the console is too busy: try again in a moment")
	}
}
