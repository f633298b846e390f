package control

import (
	"context"
	"errors"
	"testing"

	"capline/internal/ledger/custody"
	"capline/internal/ledger/rpc"
	"capline/internal/proto/api"
	"capline/internal/proto/ident"
)

func TestACallWhoseCallerHasLeftIsNeverOpened(t *testing.T) {
	s := New(Config{Vault: custody.NewVault(custody.Secret{1}, ident.Hash{1})})
	// Only opening it can show that it is no call.
	enter := func(ctx context.Context) error {
		return s.enter(ctx, forwarded{Attachment: rpc.Attachment{Attached: make([]byte, 99)}}, nil, nil)
	}
	if err := enter(t.Context()); !errors.Is(err, api.ErrEnvelope) {
		t.Fatalf("with its caller waiting: %v", err)
	}
	left, leave := context.WithCancel(t.Context())
	if leave(); !errors.Is(enter(left), context.Canceled) {
		t.Error("it was opened for a caller who had left")
	}
}
