package agent

import (
	"context"
	"net"

	"capline/internal/proto/exchange"
	"capline/internal/proto/ident"
	"capline/internal/proto/spec"
	"capline/internal/worker/fetcher"
	"capline/internal/worker/runner"
)

// Hasty makes a machine try other placers after about a second.
func Hasty(config Config) Config {
	config.haste = 4
	return config
}

// Hastier makes a halted machine ask what it holds about every second.
func Hastier(config Config) Config {
	config.haste = 9
	return config
}

// Halted reports that a pause has taken hold.
func (a *Agent) Halted() bool { return a.runner.Halted() }

// SharingAName makes each of a machine's placers seem to share its name with another.
func SharingAName(config Config, other string) Config {
	config.siblings = func(context.Context, string, net.Addr) []string { return []string{other} }
	return config
}

// CheckingWith replaces the check of the machine's sandbox.
func CheckingWith(config Config, check func(context.Context) error) Config {
	config.sandboxReady = check
	return config
}

// Wary makes a machine's first rest from a job outlast a test, however slow the host.
func Wary(config Config) Config {
	config.jobRest = runner.LongestRest
	return config
}

// SlowToRetry makes a machine's first wait between tries at data its longest.
func SlowToRetry(config Config) Config {
	config.dataRest = fetcher.LongestRest
	return config
}

// Lacking replaces the test of the machine's abilities.
func Lacking(config Config, lacks spec.Abilities, reason error) Config {
	config.lacking = func() (spec.Abilities, error) { return lacks, reason }
	return config
}

// Downloads reports whether the machine would fetch the data of its tasks, and other data.
func (a *Agent) Downloads() (forTasks, forOthers bool) {
	a.loop.Lock()
	defer a.loop.Unlock()
	return machine{a}.TakesData(true), machine{a}.TakesData(false)
}

// NeverFinishing keeps each task running until the machine stops.
func NeverFinishing(config Config) Config {
	config.Hooks.Attempt = func(ctx context.Context, _ ident.Job, _ ident.Task, _ func() ([]byte, exchange.Failure)) ([]byte, exchange.Failure, bool) {
		<-ctx.Done()
		return nil, exchange.Disowned, false
	}
	return config
}

// Started counts the tasks that have left the queue.
func (a *Agent) Started() int {
	a.loop.Lock()
	defer a.loop.Unlock()
	return a.runner.Started()
}
