//go:build unix

package independent

import (
	"context"
	"encoding/json"
	"flag"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"capline/client"
	"capline/internal/cli/localcluster"
	"capline/internal/lab/childtest"
	"capline/internal/lab/clustertest"
	"capline/internal/ledger/setup"
	"capline/internal/proto/api"
	"capline/internal/proto/ident"
)

var upgradeFrom = flag.String("from", "", "the absolute path of a released binary, to upgrade from")

const (
	upgradeGroups = 2000
	// upgradeOwners are enough for half the cap, and the first has cores enough to be at that limit when the upgrade comes.
	upgradeOwners = 18
)

// upgradeNames are those owners, and three more whom the release merges, suspends and revokes.
func upgradeNames() (names []string) {
	for i := range upgradeOwners {
		names = append(names, fmt.Sprint("owner-", i))
	}
	return append(names, "alias", "suspended", "revoked")
}

// An upgrade follows the manual, in the middle of a job: stop every server, start them all on the new release, and replace
// the workers' binaries. The released binary's own commands found the cluster, submit the job and work on it.
type upgrade struct {
	*recorder
	home, dir string
}

func TestAnUpgradeInTheMiddleOfAJobKeepsItsChargesAndResults(t *testing.T) {
	if *upgradeFrom == "" {
		t.Skip("this needs a released binary in -from")
	}
	t.Parallel()
	next := clustertest.Binary(t)
	u := &upgrade{recorder: newBareRecorder(t, *firstSeed), home: t.TempDir(), dir: t.TempDir()}
	u.history.Upgraded = true
	stopServers := u.spawn(*upgradeFrom, syscall.SIGINT, "up", "--dir", u.dir)
	u.await("the release serves", func() bool { return u.capline(*upgradeFrom, "jobs").Run() == nil })
	token, err := os.ReadFile(filepath.Join(localcluster.Home(u.dir), setup.CustomerTokenName))
	must(t, err)
	customer := u.connect(strings.TrimSpace(string(token)), patience)

	o := u.submitToRelease()
	stopWorkers := u.startWorkers(*upgradeFrom, u.invite())
	u.await("an owner is at the limit", func() bool {
		status, err := u.status(u.ctx, customer, o)
		must(t, err)
		return status.LargestExposure >= status.Terms.Cap/2 && status.Accepted > 0
	})
	stopWorkers()
	u.ask("owners", "merge", "owner-1", "alias")
	u.ask("owners", "suspend", "suspended")
	u.ask("owners", "revoke", "revoked")
	must(t, u.look(customer, o))
	must(t, u.audit(customer, o))
	stopServers()
	job := u.history.Jobs[o.ID()]
	before, limit, stopped := last(job.Counts), last(job.Statuses).Limit, len(job.Statuses)
	t.Logf("the release left a limit of %d, and the charges %v", limit, before.Charged)

	u.attach(clustertest.Start(t, localcluster.Options{Binary: next, Dir: u.dir}))
	if status, err := u.status(u.ctx, customer, o); err != nil || status.State.Ended() {
		t.Fatalf("the job must outlast the upgrade, and is %+v, %v", status, err)
	}
	working, stopWork := context.WithCancel(u.ctx)
	f, s := &fleet{recorder: u.recorder, ctx: working}, &saboteur{recorder: u.recorder, dice: u.dice(7)}
	defer f.running.Wait()
	defer stopWork()
	f.start(u.enroll("newcomer", 4, 1), honest)
	u.startWorkers(next, nil)
	s.wait()
	s.kill(u.cluster.Ledgers)
	s.start(u.cluster.Ledgers)
	must(t, u.follow(customer, o, u.dice(1), nil))
	stopWork()
	f.running.Wait()
	u.closeBooks(customer)

	for owner, charged := range before.Charged {
		if now := last(job.Counts).Charged[owner]; now < charged {
			t.Errorf("owner %d was charged for %d groups, and after the upgrade for %d", owner, charged, now)
		}
	}
	u.checkDecisions(before, last(job.Counts))
	for _, status := range job.Statuses[stopped:] {
		if status.Limit > limit {
			t.Errorf("the limit rose from %d to %d, though there were enough owners", limit, status.Limit)
			break
		}
	}
	// The others need every machine's reports, or what the release's statuses and results lack.
	u.try(&u.history, "cap", "charged first", "a key a group", "ended", "one result", "results stay", "reports count", "right answers",
		"failures are named", "combiners are new", "one budget", "status only gains", "sound work goes on", "progress", "audit", "cards have causes", "customers' privacy")
}

// checkDecisions holds this release to what the last one acknowledged. The workers of all three owners came back.
func (u *upgrade) checkDecisions(before, after Count) {
	accounts, err := u.operator.Accounts(u.ctx, client.Owner)
	must(u.t, err)
	named := map[string]client.Account{}
	for _, account := range accounts {
		named[account.Name] = account
	}
	if alias := named["alias"]; alias.MergedInto != "owner-1" || after.Charged[ident.Enrollment(alias.ID)] > 0 {
		u.t.Errorf("the merged enrollment is %+v, and the charges are %v", alias, after.Charged)
	}
	for name, standing := range map[string]api.Standing{"suspended": client.Suspended, "revoked": client.Revoked} {
		e := ident.Enrollment(named[name].ID)
		if named[name].Standing != standing || after.Charged[e] != before.Charged[e] {
			u.t.Errorf("%+v was charged for %d groups when it was barred, and after the upgrade for %d", named[name], before.Charged[e], after.Charged[e])
		}
	}
}

func (u *upgrade) capline(binary string, args ...string) *exec.Cmd {
	return childtest.Command(u.ctx, binary, append(args, "--home", u.home)...)
}

// spawn runs a command until stop is called, or the test ends.
func (u *upgrade) spawn(binary string, end os.Signal, args ...string) (stop func()) {
	command := u.capline(binary, args...)
	command.Cancel = func() error { return command.Process.Signal(end) }
	must(u.t, command.Start())
	stop = func() { _, _ = command.Cancel(), command.Wait() } // either fails if it has ended, and its exit code is of no interest
	u.t.Cleanup(stop)
	return stop
}

func (u *upgrade) ask(args ...string) string {
	out, err := u.capline(*upgradeFrom, args...).Output()
	must(u.t, err)
	return strings.TrimSpace(string(out))
}

func (u *upgrade) invite() (tokens []string) {
	for _, name := range upgradeNames() {
		tokens = append(tokens, u.ask("invite", name))
	}
	return tokens
}

// startWorkers needs the invitations only the first time. stop cuts their power, so they leave tasks behind.
func (u *upgrade) startWorkers(binary string, invitations []string) (stop func()) {
	var stops []func()
	for i := range upgradeNames() {
		args := []string{"worker", "--dir", filepath.Join(u.home, fmt.Sprint("worker-", i)), "--cores", fmt.Sprint(1 + 11*(1-min(i, 1)))}
		if invitations != nil {
			args = append(args, invitations[i])
		} else {
			args = append(args, "--normal-priority")
		}
		stops = append(stops, u.spawn(binary, syscall.SIGKILL, args...))
	}
	return func() {
		for _, stop := range stops {
			stop()
		}
	}
}

func (u *upgrade) submitToRelease() *order {
	o, dice, rows := &order{}, u.dice(0), new(strings.Builder)
	for g := range upgradeGroups {
		id, text := fmt.Sprint(g, ".0"), fmt.Sprintf("%s %x", marker, dice.Uint64())
		o.documents = append(o.documents, []client.Document{{ID: id, Bytes: []byte(text)}})
		must(u.t, json.NewEncoder(rows).Encode(map[string]string{"id": id, "text": text}))
	}
	input := filepath.Join(u.t.TempDir(), "documents.jsonl")
	must(u.t, os.WriteFile(input, []byte(rows.String()), 0o600))
	var err error
	o.Job, err = client.OpenJob(filepath.Join(u.home, "jobs", u.ask("submit", input, "--cap", "64%", "--docs-per-group", "1", "--cost", "60000")))
	must(u.t, err)
	must(u.t, u.foresee(o, nil))
	return o
}
