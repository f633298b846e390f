//go:build !windows

package volunteer

import (
	"os"
	"strings"
	"time"
)

// zone returns the machine's time zone as it is now. time.Local is the one in which the process started.
func zone() *time.Location {
	path := "/etc/localtime"
	if name, isSet := os.LookupEnv("TZ"); isSet {
		if path = strings.TrimPrefix(name, ":"); !strings.HasPrefix(path, "/") {
			return time.Local // A zone that is given by name does not travel.
		}
	}
	data, _ := os.ReadFile(path) // A machine may have none, and no data is no zone.
	if now, err := time.LoadLocationFromTZData("Local", data); err == nil {
		return now
	}
	return time.Local
}
