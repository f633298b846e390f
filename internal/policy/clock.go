package policy

import (
	"math"
	"time"

	"capline/internal/proto/exchange"
)

// A Moment is a reading of the policy's clock, which runs only while machines can be served.
// So no outage makes an attempt late.
type Moment = time.Duration

// The rules share these scales of time.
const (
	// surveyEvery is how often each job's figures are worked out again.
	surveyEvery = 100 * time.Millisecond
	// beat is a delay to a job's end that is not worth acting on.
	beat = 500 * time.Millisecond
	// slack is how long a machine that is there may take to answer: the longest round trip, twice.
	slack = 1500 * time.Millisecond
	// KeyPatience is how long a new leader may lack a job's key before machines are made to drop its tasks.
	KeyPatience = 5 * time.Second
	// missedAfter is when one of the messages that a machine sends while it holds work is overdue.
	missedAfter = exchange.StillEvery + 2*slack
	// silentAfter is two of them, and half of one to spare.
	silentAfter = 5 * exchange.StillEvery / 2
	// LostAfter is how long a silent machine's work is waited for, and how long a silent owner counts as reachable.
	LostAfter = 120 * time.Second
)

// A rule looks at up to mostEffort tasks or owners before it lets dealing go on, which takes a few milliseconds.
// One that goes on for as long as its job does looks at about ownersPerSurvey, in any fleet.
const mostEffort, ownersPerSurvey = 1 << 17, 1000

const never = time.Duration(math.MaxInt64 / 4)

func scale(d time.Duration, by float32) time.Duration { return seconds(d.Seconds() * float64(by)) }

func seconds(s float64) time.Duration {
	if !(s < never.Seconds()) {
		return never
	}
	return time.Duration(s * float64(time.Second))
}
