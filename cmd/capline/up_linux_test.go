package main

import (
	"fmt"
	"os"
	"strings"
	"testing"

	"capline/internal/base/hostmemory"
)

func TestLedgersOnOneMachineDoNotEachCountOnAllItsMemory(t *testing.T) {
	t.Parallel()
	if os.Getenv("GOMEMLIMIT") != "" {
		t.Skip("GOMEMLIMIT overrides the shares")
	}
	type server struct {
		Name string
		PID  int
	}
	var sum int64
	for _, s := range decode[struct{ Servers []server }](t, newPerson(t).start("up", "--json").awaitOutput()).Servers {
		if !strings.HasPrefix(s.Name, "ledger") {
			continue
		}
		environment, err := os.ReadFile(fmt.Sprintf("/proc/%d/environ", s.PID))
		must(t, err)
		var limit int64
		_, setting, _ := strings.Cut(string(environment), "GOMEMLIMIT=")
		_, err = fmt.Sscan(setting, &limit)
		must(t, err)
		sum += limit
	}
	if total := hostmemory.Total(); sum > total || sum < total/2 {
		t.Errorf("the ledgers may use %d bytes of %d", sum, total)
	}
}
