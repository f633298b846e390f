// Package deploy gives the program the files that it installs itself.
package deploy

import _ "embed"

// WorkerUnit is the worker's systemd unit.
//
//go:embed capline-worker.service
var WorkerUnit string
