package volunteer

import (
	"cmp"
	"errors"
	"strings"
	"time"
)

// Hours are the local times of day at which a worker takes work, such as "18:00-08:00,12:00-13:00". The zero value is all day.
type Hours string

// AllDay is how a volunteer writes the zero Hours.
const AllDay = "all"

var errHours = errors.New("hours look like 18:00-08:00, or 18-8,12-13, or " + AllDay)

// UnmarshalText accepts only hours that it can follow.
func (h *Hours) UnmarshalText(text []byte) error {
	hours := Hours(strings.ReplaceAll(string(text), " ", ""))
	if hours == AllDay {
		hours = ""
	}
	_, err := hours.spans()
	if err == nil {
		*h = hours
	}
	return err
}

// MarshalText is the inverse of UnmarshalText.
func (h Hours) MarshalText() ([]byte, error) { return []byte(cmp.Or(h, AllDay)), nil }

const day = 24 * time.Hour

// A span may run past midnight.
type span struct{ from, to time.Duration }

func (h Hours) spans() (spans []span, _ error) {
	if h == "" {
		return []span{{0, day}}, nil
	}
	for text := range strings.SplitSeq(string(h), ",") {
		first, second, _ := strings.Cut(text, "-")
		from, fromErr := parseTimeOfDay(first)
		to, toErr := parseTimeOfDay(second)
		if fromErr != nil || toErr != nil || from == to || from == day {
			return nil, errHours
		}
		spans = append(spans, span{from, to})
	}
	return spans, nil
}

func parseTimeOfDay(text string) (time.Duration, error) {
	if !strings.Contains(text, ":") {
		text += ":00"
	}
	if text == "24:00" {
		return day, nil
	}
	at, err := time.Parse("15:04", text)
	return timeOfDay(at), err
}

func timeOfDay(at time.Time) time.Duration {
	return time.Duration(at.Hour())*time.Hour + time.Duration(at.Minute())*time.Minute
}

func (h Hours) include(at time.Time) bool {
	spans, _ := h.spans() // They were checked when they were read.
	for _, s := range spans {
		begun, ended := timeOfDay(at) >= s.from, timeOfDay(at) >= s.to
		if begun && !ended || s.to < s.from && begun == ended {
			return true
		}
	}
	return false
}
