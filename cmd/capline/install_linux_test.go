package main

import (
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
)

// The only service manager on its PATH does nothing, and its configuration folder is the test's.
func TestAnInstalledWorkersUnitStartsThatWorker(t *testing.T) {
	t.Parallel()
	w := newCluster(t).addWorkers("owner", 1)[0]
	tools, config := t.TempDir(), t.TempDir()
	for _, name := range []string{"systemctl", "loginctl"} {
		must(t, os.Symlink("/bin/true", filepath.Join(tools, name)))
	}
	w.env = []string{"PATH=" + tools, "HOME=" + config, "XDG_CONFIG_HOME=" + config, "NO_PROXY=example.test"}
	w.exits(4, "no worker has joined", "worker", "install", "--dir", t.TempDir())
	w.exits(1, "is running", "worker", "install")
	w.interrupt()

	installed := ask[struct{ File string }](w.person, "worker", "install")
	unit, err := os.ReadFile(installed.File)
	must(t, err)
	start := regexp.MustCompile(`(?m)^ExecStart=:"(.*)" worker --dir "(.*)"$`).FindStringSubmatch(string(unit))
	if start == nil || !strings.HasPrefix(installed.File, config) || !strings.Contains(string(unit), `Environment="NO_PROXY=example.test"`) {
		t.Fatalf("%s has\n%s", installed.File, unit)
	}
	manager := newPerson(t)
	manager.program = start[1]
	manager.start("worker", "--dir", start[2]).awaitOutput()
	w.awaitState("idle")
	w.ok("worker", "install")

	w.ok("worker", "uninstall")
	if _, err := os.Stat(installed.File); err == nil || !strings.Contains(w.ok("worker", "uninstall"), "not installed") {
		t.Error("the unit is still there")
	}
}
