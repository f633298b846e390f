package volunteer

import (
	"time"

	"golang.org/x/sys/windows"
)

// zone returns the machine's time zone as it is now. time.Local is the one in which the process started.
func zone() *time.Location {
	const inStandardTime, inDaylightTime = 1, 2
	var info windows.Timezoneinformation
	switch season, err := windows.GetTimeZoneInformation(&info); {
	case err != nil:
		return time.Local
	case season == inStandardTime:
		info.Bias += info.StandardBias
	case season == inDaylightTime:
		info.Bias += info.DaylightBias
	}
	return time.FixedZone("Local", -60*int(info.Bias)) // A bias is in minutes behind UTC.
}
