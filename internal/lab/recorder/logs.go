//go:build linux

package main

import (
	"time"

	"capline/internal/base/blob"
	storedlogs "capline/internal/ledger/restore"
	"capline/internal/ledger/setup"
)

// recordedArchives has the key of each archive that the directory's stored log names, and that a restore would therefore look for.
func recordedArchives() (keys []string) {
	from, err := blob.OpenReader(storeURL(0))
	must(err)
	ledger, err := setup.LoadLedger(config())
	must(err)
	logs, err := storedlogs.ReadLogs(bg, from, ledger.Vault(), "")
	if logs = logs.Opened(); err != nil || len(logs) == 0 {
		return nil
	}
	for job := range logs[0].AllJobs() {
		if job.Archive != nil {
			keys = append(keys, "p/"+job.Archive.Key)
		}
	}
	return keys
}

// awaitWholeLogs does not ask for each piece that was lost, since a snapshot may take its place.
func awaitWholeLogs() {
	var said string
	if !await(12*time.Minute, func() bool {
		o, e, rc := cli("verify", storeURL(0), "--config", config())
		said = o + e
		return rc == 0
	}) {
		bad("the stored logs are whole again", said)
	}
}
