// Package build says which release this program is.
package build

import (
	"runtime/debug"
	"strconv"
	"sync"
	"time"
)

// These are set by scripts/release.
var version, date string

// Version is the release's name, or else what Go knows of the checkout.
var Version = sync.OnceValue(func() string {
	if info, ok := debug.ReadBuildInfo(); ok && version == "" {
		return info.Main.Version
	}
	return version
})

// Date is that of the program's commit, in Unix seconds, or zero if it was built outside a checkout.
func Date() int64 {
	if seconds, err := strconv.ParseInt(date, 10, 64); err == nil {
		return seconds
	}
	if info, ok := debug.ReadBuildInfo(); ok {
		for _, setting := range info.Settings {
			if committed, err := time.Parse(time.RFC3339, setting.Value); err == nil && setting.Key == "vcs.time" {
				return committed.Unix()
			}
		}
	}
	return 0
}
