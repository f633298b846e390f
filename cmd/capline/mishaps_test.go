package main

import (
	"fmt"
	"io/fs"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"sync/atomic"
	"testing"

	"capline/internal/proto/api"
)

// A tripwire stands between a customer and a placer. It kills its victim as the customer sends for the nth time.
type tripwire struct {
	addr   string
	left   atomic.Int64
	victim atomic.Pointer[process]
}

func newTripwire(t *testing.T, placer string) *tripwire {
	w := new(tripwire)
	w.addr = listenFor(t, placer, w)
	return w
}

func (w *tripwire) Write(data []byte) (int, error) {
	if victim := w.victim.Load(); victim != nil && w.left.Add(-1) == 0 {
		victim.kill()
	}
	return len(data), nil
}

// An unlucky customer has each command killed part way, and then meets some further mishap before repeating it.
type unlucky struct {
	person
	dice       *rand.Rand
	wire       *tripwire
	otherLogin string
}

// killed runs a command as far as a step of its talk with the cluster. It returns the exit code.
func (u *unlucky) killed(step int, args ...string) (code int) {
	u.wire.left.Store(int64(step))
	running := u.start(args...)
	u.wire.victim.Store(running)
	defer u.wire.victim.Store(nil)
	return running.wait()
}

// killedAtEachStep lets a command go a step further each time, and returns its code once it ends by itself.
func (u *unlucky) killedAtEachStep(args ...string) (code int) {
	for step := 1; ; step++ {
		if code = u.killed(step, args...); u.wire.left.Load() > 0 {
			return code
		}
	}
}

// suffer takes a command through its mishaps, and then repeats it, which must succeed. It is killed within so many steps.
func (u *unlucky) suffer(steps int, args ...string) string {
	jobs, backup := filepath.Join(u.home, "jobs"), filepath.Join(u.t.TempDir(), "jobs")
	u.killed(1+u.dice.IntN(steps), args...)
	must(u.t, os.MkdirAll(jobs, 0o700))
	must(u.t, os.CopyFS(backup, os.DirFS(jobs)))
	for range u.dice.IntN(3) {
		if u.dice.IntN(2) == 0 {
			u.killedAtEachStep(args...)
		} else if args[0] != "submit" || u.countJobs() > 0 { // Otherwise the job would be the other customer's.
			u.run(append(slices.Clone(args), "--token", u.otherLogin)...)
		}
	}
	if u.dice.IntN(2) == 0 {
		u.ok(args...)
		u.putBack(backup)
	}
	return u.ok(args...)
}

// putBack replaces each job's folder with an earlier copy that has its secret.
func (u *unlucky) putBack(backup string) {
	records, err := fs.Glob(os.DirFS(backup), "*/job.json")
	must(u.t, err)
	for _, record := range records {
		id := filepath.Dir(record)
		must(u.t, os.RemoveAll(u.folder(id)))
		must(u.t, os.CopyFS(u.folder(id), os.DirFS(filepath.Join(backup, id))))
	}
}

func TestWhateverBefallsACommandItsRepeatGivesAWholeJob(t *testing.T) {
	t.Parallel()
	operator := newCluster(t)
	operator.addWorkers("owner", 6)
	token, err := api.ParseToken(operator.ok("invite", "probe"))
	must(t, err)
	for seed := range uint64(8) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			operator := operator
			operator.t = t
			u := &unlucky{dice: rand.New(rand.NewPCG(seed, 27)), wire: newTripwire(t, token.Addrs[0])}
			u.person = operator.newCustomer(fmt.Sprint("firm", seed), "--addr", u.wire.addr)
			u.otherLogin = operator.ok("invite", "--role", "customer", fmt.Sprint("other", seed))
			input := exportOf(t, numbered(0, 200), func(row int) string {
				return []string{"large", "large", "large", "large", "", fmt.Sprint("F", row%7)}[row%6]
			})
			want := sortedLines(u.ok("try", input))
			checkWhole := func(id string) {
				if got := sortedLines(u.ok("results", id, "--wait")); !slices.Equal(got, want) {
					t.Fatalf("job %s has %d rows, or others than a local run's", id, len(got)-1)
				}
			}

			first := u.suffer(40, "submit", input, "--name", "mail", "--cap", "60%", "--no-combine", "--large-families", "local")
			checkWhole(first)
			second := u.suffer(25, "rerun", "mail", "--name", "again")
			u.ok("cancel", second)
			u.suffer(15, "finish", second, input)
			checkWhole(second)
			if jobs := u.countJobs(); jobs != 2 {
				t.Errorf("there are %d jobs", jobs)
			}

			// A run that was killed too late has left no such job.
			if code := u.killedAtEachStep("delete", "mail", "--with-reruns", "--yes"); code != 0 && code != 4 {
				t.Errorf("the repeated delete exited with %d", code)
			}
			for _, id := range []string{first, second} {
				if _, err := os.Stat(filepath.Join(u.folder(id), "job.json")); err == nil || u.countJobs() > 0 {
					t.Errorf("job %s, or its secret, is left", id)
				}
			}
		})
	}
}
