package pki

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"log/slog"
	"maps"
	"math/rand/v2"
	"net"
	"net/http"
	"slices"
	"sync"
	"time"

	"capline/internal/base/direct"
	"capline/internal/base/lobby"
)

const (
	protocolHTTP1 = "http/1.1"
	protocolHTTP2 = "h2"

	// MaxStrangers is the most connections that a server keeps in their handshakes, or idle with no role.
	MaxStrangers = 8192
	// By default they may take one in so many of its files.
	strangersShare = 4
	warnEvery      = time.Minute
	maxStreams     = 4096
	acceptPause    = 50 * time.Millisecond
	idleTimeout    = 2 * time.Minute
)

// A Protocol is one kind of connection on a server's port.
type Protocol struct {
	// Role is the role that the peer must have. Anyone admits all.
	Role Role
	// Serve owns the connection, and must close it. It runs on a goroutine of its own, and may return early.
	// A Placer's connection has a read deadline, which Serve must leave as it is.
	Serve func(*tls.Conn)
}

// A Server splits one TLS port among protocols, by ALPN.
type Server struct {
	Credential *Credential
	Protocols  map[string]Protocol
	// HTTP, if set, serves the connections that ask for HTTP or for no protocol. See Require.
	HTTP http.Handler
	// AskCertificates makes the server ask its peers for certificates. Without it they are all Anyone.
	AskCertificates bool
	// Doorman, if set, admits placers and may close their connections at any time.
	Doorman *Doorman
	// Screen, if set, may refuse a peer by its first message, before the handshake has cost anything.
	Screen func(*tls.ClientHelloInfo) error
	// Strangers, if set, takes the place of the default.
	Strangers *lobby.Lobby
	Logger    *slog.Logger
}

// Require admits to next only the peers that have one of the roles.
func Require(next http.Handler, roles ...Role) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if !slices.Contains(roles, PeerRole(r.TLS)) {
			http.Error(w, "only the cluster's own servers may call this", http.StatusForbidden)
			return
		}
		next.ServeHTTP(w, r)
	})
}

// Serve accepts connections until ctx ends, and then closes the listener and the HTTP connections.
func (s *Server) Serve(ctx context.Context, listener net.Listener) error {
	defer context.AfterFunc(ctx, func() { _ = listener.Close() })()
	log := s.Logger
	if log == nil {
		log = slog.Default()
	}
	strangers := cmp.Or(s.Strangers, lobby.New(min(MaxStrangers, lobby.OpenFileLimit()/strangersShare)))
	protocols := map[string]Protocol{}
	maps.Copy(protocols, s.Protocols)
	if s.HTTP != nil {
		web := startHTTP(ctx, s.HTTP, listener.Addr(), strangers, log)
		defer func() { _ = web.server.Close() }()
		for _, name := range []string{protocolHTTP1, protocolHTTP2, ""} {
			protocols[name] = Protocol{Serve: web.adopt}
		}
	}
	config := s.config(protocols)
	config.GetConfigForClient = func(hello *tls.ClientHelloInfo) (*tls.Config, error) {
		if strangers.Seat(hello.Conn, lobby.Speaking); s.Screen == nil {
			return nil, nil
		}
		return nil, s.Screen(hello)
	}
	for warnAt := time.Now(); ; {
		raw, err := listener.Accept()
		switch {
		case ctx.Err() != nil && err != nil:
			return nil
		case errors.Is(err, net.ErrClosed):
			return err
		case err != nil: // most likely out of file descriptors, which passes
			log.Warn("cannot accept a connection", "error", err)
			time.Sleep(acceptPause)
			continue
		}
		if strangers.AwaitPlace(ctx) && !time.Now().Before(warnAt) {
			log.Warn("so many connections are silent or idle that the oldest are being closed")
			warnAt = time.Now().Add(warnEvery)
		}
		conn := tls.Server(direct.Conn(raw), config)
		strangers.Seat(conn.NetConn(), lobby.Silent)
		go func() {
			err := handshake(ctx, conn)
			if strangers.Leave(conn.NetConn()); err == nil {
				err = s.admit(conn, protocols)
			}
			if err != nil {
				log.Debug("refused a connection", "peer", raw.RemoteAddr(), "error", err)
				_ = raw.Close()
			}
		}()
	}
}

func handshake(ctx context.Context, conn *tls.Conn) error {
	ctx, cancel := context.WithTimeout(ctx, handshakeTimeout)
	defer cancel()
	return conn.HandshakeContext(ctx)
}

func (s *Server) admit(conn *tls.Conn, protocols map[string]Protocol) error {
	state := conn.ConnectionState()
	protocol, known := protocols[state.NegotiatedProtocol]
	if !known || protocol.Role != Anyone && protocol.Role != PeerRole(&state) {
		return errors.New("the peer's role may not use this protocol")
	}
	if s.Doorman != nil && PeerRole(&state) == Placer {
		if err := s.Doorman.admit(conn, passIn(state.PeerCertificates[0])); err != nil {
			return err
		}
	}
	if protocol.Role == Placer {
		// A link must not outlive its certificate. The moment is
		// random so that an honest placer, which comes back with a newer one, does not lose all its links at once.
		now, _ := s.Credential.now()
		half := max(1, min(Lifetime, state.PeerCertificates[0].NotAfter.Sub(now))/2)
		if err := conn.SetReadDeadline(time.Now().Add(half + rand.N(half))); err != nil {
			return err
		}
	}
	// The handshake has grown this goroutine's stack, which a long-lived connection should not keep.
	go protocol.Serve(conn)
	return nil
}

func (s *Server) config(protocols map[string]Protocol) *tls.Config {
	config := baseConfig()
	config.NextProtos = slices.DeleteFunc(slices.Sorted(maps.Keys(protocols)), func(name string) bool { return name == "" })
	config.GetCertificate = func(*tls.ClientHelloInfo) (*tls.Certificate, error) { return s.Credential.current.Load(), nil }
	if s.AskCertificates {
		config.ClientAuth = tls.RequestClientCert
	}
	config.VerifyConnection = func(state tls.ConnectionState) error {
		if len(state.PeerCertificates) == 0 {
			return nil
		}
		return s.Credential.root.verify(state.PeerCertificates[0], s.Credential)
	}
	return config
}

// httpPort is the listener through which net/http gets connections that have finished their handshake.
type httpPort struct {
	server *http.Server
	addr   net.Addr
	conns  chan net.Conn
	closed chan struct{}
	once   sync.Once
}

func startHTTP(ctx context.Context, handler http.Handler, addr net.Addr, strangers *lobby.Lobby, log *slog.Logger) *httpPort {
	port := &httpPort{addr: addr, conns: make(chan net.Conn), closed: make(chan struct{}), server: &http.Server{
		Handler:           handler,
		BaseContext:       func(net.Listener) context.Context { return ctx },
		ReadHeaderTimeout: handshakeTimeout,
		IdleTimeout:       idleTimeout,
		ConnState:         func(conn net.Conn, state http.ConnState) { followStranger(strangers, conn.(*tls.Conn), state) },
		MaxHeaderBytes:    16 << 10,
		HTTP2:             &http.HTTP2Config{MaxConcurrentStreams: maxStreams},
		ErrorLog:          slog.NewLogLogger(log.Handler(), slog.LevelWarn),
	}}
	go func() { _ = port.server.Serve(port) }()
	return port
}

// followStranger seats a connection with no role whenever it has no request open.
func followStranger(strangers *lobby.Lobby, conn *tls.Conn, state http.ConnState) {
	switch peer := conn.ConnectionState(); {
	case PeerRole(&peer) != Anyone:
	case state == http.StateNew:
		strangers.Seat(conn.NetConn(), lobby.Silent)
	case state == http.StateIdle:
		strangers.Seat(conn.NetConn(), lobby.Idle)
	default:
		strangers.Leave(conn.NetConn())
	}
}

func (p *httpPort) adopt(conn *tls.Conn) {
	select {
	case p.conns <- conn:
	case <-p.closed:
		_ = conn.Close()
	}
}

func (p *httpPort) Accept() (net.Conn, error) {
	select {
	case conn := <-p.conns:
		return conn, nil
	case <-p.closed:
		return nil, net.ErrClosed
	}
}

func (p *httpPort) Close() error {
	p.once.Do(func() { close(p.closed) })
	return nil
}

func (p *httpPort) Addr() net.Addr { return p.addr }
