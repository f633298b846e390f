package ledger_test

import (
	"errors"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"capline/internal/ledger/setup"
	"capline/internal/proto/pki"
	"capline/internal/proto/wire"

	"capline/client"
	"capline/internal/base/must"
	"capline/internal/cli/localcluster"
)

func (r *rig) awaitStatus(want string) {
	r.t.Helper()
	r.await("the status to say "+want, func() bool {
		out, _ := r.try("cluster", "status", "--config", r.Ledgers[0].Config)
		return strings.Contains(out, want)
	})
}

func TestAClusterThatIsGivenZonesUnderLoadOutlastsOneAndReplacesIt(t *testing.T) {
	if testing.Short() {
		t.Skip("replicas move three times")
	}
	r := newRig(t, localcluster.Options{Ledgers: 6})
	r.underLoad(func() {
		r.capline("cluster", "zones", "a=1,2", "b=3,4", "c=5,6", "--config", r.Ledgers[0].Config)
		r.whole()
		r.loseDisks(r.Ledgers[2:4]...)
		_, err := r.runJob()
		check(t, err)
		r.awaitStatus("the loss of zone a would stop the directory and shards 1, 2, 3")
		check(t, r.join("replace", "3").Start())
		check(t, r.join("replace", "4").Start())
		r.await("every zone to be spare again", r.hasNoProblem)
	})
}

func TestAllPlacersInOneZoneAreNamed(t *testing.T) {
	r := newRig(t, localcluster.Options{Zones: 3})
	r.awaitStatus("or all in one zone")
	r.Placers[1].Stop()
	r.awaitStatus("the loss of zone zone-1 would stop every call and job")
	if problems := r.Health(t.Context()).Problems(); slices.ContainsFunc(problems, func(p string) bool { return strings.Contains(p, "is down") }) {
		t.Errorf("a placer that signed off is missed: %q", problems)
	}
}

func TestNumbersMoveWithoutAnyQuorumAndTheirOldHostsStayOut(t *testing.T) {
	if testing.Short() {
		t.Skip("each move first waits for an election")
	}
	r := newRig(t, localcluster.Options{})
	job, err := r.submit(t.Context())
	check(t, err)
	r.commitEverywhere()
	old := slices.Clone(r.Ledgers[1:])
	old[0].Kill()
	_, err = r.operator.Invite(t.Context(), client.Owner, "last") // The first ledger is in its quorum.
	check(t, err)
	r.await("leaders", func() bool { return len(r.Health(t.Context()).Stuck(2)) == 0 })
	old[1].Kill()
	second, third, rival := r.join("replace", "2"), r.join("replace", "3"), r.join("replace", "3")
	check(t, errors.Join(second.Start(), third.Start()))
	r.await("the new hosts to serve", r.hasNoProblem)
	for _, p := range append(old, rival) {
		check(t, p.Start())
		r.await(p.Name+" to stop", func() bool { return p.Failure() != nil })
		if log, _ := os.ReadFile(p.LogPath); !strings.Contains(string(log), "has moved to another host") {
			t.Errorf("%s says:\n%s", p.Name, log)
		}
		r.Ledgers = slices.DeleteFunc(r.Ledgers, func(other *localcluster.Process) bool { return other == p })
	}
	r.loseDisks(second)
	check(t, second.Start())
	r.await("a new host to come back empty", r.hasNoProblem)
	r.Ledgers[0].Kill()
	if _, err := r.customer.Status(t.Context(), job.ID()); err != nil {
		t.Error(err)
	}
}

func TestNoNumberMovesFromTheOnlyHostsThatHaveAnEntry(t *testing.T) {
	if testing.Short() {
		t.Skip("the refusal first waits for an election")
	}
	r := newRig(t, localcluster.Options{})
	r.Ledgers[0].Kill()
	invite(t, r.operator, 1)
	r.Ledgers[1].Kill()
	r.Ledgers[2].Kill()
	check(t, r.Ledgers[0].Start())
	out, code := r.try("cluster", "replace", "2", must.Get(r.FreeAddr()), filepath.Join(t.TempDir(), "new"), "--config", r.Ledgers[0].Config)
	if code != 6 || !strings.Contains(out, "all that was confirmed in the directory") {
		t.Errorf("it exits with %d:\n%s", code, out)
	}
}

func TestAPlacerWhoseLedgersLeadNothingSendsItsMachinesElsewhere(t *testing.T) {
	r := newRig(t, localcluster.Options{})
	root := must.Get(setup.LoadPlacer(r.Placers[0].Config)).Root
	says := func(serving bool) bool {
		conn, err := root.Client().Dial(t.Context(), r.Placers[0].Addr, pki.Placer, wire.MachineProtocol)
		check(t, err)
		defer func() { _ = conn.Close() }()
		must.Get(conn.Write((&wire.Hello{Machine: 1, Enrollment: 1}).Append(nil)))
		frames := must.Get(wire.NewReader(conn, wire.LinkBuffer, wire.MaxReplyFrame).Next())
		kind, body := frames.Pop()
		var notice wire.Notice
		return kind == wire.KindNotice && notice.Decode(body) == nil && notice.Serving == serving
	}
	r.Ledgers[1].Kill()
	r.Ledgers[2].Kill()
	r.await("the placer to send machines away", func() bool { return says(false) })
	check(t, r.Ledgers[1].Start())
	r.await("the placer to serve again", func() bool { return says(true) })
}
