// Package monitor serves a server's metrics, health checks and profiles over plain HTTP.
// Nothing here is authenticated, so its address should be loopback or a private network.
package monitor

import (
	"context"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/pprof"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"
	"github.com/prometheus/client_golang/prometheus/promhttp"

	"capline/internal/base/lobby"
	"capline/internal/base/logqueue"
)

// NewRegistry returns a registry that already reports on the process and the Go runtime.
func NewRegistry() *prometheus.Registry {
	registry := prometheus.NewRegistry()
	registry.MustRegister(collectors.NewGoCollector(), collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}))
	registry.MustRegister(prometheus.NewCounterFunc(prometheus.CounterOpts{
		Name: "capline_log_lines_lost_total", Help: "Lines that were dropped because the log's reader had stalled or gone.",
	}, func() float64 { return float64(logqueue.Lost()) }))
	return registry
}

// Certificate reports when a server's certificate expires.
func Certificate(role string, expires func() time.Time) prometheus.Collector {
	return prometheus.NewGaugeFunc(prometheus.GaugeOpts{
		Name: "capline_" + role + "_certificate_expiry_timestamp_seconds", Help: "When the server's certificate expires, unless it is renewed.",
	}, func() float64 { return float64(expires().Unix()) })
}

// Start serves /metrics, /healthz, /readyz and /debug/pprof/ at addr until stop is called.
// ready says why the server is not ready. An empty addr serves nothing.
func Start(addr string, registry *prometheus.Registry, ready func() error) (stop func(), err error) {
	if addr == "" {
		return func() {}, nil
	}
	listener, err := net.Listen("tcp", addr)
	if err != nil {
		return nil, fmt.Errorf("cannot serve metrics: %w; choose another address with --metrics", err)
	}
	mux := http.NewServeMux()
	mux.Handle("GET /metrics", promhttp.HandlerFor(registry, promhttp.HandlerOpts{}))
	mux.Handle("GET /healthz", check(func() error { return nil }))
	mux.Handle("GET /readyz", check(ready))
	mux.HandleFunc("/debug/pprof/", profileWithoutArguments)
	mux.HandleFunc("/debug/pprof/profile", pprof.Profile)
	mux.HandleFunc("/debug/pprof/trace", pprof.Trace)
	return serve(listener, mux), nil
}

// A server keeps its files, however many connections a monitor forgets to close. They take one in filesShare at most.
const mostConnections, filesShare = 128, 16

func serve(listener net.Listener, handler http.Handler) (stop func()) {
	ctx, cancel := context.WithCancel(context.Background())
	connections := lobby.New(min(mostConnections, lobby.OpenFileLimit()/filesShare))
	server := &http.Server{Handler: handler, ReadHeaderTimeout: 10 * time.Second, IdleTimeout: 2 * time.Minute}
	server.ConnState = func(conn net.Conn, state http.ConnState) {
		switch state {
		case http.StateNew: // This runs in the loop that accepts.
			connections.AwaitPlace(ctx)
			connections.Seat(conn, lobby.Silent)
		case http.StateActive:
			connections.Seat(conn, lobby.Speaking)
		case http.StateIdle:
			connections.Seat(conn, lobby.Idle)
		default:
			connections.Leave(conn)
		}
	}
	go func() { _ = server.Serve(listener) }()
	return func() {
		cancel()
		_ = server.Close()
	}
}

// profileWithoutArguments gives text at debug=1 however much is asked for. Above that, a stack has its calls' arguments, among which are secrets.
func profileWithoutArguments(w http.ResponseWriter, r *http.Request) {
	if r.FormValue("debug") != "0" && r.Form.Has("debug") {
		r.Form.Set("debug", "1")
	}
	pprof.Index(w, r)
}

func check(problem func() error) http.HandlerFunc {
	return func(w http.ResponseWriter, _ *http.Request) {
		if err := problem(); err != nil {
			http.Error(w, err.Error(), http.StatusServiceUnavailable)
			return
		}
		_, _ = io.WriteString(w, "ok\n")
	}
}
