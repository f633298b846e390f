package main

import (
	"context"
	"crypto/tls"
	"net"
	"sync"

	"capline/internal/proto/pki"
	"capline/internal/proto/wire"
)

var frameBuffers = sync.Pool{New: func() any { return new([]byte) }}

func serveFrames(listener net.Listener, l *ledger) {
	server := pki.Server{
		Credential: must(authority.Credential(pki.Placer)),
		Protocols:  map[string]pki.Protocol{wire.MachineProtocol: {Serve: func(conn *tls.Conn) { readFrames(conn, l) }}},
	}
	check(server.Serve(context.Background(), listener))
}

func readFrames(conn *tls.Conn, l *ledger) {
	answer := func(reply []byte) {
		frame := frameBuffers.Get().(*[]byte)
		*frame = (&wire.Answer{Sealed: reply}).Append((*frame)[:0])
		_, _ = conn.Write(*frame) // a failure ends the reader too
		frameBuffers.Put(frame)
	}
	for frames := wire.NewReader(conn, 2<<10, wire.MaxRequestFrame); ; {
		batch, err := frames.Next()
		if err != nil {
			return
		}
		for _, body := range batch.All() {
			var request wire.Request
			check(request.Decode(body))
			l.ask(request.Letters[0].Sealed, answer)
		}
	}
}

func dialFrames(ctx context.Context, address string) (func([]byte) error, error) {
	conn, err := authority.Root().Client().Dial(ctx, address, pki.Placer, wire.MachineProtocol)
	if err != nil {
		return nil, err
	}
	context.AfterFunc(ctx, func() { _ = conn.NetConn().Close() })
	frames := wire.NewReader(conn, 4<<10, wire.MaxReplyFrame)
	return func(request []byte) error {
		if _, err := conn.Write((&wire.Request{Letters: []wire.Letter{{Sealed: request}}}).Append(nil)); err != nil {
			return err
		}
		_, err := frames.Next()
		return err
	}, nil
}
