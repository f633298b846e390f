//go:build linux

package main

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"

	"capline/internal/lab/childtest"
	"capline/internal/ledger/setup"
)

var (
	backupsMu sync.Mutex
	backups   []string
	restores  int
)

func everyBackup() []string {
	backupsMu.Lock()
	defer backupsMu.Unlock()
	return slices.Clone(backups)
}

func setBackups(list []string) {
	backupsMu.Lock()
	defer backupsMu.Unlock()
	backups = list
}

// backUp returns the new backup's folder, or nothing if the command failed.
func backUp() string { return makeBackup("--config", config()) }

func makeBackup(from ...string) string {
	name := fmt.Sprintf("%s/backup-%d", dir, now())
	if _, e, rc := cli(append([]string{"backup", name}, from...)...); rc != 0 {
		say("backup %s failed: %s", from[0], e)
		return ""
	}
	setBackups(append(everyBackup(), name))
	return name
}

// recentBackup is one of the last three.
func recentBackup() string {
	if list := everyBackup(); len(list) > 0 {
		return pick(list[max(0, len(list)-3):])
	}
	defer nap(0, 8)
	return backUp()
}

func restoreAny() {
	if backup := recentBackup(); backup != "" {
		awaitMending()
		restore(backup)
	}
}

// resume salvages every disk of a cluster that is whole, which must end no job.
func resume() {
	alone.Lock()
	defer alone.Unlock()
	if began := now(); settled() {
		rec("wholesalvage", began, M{"resumed": salvage(some(true))})
	}
}

func salvage(disks []*server) (resumed bool) {
	awaitMending()
	rec("restoring", now(), M{})
	each(some(true), (*server).kill)
	var from []string
	each(disks, func(s *server) { from = append(from, s.folder) })
	if backup := makeBackup("--salvage", strings.Join(from, ",")); backup != "" {
		return restore(backup)
	}
	each(some(true), (*server).start)
	return false
}

// restore reports whether the command said that nothing is lost.
func restore(backup string, flags ...string) (resumed bool) {
	say("restoring %s %v", filepath.Base(backup), flags)
	rec("restoring", now(), M{"name": backup})
	ledgers := slices.DeleteFunc(everyServer(), func(s *server) bool { return !s.ledger() })
	each(ledgers, (*server).kill)
	restores++
	setbacks.Add(1)
	to := fmt.Sprintf("%s/c%d", dir, restores)
	o, e, rc := cli(append([]string{"restore", backup, to, "--config", config()}, flags...)...)
	if rc != 0 {
		bad("a backup restores", e)
		each(some(true), (*server).start)
		return false
	}
	resumed = strings.Contains(o, "every job goes on")
	rec("restored", now(), M{"name": backup, "resumed": resumed, "said": o})
	each(ledgers, func(s *server) { s.install(to) })
	if dice.Float64() < *upset {
		nap(pick([]float64{0, 9.5, 10.5}), 12.5)
		fault(pick([]string{"kill", "killall", "killall", "pause", "pauseall", "cut", "store", "store", "salvage", "salvage", "restore"}))
	}
	if !whole("90s") {
		bad("the cluster becomes whole", "after a restore")
	}
	return resumed
}

// install starts a ledger on the restored folder that has its address, since a restore numbers the ledgers afresh.
func (s *server) install(restored string) {
	must(os.RemoveAll(s.folder + "/data"))
	must(os.RemoveAll(s.folder + "/old"))
	folders, _ := filepath.Glob(restored + "/ledger-*")
	own := slices.IndexFunc(folders, func(folder string) bool {
		c, err := setup.LoadLedger(folder)
		return err == nil && c.Layout.Nodes[c.Node-1].Addr == addr(s.slot)
	})
	if own >= 0 {
		s.folder = folders[own]
		s.patch()
		s.start()
	}
	s.removed.Store(own < 0)
}

// rival restores a backup on the real store while the cluster serves. That must not open, nor change anything.
func rival() {
	alone.Lock()
	defer alone.Unlock()
	backup := recentBackup()
	if backup == "" || !settled() {
		return
	}
	to := fmt.Sprintf("%s/rival-%d", dir, now())
	if _, e, rc := cli("restore", backup, to, "--config", config(), "--replicas", "3", "--ledgers", addr(70)+","+addr(71)+","+addr(72)); rc != 0 {
		say("no rival: %s", e)
		return
	}
	ctx, stop := context.WithCancel(bg)
	var running sync.WaitGroup
	for n := 1; n <= 3; n++ {
		c := childtest.Command(ctx, bin, "ledger", "--config", fmt.Sprint(to, "/ledger-", n), "--metrics", addr(72+n))
		c.Env = environment()
		running.Go(func() {
			out, _ := c.CombinedOutput()
			must(os.WriteFile(fmt.Sprint(to, "/log-", n), out, 0o600))
		})
	}
	nap(4, 22)
	if _, _, rc := cli("cluster", "status", "--config", to+"/ledger-1"); rc == 0 {
		bad("a rival stays closed", to)
	}
	stop()
	running.Wait()
}
