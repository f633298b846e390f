package volunteer

import (
	"bytes"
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
	"strings"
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

	listener net.Listener
}

// listen takes a new port and password. If the folder cannot be told of them, it takes those of the last start again.
func listen(dir string) (*control, error) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		return nil, err
	}
	c := &control{listener.Addr().String(), rand.Text(), listener}
	data, _ := json.Marshal(c) // It has only strings.
	unsaved := safefile.Write(filepath.Join(dir, controlFile), data)
	if unsaved == nil {
		return c, nil
	}
	_ = listener.Close() // Nobody knew of it.
	if c, err = readControl(dir); err == nil {
		c.listener, err = net.Listen("tcp", c.Addr)
	}
	if err != nil {
		return nil, errors.Join(unsaved, err)
	}
	return c, nil
}

func readControl(dir string) (*control, error) {
	data, err := os.ReadFile(filepath.Join(dir, controlFile))
	if err != nil {
		return nil, err
	}
	c := new(control)
	if json.Unmarshal(data, c) != nil || !strings.HasPrefix(c.Addr, "127.0.0.1:") || c.Password == "" {
		return nil, errors.New(controlFile + " is damaged")
	}
	return c, nil
}

// serve takes orders until ctx ends. It lets the last be answered, since that may be what ended the worker.
func (c *control) serve(ctx context.Context, obey func(context.Context, Request) Status) {
	mux := http.NewServeMux()
	for _, order := range []Order{Report, Pause, Resume, Set, Update, Drain, Leave} {
		mux.HandleFunc("POST /"+string(order), func(w http.ResponseWriter, r *http.Request) {
			if subtle.ConstantTimeCompare([]byte(r.Header.Get("Authorization")), []byte("Bearer "+c.Password)) != 1 {
				http.Error(w, "wrong password", http.StatusForbidden)
				return
			}
			request := Request{Order: order}
			if err := json.NewDecoder(r.Body).Decode(&request); err != nil && !errors.Is(err, io.EOF) {
				http.Error(w, err.Error(), http.StatusBadRequest)
				return
			}
			_ = json.NewEncoder(w).Encode(obey(ctx, request)) // The asker has gone.
		})
	}
	server := &http.Server{Handler: mux, ReadTimeout: controlTimeout, WriteTimeout: controlTimeout}
	// The worker is about to stop when any of these fails.
	go func() { _ = server.Serve(netutil.LimitListener(c.listener, controlConnections)) }()
	<-ctx.Done()
	_ = server.Shutdown(context.WithoutCancel(ctx))
}

// send gives an order to the worker that holds the folder's lock.
func send(ctx context.Context, dir string, order Request) (status Status, err error) {
	c, err := readControl(dir)
	if err != nil {
		return status, err
	}
	details, _ := json.Marshal(order) // It has only numbers, booleans and text.
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, "http://"+c.Addr+"/"+string(order.Order), bytes.NewReader(details))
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
