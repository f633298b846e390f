package custody_test

import (
	"bytes"
	"context"
	"errors"
	"log/slog"
	"net"
	"testing"

	"capline/internal/base/blob"
	"capline/internal/base/must"
	"capline/internal/kernel"
	"capline/internal/kernel/roster"
	"capline/internal/ledger/custody"
	"capline/internal/ledger/replica"
	"capline/internal/proto/exchange"
	"capline/internal/proto/feed"
	"capline/internal/proto/ident"
	"capline/internal/proto/job"
	"capline/internal/proto/keys"
)

// A shard is a kernel in a real group, since nothing else can make an Applied. Its job has a cap of 5.
type shard struct {
	k     *kernel.Kernel
	group *replica.Group[kernel.Outcome]
	books custody.Books
}

func newShard(t testing.TB) *shard {
	dir, members := t.TempDir(), []replica.Member{{Node: 1, Addr: "alone:1"}}
	check(t, replica.Create(dir, 1, members, nil))
	host, err := replica.NewHost(replica.Config{Node: 1, Dir: dir, Logger: slog.New(slog.DiscardHandler),
		Marks: replica.Marks{Store: must.Get(blob.Open(t.TempDir())), Name: "test"},
		Dial:  func(context.Context, string) (net.Conn, error) { return nil, net.ErrClosed }})
	check(t, err)
	t.Cleanup(func() { check(t, host.Close()) })
	s := &shard{k: new(kernel.Kernel)}
	s.group = must.Get(replica.Open(host, 1, s.k, members))
	for leader, changed := s.group.Leader(); leader.Node == 0; leader, changed = s.group.Leader() {
		<-changed
	}
	o := order(t)
	o.Terms.Checks, o.Terms.Combine = 1, true
	s.commit(kernel.NewEntry(nil).Follow(&feed.Update{To: 1, Open: []job.Order{*o}}).
		Store(o.ID, 0, o.Terms.Groups, ident.Hash{}).Decided(kernel.Commands{}.SetLimit(o.ID, o.Terms.Cap).SetWindow(o.ID, 200)))
	return s
}

func (s *shard) commit(entry kernel.Entry) *custody.Cleared {
	done := make(chan custody.Cleared, 1)
	s.group.Propose(entry, func(applied replica.Applied[kernel.Outcome], _ error) { done <- s.books.Clear(applied, s.k) })
	return new(<-done)
}

// draw has machine 2e of enrollment e draw from a deck.
func (s *shard) draw(e ident.Enrollment, seq uint64, deck kernel.Deck, n uint8) *custody.Cleared {
	return s.commit(kernel.NewEntry(nil).Turn(&kernel.Turn{
		Machine: ident.Machine(2 * e), Enrollment: e, Seq: seq, Want: n, Offers: []kernel.Offer{{Job: 1, Deck: deck, N: n, Task: ident.CombineTask(0)}},
	}))
}

func TestNoKeyLeavesWithoutACommittedEntry(t *testing.T) {
	var books custody.Books
	cleared := books.Clear(replica.Applied[kernel.Outcome]{}, new(kernel.Kernel))
	if sealed, err := vault.Releaser().Release(nil, &cleared, 0, receipt, exchange.Reply{}, nil); !errors.Is(err, custody.ErrNotCommitted) || sealed != nil {
		t.Errorf("got %d bytes and %v", len(sealed), err)
	}
}

func TestNoKeyLeavesPastTheCapEvenIfTheKernelForgetsItsCharges(t *testing.T) {
	s := newShard(t)
	var unread bytes.Buffer
	s.group.Inspect(func() { check(t, s.k.Snapshot()(&unread)) })
	for range 3 { // the same five keys, again and again, are no more than five
		_, err := vault.Releaser().Release(nil, s.draw(2, 1, kernel.Fresh, 5), 0, receipt, exchange.Reply{}, nil)
		check(t, err)
	}
	s.group.Inspect(func() { check(t, s.k.Restore(&unread)) })
	s.draw(3, 1, kernel.Fresh, 5)
	cleared := s.draw(2, 1, kernel.Fresh, 1)
	if sealed, err := vault.Releaser().Release(nil, cleared, 0, receipt, exchange.Reply{}, nil); len(cleared.Replies()[0].Grants) != 1 || !errors.Is(err, custody.ErrOverCap) || sealed != nil {
		t.Errorf("got %d bytes and %v", len(sealed), err)
	}
}

func TestNoKeyLeavesPastTheCapEvenIfTheKernelsCopyOfItIsRaised(t *testing.T) {
	s := newShard(t)
	s.group.Inspect(func() { s.k.Jobs()[0].Order().Terms.Cap = 50 })
	s.commit(kernel.NewEntry(nil).Follow(&feed.Update{From: 1, To: 2, Merges: []roster.Merge{{8, 9}}}).Decided(kernel.Commands{}.SetLimit(secret.ID(), 50)))
	cleared := s.draw(2, 1, kernel.Fresh, 6)
	if _, err := vault.Releaser().Release(nil, cleared, 0, receipt, exchange.Reply{}, nil); len(cleared.Replies()[0].Grants) != 6 || !errors.Is(err, custody.ErrOverCap) {
		t.Errorf("got %v", err)
	}
}

func TestANewLeadersBooksTakeInWhatWasGivenOutBefore(t *testing.T) {
	s := newShard(t)
	var unread bytes.Buffer
	s.group.Inspect(func() { check(t, s.k.Snapshot()(&unread)) })
	s.draw(2, 1, kernel.Fresh, 5)
	s.books = custody.Books{}
	s.draw(3, 1, kernel.Fresh, 1)
	s.group.Inspect(func() { check(t, s.k.Restore(&unread)) })
	s.draw(4, 1, kernel.Fresh, 5)
	if _, err := vault.Releaser().Release(nil, s.draw(2, 1, kernel.Fresh, 1), 0, receipt, exchange.Reply{}, nil); !errors.Is(err, custody.ErrOverCap) {
		t.Errorf("got %v", err)
	}
}

func TestAReplyOpensOnlyForTheChargedMachineAndGivesACombinerNoGroupKey(t *testing.T) {
	s := newShard(t)
	// Readers report until two have drawn the same group.
	for e := ident.Enrollment(10); s.k.Jobs()[0].Counts().Accepted == 0; e++ {
		turn := kernel.Turn{Machine: ident.Machine(2 * e), Enrollment: e, Seq: 2}
		for _, grant := range s.draw(e, 1, kernel.Fresh, 5).Replies()[0].Grants {
			turn.Reports = append(turn.Reports, kernel.Report{Held: grant.Held(), Sealed: []byte("x")})
		}
		s.commit(kernel.NewEntry(nil).Turn(&turn))
	}
	var group uint32
	for !s.k.Jobs()[0].Combinable(group) {
		group++
	}
	s.commit(kernel.NewEntry(nil).Decided(kernel.Commands{}.FormCombine(secret.ID(), []uint32{group}).
		List(secret.ID(), []ident.Enrollment{2}).DrawLot(secret.ID(), ident.CombineTask(0), kernel.Lot{Names: 1, Listed: true})))
	s.draw(2, 1, kernel.Fresh, 1)
	s.draw(2, 2, kernel.Won, 1)
	cleared := s.draw(2, 0, kernel.Fresh, 0)
	sealed, err := vault.Releaser().Release(nil, cleared, 0, receipt, exchange.Reply{}, nil)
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
	schedule, grants := secret.Keys(), reply.Parts[0].Grants
	input := schedule.Group(group)
	if grants[0].Key != schedule.Group(grants[0].Task.Index()) || grants[1].Key != schedule.Result(grants[1].Task) ||
		grants[1].Inputs[0].Key != input.Result(secret.ID(), secret.ID()) || bytes.Contains(plain, input[:]) {
		t.Error("the keys are wrong")
	}
	if cleared.Replies()[0].Grants[1].Inputs()[0].Key != [32]byte{} {
		t.Error("a key was written into the kernel's memory")
	}
}
