package directory

import (
	"cmp"
	"slices"
	"time"
)

// calendarHours is how many hours a Calendar keeps, which is more than anything waits for.
const calendarHours = 8 * 24

// A Calendar has the hours that leaders have seen on their clocks, each as the Unix time of its start.
// A date may jump, on all clocks at once, but that adds one hour here. No command depends on it.
type Calendar struct {
	// First is the earliest that was ever seen, and Hours are the last to be recorded. They are never changed in place.
	First int64   `json:"first"`
	Hours []int64 `json:"hours"`
}

// SeeHour adds an hour to the Calendar.
type SeeHour struct {
	Hour int64 `json:"hour"`
}

func (s *State) seeHour(c *SeeHour) Outcome {
	if old := s.Witnessed; !old.Has(c.Hour) {
		kept := old.Hours[max(0, len(old.Hours)+1-calendarHours):]
		s.Witnessed = Calendar{min(cmp.Or(old.First, c.Hour), c.Hour), append(slices.Clone(kept), c.Hour)}
	}
	return Outcome{}
}

// Calendar returns the hours that have been seen.
func (s *State) Calendar() Calendar { return s.Witnessed }

// Has reports whether an hour has been recorded.
func (c Calendar) Has(hour int64) bool { return slices.Contains(c.Hours, hour) }

// Since returns how many hours have been seen after one. Earlier releases kept no record, so all before the first count.
func (c Calendar) Since(hour int64) time.Duration {
	seen := time.Duration(max(0, c.First-hour)) * time.Second
	// An hour that was seen while the clocks were behind comes after others that are dated later.
	for _, h := range c.Hours[slices.Index(c.Hours, hour)+1:] {
		if h > max(hour, c.First) {
			seen += time.Hour
		}
	}
	return seen
}
