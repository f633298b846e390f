package pki

import (
	"bufio"
	"cmp"
	"context"
	"encoding/base64"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/url"
	"os"
	"slices"
	"strings"
	"time"

	"golang.org/x/net/http/httpproxy"
	"golang.org/x/net/proxy"
)

// maxProxyAnswer bounds the header with which a proxy answers CONNECT.
const maxProxyAnswer = 64 << 10

func environment(name string) string {
	return cmp.Or(os.Getenv(name), os.Getenv(strings.ToLower(name)))
}

// proxy returns the proxy that the environment names, or nil. A server ignores HTTPS_PROXY, which is there for its blob store.
func (c Client) proxy() (*url.URL, error) {
	name := "ALL_PROXY"
	if environment(name) == "" && c.credential == nil {
		name = "HTTPS_PROXY"
	}
	value := environment(name)
	if value == "" {
		return nil, nil
	}
	if !strings.Contains(value, "://") {
		value = "http://" + value
	}
	ports := map[string]string{"http": "80", "socks5": "1080", "socks5h": "1080"}
	via, err := url.Parse(value)
	if err != nil || via.Hostname() == "" || ports[via.Scheme] == "" { // The value may hold a password, so it is not shown.
		return nil, fmt.Errorf("%s names no proxy that capline can use: give http://HOST:PORT or socks5://HOST:PORT, or unset it", name)
	}
	via.Host = net.JoinHostPort(via.Hostname(), cmp.Or(via.Port(), ports[via.Scheme]))
	return via, nil
}

// CheckProxy fails if the environment names a proxy that cannot be used, with which every dial would fail.
func (c Client) CheckProxy() error {
	_, err := c.proxy()
	return err
}

// DialTCP makes every outbound connection. It goes through the environment's proxy, if any, and never round one that fails.
func (c Client) DialTCP(ctx context.Context, addr string) (net.Conn, error) {
	if c.dial != nil {
		return (*c.dial)(ctx, addr)
	}
	via, err := c.proxy()
	if err != nil {
		return nil, err
	}
	if !leadsTo(via, addr) {
		return proxy.Direct.DialContext(ctx, "tcp", addr)
	}
	return tunnel{via}.DialContext(ctx, "tcp", addr)
}

// leadsTo reports whether a proxy, which may be nil, is the way to an address. It reads NO_PROXY as Go's HTTP client does.
func leadsTo(via *url.URL, addr string) bool {
	if via == nil {
		return false
	}
	exempt := environment("NO_PROXY")
	if onLoopback(addr) { // The library exempts all of loopback, which a proxy on this host can reach.
		return onLoopback(via.Host) && !slices.ContainsFunc(strings.Split(exempt, ","), func(entry string) bool { return covers(entry, addr) })
	}
	config := httpproxy.Config{HTTPSProxy: "http://proxy", NoProxy: exempt} // It is only asked whether to use one.
	found, err := config.ProxyFunc()(&url.URL{Scheme: "https", Host: addr})
	return found != nil || err != nil
}

// covers reports whether an entry of NO_PROXY takes in an address on loopback.
func covers(entry, addr string) bool {
	entry = strings.ToLower(strings.TrimSpace(entry))
	host, _, _ := net.SplitHostPort(addr) // It is on loopback, so it has one.
	_, network, err := net.ParseCIDR(entry)
	return entry == "*" || entry == host || entry == addr || err == nil && network.Contains(net.ParseIP(host))
}

func onLoopback(addr string) bool {
	host, _, _ := net.SplitHostPort(addr) // the dial reports a malformed address
	return host == "localhost" || net.ParseIP(host).IsLoopback()
}

// A tunnel dials through a proxy.
type tunnel struct{ via *url.URL }

func (t tunnel) DialContext(ctx context.Context, network, addr string) (net.Conn, error) {
	open := t.openSOCKS
	if t.via.Scheme == "http" {
		open = t.openHTTP
	}
	conn, err := open(ctx, network, addr)
	if err != nil {
		return nil, fmt.Errorf("through the proxy at %s: %w", t.via.Host, err)
	}
	return conn, nil
}

func (t tunnel) openSOCKS(ctx context.Context, network, addr string) (net.Conn, error) {
	socks, err := proxy.FromURL(t.via, proxy.Direct)
	if err != nil {
		return nil, err
	}
	return socks.(proxy.ContextDialer).DialContext(ctx, network, addr)
}

func (t tunnel) openHTTP(ctx context.Context, network, addr string) (net.Conn, error) {
	conn, err := proxy.Direct.DialContext(ctx, network, t.via.Host)
	if err != nil {
		return nil, err
	}
	stop := context.AfterFunc(ctx, func() { _ = conn.SetDeadline(time.Now()) })
	if err = t.connect(conn, addr); !stop() || err != nil {
		_ = conn.Close()
		return nil, cmp.Or(ctx.Err(), err)
	}
	return conn, nil
}

// connect loses nothing by its buffer, since a TLS server says nothing until it is spoken to.
func (t tunnel) connect(conn net.Conn, addr string) error {
	request := &http.Request{Method: http.MethodConnect, URL: &url.URL{Opaque: addr}, Host: addr, Header: http.Header{}}
	if user := t.via.User; user != nil {
		password, _ := user.Password()
		request.Header.Set("Proxy-Authorization", "Basic "+base64.StdEncoding.EncodeToString([]byte(user.Username()+":"+password)))
	}
	if err := request.Write(conn); err != nil {
		return err
	}
	answer, err := http.ReadResponse(bufio.NewReader(io.LimitReader(conn, maxProxyAnswer)), request) //nolint:bodyclose // its body is the tunnel
	if err == nil && answer.StatusCode/100 != 2 {
		err = errors.New("it answered " + answer.Status)
	}
	return err
}
