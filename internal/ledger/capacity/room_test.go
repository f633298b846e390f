package capacity

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"capline/internal/ledger/directory"
	"capline/internal/proto/api"
	"capline/internal/proto/ident"
	"capline/internal/proto/job"
	"capline/internal/proto/layout"
	"capline/internal/proto/spec"
)

// usableOf is what a ledger may use on a machine that is sold as having so many GiB, of which the kernel keeps some.
func usableOf(gib int64) int64 { return gib << 30 / 100 * 95 / 10 * 9 }

// ledgers returns a directory with two shards for each ledger, in three replicas.
func ledgers(count int) *directory.State {
	l := layout.Layout{Replicas: 3}
	for id := range count {
		l.Nodes = append(l.Nodes, layout.Node{ID: layout.NodeID(1 + id)})
	}
	for id := range 1 + 2*count {
		group := layout.Group{ID: ident.Shard(id)}
		for replica := range 3 {
			group.Members = append(group.Members, layout.NodeID(1+(id+replica)%count))
		}
		l.Groups = append(l.Groups, group)
	}
	return directory.Found(l, ident.Hash{1}, ident.Hash{2})
}

// A market is a directory and its leader's room, with customers numbered from 1.
type market struct {
	*Room
	t     *testing.T
	state *directory.State
	now   time.Time
}

func newMarket(t *testing.T, nodes int, memory int64) *market {
	m := &market{Room: New(Config{Memory: memory}), t: t, state: ledgers(nodes)}
	m.do(directory.Command{Invite: &directory.Invite{Role: directory.Customer, Invitees: []directory.Invitee{{Name: "second", Hash: ident.Hash{3}}}}})
	return m
}

func (m *market) do(c directory.Command) {
	m.t.Helper()
	if err := m.state.Do(c).Err; err != nil {
		m.t.Fatal(err)
	}
}

// order is for a job like the reference load's, with five documents of 10 KB in a group.
func (m *market) order(customer, groups uint32) *job.Order {
	n := len(m.state.Jobs())
	terms := job.Terms{Groups: groups, Documents: 5 * uint64(groups), Cap: groups / 200, Checks: 1, Combine: true, Weight: 1, Function: spec.Spec{Format: spec.Current}}
	return &job.Order{ID: ident.Job{byte(n), byte(n >> 8), 1}, Customer: customer, Terms: terms, InputBytes: 50_000 * uint64(groups)}
}

// submit returns how many of so many jobs get in, and why the next does not.
func (m *market) submit(customer uint32, jobs int, groups uint32) (int, string) {
	m.t.Helper()
	for i := range jobs {
		order := m.order(customer, groups)
		if admitted, refusal := m.reserve(m.state, m.now, order); api.CodeOf(refusal) == api.Refused {
			return i, refusal.Error()
		} else if !admitted {
			m.t.Fatalf("a lone submit has to wait: %v", refusal)
		}
		m.do(directory.Command{Bind: &directory.Bind{Customer: customer, Order: *order, Shard: m.bound[order]}})
		m.settle(order)
	}
	return jobs, ""
}

func (m *market) expect(customer uint32, jobs int, groups uint32, admitted int, reason string) {
	m.t.Helper()
	if got, why := m.submit(customer, jobs, groups); got != admitted || !strings.Contains(why, reason) {
		m.t.Fatalf("%d of customer %d's %d jobs of %d groups got in, and not %d: %s", got, customer, jobs, groups, admitted, why)
	}
}

// archive ends the first jobs.
func (m *market) archive(jobs int) {
	for _, j := range m.state.Jobs()[:jobs] {
		m.do(directory.Command{Archive: &directory.Archive{Job: j.Order.ID, Key: "archive", Bytes: 1 << 20}})
	}
}

func TestALoneCustomersReferenceLoadsFitAndOverloadDoesNot(t *testing.T) {
	for _, test := range []struct {
		ledgers, gib, jobs int
		groups             uint32
		admitted           int
	}{
		{3, 8, 50, 600_000, 50},
		{3, 8, 1, 10_000_000, 1},
		{3, 4, 500, 20_000, 500},
		{3, 4, 12, 250_000, 12},
		{12, 4, 48, 250_000, 48},
		{3, 4, 50, 600_000, 27},
		{6, 4, 50, 600_000, 50},
		{3, 4, 1, 20_000_000, 0},
	} {
		if got, why := newMarket(t, test.ledgers, usableOf(int64(test.gib))).submit(1, test.jobs, test.groups); got != test.admitted {
			t.Errorf("%+v: %d were admitted: %s", test, got, why)
		}
	}
}

func TestSubmitsThatRaceCannotShareTheSameRoomOrQuota(t *testing.T) {
	for name, limit := range map[string]func(*market){
		"room":  func(m *market) { m.Memory = 300 << 20 },
		"quota": func(m *market) { m.do(directory.Command{Quota: &directory.SetQuota{By: 1, Stored: new(int64(40e9))}}) },
	} {
		m := newMarket(t, 3, usableOf(8))
		limit(m)
		if admitted, refusal := m.reserve(m.state, m.now, m.order(1, 600_000)); !admitted {
			t.Fatalf("%s: the first did not fit: %v", name, refusal)
		}
		if admitted, refusal := m.reserve(m.state, m.now, m.order(1, 600_000)); admitted || refusal != nil {
			t.Errorf("%s: the second did not wait for the first: admitted %v, %v", name, admitted, refusal)
		}
	}
}

func TestARepeatedSubmitIsNotRefusedForTheRoomThatItTook(t *testing.T) {
	m := newMarket(t, 3, usableOf(4))
	m.submit(1, 50, 600_000)
	if admitted, refusal := m.reserve(m.state, m.now, &m.state.Jobs()[0].Order); !admitted {
		t.Errorf("it got %v", refusal)
	}
}

func TestASmallLedgerAndLargeResultsCountAtSubmit(t *testing.T) {
	m := newMarket(t, 3, usableOf(8))
	order := m.order(1, 600_000)
	order.Terms.Function = spec.Spec{Format: spec.Current, Module: spec.Hash{1}, ResultBytes: 1000}
	if _, refusal := m.reserve(m.state, m.now, order); refusal == nil || !strings.Contains(refusal.Error(), "--result-bytes") {
		t.Errorf("3 GB of results got %v", refusal)
	}
	m.memory[2] = 100 << 20
	m.expect(1, 1, 600_000, 0, "larger ledgers")
}

func TestACustomerCannotKeepAnotherOut(t *testing.T) {
	m := newMarket(t, 3, usableOf(8))
	m.expect(1, 100, 600_000, 55, "your quota")
	m.expect(2, 1, 5_000_000, 0, "other jobs have")
	m.archive(20)
	m.expect(1, 1, 600_000, 0, "your quota") // the room that came free is kept for the one that waits
	m.expect(2, 1, 5_000_000, 1, "")

	m = newMarket(t, 3, usableOf(8))
	m.submit(1, 100, 600_000)
	m.expect(2, 1, 600_000, 1, "")
}

func TestAStreamOfSubmitsCannotKeepAnotherCustomerWaiting(t *testing.T) {
	m := newMarket(t, 3, usableOf(8))
	m.expect(2, 1, 1000, 1, "")
	m.submit(1, 50, 600_000)
	// As each job ends the next takes its room, before the one ahead of it has settled.
	var ahead *job.Order
	for ended := range 50 {
		m.archive(ended + 1)
		next := m.order(1, 600_000)
		if admitted, _ := m.reserve(m.state, m.now, next); admitted {
			m.do(directory.Command{Bind: &directory.Bind{Customer: 1, Order: *next}})
		} else {
			next = nil
		}
		if ahead != nil {
			m.settle(ahead)
		}
		ahead = next
		if admitted, _ := m.reserve(m.state, m.now, m.order(2, 5_000_000)); admitted {
			return
		}
	}
	t.Error("a job within its customer's share waited while 50 later ones got in")
}

func TestACustomerThatGivesUpLosesItsShare(t *testing.T) {
	m := newMarket(t, 3, usableOf(8))
	m.submit(1, 100, 600_000)
	m.expect(2, 1, 5_000_000, 0, "other jobs have")
	m.archive(20)
	m.now = m.now.Add(wantingFor + time.Second)
	m.expect(1, 20, 600_000, 20, "")
}

func TestStoredBytesCountUntilAJobIsDeleted(t *testing.T) {
	m := newMarket(t, 3, usableOf(8))
	m.do(directory.Command{Quota: &directory.SetQuota{By: 1, Stored: new(int64(100e9))}})
	m.expect(1, 4, 600_000, 3, "delete jobs")
	m.archive(3)
	m.expect(1, 1, 600_000, 0, "delete jobs")
	m.do(directory.Command{Delete: &directory.Delete{Job: m.state.Jobs()[0].Order.ID}})
	m.expect(1, 2, 600_000, 1, "delete jobs")
	m.do(directory.Command{Quota: &directory.SetQuota{By: 1, Seen: m.state.Version(), Name: "second", Stored: new(int64(200e9))}})
	m.expect(2, 7, 600_000, 6, "delete jobs")
}

func TestACustomerCannotGatherTicketsWithoutBound(t *testing.T) {
	m := newMarket(t, 3, usableOf(8))
	ticket := func(customer uint32, n int) error {
		return m.ticket(m.state, customer, ident.Job{byte(n), byte(n >> 8), 1}, m.now)
	}
	for n := range maxUnsubmitted {
		if err := ticket(1, n); err != nil {
			t.Fatal(err)
		}
	}
	if ticket(1, maxUnsubmitted) == nil || ticket(1, 7) != nil || ticket(2, maxUnsubmitted+1) != nil {
		t.Error("the limit does not bind exactly one customer's new jobs")
	}
	inBurst := ticket(1, maxUnsubmitted)
	m.now = m.now.Add(burstWithin)
	if later := ticket(1, maxUnsubmitted); api.CodeOf(inBurst) != api.Unavailable || api.CodeOf(later) != api.Refused {
		t.Errorf("one more gets %q during the burst, and %q after it", api.CodeOf(inBurst), api.CodeOf(later))
	}
	if m.expect(1, 1, 1000, 1, ""); ticket(1, maxUnsubmitted) != nil {
		t.Error("a job that is admitted still counts")
	}
}

func TestRoomIsKeptForReadingTheLargestArchive(t *testing.T) {
	m := newMarket(t, 3, usableOf(8))
	m.do(directory.Command{Quota: &directory.SetQuota{By: 1, Memory: new(int64(1 << 40))}})
	m.expect(1, 1, 18_000_000, 1, "")
	large := m.state.Jobs()[0].Order
	m.do(directory.Command{Archive: &directory.Archive{Job: large.ID, Key: "archive", Bytes: large.Reservation() * 3 / 4}})
	small, _ := m.submit(1, 100, 600_000)
	if used := large.Reservation() + int64(small)*m.order(1, 600_000).Reservation(); used > m.Memory/100*(admitPercent+archivesPercent) {
		t.Errorf("%d jobs and the archive take %d%% of the memory", small, used*100/m.Memory)
	}
}

func TestABurstIsRefusedOnlyWhenTheClusterIsNearlyFull(t *testing.T) {
	const customers, groups = 600, 400
	for _, gib := range []int64{2, 256} { // Memory runs out first, or places do.
		m := newMarket(t, 3, usableOf(gib))
		for c := range uint32(customers) {
			invitee := directory.Invitee{Name: fmt.Sprint(c), Hash: ident.Hash{9, byte(c), byte(c >> 8)}}
			m.do(directory.Command{Invite: &directory.Invite{Role: directory.Customer, Invitees: []directory.Invitee{invitee}}})
			m.expect(3+c, 1, groups, 1, "")
		}
		room := min(directory.MaxLiveJobs, int(m.limitOf(1)/m.order(1, groups).Reservation()))
		for len(m.state.Jobs()) < room*85/100 { // Weighing each of these would only take time.
			m.do(directory.Command{Bind: &directory.Bind{Customer: 1, Order: *m.order(1, groups)}})
		}
		_, why := m.submit(1, room, groups)
		if full := 100 * float64(len(m.state.Jobs())) / float64(room); full < sharedPercent-1 || full > sharedPercent+1 {
			t.Errorf("with %d GiB the burst was refused at %.0f%%: %s", gib, full, why)
		}
		m.expect(2, 1, groups, 1, "")
	}
}
