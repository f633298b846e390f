package mesh_test

import (
	"context"
	"errors"
	"net"
	"net/http"
	"sync/atomic"
	"testing"

	"capline/internal/ledger/mesh"
	"capline/internal/ledger/replica"
	"capline/internal/proto/layout"
	"capline/internal/proto/pki"
)

// start runs three nodes that answer with handle, and returns a mesh of them. The first is the one that should lead.
func start(t *testing.T, handle func(ctx context.Context, node int, addrs []string) ([]byte, error)) (*mesh.Mesh, []string) {
	credential, err := pki.NewAuthority([32]byte{1}).Credential(pki.Ledger)
	if err != nil {
		t.Fatal(err)
	}
	addrs := make([]string, 3)
	for node := range addrs {
		listener, err := net.Listen("tcp", "127.0.0.1:0")
		if err != nil {
			t.Fatal(err)
		}
		addrs[node] = listener.Addr().String()
		mux := http.NewServeMux()
		mux.Handle("/", mesh.Handle(func(ctx context.Context, _ []byte) ([]byte, error) { return handle(ctx, node, addrs) }))
		go func() {
			_ = (&pki.Server{Credential: credential, AskCertificates: true, HTTP: mux}).Serve(t.Context(), listener)
		}()
	}
	l, err := layout.New(addrs, 3)
	if err != nil {
		t.Fatal(err)
	}
	return mesh.New(credential.Client(), l), addrs
}

func TestACallFollowsAPointerToTheLeaderAndRemembersIt(t *testing.T) {
	var calls [3]atomic.Int32
	m, _ := start(t, func(_ context.Context, node int, addrs []string) ([]byte, error) {
		if calls[node].Add(1); node == 2 {
			return []byte("done"), nil
		}
		return nil, &replica.NotLeaderError{Leader: replica.Member{Node: 3, Addr: addrs[2]}}
	})
	for range 2 {
		if reply, err := m.Post(t.Context(), layout.Directory, "/call", nil); string(reply) != "done" {
			t.Fatal(err)
		}
	}
	if got := [3]int32{calls[0].Load(), calls[1].Load(), calls[2].Load()}; got != [3]int32{1, 0, 2} {
		t.Errorf("the nodes got %v calls", got)
	}
}

func TestOnlyErrorsOfReplicationAreTriedAgain(t *testing.T) {
	var calls atomic.Int32
	failures := []error{mesh.ErrNotHere, replica.ErrOverloaded, replica.ErrOutcomeUnknown, &replica.NotLeaderError{}, errors.New("no such job")}
	m, _ := start(t, func(context.Context, int, []string) ([]byte, error) { return nil, failures[calls.Add(1)-1] })
	if _, err := m.Post(t.Context(), layout.Directory, "/call", nil); !errors.Is(err, mesh.RemoteError("no such job")) {
		t.Errorf("got %v after %d calls", err, calls.Load())
	}
}

func TestNewsOfALeaderFreesACallThatWaitsOnAFrozenOne(t *testing.T) {
	frozen := make(chan struct{})
	m, addrs := start(t, func(ctx context.Context, node int, _ []string) ([]byte, error) {
		if node == 0 {
			close(frozen)
			<-ctx.Done()
		}
		return []byte{byte(node)}, ctx.Err()
	})
	go func() {
		<-frozen
		m.NoteLeader(layout.Directory, addrs[2])
	}()
	if reply, err := m.Post(t.Context(), layout.Directory, "/call", nil); err != nil || reply[0] != 2 {
		t.Errorf("got %v and %v", reply, err)
	}
}
