//go:build linux

package main

import (
	"fmt"
	"math/rand/v2"
	"os"
	"strings"
	"sync/atomic"
	"time"

	"capline/client"
)

// The drill large-results has so many groups. Three records of bulkEmbeddingBytes are as long as its five embeddings.
const (
	bulkEmbeddingGroups, bulkTextGroups = 600_000, 4000
	bulkEmbeddingBytes                  = embeddingBytes * 5 / docsPerGroup
	bulkLedgerMiB                       = 2048
)

// watchMemory records each new peak of any ledger's, until the run ends.
func watchMemory() {
	peak := 0
	for range time.Tick(200 * time.Millisecond) {
		for _, s := range some(true) {
			status, _ := os.ReadFile(fmt.Sprintf("/proc/%d/status", s.pid.Load())) // One that is down has none.
			_, rest, _ := strings.Cut(string(status), "VmHWM:")
			var kib int
			if _, _ = fmt.Sscan(rest, &kib); kib>>10 > peak {
				peak = kib >> 10
				rec("memory", now(), M{"who": s.name(), "mib": peak, "given": bulkLedgerMiB})
			}
		}
	}
}

// carryBulk has faults that end no job follow each other until the results are in. Every third is a loss of the store's last writes.
func carryBulk() {
	go watchMemory()
	var done atomic.Int32
	for recordBytes, groups := range map[uint32]float64{bulkEmbeddingBytes: bulkEmbeddingGroups, textBytes: bulkTextGroups} {
		go func() {
			customers[0].carry(int(groups**bulk), recordBytes)
			done.Add(1)
		}()
	}
	own, kinds := rand.New(rand.NewPCG(*seed, 2)), split(*faults)
	for turn := 1; done.Load() < 2; turn++ {
		if nap(0, 4**gap); turn%3 == 0 {
			fault("lostwrites")
		} else {
			fault(kinds[own.IntN(len(kinds))])
		}
	}
}

// carry has so many groups' results accepted. If a job loses its input with the store's writes, another takes the rest.
func (c *customer) carry(groups int, recordBytes uint32) {
	for groups > 0 {
		docs := documents{seed: dice.Uint64(), groups: max(groups, 40), size: 120, bulk: true}
		j, err := client.NewJob(c.home+"/jobs", docs.input(), client.JobOptions{
			Cap: client.Percent(min(100, 2000/float64(*ownerCount))), Weight: 10, Function: client.Function{Cost: 1, Large: true, ResultBytes: recordBytes},
		})
		must(err)
		r := c.note(j, docs, now(), "")
		var uploading atomic.Bool
		uploading.Store(true)
		go r.submit(&uploading)
		s := r.follow(&uploading)
		if say("bulk %s", brief(s)); s.Terms.Groups == 0 && !lostBlobOf(j.ID()) {
			bad("the bulk is carried", "its job did not open")
			return
		}
		strays.Go(r.lookAtAll)
		groups -= int(s.Accepted)
	}
}

// takeTurn spaces the looks at a run by its size, since the record keeps each result that a read gave.
func (r *run) takeTurn() bool {
	const restPerGroup = 20 * time.Microsecond
	until := r.restsUntil.Load()
	return now() > until && r.restsUntil.CompareAndSwap(until, now()+int64(r.docs.groups)*restPerGroup.Microseconds())
}
