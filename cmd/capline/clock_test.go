package main

import (
	"crypto/rand"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"capline/client"
	"capline/internal/base/safefile"
	"capline/internal/cli/localcluster"
	"capline/internal/lab/clustertest"
	"capline/internal/proto/layout"
)

// A clockedCluster has servers whose clocks can each be set.
type clockedCluster struct {
	person
	*localcluster.Cluster
	clocks string
}

func newClockedCluster(t *testing.T, binary string) *clockedCluster {
	c := &clockedCluster{person: newPerson(t), clocks: t.TempDir()}
	var err error
	c.Cluster, err = localcluster.Start(t.Context(), localcluster.Options{Binary: binary, Dir: t.TempDir(), Placers: 1, Env: func(name string) []string {
		return []string{"GOMAXPROCS=4", clustertest.ClockFile + "=" + filepath.Join(c.clocks, name)}
	}})
	must(t, err)
	t.Cleanup(c.Stop)
	c.ok("login", c.OperatorToken)
	c.ok("login", c.CustomerToken)
	return c
}

func (c *clockedCluster) setClock(ledger *localcluster.Process, wrongBy time.Duration) {
	must(c.t, safefile.Write(filepath.Join(c.clocks, ledger.Name), []byte(wrongBy.String())))
	time.Sleep(200 * time.Millisecond) // for it to read the file
}

// leader returns the ledger that leads the directory, or nil.
func (c *clockedCluster) leader() *localcluster.Process {
	return c.Ledger(c.Health(c.t.Context()).Leader(layout.Directory))
}

func (c *clockedCluster) awaitLeaderBut(other *localcluster.Process) (leader *localcluster.Process) {
	eventually(c.t, func() (bool, any) {
		leader = c.leader()
		return leader != nil && leader != other, "no other ledger leads the directory"
	})
	return leader
}

func (c *clockedCluster) status() string {
	return c.run("cluster", "status", "--config", c.Ledgers[0].Config).stdout
}

func TestOneLedgerWithAWrongClock(t *testing.T) {
	t.Parallel()
	binary := clustertest.WithSettableClock(t)
	const day = 24 * time.Hour
	for name, claim := range map[string]func(*clockedCluster){
		"CancelsNoUpload":         func(c *clockedCluster) { c.cancelsNoUpload(30 * day) },
		"AheadGivesWayAndIsNamed": func(c *clockedCluster) { c.givesWayAndIsNamed(2*day, "ahead") },
		"BehindDoesTheSame":       func(c *clockedCluster) { c.givesWayAndIsNamed(-2*day, "behind") },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			claim(newClockedCluster(t, binary))
		})
	}
}

// breakOffUpload returns the command that carries it on.
func (c *clockedCluster) breakOffUpload() (customer person, id string, submit []string) {
	t, link := c.t, newMeteredLink(c.t, c.Placers[0].Addr)
	link.allowance.Store(512 << 10)
	customer, texts := c.newCustomer("firm", "--addr", link.addr), documents(20)
	for i := range texts {
		for range 4000 {
			texts[i] += " " + rand.Text()
		}
	}
	submit = []string{"submit", folderOf(t, texts), "--cap", "100%", "--no-combine"}
	broken := customer.start(submit...)
	eventually(t, func() (bool, any) { return link.sent.Load() > link.allowance.Load(), link.sent.Load() })
	broken.kill()
	broken.wait()
	link.allowance.Store(1 << 40)
	begun, err := os.ReadDir(filepath.Join(customer.home, "jobs"))
	must(t, err)
	return customer, begun[0].Name(), submit
}

func TestAnUploadOutlastsAJumpOfEveryServersClock(t *testing.T) {
	t.Parallel()
	c := newClockedCluster(t, clustertest.WithSettableClock(t))
	customer, id, _ := c.breakOffUpload()
	for _, server := range slices.Concat(c.Ledgers, c.Placers) {
		server.Kill()
		c.setClock(server, 30*24*time.Hour)
	}
	for _, server := range slices.Concat(c.Ledgers, c.Placers) {
		must(t, server.Start())
	}
	// A new leader sweeps at once.
	eventually(t, func() (bool, any) {
		status := customer.run("status", id, "--patience", "5s")
		return status.stdout != "", status.stderr
	})
	time.Sleep(2 * time.Second) // for a sweep that must cancel nothing
	if status := ask[jobStatus](customer, "status", id); status.State == client.Cancelled {
		t.Fatalf("the job is cancelled: %s", status.Reason)
	}
}

func (c *clockedCluster) cancelsNoUpload(wrongBy time.Duration) {
	t := c.t
	customer, id, submit := c.breakOffUpload()

	// A ledger sweeps the uploads as it takes the lead, and a leader that stops offers it to the first of the others.
	leader, wrong := c.awaitLeaderBut(nil), c.Ledgers[0]
	if wrong == leader {
		wrong = c.Ledgers[1]
	}
	c.setClock(wrong, wrongBy)
	leader.Stop()
	c.awaitLeaderBut(leader)
	time.Sleep(2 * time.Second) // for a sweep that must cancel nothing
	c.setClock(wrong, 0)
	must(t, leader.Start())

	if status := ask[jobStatus](customer, "status", id); status.State == client.Cancelled || status.Stored > 0 {
		t.Fatalf("the job is %s, with %d groups stored: %s", status.State, status.Stored, status.Reason)
	}
	c.addWorkers("owner", 4)
	if resumed := customer.ok(append(submit, "--wait")...); resumed != id {
		t.Errorf("job %s was carried on as %s", id, resumed)
	}
}

func (c *clockedCluster) givesWayAndIsNamed(wrongBy time.Duration, how string) {
	wrong := c.awaitLeaderBut(nil)
	named := fmt.Sprintf("ledger %d has a wrong clock", wrong.Node)
	c.setClock(wrong, wrongBy)
	eventually(c.t, func() (bool, any) {
		status := c.status()
		return strings.Contains(status, named) && strings.Contains(status, how) && strings.Count(status, "has a wrong clock") == 1, status
	})
	c.awaitLeaderBut(wrong)
	c.addWorkers("owner", 4)
	c.ok("audit", c.ok("submit", folderOf(c.t, documents(20)), "--cap", "100%", "--wait"))

	c.setClock(wrong, 0)
	eventually(c.t, func() (bool, any) {
		status := c.status()
		return strings.Contains(status, "LEDGER") && !strings.Contains(status, "wrong clock"), status
	})
}
