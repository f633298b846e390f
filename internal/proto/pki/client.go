package pki

import (
	"context"
	"crypto/tls"
	"fmt"
	"math/rand/v2"
	"net"
	"net/http"
	"time"

	"capline/internal/base/direct"
)

const (
	// handshakeTimeout is long enough for a placer that a whole fleet reconnects to at once.
	handshakeTimeout = 30 * time.Second
	// peerTimeout is shorter, for whoever has others to try if this peer is frozen.
	peerTimeout = 5 * time.Second
)

// A Client dials a cluster's servers.
type Client struct {
	root       Root
	credential *Credential
	// names is nil in a client that tries only the address that it is given.
	names resolver
	dial  *Dialer
	term  string
}

// A Dialer opens connections on some other network than the host's. Nil stands for the host's.
type Dialer func(ctx context.Context, addr string) (net.Conn, error)

// Via returns the client on dial's network, where there are no names to look up and no proxy.
func (c Client) Via(dial Dialer) Client {
	if dial != nil {
		c.dial, c.names = &dial, nil
	}
	return c
}

// Offering returns a client that offers a further ALPN name in every handshake.
func (c Client) Offering(term string) Client {
	c.term = term
	return c
}

type resolver interface {
	LookupHost(ctx context.Context, host string) ([]string, error)
}

// Client returns a client with no certificate, for machines and customers. It ignores certificates' dates:
// a volunteer's clock may be anything, and nothing that it sends through a placer depends on the placer's honesty.
func (r Root) Client() Client { return Client{root: r, names: net.DefaultResolver} }

// Client returns a client that shows this credential, and refuses expired peers.
func (c *Credential) Client() Client {
	client := c.root.Client().Via(c.dial)
	client.credential = c
	return client
}

// Siblings returns the addresses that addr's name stands for, other than the one that was reached.
// Behind a proxy there are none, since names are the proxy's to look up.
func (c Client) Siblings(ctx context.Context, addr string, reached net.Addr) (others []string) {
	name, port, err := net.SplitHostPort(addr)
	if via, _ := c.proxy(); err != nil || leadsTo(via, addr) || c.names == nil {
		return nil
	}
	hosts, _ := c.names.LookupHost(ctx, name) // a failure leaves none
	for _, host := range hosts {
		if other := net.JoinHostPort(host, port); other != reached.String() {
			others = append(others, other)
		}
	}
	return others
}

// Dial connects to a server that has the role, and agrees on the protocol.
// If the server fails or hangs in the handshake, Dial tries one other that has the same name.
func (c Client) Dial(ctx context.Context, addr string, role Role, protocol string) (*tls.Conn, error) {
	timeout := handshakeTimeout
	if c.credential != nil {
		timeout = peerTimeout
	}
	first, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	raw, err := c.DialTCP(first, addr)
	if err != nil {
		return nil, err
	}
	others := c.Siblings(first, addr, raw.RemoteAddr())
	if len(others) > 0 {
		defer time.AfterFunc(peerTimeout, cancel).Stop()
	}
	conn, err := c.Handshake(first, raw, role, protocol)
	if err == nil {
		return conn, nil
	}
	if len(others) > 0 {
		c.names = nil
		if conn, err := c.Dial(ctx, others[rand.N(len(others))], role, protocol); err == nil {
			return conn, nil
		}
	}
	return nil, fmt.Errorf("%s %s: %w", role, addr, err)
}

// Handshake is Dial for a connection that is open already. It closes the connection if it fails.
// Terms are further ALPN names, which are offered beside the protocol.
func (c Client) Handshake(ctx context.Context, raw net.Conn, role Role, protocol string, terms ...string) (*tls.Conn, error) {
	config := c.TLS(role, protocol)
	config.NextProtos = append(config.NextProtos, terms...)
	if c.credential != nil {
		raw = direct.Conn(raw)
	}
	conn := tls.Client(raw, config)
	if err := conn.HandshakeContext(ctx); err != nil {
		_ = raw.Close()
		return nil, err
	}
	return conn, nil
}

// TLS returns the configuration that Dial uses.
func (c Client) TLS(role Role, protocol string) *tls.Config {
	config := baseConfig()
	config.NextProtos = []string{protocol}
	if c.term != "" {
		config.NextProtos = append(config.NextProtos, c.term)
	}
	// This turns off only the check of host names against the system's roots. VerifyConnection does the work.
	config.InsecureSkipVerify = true
	config.VerifyConnection = func(state tls.ConnectionState) error {
		if err := c.root.verify(state.PeerCertificates[0], c.credential); err != nil {
			return err
		}
		if got := PeerRole(&state); got != role {
			return fmt.Errorf("the server is a %s, not a %s: check the address", got, role)
		}
		return nil
	}
	if c.credential != nil {
		config.GetClientCertificate = func(*tls.CertificateRequestInfo) (*tls.Certificate, error) {
			return c.credential.current.Load(), nil
		}
	}
	return config
}

// HTTP returns a client for https://ADDR/... at servers that have the role. Requests end only with their context.
// Servers use HTTP/2, so that thousands of relayed calls share a connection.
// Customers use HTTP/1.1, so that parallel uploads each get their own.
func (c Client) HTTP(role Role) *http.Client {
	protocol, protocols := protocolHTTP1, new(http.Protocols)
	protocols.SetHTTP1(true)
	if c.credential != nil {
		protocol = protocolHTTP2
		protocols.SetHTTP2(true)
	}
	return &http.Client{Transport: &http.Transport{
		DialTLSContext: func(ctx context.Context, _, addr string) (net.Conn, error) {
			conn, err := c.Dial(ctx, addr, role, protocol)
			if err != nil {
				return nil, err
			}
			return conn, nil
		},
		Protocols:           protocols,
		HTTP2:               &http.HTTP2Config{SendPingTimeout: 2 * time.Second, PingTimeout: 3 * time.Second},
		MaxConnsPerHost:     256,
		MaxIdleConnsPerHost: 64,
		IdleConnTimeout:     idleTimeout / 2,
		DisableCompression:  true,
	}}
}

func baseConfig() *tls.Config {
	return &tls.Config{
		MinVersion: tls.VersionTLS13,
		// Resumption would save one signature, and cost a ticket on every connection.
		SessionTicketsDisabled: true,
		// Small first records suit browsers. Here they would only add system calls.
		DynamicRecordSizingDisabled: true,
		CurvePreferences:            []tls.CurveID{tls.X25519},
	}
}
