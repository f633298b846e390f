package volunteer

import (
	"context"
	"crypto/rand"
	"crypto/subtle"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"time"

	"golang.org/x/net/netutil"

	"capline/internal/base/safefile"
)

const (
	controlFile        = "control.json"
	controlTimeout     = 5 * time.Second
	controlConnections = 16
)

// A control is how a running worker takes orders: a loopback port, and a password that only its user can read.
// Unlike a Unix socket in the folder, that works alike on every system and with a path of any length.
type control struct {
	Addr     string `json:"addr"`
	Password string `json:"password"`

	path     string
	listener net.Listener
}

func listen(dir string) (*control, error) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		return nil, err
	}
	c := &control{listener.Addr().String(), rand.Text(), filepath.Join(dir, controlFile), listener}
	data, err := json.Marshal(c)
	if err == nil {
		err = safefile.Write(c.path, data)
	}
	if err != nil {
		return nil, errors.Join(err, listener.Close())
	}
	return c, nil
}

// serve takes orders until ctx ends. It lets the last be answered, since that may be what ended the worker.
func (c *control) serve(ctx context.Context, obey func(Order) (Status, error)) {
	mux := http.NewServeMux()
	for _, order := range []Order{Report, Pause, Resume, Drain, Leave} {
		mux.HandleFunc("POST /"+string(order), func(w http.ResponseWriter, r *http.Request) {
			if subtle.ConstantTimeCompare([]byte(r.Header.Get("Authorization")), []byte("Bearer "+c.Password)) != 1 {
				http.Error(w, "wrong password", http.StatusForbidden)
			} else if status, err := obey(order); err != nil {
				http.Error(w, err.Error(), http.StatusInternalServerError)
			} else {
				_ = json.NewEncoder(w).Encode(status) // The asker has gone.
			}
		})
	}
	server := &http.Server{Handler: mux, ReadTimeout: controlTimeout, WriteTimeout: controlTimeout}
	// The worker is about to stop when any of these fails, and a stale file is never used without the lock.
	go func() { _ = server.Serve(netutil.LimitListener(c.listener, controlConnections)) }()
	<-ctx.Done()
	_ = os.Remove(c.path)
	_ = server.Shutdown(context.WithoutCancel(ctx))
}

// send gives an order to the worker that holds the folder's lock.
func send(ctx context.Context, dir string, order Order) (status Status, err error) {
	var c control
	data, err := os.ReadFile(filepath.Join(dir, controlFile))
	if err == nil {
		err = json.Unmarshal(data, &c)
	}
	if err != nil {
		return status, err
	}
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, "http://"+c.Addr+"/"+string(order), nil)
	if err != nil {
		return status, err
	}
	request.Header.Set("Authorization", "Bearer "+c.Password)
	direct := http.Client{Timeout: controlTimeout, Transport: &http.Transport{DisableKeepAlives: true}}
	response, err := direct.Do(request)
	if err != nil {
		return status, err
	}
	defer func() { _ = response.Body.Close() }() // It is only read.
	body, err := io.ReadAll(io.LimitReader(response.Body, 64<<10))
	if err != nil || response.StatusCode != http.StatusOK {
		return status, errors.Join(err, fmt.Errorf("the worker answered %.200q", body))
	}
	return status, json.Unmarshal(body, &status)
}
