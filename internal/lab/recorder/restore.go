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
func backUp() string {
	name := fmt.Sprintf("%s/backup-%d", dir, now())
	if _, e, rc := cli("backup", name, "--config", config()); rc != 0 {
		say("backup failed: %s", e)
		return ""
	}
	setBackups(append(everyBackup(), name))
	return name
}

// recentBackups is how many of the last are ever restored.
const recentBackups = 3

// dropOldBackups frees gigabytes. It must come between faults, since one may keep its choice for minutes.
func dropOldBackups() {
	list := everyBackup()
	for _, name := range list[:max(0, len(list)-recentBackups)] {
		must(os.RemoveAll(name))
	}
}

// recentBackup makes one if there is none.
func recentBackup() string {
	if list := everyBackup(); len(list) > 0 {
		return pick(list[max(0, len(list)-recentBackups):])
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

// wholeWithVouch does as an operator who is sure of the store.
func wholeWithVouch(within string) bool {
	ctx, stop := context.WithCancel(bg)
	var vouching sync.WaitGroup
	defer vouching.Wait()
	defer stop()
	vouching.Go(func() {
		for ; ctx.Err() == nil; nap(1, 1) {
			if o, e, _ := cli("cluster", "status", "--config", config()); strings.Contains(strings.Join(strings.Fields(o+e), " "), "capline cluster vouch") {
				_ = operator.Load().Vouch(ctx) // The status asks again.
			}
		}
	})
	return whole(within)
}

// restore takes a backup, or the store itself, when the store is the one that the cluster last used.
func restore(from string) {
	if !startRestored(from) {
		return
	}
	upsetBy("restore", "nobackup", "nobackup")
	if !wholeWithVouch("90s") {
		bad("the cluster becomes whole", "after a restore")
	}
	vouch("after a restore")
}

// upsetBy may add a fault while a restored cluster opens.
func upsetBy(further ...string) {
	if dice.Float64() < *upset {
		nap(pick([]float64{0, 9.5, 10.5}), 12.5)
		fault(pick(append(further, "kill", "killall", "killall", "pause", "pauseall", "cut", "store", "store")))
	}
}

// restoreOnACopy never vouches.
func restoreOnACopy(backup string, flags ...string) {
	if !startRestored(backup, flags...) {
		return
	}
	if dice.Float64() < *upset*3/11 {
		nap(pick([]float64{0, 9.5, 10.5}), 12.5)
		startRestored(pick([]string{backup, storeURL(0)}), flags...)
	}
	upsetBy()
	if !whole("90s") {
		bad("the cluster becomes whole", "after a restore")
	}
}

func startRestored(backup string, flags ...string) bool {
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
	rec("restored", now(), M{"name": backup, "said": o})
	each(ledgers, func(s *server) { s.install(to) })
	return true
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
