//go:build linux

package main

import (
	"os"
	"slices"
	"strings"
	"time"

	"capline/client"
)

// rewind takes the ledgers and the store back together, as a restore of their one host would. A tenth of the owners
// forget their stamps, and mostly come first. The operator then does as docs/operator.md says.
func rewind() {
	if !settled() {
		return
	}
	alone.Lock()
	defer alone.Unlock()
	awaitKeys(100)
	ledgers, began := some(true), now()
	each(ledgers, (*server).freeze)
	before := store.snapshot()
	each(ledgers, func(s *server) { copyDir(s.folder+"/data", s.folder+"/past") })
	rec("snapshot", began, M{})
	each(ledgers, (*server).thaw)

	nap(4, 12)
	if dice.IntN(3) == 0 {
		fault(pick([]string{"kill", "killall", "pause", "killplacer"}))
	}
	awaitKeys(1000)
	nap(2, 2) // Machines have a second to save their stamps.

	began = now()
	down := ledgers
	if dice.IntN(2) == 0 {
		down = append(some(true), some(false)...)
	}
	each(down, (*server).kill)
	cheats, honest := chooseCheats()
	var late []*machine
	if dice.IntN(4) > 0 {
		late = honest
	}
	sendAway(slices.Concat(cheats, late))
	nap(3, 3) // Replies that the placers still had arrive.
	store.revert(before)
	setbacks.Add(1)
	each(ledgers, func(s *server) {
		must(os.RemoveAll(s.folder + "/data"))
		must(os.Rename(s.folder+"/past", s.folder+"/data"))
	})
	for _, m := range cheats {
		m.forget.Store(true)
	}
	rec("rewound", began, M{"cheats": describe(cheats), "honest": describe(honest)})
	say("rewound %d servers: %d machines forget, and %d come late", len(down), len(cheats), len(late))

	began = now()
	each(down, (*server).start)
	callBack(cheats)
	if len(late) > 0 {
		nap(8, 25)
	}
	rec("headstart", began, M{})
	callBack(late)
	recoverFromRewind()
}

func awaitKeys(more int64) {
	goal := keysSeen.Load() + more
	await(30*time.Second, func() bool { return keysSeen.Load() >= goal })
}

func chooseCheats() (cheats, honest []*machine) {
	fleetMu.Lock()
	defer fleetMu.Unlock()
	cheating := map[*owner]bool{}
	for range max(1, len(owners)/10) {
		cheating[pick(machines).owner] = true // Those with many machines gain most.
	}
	for _, m := range machines {
		if cheating[m.owner] {
			cheats = append(cheats, m)
		} else {
			honest = append(honest, m)
		}
	}
	return cheats, honest
}

func describe(list []*machine) (described []M) {
	for _, m := range list {
		described = append(described, M{"o": m.owner.name, "m": m.id.Load()})
	}
	return described
}

// awaitVerdict records whether the cluster's status comes to say that a machine has proved the rollback.
func awaitVerdict() bool {
	began := now()
	proved := await(150*time.Second, func() bool {
		o, e, _ := cli("cluster", "status", "--config", config())
		return strings.Contains(strings.Join(strings.Fields(o+e), " "), "a machine has proved")
	})
	rec("verdict", began, M{"proved": proved})
	say("verdict: %v", proved)
	return proved
}

func recoverFromRewind() {
	var flags []string
	if !awaitVerdict() {
		flags = []string{"--register-lost"}
	} else if dice.IntN(2) == 0 {
		fault("killall")
		awaitVerdict()
	}
	nap(2, 6)
	backup := backUp()
	if backup == "" {
		bad("a stopped cluster can be backed up", "after a rewind")
	}
	if backup == "" || dice.IntN(3) == 0 {
		backup = recentBackup()
	}
	restore(backup, flags...)
	dropLostOwners()
	for _, r := range everyRun() { // Each of these must be refused, or deal nothing.
		if r.job.Input() == r.job && dice.IntN(3) == 0 {
			strays.Go(r.rerunElsewhere)
		}
	}
}

// dropLostOwners keeps the operator from naming those whose invitations went with the history that was lost.
func dropLostOwners() {
	fleetMu.Lock()
	lost := slices.Clone(owners)
	fleetMu.Unlock()
	accounts, err := operator.Accounts(bg, client.Owner)
	if err != nil {
		return
	}
	for _, account := range accounts {
		lost = slices.DeleteFunc(lost, func(o *owner) bool { return o.name == account.Name })
	}
	fleetMu.Lock()
	defer fleetMu.Unlock()
	owners = slices.DeleteFunc(owners, func(o *owner) bool { return slices.Contains(lost, o) })
	machines = slices.DeleteFunc(machines, func(m *machine) bool { return slices.Contains(lost, m.owner) })
}
