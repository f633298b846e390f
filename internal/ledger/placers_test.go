//go:build unix

package ledger_test

import (
	"strings"
	"syscall"
	"testing"

	"capline/internal/base/words"
	"capline/internal/cli/localcluster"
)

func TestAPlacerThatIsDownIsNamedUntilItReturnsOrIsForgotten(t *testing.T) {
	r := newRig(t, localcluster.Options{})
	placer, config := r.Placers[1], "--config="+r.Ledgers[0].Config
	statusCounts := func(problems int) (out string, ok bool) {
		out, code := r.try("cluster", "status", config)
		if problems += strings.Count(out, slowness); problems == 0 {
			return out, code == 0
		}
		return out, code == 1 && strings.Contains(out, "has "+words.Count(problems, "problem"))
	}
	whole := func() { r.await("a whole cluster", func() bool { _, ok := statusCounts(0); return ok }) }
	named := func(when string) {
		t.Helper()
		r.await("the placer to be the one problem "+when, func() bool {
			out, ok := statusCounts(1)
			return ok && strings.Contains(out, "- placer "+placer.Addr+" is down")
		})
	}
	r.await("both placers to be listed", func() bool { return len(r.Health(t.Context()).Placers()) == 2 })
	if out, code := r.try("cluster", "forget", placer.Addr, config); code != 2 {
		t.Errorf("forgetting a running placer gave %d: %s", code, out)
	}

	check(t, placer.Signal(syscall.SIGSTOP))
	named("while it is frozen")
	check(t, placer.Signal(syscall.SIGCONT))
	whole()

	placer.Kill()
	named("once it is killed")
	restart := func() {
		for _, p := range r.Ledgers {
			p.Kill()
		}
		for _, p := range r.Ledgers {
			check(t, p.Start())
		}
	}
	restart()
	named("after every ledger has restarted")

	if out, code := r.try("cluster", "forget", "127.0.0.1:1", config); code == 0 || !strings.Contains(out, "no ledger expects") {
		t.Errorf("forgetting an unknown placer gave %d: %s", code, out)
	}
	r.capline("cluster", "forget", placer.Addr, config)
	restart()
	whole()
	if out, code := r.try("cluster", "forget", placer.Addr, config); code == 0 || !strings.Contains(out, "no ledger expects") {
		t.Errorf("forgetting an unknown placer, with none down, gave %d: %s", code, out)
	}
}

func TestAPlacerThatHasSignedOffCanStillBeForgotten(t *testing.T) {
	r := newRig(t, localcluster.Options{})
	placer, config := r.Placers[1], "--config="+r.Ledgers[0].Config
	r.capline("cluster", "status", config, "--wait", patience.String())
	check(t, placer.Signal(syscall.SIGTERM))
	r.await("the placer to sign off", func() bool { return r.Health(t.Context()).SignedOff(placer.Addr) })
	r.capline("cluster", "forget", placer.Addr, config)
}

func TestAClusterIsReadyWithoutTheServersThatOthersRun(t *testing.T) {
	r := newRig(t, localcluster.Options{})
	placers := r.Placers
	placers[1].Kill()
	r.Placers = placers[:1]
	defer func() { r.Placers = placers }()
	addr, err := r.FreeAddr()
	check(t, err)
	r.capline("cluster", "add", addr, t.TempDir(), "--config", r.Ledgers[0].Config)
	r.await("both to be missed", func() bool {
		problems := strings.Join(r.Health(t.Context()).Problems(), "\n")
		return strings.Contains(problems, placers[1].Addr+" is down") && strings.Contains(problems, "ledger 4 does not answer")
	})
	check(t, r.WaitReady(t.Context()))
}
