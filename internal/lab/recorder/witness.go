//go:build linux

package main

import (
	"fmt"
	"os"
	"slices"
	"strings"
	"time"
)

// witnesses are two buckets that no rewind touches. The cluster's is the first, if it has one.
var witnesses []*witness

type witness struct {
	*S3
	url string
}

const witnessPort = 76

// startWitnesses returns the flags with which the cluster is founded.
func startWitnesses() []string {
	if !*witnessed {
		return nil
	}
	for port := witnessPort; port < witnessPort+2; port++ {
		witnesses = append(witnesses, &witness{newS3(base+port, 1), fmt.Sprintf("s3://bkt/w?endpoint=http://%s&region=us-east-1", addr(port))})
	}
	return []string{"--witness", witnesses[0].url}
}

// spoilWitness is spoilStore for the witness.
func spoilWitness() {
	how := pick([]*Fault{{Down: true}, {Hang: true}, {Fail: 0.3}, {Ambig: 0.3}, {Zombie: 0.2}, {Slow: 300 * time.Millisecond}})
	witnesses[0].set(-1, how)
	from := now()
	nap(2, 8)
	if how.Down || how.Hang {
		rec("witnessdown", from, M{})
	}
	witnesses[0].set(-1, nil)
}

// replaceWitness names the other bucket. If the present one is dead meanwhile, the cluster must then wait for the operator.
func replaceWitness(dead bool) {
	if !settled() {
		return
	}
	alone.Lock()
	defer alone.Unlock()
	if dead {
		witnesses[0].set(-1, &Fault{Down: true})
		defer witnesses[0].set(-1, nil)
		nap(4, 5) // Replies that the placers still had arrive.
	}
	began := now()
	_, e, rc := cli("cluster", "witness", witnesses[1].url, "--config", config())
	if rc != 0 {
		bad("the witness can be replaced", e)
		return
	}
	slices.Reverse(witnesses)
	if dead {
		awaitVouching(began, "a dead witness was replaced")
	} else {
		awaitHealing("the witness was replaced")
	}
}

// emptyWitness has the servers find it so as they start.
func emptyWitness() {
	if !settled() {
		return
	}
	alone.Lock()
	defer alone.Unlock()
	restart := stopServing()
	witnesses[0].drop("")
	awaitVouching(restart(), "the witness was emptied")
}

// stopServing kills every server that runs, and returns what starts them and gives the time of that.
func stopServing() (restart func() int64) {
	down := slices.DeleteFunc(append(some(true), some(false)...), func(s *server) bool { return s.suspended.Load() }) // That one could not start again.
	each(down, (*server).kill)
	nap(5, 5) // Writes and replies that were on their way arrive.
	return func() int64 {
		began := now()
		each(down, (*server).start)
		return began
	}
}

// rewindWitnessed takes ledgers and store back together, and has every machine forget its stamps, so that only the witness
// can show that. The operator then puts the latest back, and nothing may have been lost.
func rewindWitnessed() {
	if !settled() {
		return
	}
	alone.Lock()
	defer alone.Unlock()
	ledgers := some(true)
	each(ledgers, (*server).freeze)
	past := store.snapshot()
	each(ledgers, func(s *server) { copyDir(s.folder+"/data", s.folder+"/past") })
	each(ledgers, (*server).thaw)
	nap(4, 12)
	awaitKeys(300)
	invite(1) // The directory has then surely moved on, whatever the shards have done.

	stopped, restart := now(), stopServing()
	everyone := slices.Concat(chooseCheats())
	sendAway(everyone)
	for _, m := range everyone {
		m.forget.Store(true)
	}
	latest := store.revert(past)
	each(ledgers, func(s *server) { s.swapDisk("past", "latest") })
	began := restart()
	callBack(everyone)
	nap(10, 20)
	o, e, _ := cli("cluster", "status", "--config", config())
	rec("refusing", began, M{"said": o + e})

	restart = stopServing()
	store.revert(latest)
	each(ledgers, func(s *server) { s.swapDisk("latest", "discarded") })
	restart()
	awaitHealing("the latest disks and store were put back")
	rec("olddisks", stopped, M{})
}

// swapDisk gives a stopped ledger the disk of one name, and keeps its own under another.
func (s *server) swapDisk(in, out string) {
	must(os.RemoveAll(s.folder + "/" + out))
	must(os.Rename(s.folder+"/data", s.folder+"/"+out))
	must(os.Rename(s.folder+"/"+in, s.folder+"/data"))
}

func asksToVouch(status string) bool {
	return strings.Contains(strings.Join(strings.Fields(status), " "), "the operator has run `capline cluster vouch`")
}

// awaitVouching records that nothing may be dealt from a time until the operator vouches, which it is slow to do.
func awaitVouching(since int64, cause string) {
	asked := await(90*time.Second, func() bool {
		o, _, _ := cli("cluster", "status", "--config", config())
		return asksToVouch(o)
	})
	nap(6, 12)
	if dice.IntN(3) == 0 {
		fault("killall")
		nap(6, 12)
	}
	rec("unproven", since, M{"cause": cause, "asked": asked})
	vouch(cause)
	awaitHealing(cause)
}

func vouch(cause string) {
	if !await(time.Minute, func() bool { return operator.Load().Vouch(bg) == nil }) {
		bad("the operator can vouch", cause)
	}
}

// awaitHealing records whether the cluster becomes whole with no further help.
func awaitHealing(cause string) {
	began := now()
	rec("healed", began, M{"cause": cause, "whole": whole("90s")})
}
