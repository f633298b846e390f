package console

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"sync"
	"time"

	"golang.org/x/net/netutil"
)

const maxConnections = 1024

// ErrNeedsTLS refuses to take tokens in the clear over a network.
var ErrNeedsTLS = errors.New("logins would cross the network in the clear")

// Listen opens the console's port and returns its URL. With no certificate the address must be loopback.
func Listen(addr, certFile, keyFile string) (listener net.Listener, url string, err error) {
	cert := &certificate{certFile: certFile, keyFile: keyFile}
	if certFile != "" {
		if _, err := cert.get(nil); err != nil {
			return nil, "", fmt.Errorf("reading the certificate: %w", err)
		}
	}
	resolved, err := net.ResolveTCPAddr("tcp", addr)
	if err != nil {
		return nil, "", err
	}
	if certFile == "" && !resolved.IP.IsLoopback() {
		return nil, "", ErrNeedsTLS
	}
	if listener, err = net.ListenTCP("tcp", resolved); err != nil {
		return nil, "", err
	}
	listener = netutil.LimitListener(listener, maxConnections)
	if certFile == "" {
		return listener, "http://" + listener.Addr().String(), nil
	}
	config := &tls.Config{MinVersion: tls.VersionTLS13, GetCertificate: cert.get}
	return tls.NewListener(listener, config), "https://" + listener.Addr().String(), nil
}

// Serve runs the console until ctx ends. Pages only read, so there is nothing to wait for at the end.
func Serve(ctx context.Context, listener net.Listener, config Config) error {
	server := &http.Server{
		Handler:        New(config),
		ReadTimeout:    10 * time.Second,
		WriteTimeout:   2 * pageTimeout,
		IdleTimeout:    30 * time.Second,
		MaxHeaderBytes: 64 << 10,
		ErrorLog:       slog.NewLogLogger(config.Logger.Handler(), slog.LevelDebug),
	}
	defer context.AfterFunc(ctx, func() { _ = server.Close() })() // Serve reports the outcome.
	if err := server.Serve(listener); !errors.Is(err, http.ErrServerClosed) {
		return err
	}
	return nil
}

// A certificate is read again from its files each minute, so that renewing it needs no restart.
type certificate struct {
	certFile, keyFile string

	mu      sync.Mutex
	current *tls.Certificate
	read    time.Time
}

func (c *certificate) get(*tls.ClientHelloInfo) (*tls.Certificate, error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if time.Since(c.read) < time.Minute {
		return c.current, nil
	}
	// In the middle of a renewal the two files may not match, and then the last good pair serves.
	if pair, err := tls.LoadX509KeyPair(c.certFile, c.keyFile); err == nil {
		c.current = &pair
	} else if c.current == nil {
		return nil, err
	}
	c.read = time.Now()
	return c.current, nil
}
