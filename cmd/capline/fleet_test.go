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
)

// A loggedFleet is workers whose own logs say which groups they were given keys to.
type loggedFleet struct {
	operator person
	logs     string
	homes    map[string]person
	// cutShort counts the runs that were ended while they dealt. Each may have charged a worker for one reply that never left.
	cutShort int
}

func (p person) newLoggedFleet(owners int) *loggedFleet {
	f := &loggedFleet{operator: p, logs: p.t.TempDir(), homes: map[string]person{}}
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

// checkExposure holds the cap, and what the cluster says of each owner, against the workers' logs. It returns the largest exposure.
// Each of merged lists enrollments that are one owner.
func (f *loggedFleet) checkExposure(customer person, input string, merged ...[]string) (largest int) {
	t := f.operator.t
	t.Helper()
	limit := int(ask[jobStatus](customer, "status", input).Terms.Cap)
	var reads, unheard int
	for name := range f.homes {
		owner := []string{name}
		if i := slices.IndexFunc(merged, func(names []string) bool { return slices.Contains(names, name) }); i >= 0 {
			owner = merged[i]
		}
		var read, given []uint32
		// A worker that was charged just before its job ended may not have heard yet.
		eventually(t, func() (bool, any) {
			read, given = f.read(input, owner...), ask[client.Given](customer, "given", input, name).Groups
			uncharged := slices.DeleteFunc(slices.Clone(read), func(group uint32) bool {
				_, found := slices.BinarySearch(given, group)
				return found
			})
			if len(uncharged) > 0 || len(given) > limit {
				t.Fatalf("%v is charged for %d groups, of a cap of %d, and also read %v", owner, len(given), limit, uncharged)
			}
			return len(given)-len(read) <= f.cutShort*exchange.MaxGrants, fmt.Sprintf("%v read %v, and is said to have been given %v", owner, read, given)
		})
		largest, reads, unheard = max(largest, len(read)), reads+len(read), unheard+len(given)-len(read)
	}
	if reads == 0 || unheard > reads/50 {
		t.Fatalf("the workers logged %d reads, and are charged for %d more", reads, unheard)
	}
	return largest
}
