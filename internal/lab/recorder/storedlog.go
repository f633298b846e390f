//go:build linux

package main

import (
	"os"
	"strings"
)

// wipeAll takes every ledger's disk at once, so that only the store has the logs. No job may end for that.
func wipeAll() {
	if !settled() {
		return
	}
	alone.Lock()
	defer alone.Unlock()
	restart := stopServing()
	each(some(true), func(s *server) { must(os.RemoveAll(s.folder + "/data")) })
	if began := restart(); *witnessed {
		awaitHealing("every disk was wiped")
	} else {
		awaitVouching(began, "every disk was wiped")
	}
}

// dropLogs has the store lose every log, and half of the time every mark. Only a loss of all disks shows that it was healed.
func dropLogs() {
	if !settled() {
		return
	}
	alone.Lock()
	if dice.IntN(2) == 0 {
		store.drop("p/logs/")
		fault("killall") // A new leader looks at once.
		awaitHealing("the store lost its logs")
	} else {
		restart := stopServing()
		store.drop("p/logs/")
		store.drop("p/marks/")
		if began := restart(); *witnessed {
			awaitHealing("the store lost its logs and marks")
		} else {
			awaitVouching(began, "the store lost its logs and marks")
		}
	}
	alone.Unlock()
	wipeAll()
}

// drop loses every blob under a prefix.
func (s *S3) drop(prefix string) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for key := range s.objs {
		if strings.HasPrefix(key, prefix) {
			delete(s.objs, key)
		}
	}
}
