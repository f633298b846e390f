package cli

import (
	"context"
	"encoding/json"
	"flag"
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	"capline/client"
	"capline/internal/base/must"
)

var (
	interruptions = flag.Int("interruptions", 20, "steps of each command to interrupt, spread over all that it has")
	interruptSeed = flag.Uint64("interruption-seed", 1, "chooses those steps, and what follows each")
)

// A stepper is interrupted at one of the times that a command looks for an interruption.
type stepper struct {
	context.Context
	interrupt context.CancelFunc
	at        int64
	steps     atomic.Int64
}

func (s *stepper) step() {
	if s.steps.Add(1) == s.at {
		s.interrupt()
	}
}

func (s *stepper) Done() <-chan struct{} { s.step(); return s.Context.Done() }
func (s *stepper) Err() error            { s.step(); return s.Context.Err() }

// runUntil never interrupts at step 0.
func (c idleCustomer) runUntil(step int64, args ...string) (code int, steps int64) {
	s := &stepper{at: step}
	s.Context, s.interrupt = context.WithCancel(c.t.Context())
	defer s.interrupt()
	code = Run(s, slices.Concat(args, []string{"--home", c.home}), strings.NewReader(""), io.Discard, io.Discard)
	return code, s.steps.Load()
}

// A course is one matter on its way through the commands.
type course struct {
	idleCustomer
	input, output string
	// want has the rows of a local run.
	want []string
}

func sortedLines(text string) []string { return slices.Sorted(strings.Lines(text)) }

func (c course) jobs() []client.JobStatus {
	var listed struct{ Jobs []client.JobStatus }
	if err := json.Unmarshal([]byte(c.run(exitOK, "jobs", "--json")), &listed); err != nil {
		c.t.Fatal(err)
	}
	return listed.Jobs
}

func (c course) line(command string) []string {
	return map[string][]string{
		"try":     {"try", c.input, "-o", c.output},
		"audit":   {"audit", "mail", "--save", c.output},
		"submit":  {"submit", c.input, "--cap", "40%", "--large-families", "local", "--name", "mail"},
		"finish":  {"finish", "mail", c.input, "-o", c.output},
		"results": {"results", "mail", "-o", c.output},
		"cancel":  {"cancel", "mail"},
		"rerun":   {"rerun", "mail", "--cost", "2", "--name", "again"},
		"delete":  {"delete", "mail", "--with-reruns", "--yes"},
	}[command]
}

// isWhole holds the cluster and the profile to what a command's success means.
func (c course) isWhole(command string) bool {
	switch jobs := c.jobs(); command {
	case "try":
		rows, _ := os.ReadFile(c.output) // It then has none.
		return slices.Equal(sortedLines(string(rows)), c.want)
	case "audit":
		code, _ := c.runUntil(0, "audit", "--bundle", c.output)
		return code == exitOK
	case "submit":
		rows := c.run(exitOK, "results", "mail", "--partial")
		return len(jobs) == 1 && jobs[0].Stored == jobs[0].Terms.Groups && len(sortedLines(rows)) == len(c.want)
	case "finish", "results":
		rows, _ := os.ReadFile(c.output) // It then has none.
		return slices.Equal(sortedLines(string(rows)), c.want) && slices.Equal(sortedLines(c.run(exitOK, "results", "mail")), c.want)
	case "cancel":
		return jobs[0].State == client.Cancelled
	case "rerun":
		return len(jobs) == 2 && len(sortedLines(c.run(exitOK, "results", "again", "--partial"))) == len(c.want)
	default:
		return len(jobs) == 0 && len(must.Get(filepath.Glob(filepath.Join(c.home, "jobs", "*", "*")))) == 0
	}
}

func TestSuccessMeansAWholeJobWhereverACommandWasInterrupted(t *testing.T) {
	t.Parallel()
	operator, changing := newIdleCustomer(t).operator, rand.New(rand.NewPCG(*interruptSeed, 0))
	reading := rand.New(rand.NewPCG(*interruptSeed, 1))
	steps := map[string]int64{}
	// The first round counts each command's steps.
	for round := range *interruptions + 1 {
		logins := must.Get(operator.Invite(t.Context(), client.Customer, fmt.Sprint("firm-", round), fmt.Sprint("other-", round)))
		c := course{idleCustomer: idleCustomer{t, t.TempDir(), operator}, input: batchOf(t, 0, 60, "F", 30)}
		c.run(exitOK, "login", logins[0].Token.Encode())
		c.want = sortedLines(c.run(exitOK, "try", c.input))
		for _, command := range []string{"try", "submit", "finish", "results", "cancel", "audit", "rerun", "delete"} {
			dice := changing
			if command == "try" || command == "audit" { // These leave the job as it is, and the others' steps as they are.
				dice = reading
			}
			c.output = filepath.Join(t.TempDir(), "labels.csv")
			at := int64(0)
			if round > 0 {
				at = 1 + (int64(round-1)*steps[command]+dice.Int64N(steps[command]))/int64(*interruptions)
			}
			code, taken := c.runUntil(at, c.line(command)...)
			if round == 0 {
				steps[command] = taken
			}
			next := []string{"repeat", "copy", "other login"}[dice.IntN(3)]
			t.Logf("%s exits with %d at step %d of %d, before a %s", command, code, at, steps[command], next)
			if code == exitOK && !c.isWhole(command) {
				t.Fatal("it succeeded, and left its work undone")
			} else if _, err := os.Stat(c.output); code != exitOK && err == nil && !c.isWhole(command) {
				t.Fatal("it left a file that is not whole")
			}
			switch {
			case next == "copy":
				home := t.TempDir()
				if err := os.CopyFS(home, os.DirFS(c.home)); err != nil {
					t.Fatal(err)
				}
				c.home = home
			case next == "other login" && len(c.jobs()) > 0: // Before that, it may rightly take the documents for its own.
				if code, _ := c.runUntil(0, append(c.line(command), "--token", logins[1].Token.Encode())...); code == exitOK {
					t.Fatal("it succeeded for another customer")
				}
			}
			if code, _ = c.runUntil(0, c.line(command)...); code != exitOK && (code != exitNotFound || command != "delete") || !c.isWhole(command) {
				t.Fatalf("its repeat exits with %d, and leaves %+v", code, c.jobs())
			}
		}
	}
}
