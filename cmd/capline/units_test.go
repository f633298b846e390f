package main

import (
	"os"
	"regexp"
	"testing"
)

func TestEveryUnitRestartsAProcessThatPanicsOrIsHungUpOn(t *testing.T) {
	restarts, exempts := regexp.MustCompile(`(?ms)^Restart=on-failure$.*^RestartForceExitStatus=SIGHUP SIGPIPE$`), regexp.MustCompile(`(?m)^(RestartPrevent|Success)ExitStatus=.*\b2\b`)
	for _, role := range []string{"ledger", "placer", "worker"} {
		unit, err := os.ReadFile("../../deploy/capline-" + role + ".service")
		if must(t, err); !restarts.Match(unit) || exempts.Match(unit) {
			t.Errorf("the %s's unit would not restart it after an exit with 2, SIGHUP or SIGPIPE", role)
		}
	}
}
