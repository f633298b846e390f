// Package build says which release this program is.
package build

import (
	"runtime/debug"
	"sync"
)

// version is set by scripts/release.
var version string

// Version is the release's name, or else what Go knows of the checkout.
var Version = sync.OnceValue(func() string {
	if info, ok := debug.ReadBuildInfo(); ok && version == "" {
		return info.Main.Version
	}
	return version
})
