//go:build linux

package main

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"capline/client"
	"capline/internal/ledger/setup"
)

// lastLedger is the highest slot that a ledger has had.
var lastLedger int

// changeMembers adds, removes or replaces a ledger. The command may come while most ledgers are down: it then works or refuses,
// and either way the cluster must be whole once they are back.
func changeMembers(kind string, ledgers []*server) {
	if kind == "remove" && len(ledgers) <= *ledgerCount {
		fault("add")
		ledgers = shuffledLedgers()
	}
	if lastLedger >= 14 || kind == "remove" && len(ledgers) <= *ledgerCount || kind == "add" && len(ledgers) > *ledgerCount+1 || !settled() {
		return
	}
	old, folder := ledgers[0], fmt.Sprintf("%s/c%d/added-%d", dir, restores, lastLedger+1)
	c, err := setup.LoadLedger(old.folder)
	must(err)
	args := map[string][]string{"add": {addr(lastLedger + 1), folder}, "remove": {fmt.Sprint(c.Node)}, "replace": {fmt.Sprint(c.Node), addr(lastLedger + 1), folder}}[kind]
	command := func() bool {
		o, e, rc := cli(slices.Concat([]string{"cluster", kind}, args, []string{"--config", ledgers[1].folder})...)
		say("cluster %s %v: %d %s %s", kind, args[0], rc, strings.SplitN(o, "\n", 2)[0], e)
		return rc == 0
	}
	old.removed.Store(kind != "add")
	old.moved.Store(false)
	done := false
	switch x := dice.IntN(3); {
	case x == 0 && kind != "add":
		old.kill()
	case x == 1:
		down := ledgers[:len(ledgers)/2+1]
		each(down, (*server).kill)
		done = command()
		if successor, err := setup.LoadLedger(folder); done && err == nil && successor.Move != nil {
			down = down[1:]
			old.moved.Store(true)
		}
		each(down, (*server).start)
	}
	if !done && !await(2*time.Minute, command) {
		bad("a change of ledgers works", kind)
		old.removed.Store(false)
		old.start()
		return
	}
	if kind != "remove" {
		lastLedger++
		addServer(lastLedger, folder).start()
	}
	if old.moved.Load() && dice.IntN(2) == 0 { // It returns during the move. If it comes first, the move waits until it has gone again.
		nap(0, 0.3)
		old.start()
		nap(0, 4)
		old.kill()
	}
	if old.pid.Load() != 0 && dice.IntN(2) == 0 {
		fault(pick([]string{"kill", "pause", "store", "cut"}))
	}
	if !whole("180s") {
		bad("the cluster becomes whole", "after "+kind)
	}
	if old.moved.Load() {
		old.start()
		if !await(time.Minute, func() bool { return old.pid.Load() == 0 }) {
			bad("a change of ledgers works", "the old host of a moved number runs on")
		}
	}
	alone.Lock()
	defer alone.Unlock()
	setBackups(nil) // They name addresses at which the recorder no longer has ledgers.
}

// shutOut suspends a placer's account, and calls through that placer alone while the ledgers meet a further fault.
func shutOut(placer *server) {
	through, err := client.New(operatorToken, client.Options{Placers: []string{addr(46 + placer.slot)}, Patience: 2 * time.Second})
	must(err)
	try := func() bool {
		began := now()
		_, err := through.WhoAmI(bg)
		rec("through", began, outcome(M{"placer": placer.name()}, err))
		return err == nil
	}
	decide := func(verb string) {
		done := await(3*time.Minute, func() bool {
			began := now()
			_, e, rc := cli("placers", verb, placer.name(), "--token", operatorToken)
			rec("placer", began, M{"placer": placer.name(), "verb": verb, "rc": rc, "said": e})
			return rc == 0
		})
		if !done {
			bad("a placer's standing can be set", verb)
		}
	}
	placer.suspended.Store(true)
	defer placer.suspended.Store(false)
	decide("suspend")
	over := make(chan struct{})
	go func() {
		defer close(over)
		nap(2, 2)
		fault(pick([]string{"killall", "olddisk", "restore", "lostwrites"}))
		whole("90s")
		nap(3, 3)
	}()
	for trying := true; trying; try() {
		select {
		case <-over:
			trying = false
		case <-time.After(100 * time.Millisecond):
		}
	}
	decide("unsuspend")
	if !await(2*time.Minute, try) {
		bad("an unsuspended placer serves", placer.name())
	}
}
