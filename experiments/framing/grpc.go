package main

import (
	"context"
	"crypto/tls"
	"net"

	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/mem"

	"capline/internal/proto/pki"
)

// grpcProtocol stands for "h2". TLS is set up outside gRPC, so that both framings get the very same.
const grpcProtocol = "grpc"

// rawCodec passes bytes through, which spares gRPC the cost of protobuf and of a copy.
type rawCodec struct{}

func (rawCodec) Name() string { return "raw" }

func (rawCodec) Marshal(v any) (mem.BufferSlice, error) {
	return mem.BufferSlice{mem.SliceBuffer(v.([]byte))}, nil
}

func (rawCodec) Unmarshal(data mem.BufferSlice, v any) error {
	data.CopyTo(v.([]byte))
	return nil
}

var cycleStream = grpc.StreamDesc{StreamName: "Cycle", ServerStreams: true, ClientStreams: true}

// staticWindow turns off the pings with which gRPC estimates bandwidth, and most window updates.
const staticWindow = 4 << 20

// serveGRPC serves one long stream per machine: with gRPC's defaults, or tuned for many quiet connections.
func serveGRPC(tuned bool) serveFunc {
	options := []grpc.ServerOption{grpc.ForceServerCodecV2(rawCodec{})}
	if tuned {
		options = append(options, grpc.ReadBufferSize(0),
			grpc.StaticConnWindowSize(staticWindow), grpc.StaticStreamWindowSize(staticWindow))
	}
	return func(listener net.Listener, l *ledger) {
		stream := cycleStream
		stream.Handler = func(_ any, stream grpc.ServerStream) error {
			answer := func(reply []byte) { _ = stream.SendMsg(reply) } // a failure ends the stream
			for head := make([]byte, 4); ; l.ask(head, answer) {
				if err := stream.RecvMsg(head); err != nil {
					return err
				}
			}
		}
		server, secured := grpc.NewServer(options...), handshaken{listener, make(chan net.Conn)}
		server.RegisterService(&grpc.ServiceDesc{ServiceName: "Placer", Streams: []grpc.StreamDesc{stream}}, nil)
		go func() { check(server.Serve(secured)) }()
		front := pki.Server{
			Credential: must(authority.Credential(pki.Placer)),
			Protocols:  map[string]pki.Protocol{grpcProtocol: {Serve: func(conn *tls.Conn) { secured.conns <- conn }}},
		}
		check(front.Serve(context.Background(), listener))
	}
}

// handshaken is a listener of connections whose TLS handshake is done.
type handshaken struct {
	net.Listener
	conns chan net.Conn
}

func (h handshaken) Accept() (net.Conn, error) { return <-h.conns, nil }

func dialGRPC(ctx context.Context, address string) (func([]byte) error, error) {
	conn, err := grpc.NewClient("passthrough:///"+address,
		grpc.WithTransportCredentials(insecure.NewCredentials()),
		grpc.WithStaticConnWindowSize(staticWindow), grpc.WithStaticStreamWindowSize(staticWindow),
		grpc.WithContextDialer(func(ctx context.Context, address string) (net.Conn, error) {
			return authority.Root().Client().Dial(ctx, address, pki.Placer, grpcProtocol)
		}))
	if err != nil {
		return nil, err
	}
	context.AfterFunc(ctx, func() { _ = conn.Close() })
	stream, err := conn.NewStream(ctx, &cycleStream, "/Placer/Cycle", grpc.ForceCodecV2(rawCodec{}))
	return func(request []byte) error {
		if err := stream.SendMsg(request); err != nil {
			return err
		}
		return stream.RecvMsg([]byte(nil))
	}, err
}
