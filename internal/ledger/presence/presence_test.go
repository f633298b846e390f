package presence

import (
	"fmt"
	"net/netip"
	"slices"
	"testing"
	"time"

	"capline/internal/kernel/roster"
	"capline/internal/ledger/clock"
	"capline/internal/ledger/directory"
	"capline/internal/policy"
	"capline/internal/proto/api"
	"capline/internal/proto/exchange"
	"capline/internal/proto/ident"
	"capline/internal/proto/layout"
)

// A watch is a directory leader with a clock of its own, and two owners with a machine each.
type watch struct {
	// others keeps a second owner reachable, so that the first one's silence is no outage.
	others bool
	*presence
	state *directory.State
	now   time.Time
}

func newWatch() *watch {
	w := &watch{state: directory.Found(layout.Layout{}, ident.Hash{9}, ident.Hash{}), now: time.Unix(1_800_000_000, 0)}
	w.presence = newPresence(w.now)
	w.state.Do(directory.Command{Invite: &directory.Invite{Invitees: []directory.Invitee{{Name: "a", Hash: ident.Hash{1}}, {Name: "b", Hash: ident.Hash{2}}}}})
	for e := range ident.Enrollment(2) {
		w.state.Do(directory.Command{Enroll: &directory.Enroll{Enrollment: e + 1, Key: ident.Hash{byte(e)}}})
	}
	return w
}

// pass lets time pass, and returns the first owner's presence after it.
func (w *watch) pass(d time.Duration) roster.Presence {
	w.now = w.now.Add(d)
	if w.others {
		w.hello(2, 8, "")
	}
	w.copyBars(w.state)
	if changes, due := w.changes(w.state, w.now, clock.Span{Earliest: w.now, Latest: w.now}); due {
		w.state.Do(directory.Command{Presence: &changes})
	}
	return w.state.Account(directory.Owner, 1).Presence
}

// hello beats as an agent does that has just started, and returns the beat that counted.
func (w *watch) hello(machine ident.Machine, instance uint64, from string) exchange.Beat {
	addr, _ := netip.ParseAddr(from)
	beat := exchange.Beat{Instance: instance}
	beat.Token = w.beat(machine, ident.Enrollment(machine), beat, addr, w.now).Token
	w.beat(machine, ident.Enrollment(machine), beat, addr, w.now)
	return beat
}

func TestAnOwnerFadesWithSilenceAndReturnsWithOneBeat(t *testing.T) {
	w := newWatch()
	w.pass(time.Hour)
	w.hello(1, 7, "")
	w.others = true
	for _, step := range []struct {
		after time.Duration
		want  roster.Presence
	}{{policy.LostAfter, roster.Reachable}, {time.Second, roster.Seen}, {23 * time.Hour, roster.Seen}, {time.Hour, roster.Absent}} {
		if got := w.pass(step.after); got != step.want {
			t.Fatalf("after a further %v the owner is %v, and not %v", step.after, got, step.want)
		}
	}
	if w.hello(1, 7, ""); w.pass(0) != roster.Reachable {
		t.Error("a heartbeat did not bring the owner back")
	}
}

func TestAnOutageOfTheWholeFleetCountsTowardNobodysDay(t *testing.T) {
	w := newWatch()
	w.pass(time.Hour)
	w.hello(1, 7, "")
	w.hello(2, 8, "")
	w.pass(time.Second)
	w.pass(policy.LostAfter)
	for hour := range 72 {
		if got := w.pass(time.Hour); got != roster.Seen {
			t.Fatalf("after %d hours of outage the owner is %v", hour+1, got)
		}
	}
	w.others = true
	w.pass(time.Second)
	if before, after := w.pass(23*time.Hour), w.pass(2*time.Hour); before != roster.Seen || after != roster.Absent {
		t.Errorf("23 hours after the outage the owner is %v, and after 25 it is %v", before, after)
	}
}

func TestAnOutageEndsAfterAWeek(t *testing.T) {
	w := newWatch()
	w.pass(time.Hour)
	if before, after := w.pass(6*24*time.Hour), w.pass(24*time.Hour); before != roster.Seen || after != roster.Absent {
		t.Errorf("after six days the owner is %v, and after seven it is %v", before, after)
	}
}

// The leader changes again soon after the servers are back.
func TestAnOutageOfTheServersCountsTowardNobodysDay(t *testing.T) {
	w := newWatch()
	w.others = true
	w.pass(time.Hour)
	w.pass(10 * time.Hour)
	for _, down := range []time.Duration{9 * 24 * time.Hour, time.Second} {
		w.now = w.now.Add(down)
		w.presence = newPresence(w.now)
		w.pass(time.Second)
		if got := w.pass(time.Hour); got != roster.Seen {
			t.Fatalf("after %v without servers the owner is %v", down, got)
		}
	}
	if before, after := w.pass(11*time.Hour), w.pass(time.Hour); before != roster.Seen || after != roster.Absent {
		t.Errorf("after 23 hours with servers the owner is %v, and after 24 it is %v", before, after)
	}
}

func TestRevokedOwnersMakeNoOutage(t *testing.T) {
	w := newWatch()
	w.state.Do(directory.Command{Invite: &directory.Invite{Invitees: []directory.Invitee{{Name: "c", Hash: ident.Hash{3}}}}})
	w.state.Do(directory.Command{Enroll: &directory.Enroll{Enrollment: 3, Key: ident.Hash{3}}})
	w.state.Do(directory.Command{Standing: &directory.SetStanding{By: 1, Seen: w.state.Version(), Standing: directory.Revoked, Names: []string{"c"}}})
	w.others = true
	w.pass(time.Hour)
	if got := w.pass(25 * time.Hour); got != roster.Absent {
		t.Errorf("after a day the owner is %v", got)
	}
}

func TestANewLeaderBlamesNobodyForSilenceAtFirst(t *testing.T) {
	w := newWatch()
	if w.pass(policy.LostAfter) != roster.Reachable || w.pass(time.Second) != roster.Seen {
		t.Error("the grace period is not lost_after")
	}
}

func TestReplayedOrWithheldHeartbeatsKeepNobodyPresent(t *testing.T) {
	w := newWatch()
	counted := w.hello(1, 7, "")
	withheld := exchange.Beat{Instance: 7, Token: w.beat(1, 1, counted, netip.Addr{}, w.now).Token}
	for range policy.LostAfter / time.Second {
		w.pass(time.Second)
		w.beat(1, 1, counted, netip.Addr{}, w.now)
	}
	if !w.beat(1, 1, withheld, netip.Addr{}, w.now).Again || w.pass(time.Second) != roster.Seen {
		t.Error("an old heartbeat counted")
	}
	fresh := w.hello(1, 7, "")
	if next := newPresence(w.start); !next.beat(1, 1, fresh, netip.Addr{}, w.now).Again {
		t.Error("one leader's token counted at the next")
	}
}

func TestASuspendedMachineIsToldSoAndMakesNobodyReachable(t *testing.T) {
	w := newWatch()
	w.state.Do(directory.Command{Standing: &directory.SetStanding{By: 1, Seen: w.state.Version(), Standing: directory.Suspended, Machines: []ident.Machine{1}}})
	w.pass(time.Hour)
	if reply := w.beat(1, 1, w.hello(1, 7, ""), netip.Addr{}, w.now); reply.Bar != exchange.Suspended || w.pass(0) != roster.Seen {
		t.Errorf("the reply is %+v, and the owner %v", reply, w.pass(0))
	}
}

func TestHintsNameSharedAddressesAndClonesButNotRestarts(t *testing.T) {
	w := newWatch()
	expect := func(merges []roster.Merge, want ...string) {
		t.Helper()
		var kinds []string
		for _, s := range findSigns(w.state.Machines(), w.machines, merges, w.tickAt(w.now)) {
			kinds = append(kinds, s.kind)
		}
		if !slices.Equal(kinds, want) {
			t.Errorf("the hints are %v, and not %v", kinds, want)
		}
	}
	w.hello(1, 10, "")
	w.hello(2, 20, "")
	expect(nil)
	w.hello(1, 11, "2001:db8::1")
	w.hello(2, 20, "2001:db8:0:1::1")
	expect(nil)
	w.hello(2, 20, "2001:db8::2")
	expect(nil, api.SharedAddress)
	expect([]roster.Merge{{1, 2}})
	w.hello(1, 10, "192.0.2.1")
	expect(nil, api.ClonedIdentity)
}

func TestHintsCountTheMachinesThatANewLeaderHasNotHeardFrom(t *testing.T) {
	w := newWatch()
	expect := func(want int) {
		t.Helper()
		if unheard := countUnheard(w.state, w.machines, w.tickAt(w.now)); unheard != want {
			t.Errorf("%d machines are unheard, and not %d", unheard, want)
		}
	}
	expect(2)
	w.hello(1, 10, "192.0.2.1")
	expect(1)
	w.state.Do(directory.Command{Standing: &directory.SetStanding{By: 1, Seen: w.state.Version(), Standing: directory.Suspended, Machines: []ident.Machine{2}}})
	expect(0)
	w.pass(seenFor + time.Second)
	expect(1)
}

func TestTheAddedPlacersAreSentOnlyToAMachineThatLacksThem(t *testing.T) {
	p, added := newPresence(time.Now()), exchange.Placers("c.example:443 d.example:443")
	for _, now := range []exchange.Placers{"", added} {
		p.placers, p.placersDigest = now, now.Digest()
		for _, has := range []exchange.Placers{"", "c.example:443", added} {
			reply := p.beat(1, 1, exchange.Beat{Placers: has.Digest()}, netip.Addr{}, time.Now())
			if want := map[bool]exchange.Placers{true: now}[has != now]; reply.Relisted != (has != now) || reply.Placers != want {
				t.Errorf("with %q added, a machine that has %q is told %+v", now, has, reply)
			}
		}
	}
}

func TestALargeFleetsChangesAreGatheredForSomeSecondsUnlessACommandIsFull(t *testing.T) {
	const owners = maxPresenceChanges + 20_000
	w, invite := newWatch(), directory.Invite{}
	for i := range owners - 2 {
		invite.Invitees = append(invite.Invitees, directory.Invitee{Name: fmt.Sprint("owner-", i), Hash: api.NewSecret().Hash()})
	}
	for batch := range slices.Chunk(invite.Invitees, api.MaxBatch) {
		w.state.Do(directory.Command{Invite: &directory.Invite{Invitees: batch}})
	}
	for e := range ident.Enrollment(owners) {
		w.state.Do(directory.Command{Enroll: &directory.Enroll{Enrollment: e + 1}})
	}
	w.pass(time.Hour)
	w.pass(scanEvery)
	if _, seen, reachable := w.state.Census(); seen != owners || reachable != 0 {
		t.Fatalf("after two scans of a silent fleet %d are seen and %d reachable", seen, reachable)
	}
	w.hello(1, 7, "")
	if first, later := w.pass(scanEvery), w.pass(owners*restPerOwner); first != roster.Seen || later != roster.Reachable {
		t.Errorf("an owner who is back is %v, and then %v", first, later)
	}
}
