package pki

import (
	"context"
	"crypto/ed25519"
	"crypto/tls"
	"errors"
	"io"
	"log/slog"
	"net"
	"net/http"
	"os"
	"strings"
	"testing"
	"time"

	"capline/internal/proto/ident"
)

const testToken = "the placers' token"

var (
	ours   = NewAuthority([32]byte{1}).During(ident.Hash{1})
	theirs = NewAuthority([32]byte{2})
)

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

func expired(role Role) *Credential {
	return must(newCredential(context.Background(), ours.Root(), func(_ context.Context, key ed25519.PublicKey) ([]byte, error) {
		return ours.issue(role, key, ownPass, time.Now().Add(-2*Lifetime))
	}))
}

// serve starts a server with one protocol for each role, which greets its peer with the protocol's name.
func serve(t *testing.T, credential *Credential) string {
	return serveAs(t, credential, ours, true)
}

// serveAs is serve with the authority that dates placers' certificates.
func serveAs(t *testing.T, credential *Credential, authority *Authority, agreed bool) string {
	listener := must(net.Listen("tcp", "127.0.0.1:0"))
	greet := func(conn *tls.Conn) {
		_, _ = io.WriteString(conn, conn.ConnectionState().NegotiatedProtocol)
		_ = conn.Close()
	}
	mux := http.NewServeMux()
	passFor := func(_ context.Context, token string) (Pass, error) {
		if token != testToken {
			return Pass{}, ErrTokenRefused
		}
		return Pass{Version: 1}, nil
	}
	mux.Handle(CertificatePath, authority.PlacerHandler(passFor, func() bool { return agreed }))
	mux.Handle("/inner", Require(http.HandlerFunc(func(http.ResponseWriter, *http.Request) {}), Ledger))
	server := Server{Credential: credential, AskCertificates: true, HTTP: mux, Logger: slog.New(slog.DiscardHandler),
		Protocols: map[string]Protocol{"raft": {Ledger, greet}, "link": {Placer, greet}, "open": {Anyone, greet}}}
	go func() { _ = server.Serve(t.Context(), listener) }()
	return listener.Addr().String()
}

func admitted(t *testing.T, client Client, addr, protocol string) bool {
	conn, err := client.Dial(t.Context(), addr, Ledger, protocol)
	if err != nil {
		return false
	}
	defer func() { _ = conn.Close() }()
	greeting, _ := io.ReadAll(conn)
	return string(greeting) == protocol
}

func TestEachProtocolAdmitsOnlyItsRole(t *testing.T) {
	addr := serve(t, must(ours.Credential(Ledger)))
	// These two trust the server, so that it is the server that must refuse them.
	foreign := must(theirs.Credential(Placer))
	earlier := must(ours.During(ident.Hash{2}).Credential(Ledger))
	trusting := must(ours.Credential(Placer))
	for name, c := range map[string]struct {
		own   *Credential
		opens string
	}{
		"ledger":              {must(ours.Credential(Ledger)), "raft open"},
		"placer":              {must(ours.Credential(Placer)), "link open"},
		"expired placer":      {expired(Placer), ""},
		"foreign placer":      {foreign, ""},
		"ledger from earlier": {earlier, ""},
	} {
		for _, protocol := range []string{"raft", "link", "open", "unknown"} {
			config := trusting.Client().TLS(Ledger, protocol)
			config.GetClientCertificate = c.own.Client().TLS(Ledger, protocol).GetClientCertificate
			conn := tls.Client(must(net.Dial("tcp", addr)), config)
			greeting, _ := io.ReadAll(conn)
			_ = conn.Close()
			if got, want := string(greeting) == protocol, strings.Contains(c.opens, protocol); got != want {
				t.Errorf("%s on %q: admitted %v", name, protocol, got)
			}
		}
	}
	if nobody := ours.Root().Client(); admitted(t, nobody, addr, "raft") || admitted(t, nobody, addr, "link") || !admitted(t, nobody, addr, "open") {
		t.Error("a peer with no certificate should get the open protocol and no other")
	}
}

func TestAClientRefusesAServerOfTheWrongClusterRoleOrIncarnation(t *testing.T) {
	ledger := must(ours.Credential(Ledger)).Client()
	if _, err := ledger.Dial(t.Context(), serve(t, must(theirs.Credential(Ledger))), Ledger, "open"); !errors.Is(err, ErrForeign) {
		t.Errorf("another cluster: %v", err)
	}
	if _, err := ledger.Dial(t.Context(), serve(t, must(ours.During(ident.Hash{2}).Credential(Ledger))), Ledger, "open"); !errors.Is(err, ErrOtherIncarnation) {
		t.Errorf("another incarnation: %v", err)
	}
	if admitted(t, ledger, serve(t, must(ours.Credential(Placer))), "open") {
		t.Error("a placer passed for a ledger")
	}
}

func TestAMachineWhoseClockIsWrongStillConnectsButAServerDoesNot(t *testing.T) {
	addr := serve(t, expired(Ledger))
	if !admitted(t, ours.Root().Client(), addr, "open") {
		t.Error("the machine was refused")
	}
	if admitted(t, must(ours.Credential(Placer)).Client(), addr, "open") {
		t.Error("the placer accepted an expired certificate")
	}
}

func TestAPlacersLinkEndsByTheTimeItsCertificateDoes(t *testing.T) {
	listener, ended := must(net.Listen("tcp", "127.0.0.1:0")), make(chan error, 1)
	server := Server{Credential: must(ours.Credential(Ledger)), AskCertificates: true, Protocols: map[string]Protocol{"link": {Placer, func(conn *tls.Conn) {
		_, err := conn.Read(make([]byte, 1))
		ended <- errors.Join(err, conn.Close())
	}}}}
	go func() { _ = server.Serve(t.Context(), listener) }()
	expiring := must(newCredential(t.Context(), ours.Root(), func(_ context.Context, key ed25519.PublicKey) ([]byte, error) {
		return ours.issue(Placer, key, ownPass, time.Now().Add(4*time.Second-Lifetime))
	}))
	conn := must(expiring.Client().Dial(t.Context(), listener.Addr().String(), Ledger, "link"))
	defer func() { _ = conn.Close() }()
	select {
	case err := <-ended:
		if !errors.Is(err, os.ErrDeadlineExceeded) {
			t.Errorf("it ended with %v", err)
		}
	case <-time.After(time.Minute):
		t.Error("the link outlives the certificate")
	}
}

func TestRequireKeepsOtherRolesOutOfAnHTTPPath(t *testing.T) {
	addr := serve(t, must(ours.Credential(Ledger)))
	for client, want := range map[Client]int{
		must(ours.Credential(Ledger)).Client(): http.StatusOK,
		must(ours.Credential(Placer)).Client(): http.StatusForbidden,
		ours.Root().Client():                   http.StatusForbidden,
	} {
		response := must(client.HTTP(Ledger).Get("https://" + addr + "/inner"))
		if _ = response.Body.Close(); response.StatusCode != want {
			t.Errorf("got %s, want %d", response.Status, want)
		}
	}
}

func TestAPlacerGetsAndRenewsItsCertificateOnlyWithTheToken(t *testing.T) {
	addr := serve(t, must(ours.Credential(Ledger)))
	ledgers := func() []string { return []string{serve(t, must(theirs.Credential(Ledger))), addr} }
	if _, err := PlacerCredential(t.Context(), ours.Root(), "a guess", ledgers); !errors.Is(err, ErrTokenRefused) {
		t.Errorf("a wrong token: %v", err)
	}
	placer := must(PlacerCredential(t.Context(), ours.Root(), testToken, ledgers))
	first := placer.current.Load()
	if err := placer.renewIfDue(t.Context(), time.Now()); err != nil || placer.current.Load() != first {
		t.Errorf("a fresh certificate was replaced: %v", err)
	}
	if err := placer.renewIfDue(t.Context(), time.Now().Add(2*renewAfter)); err != nil || placer.current.Load() == first {
		t.Errorf("an old certificate was kept: %v", err)
	}
	if !admitted(t, placer.Client(), addr, "link") || admitted(t, placer.Client(), addr, "raft") {
		t.Error("the renewed certificate is not a placer's")
	}
}

func TestALedgerThatGoesByItsOwnClockIsAPlacersLastResort(t *testing.T) {
	now, offs := time.Now().Truncate(time.Second), map[string]time.Duration{}
	ledger := func(off time.Duration, agreed bool) string {
		authority := ours.By(func() (_, _ time.Time) { return now.Add(off), now.Add(off) })
		addr := serveAs(t, must(authority.Credential(Ledger)), authority, agreed)
		offs[addr] = off
		return addr
	}
	slow, fast, alone, sound := ledger(-2*Lifetime, false), ledger(2*Lifetime, false), ledger(time.Minute, false), ledger(0, true)
	// A request that a busy machine lets run out makes a ledger seem down, so such a case is tried again.
	settles := func(first, then []string, want string) bool {
		ledgers := first
		placer, err := PlacerCredential(t.Context(), ours.Root(), testToken, func() []string { return ledgers })
		if err != nil {
			return false
		}
		ledgers = then
		_ = placer.renew(t.Context()) // It may rightly keep what it has.
		return placer.Expires().Equal(now.Add(offs[want] + Lifetime))
	}
	for name, c := range map[string]struct {
		first, then []string
		want        string
	}{
		"a slow clock first":                {[]string{slow, sound}, nil, sound},
		"a fast clock first":                {[]string{fast, sound}, nil, sound},
		"a cold start":                      {[]string{alone}, nil, alone},
		"a cold start with a slow clock":    {[]string{slow, alone, slow}, nil, alone},
		"a renewal with a slow clock first": {[]string{alone}, []string{slow, sound}, sound},
		"a renewal with only a slow clock":  {[]string{sound}, []string{slow}, sound},
		"a renewal with only a lone ledger": {[]string{sound}, []string{alone}, alone},
		"a renewal after only a fast clock": {[]string{fast}, []string{fast, sound}, sound},
	} {
		for {
			began := time.Now()
			if settles(c.first, c.then, c.want) {
				break
			} else if time.Since(began) < issueTimeout {
				t.Errorf("%s: the placer has the wrong ledger's certificate, or none", name)
				break
			}
		}
	}
}

// BenchmarkHandshake gives the CPU of both ends of a machine's handshake together, for each key exchange.
func BenchmarkHandshake(b *testing.B) {
	for _, curve := range []tls.CurveID{tls.X25519, tls.X25519MLKEM768} {
		server := (&Server{Credential: must(ours.Credential(Placer))}).config(map[string]Protocol{"open": {}})
		client := ours.Root().Client().TLS(Placer, "open")
		server.CurvePreferences, client.CurvePreferences = []tls.CurveID{curve}, []tls.CurveID{curve}
		b.Run(curve.String(), func(b *testing.B) {
			for b.Loop() {
				near, far := net.Pipe()
				done := make(chan error)
				go func() { done <- tls.Server(far, server).Handshake() }()
				if err := errors.Join(tls.Client(near, client).Handshake(), <-done); err != nil {
					b.Fatal(err)
				}
			}
		})
	}
}
