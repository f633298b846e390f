package custody_test

import (
	"bytes"
	"context"
	"errors"
	"io"
	"log/slog"
	"net"
	"testing"

	"capline/internal/base/blob"
	"capline/internal/base/must"
	"capline/internal/ledger/custody"
	"capline/internal/ledger/replica"
	"capline/internal/migrate/shard"
	"capline/internal/proto/exchange"
	"capline/internal/proto/ident"
	"capline/internal/proto/job"
	"capline/internal/proto/keys"
)

var (
	vault   = custody.NewVault(custody.Secret{1}, ident.Hash{1})
	secret  = keys.JobSecret{7}
	receipt = keys.ReceiptOf(vault.MachineSecret(4, 2).Channel().SealRequest(nil, 1, nil))
)

func check(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// order wraps the secret under a key in a new store, and admits the job.
func order(t *testing.T) *job.Order {
	vault.UseStore(must.Get(blob.Open(t.TempDir())))
	o := &job.Order{ID: secret.ID(), Terms: job.Terms{Groups: 100, Cap: 5}, WrappedSecret: must.Get(vault.Wrap(t.Context(), secret))}
	check(t, vault.Admit(t.Context(), o))
	return o
}

// fixed is a state machine with one answer, which stands for a core that may be wrong.
type fixed []shard.Outcome

func (f fixed) Apply([]byte, bool) []shard.Outcome { return f }
func (fixed) Snapshot() func(io.Writer) error      { return func(io.Writer) error { return nil } }
func (fixed) Restore(io.Reader) error              { return nil }

// commit passes an outcome through a real group, since nothing else can make an Applied.
func commit(t *testing.T, outcome shard.Outcome) replica.Applied[[]shard.Outcome] {
	dir, members := t.TempDir(), []replica.Member{{Node: 1, Addr: "alone:1"}}
	check(t, replica.Create(dir, 1, members, nil))
	host, err := replica.NewHost(replica.Config{Node: 1, Dir: dir, Logger: slog.New(slog.DiscardHandler),
		Marks: replica.Marks{Store: must.Get(blob.Open(t.TempDir())), Name: "test"},
		Dial:  func(context.Context, string) (net.Conn, error) { return nil, net.ErrClosed }})
	check(t, err)
	defer func() { check(t, host.Close()) }()
	group, err := replica.Open(host, 1, fixed{outcome}, members)
	check(t, err)
	for leader, changed := group.Leader(); leader.Node == 0; leader, changed = group.Leader() {
		<-changed
	}
	done := make(chan replica.Applied[[]shard.Outcome], 1)
	group.Propose([]byte{1}, func(applied replica.Applied[[]shard.Outcome], _ error) { done <- applied })
	return <-done
}

func TestNoKeyLeavesWithoutACommittedEntry(t *testing.T) {
	if sealed, err := vault.Releaser().Release(nil, replica.Applied[[]shard.Outcome]{}, 0, keys.Receipt{}); !errors.Is(err, custody.ErrNotCommitted) || sealed != nil {
		t.Errorf("got %d bytes and %v", len(sealed), err)
	}
}

func TestNoKeyLeavesPastTheCapEvenIfTheCoreGrantsIt(t *testing.T) {
	applied := commit(t, shard.Outcome{Machine: 1, Enrollment: 1, Order: order(t), Exposure: 6, Grants: []exchange.Grant{{}}})
	if sealed, err := vault.Releaser().Release(nil, applied, 0, keys.Receipt{}); !errors.Is(err, custody.ErrOverCap) || sealed != nil {
		t.Errorf("got %d bytes and %v", len(sealed), err)
	}
}

func TestAReplyOpensOnlyForTheChargedMachineAndGivesACombinerNoGroupKey(t *testing.T) {
	grants := []exchange.Grant{{Task: ident.GroupTask(3)}, {Task: ident.CombineTask(0), Inputs: []exchange.Input{{Group: 9, Sealed: []byte("x")}}}}
	applied := commit(t, shard.Outcome{Machine: 4, Enrollment: 2, Seq: 1, Order: order(t), Exposure: 5, Grants: grants})
	sealed, err := vault.Releaser().Release(nil, applied, 0, receipt)
	check(t, err)

	restored := custody.NewVault(custody.Secret{1}, ident.Hash{2})
	for _, other := range []keys.MachineSecret{vault.MachineSecret(4, 3), vault.MachineSecret(5, 2), vault.MachineSecret(2, 4), restored.MachineSecret(4, 2)} {
		if _, err := other.Channel().OpenReply(nil, receipt, sealed); err == nil {
			t.Error("another machine opened the reply")
		}
	}
	plain, err := vault.MachineSecret(4, 2).Channel().OpenReply(nil, receipt, sealed)
	check(t, err)
	var reply exchange.Reply
	check(t, reply.Decode(plain))
	schedule := secret.Keys()
	input := schedule.Group(9)
	if reply.Grants[0].Key != schedule.Group(3) || reply.Grants[1].Key != schedule.Result(grants[1].Task) ||
		reply.Grants[1].Inputs[0].Key != input.Result() || bytes.Contains(plain, input[:]) {
		t.Error("the keys are wrong")
	}
	if grants[0].Key != [32]byte{} || grants[1].Inputs[0].Key != [32]byte{} {
		t.Error("a key was written into the shard's memory")
	}
}

func TestOneJobsWrappedSecretDoesNotOpenAsAnothers(t *testing.T) {
	swapped := order(t)
	swapped.ID = ident.Job{1}
	if vault.Admit(t.Context(), swapped) == nil {
		t.Error("it opened")
	}
}

func TestARequestOpensOnlyAsItsOwnMachineEvenWhenCached(t *testing.T) {
	sealed := vault.MachineSecret(8, 1).Channel().SealRequest(nil, 2, []byte("ask"))
	for range 2 {
		_, err := vault.OpenRequest(nil, 8, 1, 2, sealed)
		check(t, err)
		for _, claim := range [][3]uint32{{8, 2, 2}, {8 + 1<<19, 1, 2}, {8, 1, 3}} {
			if _, err := vault.OpenRequest(nil, ident.Machine(claim[0]), ident.Enrollment(claim[1]), ident.Shard(claim[2]), sealed); err == nil {
				t.Errorf("it opened as %v", claim)
			}
		}
	}
}
