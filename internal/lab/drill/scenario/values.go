package scenario

import (
	"encoding/json"
	"fmt"
	"math"
	"strconv"
	"strings"
	"time"
)

// A Range is a number, or the bounds of a log-uniform draw.
type Range struct{ Low, High float64 }

// Exactly returns the range that always gives v.
func Exactly(v float64) Range { return Range{v, v} }

// At returns the value at quantile u, which is in [0, 1).
func (r Range) At(u float64) float64 {
	if r.Low == r.High {
		return r.Low
	}
	return r.Low * math.Exp(u*math.Log(r.High/r.Low))
}

// Count is At for a range that counts things.
func (r Range) Count(u float64) int { return int(math.Round(r.At(u))) }

// UnmarshalJSON reads a number or [low, high].
func (r *Range) UnmarshalJSON(data []byte) error {
	var one float64
	if json.Unmarshal(data, &one) == nil {
		*r = Exactly(one)
		return nil
	}
	var two []float64
	if json.Unmarshal(data, &two) != nil || len(two) != 2 {
		return fmt.Errorf("%.40s is not a range: write a number or [low, high]", data)
	}
	*r = (Range{two[0], two[1]})
	if r.Low > r.High || r.Low <= 0 && r.Low != r.High {
		return fmt.Errorf("%.40s cannot be drawn log-uniformly: low must be above 0 and at most high", data)
	}
	return nil
}

// MarshalJSON writes what UnmarshalJSON reads.
func (r Range) MarshalJSON() ([]byte, error) {
	if r.Low == r.High {
		return json.Marshal(r.Low)
	}
	return json.Marshal([]float64{r.Low, r.High})
}

// A Moment is a point in a drill. The zero value is its start.
type Moment struct {
	Kind  MomentKind
	Value float64
}

// A MomentKind is the unit of a moment.
type MomentKind uint8

// The kinds of moment.
const (
	// AfterSeconds counts from the first submit.
	AfterSeconds MomentKind = iota
	// AtPercent counts groups with an accepted result, among the jobs that are neither refused nor held.
	AtPercent
	// AtOverrun is when a merge's owners have together read more than some job's cap.
	AtOverrun
)

// Reached reports whether a moment in seconds or percent has come.
func (m Moment) Reached(elapsed time.Duration, percent float64) bool {
	return m.Kind == AfterSeconds && elapsed.Seconds() >= m.Value || m.Kind == AtPercent && percent >= m.Value
}

func (m Moment) String() string {
	number := strconv.FormatFloat(m.Value, 'f', -1, 64)
	return [...]string{AfterSeconds: number + "s", AtPercent: number + "%", AtOverrun: "overrun"}[m.Kind]
}

// MarshalText writes what UnmarshalText reads.
func (m Moment) MarshalText() ([]byte, error) { return []byte(m.String()), nil }

// UnmarshalText reads "12s", "40%" or "overrun".
func (m *Moment) UnmarshalText(text []byte) error {
	if string(text) == "overrun" {
		*m = Moment{Kind: AtOverrun}
		return nil
	}
	kind, most := AfterSeconds, float64(maxSeconds)
	number, known := strings.CutSuffix(string(text), "s")
	if !known {
		kind, most = AtPercent, 100
		number, known = strings.CutSuffix(string(text), "%")
	}
	value, err := strconv.ParseFloat(number, 64)
	if !known || err != nil || !(value >= 0 && value <= most) {
		return fmt.Errorf(`%.40q is not a moment: write "12s" or "40%%"`, text)
	}
	*m = Moment{kind, value}
	return nil
}

// Dice is a small, fast generator (SplitMix64) whose streams are named by numbers, so that any process can
// draw the value for one group or machine without drawing all that come before it.
type Dice uint64

// Stream returns an independent generator for the given name.
func (d Dice) Stream(name uint64) Dice {
	d ^= Dice(name * 0xd1342543de82ef95)
	return Dice(d.Uint64())
}

// Uint64 returns the next number. It makes *Dice a source for math/rand/v2.
func (d *Dice) Uint64() uint64 {
	*d += 0x9e3779b97f4a7c15
	z := uint64(*d)
	z = (z ^ z>>30) * 0xbf58476d1ce4e5b9
	z = (z ^ z>>27) * 0x94d049bb133111eb
	return z ^ z>>31
}

// Float returns a number in [0, 1).
func (d *Dice) Float() float64 { return float64(d.Uint64()>>11) / (1 << 53) }

// Chance returns true with probability p.
func (d *Dice) Chance(p float64) bool { return p > 0 && d.Float() < p }
