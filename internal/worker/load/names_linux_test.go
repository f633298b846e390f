package load

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"capline/internal/base/must"
)

// A worker starts its sandboxes through /proc/self/exe, so the kernel calls them exe.
func TestASandboxOfAnotherFileIsCaplines(t *testing.T) {
	link := filepath.Join(t.TempDir(), "exe")
	must.Get(0, os.Symlink(must.Get(exec.LookPath("sh")), link))
	for name, want := range map[string]bool{"capline-sandbox": true, "chromium": false} {
		child := exec.CommandContext(t.Context(), link)
		child.Args = []string{name}
		input := must.Get(child.StdinPipe())
		must.Get(0, child.Start())
		for !strings.HasPrefix(string(must.Get(os.ReadFile(fmt.Sprintf("/proc/%d/cmdline", child.Process.Pid)))), name) {
			time.Sleep(time.Millisecond)
		}
		if got := thisSystem().isCapline(child.Process.Pid); got != want {
			t.Errorf("%s is Capline's: %v", name, got)
		}
		must.Get(0, input.Close())
		must.Get(0, child.Wait())
	}
}
