//go:build linux

package main

import (
	"os"
	"regexp"
	"time"
)

// watchHost records each time that the host keeps a small synced write waiting, for its processor or its disk.
// A ledger must lose many times as much before it may be called slow.
func watchHost() {
	const rest, late = 50 * time.Millisecond, 50 * time.Millisecond
	probe, err := os.OpenFile(dir+"/probe", os.O_CREATE|os.O_WRONLY|os.O_SYNC, 0o600)
	must(err)
	for {
		began := now()
		time.Sleep(rest)
		_, err := probe.WriteAt([]byte{0}, 0)
		must(err)
		if now()-began > (rest + late).Microseconds() {
			rec("stall", began, M{})
		}
	}
}

var calledSlow = regexp.MustCompile(`ledger (\d+) is slow, and gives way`)

// noteSlow records the ledgers that a status calls slow, and counts them.
func noteSlow(status string, began int64) int {
	found := calledSlow.FindAllStringSubmatch(status, -1)
	for _, match := range found {
		rec("slow", began, M{"ledger": match[1]})
	}
	return len(found)
}
