package pki

import (
	"context"
	"crypto/tls"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"net/url"
	"strings"
	"sync/atomic"
	"testing"
)

const greeting = "greeting/1"

// startPlacerAt serves handshakes at an address, and returns a machine's client for it.
func startPlacerAt(t *testing.T, address string) (Client, string) {
	authority, listener := NewAuthority([32]byte{1}), must(net.Listen("tcp", address))
	server := Server{
		Credential: must(authority.Credential(Placer)),
		Protocols:  map[string]Protocol{greeting: {Serve: func(conn *tls.Conn) { _ = conn.Close() }}},
	}
	go func() { _ = server.Serve(t.Context(), listener) }()
	return authority.Root().Client(), listener.Addr().String()
}

// startProxy returns an HTTP proxy that tunnels to one address for one user, and counts its tunnels.
func startProxy(t *testing.T, target string) (address string, tunnels *atomic.Int32) {
	tunnels = new(atomic.Int32)
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.Method != http.MethodConnect || r.Host != target || r.Header.Get("Proxy-Authorization") != "Basic YW5uOnNlY3JldA==" {
			w.WriteHeader(http.StatusProxyAuthRequired)
			return
		}
		tunnels.Add(1)
		far := must(net.Dial("tcp", target))
		near, _, _ := http.NewResponseController(w).Hijack()
		_, _ = io.WriteString(near, "HTTP/1.1 200 OK\r\n\r\n")
		go func() { _, _ = io.Copy(far, near) }()
		_, _ = io.Copy(near, far)
		_, _ = near.Close(), far.Close()
	}))
	t.Cleanup(server.Close)
	return server.Listener.Addr().String(), tunnels
}

func setOnly(t *testing.T, settings ...string) {
	for _, name := range []string{"ALL_PROXY", "HTTPS_PROXY", "NO_PROXY"} {
		t.Setenv(name, "")
		t.Setenv(strings.ToLower(name), "")
	}
	for _, setting := range settings {
		name, value, _ := strings.Cut(setting, "=")
		t.Setenv(name, value)
	}
}

func TestAProxyIsUsedOrElseNamedInAnError(t *testing.T) {
	client, placer := startPlacerAt(t, "127.0.0.1:0")
	via, tunnels := startProxy(t, placer)
	for _, c := range []struct {
		settings []string
		tunnels  int32
		failure  string
	}{
		{settings: []string{"HTTPS_PROXY=http://ann:secret@" + via}, tunnels: 1},
		{settings: []string{"https_proxy=ann:secret@" + via}, tunnels: 1},
		{settings: []string{"ALL_PROXY=http://ann:secret@" + via}, tunnels: 1},
		{settings: []string{"ALL_PROXY=ann:secret@" + via}, tunnels: 1},
		{settings: []string{"HTTPS_PROXY=" + via, "NO_PROXY=127.0.0.1"}},
		{settings: []string{"HTTPS_PROXY=" + via, "NO_PROXY=*"}},
		{settings: []string{"HTTPS_PROXY=" + via, "no_proxy=corp.example, " + placer}},
		{settings: []string{"HTTPS_PROXY=" + via, "NO_PROXY=127.0.0.0/8"}},
		{settings: []string{"HTTPS_PROXY=ann:secret@" + via, "NO_PROXY=corp.example,127.0.0.1:1"}, tunnels: 1},
		{settings: []string{"HTTPS_PROXY=http://ann:wrong@" + via}, failure: "proxy at " + via + ": it answered 407"},
		{settings: []string{"ALL_PROXY=ftp://ann:secret@" + via}, failure: "ALL_PROXY names no proxy"},
	} {
		setOnly(t, c.settings...)
		conn, err := client.Dial(t.Context(), placer, Placer, greeting)
		if got := tunnels.Swap(0); got != c.tunnels || (err == nil) != (c.failure == "") {
			t.Errorf("%v gave %d tunnels, and %v", c.settings, got, err)
		} else if err == nil {
			_ = conn.Close()
		} else if !strings.Contains(err.Error(), c.failure) || strings.Contains(err.Error(), "ann:") {
			t.Errorf("%v gave %v", c.settings, err)
		}
	}
}

func TestNoProxyHasItsUsualForms(t *testing.T) {
	for exempt, isDirect := range map[string]bool{
		"*": true, "corp.example": true, ".corp.example": true, "*.corp.example": true, "a, Placer.Corp.Example:7400": true,
		"": false, "orp.example": false, "corp.example:443": false, "192.0.2.0/24": false,
	} {
		if setOnly(t, "NO_PROXY="+exempt); leadsTo(&url.URL{Host: "proxy.example:80"}, "placer.corp.example:7400") == isDirect {
			t.Errorf("NO_PROXY=%s is misread", exempt)
		}
	}
}

func TestAServerLeavesHTTPSProxyToItsBlobStore(t *testing.T) {
	setOnly(t, "HTTPS_PROXY=127.0.0.1:1")
	if via, err := must(NewAuthority([32]byte{1}).Credential(Placer)).Client().proxy(); via != nil || err != nil {
		t.Fatalf("it would use %v, %v", via, err)
	}
}

type everyName []string

func (hosts everyName) LookupHost(context.Context, string) ([]string, error) { return hosts, nil }

func TestANamesSecondAddressIsTriedWhenItsFirstHangs(t *testing.T) {
	setOnly(t)
	hung := must(net.Listen("tcp", "127.0.0.1:0"))
	defer func() { _ = hung.Close() }()
	_, port, _ := net.SplitHostPort(hung.Addr().String())
	client, second := startPlacerAt(t, "127.0.0.2:"+port)
	client.names = everyName{"127.0.0.1", "127.0.0.2"}
	conn, err := client.Dial(t.Context(), hung.Addr().String(), Placer, greeting)
	if err != nil || conn.RemoteAddr().String() != second {
		t.Fatalf("the dial gave %v", err)
	}
	_ = conn.Close()
}
