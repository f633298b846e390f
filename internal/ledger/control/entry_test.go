package control

import (
	"context"
	"errors"
	"slices"
	"testing"
	"testing/synctest"

	"capline/internal/ledger/custody"
	"capline/internal/ledger/directory"
	"capline/internal/ledger/replica"
	"capline/internal/proto/api"
	"capline/internal/proto/ident"
)

func TestACallWhoseCallerHasLeftIsNeverOpened(t *testing.T) {
	s := New(Config{Vault: custody.NewVault(custody.Secret{1}, ident.Hash{1})})
	// Only opening it can show that it is no call.
	enter := func(ctx context.Context) error {
		return s.enter(ctx, forwarded{attachment: attachment{make([]byte, 99)}}, nil, nil)
	}
	if err := enter(t.Context()); !errors.Is(err, api.ErrEnvelope) {
		t.Fatalf("with its caller waiting: %v", err)
	}
	left, leave := context.WithCancel(t.Context())
	if leave(); !errors.Is(enter(left), context.Canceled) {
		t.Error("it was opened for a caller who had left")
	}
}

func TestTheFeedGoesBeforeAFloodOfEnrollments(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		d, enroll := newLocalDirectory(nil, nil), directory.Command{Enroll: new(directory.Enroll)}
		for range maxWaiting {
			d.waiting <- &proposal{entry: directory.Encode(enroll)}
		}
		if _, err := d.commit(t.Context(), enroll, nil); !errors.Is(err, replica.ErrOverloaded) {
			t.Fatalf("one more enrollment gave %v", err)
		}
		go func() { _, _ = d.commit(t.Context(), directory.Command{Progress: &directory.Progress{Shard: 1}}, nil) }()
		synctest.Wait()
		_, entry := d.gather(t.Context())
		commands, err := directory.Decode(entry)
		if len(d.waiting) == 0 || !slices.ContainsFunc(commands, func(c directory.Command) bool { return c.Progress != nil }) {
			t.Errorf("the next entry has %d commands (%v), leaves %d, and may lack the shard's", len(commands), err, len(d.waiting))
		}
	})
}
