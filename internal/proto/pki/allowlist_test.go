package pki

import (
	"context"
	"crypto/ed25519"
	"crypto/tls"
	"io"
	"log/slog"
	"net"
	"testing"

	"capline/internal/proto/ident"
)

func TestADoormanAdmitsOnlyListedOrLaterPassesAndPutsOutTheRest(t *testing.T) {
	var doorman Doorman
	listener := must(net.Listen("tcp", "127.0.0.1:0"))
	echo := func(conn *tls.Conn) { _, _ = io.Copy(conn, conn) }
	server := Server{
		Credential: must(ours.Credential(Ledger)), AskCertificates: true, Doorman: &doorman,
		Logger: slog.New(slog.DiscardHandler), Protocols: map[string]Protocol{"link": {Placer, echo}},
	}
	go func() { _ = server.Serve(t.Context(), listener) }()
	link := func(pass Pass) (works func() bool) {
		placer := must(newCredential(t.Context(), ours.Root(), func(_ context.Context, key ed25519.PublicKey) ([]byte, error) {
			return ours.issueNow(Placer, key, pass)
		}))
		conn := must(placer.Client().Dial(t.Context(), listener.Addr().String(), Ledger, "link"))
		t.Cleanup(func() { _ = conn.Close() })
		return func() bool {
			_, _ = conn.Write([]byte{1})
			_, err := conn.Read(make([]byte, 1))
			return err == nil
		}
	}
	good, stolen := Pass{ident.Hash{1}, 1}, Pass{ident.Hash{2}, 1}
	if link(Pass{})() {
		t.Error("a certificate with no pass is admitted")
	}
	goodLink, stolenLink := link(good), link(stolen)
	if !goodLink() || !stolenLink() {
		t.Fatal("a server that has no list yet refuses placers")
	}
	doorman.Learn(AllowList{Version: 2, Badges: []ident.Hash{good.Badge}})
	doorman.Learn(AllowList{Version: 1, Badges: []ident.Hash{good.Badge, stolen.Badge}})
	if stolenLink() || link(stolen)() {
		t.Error("the placer that was left out has a link")
	}
	if !goodLink() || !link(good)() || !link(Pass{ident.Hash{3}, 3})() {
		t.Error("a rightful placer has none")
	}
}
