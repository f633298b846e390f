// Package jobtext holds what the terminal and the console both say of a job, so that they never disagree.
package jobtext

import (
	"math"
	"strings"
	"time"

	"capline/internal/base/words"
	"capline/internal/proto/api"
	"capline/internal/proto/job"
	"capline/internal/proto/spec"
)

// MinPrefix is the fewest digits of an ID that name a job. It keeps a slip of the finger from naming some job.
const MinPrefix = 4

// Names reports whether text is a job's name, or the start of its ID.
func Names(text string, j api.JobStatus) bool {
	return text != "" && j.Name == text || len(text) >= MinPrefix && strings.HasPrefix(j.ID.String(), strings.ToLower(text))
}

// GroupsToRun leaves out those that a rerun has from an earlier job.
func GroupsToRun(s job.Status) uint32 { return s.Terms.Groups - s.Skipped }

// Labelled counts the groups whose every document has a label.
func Labelled(s job.Status) uint32 { return s.Accepted - s.Faulty }

// Done is a job's progress in a word. It is "100%" only of a job that lacks nothing.
func Done(s job.Status) string {
	switch {
	case s.Terms.Groups == 0 && s.State == job.Finished: // All its rows were made at home.
		return "100%"
	case Labelled(s) < GroupsToRun(s) || s.State.Ended():
		return words.Percent(Labelled(s), GroupsToRun(s))
	case s.Terms.Combine:
		return "all but combines"
	}
	return "all but checks"
}

// Function names a job's function.
func Function(f spec.Spec) string {
	if f.IsBuiltIn() {
		return f.String() + ", " + StandIn
	}
	return f.String()
}

// StandIn says what the built-in classifier is, so that nobody relies on its labels.
const StandIn = "a stand-in that only counts keywords"

// InDoubt reports whether a merge has left any of a job's results without independent agreement.
func InDoubt(s job.Status) bool { return len(s.Dependent)+len(s.Disputed) > 0 }

// Warnings says, in a few words each, what a job's state alone would hide. The gravest is first.
func Warnings(s job.Status) (warnings []string) {
	if len(job.Forbidden(s.Overruns)) > 0 {
		warnings = append(warnings, "forbidden reader")
	}
	if len(job.OverCap(s.Overruns)) > 0 {
		warnings = append(warnings, "over the cap")
	}
	if InDoubt(s) {
		warnings = append(warnings, "in doubt")
	}
	if s.Stalled {
		warnings = append(warnings, "not moving")
	}
	if IsIncomplete(s) {
		warnings = append(warnings, "incomplete")
	}
	return warnings
}

// Pace writes "about 3m left, at 1,200 groups a second", or nothing while that is not known.
// The forecast knows more than the recent rate, so the two stand together only if they agree, or with the reason why not.
func Pace(s job.Status) string {
	if s.Rate == 0 || s.Stalled {
		return ""
	}
	left := "about " + words.Span(time.Duration(math.Ceil(min(s.SecondsLeft, math.MaxInt32)))*time.Second) + " left"
	rate := words.Count(int(math.Round(s.Rate)), "group") + " a second"
	if s.Rate < 10 {
		rate = words.Count(int(math.Ceil(60*s.Rate)), "group") + " a minute"
	}
	const agreeing, rounding = 1.25, 1
	switch atThatRate := float64(GroupsToRun(s)-s.Accepted-s.Failed) / s.Rate; {
	case s.SecondsLeft == 0:
		return rate
	case atThatRate == 0 && s.Terms.Combine:
		return left + ", for the combines"
	case atThatRate == 0:
		return left
	case atThatRate > agreeing*s.SecondsLeft+rounding: // Cards are being drawn faster than results have yet come.
		return left + ", at " + rate + " and speeding up"
	case s.SecondsLeft <= agreeing*atThatRate+rounding:
		return left + ", at " + rate
	case s.Terms.Combine:
		return left + ", at " + rate + " until the slower last groups and the combines"
	}
	return left + ", at " + rate + " until the slower last groups"
}
