package main

import (
	"bytes"
	"encoding/json"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"capline/client"
	"capline/internal/proto/exchange"
	"capline/internal/proto/ident"
	"capline/internal/proto/transcript"
)

// A loggedFleet is workers whose own logs say which groups they were given keys to.
type loggedFleet struct {
	operator person
	logs     string
	homes    map[string]person
	// cutShort counts the runs that were ended while they dealt. Each may have charged a worker for one reply that never left.
	cutShort int
	// unanswered has, by upload, what was still out when their runs finished.
	unanswered map[string][]dealt
}

func (p person) newLoggedFleet(owners int) *loggedFleet {
	f := &loggedFleet{operator: p, logs: p.t.TempDir(), homes: map[string]person{}, unanswered: map[string][]dealt{}}
	f.grow(owners)
	return f
}

// grow starts a worker for each of so many new owners, who are named o0, o1 and so on.
func (f *loggedFleet) grow(owners int) {
	t, args := f.operator.t, []string{"invite"}
	for i := range owners {
		args = append(args, fmt.Sprint("o", len(f.homes)+i))
	}
	var names []string
	for _, in := range ask[struct {
		Invitations []struct{ Name, Token string }
	}](f.operator, args...).Invitations {
		log, err := os.Create(filepath.Join(f.logs, in.Name))
		must(t, err)
		f.homes[in.Name], names = newPerson(t), append(names, in.Name)
		cmd := f.homes[in.Name].command(t.Context(), "worker", in.Token, "--cores", "1", "--normal-priority", "--json", "--log-level", "debug")
		cmd.Stderr = log
		must(t, cmd.Start())
		t.Cleanup(func() { _, _ = cmd.Wait(), log.Close() }) // The test's context has killed it.
	}
	for _, name := range names {
		eventually(t, func() (bool, any) {
			status := f.homes[name].run("worker", "status", "--json")
			return strings.Contains(status.stdout, `"idle"`) || strings.Contains(status.stdout, `"working"`), status
		})
	}
}

// tell gives an order to the workers from one number on.
func (f *loggedFleet) tell(from int, order string) {
	for i := from; i < len(f.homes); i++ {
		f.homes[fmt.Sprint("o", i)].ok("worker", order)
	}
}

// read returns the groups of an upload that some owners got keys to between them, in any run, in order.
func (f *loggedFleet) read(input string, owners ...string) []uint32 {
	groups := map[uint32]bool{}
	for _, owner := range owners {
		log, err := os.ReadFile(filepath.Join(f.logs, owner))
		must(f.operator.t, err)
		for line := range bytes.Lines(log) {
			var entry struct {
				Input  client.JobID
				Groups []uint32
			}
			if json.Unmarshal(line, &entry) == nil && entry.Input.String() == input {
				for _, group := range entry.Groups {
					groups[group] = true
				}
			}
		}
	}
	return slices.Sorted(maps.Keys(groups))
}

// A dealt is a group that a transcript shows to have gone to an enrollment, by itself or under a combine.
type dealt struct {
	to    ident.Enrollment
	group uint32
}

// noteFinished finds the tasks that a run dealt, and then finished without. A reply can be lost on a busy machine, and
// is not sent again once its job has ended, so a worker may never hear of those. It has heard of every task that it answered.
func (f *loggedFleet) noteFinished(customer person, input string, run client.JobID) {
	t := f.operator.t
	fetched, err := clientOf(t, customer.ok("login", "--share")).Transcript(t.Context(), run)
	must(t, err)
	type attempt struct {
		by   ident.Enrollment
		task ident.Task
	}
	combines, out := map[ident.Task][]uint32{}, map[attempt][]uint32{}
	for _, record := range fetched.Records {
		must(t, transcript.Read(record, func(e transcript.Event) error {
			switch a := (attempt{e.Enrollment, e.Task}); {
			case e.Kind == transcript.Combine:
				combines[e.Task] = slices.Clone(e.List)
			case e.Kind == transcript.Draw && e.Task.IsCombine():
				out[a] = combines[e.Task]
			case e.Kind == transcript.Draw:
				out[a] = []uint32{e.Task.Index()}
			case e.Kind == transcript.Report || e.Kind == transcript.Fail:
				delete(out, a)
			}
			return nil
		}))
	}
	for a, groups := range out {
		for _, group := range groups {
			f.unanswered[input] = append(f.unanswered[input], dealt{a.by, group})
		}
	}
}

// deleteFinished deletes a run, whose transcript goes with it.
func (f *loggedFleet) deleteFinished(customer person, run jobStatus) {
	f.noteFinished(customer, run.Rerun.Input.String(), run.ID)
	customer.ok("delete", run.ID.String(), "--yes")
}

// checkExposure holds the cap, and what the cluster says of each owner, against the workers' logs. It returns the largest exposure.
// Each of merged lists enrollments that are one owner.
func (f *loggedFleet) checkExposure(customer person, input string, merged ...[]string) (largest int) {
	t := f.operator.t
	t.Helper()
	limit := int(ask[jobStatus](customer, "status", input).Terms.Cap)
	for _, run := range ask[struct{ Jobs []jobStatus }](customer, "jobs").Jobs {
		if run.State == client.Finished && (run.ID.String() == input || run.Rerun != nil && run.Rerun.Input.String() == input) {
			f.noteFinished(customer, input, run.ID)
		}
	}
	var reads, unheard int
	for name := range f.homes {
		owner := []string{name}
		if i := slices.IndexFunc(merged, func(names []string) bool { return slices.Contains(names, name) }); i >= 0 {
			owner = merged[i]
		}
		var read, unexplained []uint32
		var given client.Given
		// A worker that was charged a moment ago may not have heard yet.
		eventually(t, func() (bool, any) {
			read, given = f.read(input, owner...), ask[client.Given](customer, "given", input, name)
			if uncharged := without(read, given.Groups); len(uncharged) > 0 || len(given.Groups) > limit {
				t.Fatalf("%v is charged for %d groups, of a cap of %d, and also read %v", owner, len(given.Groups), limit, uncharged)
			}
			unexplained = slices.DeleteFunc(without(given.Groups, read), func(group uint32) bool {
				return slices.ContainsFunc(f.unanswered[input], func(d dealt) bool { return d.group == group && slices.Contains(given.Enrollments, d.to) })
			})
			return len(unexplained) <= f.cutShort*exchange.MaxGrants, fmt.Sprintf("%v read %v, and is said to have been given %v too", owner, read, unexplained)
		})
		largest, reads, unheard = max(largest, len(given.Groups)), reads+len(read), unheard+len(given.Groups)-len(read)
	}
	if reads == 0 || unheard > (reads+49)/50 { // Rounded up, since the smallest run too can end while a copy is on its way.
		t.Fatalf("the workers logged %d reads, and are charged for %d more", reads, unheard)
	}
	return largest
}

// without returns the groups that are not among the others, which are in order.
func without(groups, others []uint32) []uint32 {
	return slices.DeleteFunc(slices.Clone(groups), func(group uint32) bool {
		_, found := slices.BinarySearch(others, group)
		return found
	})
}
