package directory

import (
	"cmp"
	"math"
	"slices"
	"time"
)

// calendarHours is how many hours a Calendar keeps, which is more than anything waits for.
const calendarHours = 8 * 24

// A Calendar has the hours that leaders have seen on their clocks, each as the Unix time of its start.
// A date may jump, on all clocks at once, but that adds one hour here. No command depends on it.
type Calendar struct {
	// First is the earliest that was ever seen, and Hours are in the order in which each was last seen. They are never changed in place.
	First int64   `json:"first"`
	Hours []int64 `json:"hours"`
}

// SeeHour makes an hour the Calendar's last, also one that it had before the clocks went back.
type SeeHour struct {
	Hour int64 `json:"hour"`
}

func (s *settings) seeHour(c *SeeHour) Outcome {
	old := s.Hours
	hours := append(slices.DeleteFunc(slices.Clone(old.Hours), func(h int64) bool { return h == c.Hour }), c.Hour)
	s.Hours = Calendar{min(cmp.Or(old.First, c.Hour), c.Hour), hours[max(0, len(hours)-calendarHours):]}
	return Outcome{}
}

// Calendar returns the hours that have been seen.
func (s *settings) Calendar() Calendar { return s.Hours }

// EndsWith reports whether an hour is the last that was seen.
func (c Calendar) EndsWith(hour int64) bool {
	return len(c.Hours) > 0 && c.Hours[len(c.Hours)-1] == hour
}

// Since returns how many hours have been seen after the last of some, which need not be the one with the latest date.
func (c Calendar) Since(hours ...int64) time.Duration {
	least := time.Duration(math.MaxInt64)
	for _, hour := range hours {
		least = min(least, c.after(hour))
	}
	return least
}

// after counts all time before the first record too, since earlier releases kept none.
func (c Calendar) after(hour int64) time.Duration {
	seen := time.Duration(max(0, c.First-hour)) * time.Second
	// An hour that was seen while the clocks were behind comes after others that are dated later.
	for _, h := range c.Hours[slices.Index(c.Hours, hour)+1:] {
		if h > max(hour, c.First) {
			seen += time.Hour
		}
	}
	return seen
}
