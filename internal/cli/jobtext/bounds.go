package jobtext

import (
	"fmt"
	"strings"

	"capline/internal/base/words"
	"capline/internal/proto/job"
)

// A Figure is one line of what bounds a job.
type Figure struct{ Name, Text string }

// Bounds says what bounds a running job: first in a sentence, and then in numbers. It is empty for any other.
func Bounds(s job.Status) []Figure {
	b := s.Bounds
	if b == nil {
		return nil
	}
	return []Figure{
		{"Bound by", mainBound(s)},
		{"Share", describeShare(b)},
		{"Owners", describeOwners(b, s.Limit)},
		{"Attempts", fmt.Sprintf("%s out, of which %s late; %s for copies", words.Number(b.Attempts), words.Number(b.Late), words.Count(b.SpareReads, "spare read"))},
		{"To deal", fmt.Sprintf("%s; %s retries and combines, of which no reachable owner may take %s",
			words.Count(b.FreshCards, "fresh card"), words.Number(b.Unanswered+b.Untakeable), words.Number(b.Untakeable))},
	}
}

// A hindrance keeps so many owners from a job.
type hindrance struct {
	owners     int
	who, bound string
}

func hindrances(b *job.Bounds, limit uint32) []hindrance {
	return []hindrance{
		{b.AtLimit, "at the limit of " + words.Count(limit, "group"), "the limit: more owners would help, and faster machines would not"},
		{b.AtAllowance, "waiting for their allowance", "the limit, which owners earn as the job goes on: more owners would help"},
		{b.LackData, "without its data", "its data, which many owners' machines lack"},
		{b.LackMemory, "without the memory or abilities", "the memory or abilities that it needs, which many owners' machines lack"},
		{b.Gone, "just gone", "owners who have just gone"},
	}
}

func mainBound(s job.Status) string {
	b, worst := s.Bounds, hindrance{}
	for _, h := range hindrances(b, s.Limit) {
		if h.owners > worst.owners {
			worst = h
		}
	}
	switch waiting := b.Unanswered + b.Untakeable; {
	case s.Stalled:
		return s.Reason
	case s.Stored < s.Terms.Groups && b.FreshCards <= int(s.Terms.Groups-s.Stored)*s.Terms.Quorum()+b.Attempts:
		return "its upload"
	case b.FreshCards == 0 && waiting > b.Attempts:
		return "its last retries and combines, which wait for owners who have room and have not read them"
	case b.FreshCards == 0 && b.Late > 0 && b.SpareReads == 0:
		return "late attempts, which it has no spare reads to copy"
	case b.FreshCards == 0:
		return "its last attempts"
	case worst.owners > b.Free()/2:
		return worst.bound
	case b.DueShare < 1:
		return "its share of the fleet"
	}
	return "the fleet's speed"
}

func describeShare(b *job.Bounds) string {
	text := fmt.Sprintf("%.0f%% of the fleet's recent work", 100*b.Share)
	if b.FreshCards > 0 {
		text += fmt.Sprintf(", where %.0f%% is due, among %s with work", 100*b.DueShare, words.Count(max(1, b.Customers), "customer"))
	}
	if b.First {
		text += "; it is served first"
	}
	return text
}

func describeOwners(b *job.Bounds, limit uint32) string {
	parts := []string{words.Number(b.Free()) + " free to take it"}
	for _, h := range hindrances(b, limit) {
		if h.owners > 0 {
			parts = append(parts, words.Number(h.owners)+" "+h.who)
		}
	}
	text := words.Number(b.Owners) + " reachable: " + strings.Join(parts, ", ")
	if b.Sampled {
		text += " (by a sample)"
	}
	return text
}
