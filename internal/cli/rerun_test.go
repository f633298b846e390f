package cli

import (
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"capline/internal/lab/clustertest"
	"capline/internal/lab/functiontest"
)

func TestARerunOfTheLastReleaseIsFoundThoughItsSizesWereOthers(t *testing.T) {
	t.Parallel()
	release, firm, module := clustertest.Release(t, "7781b03"), newIdleCustomer(t), filepath.Join(t.TempDir(), "tiny.wasm")
	noError(t, os.WriteFile(module, functiontest.Tiny{Text: `{"abi": 1, "result_bytes": 9}`}.Assemble(), 0o600))
	firm.submitWith(release, batchOf(t, 0, 20, "", 0), "--cap", "100%", "--name", "mail", "--function", module, "--result-bytes", "100")
	firm.run(exitOK, "cancel", "mail")
	colleague := firm
	colleague.home = t.TempDir()
	noError(t, os.CopyFS(colleague.home, os.DirFS(firm.home)))
	rerun := []string{"rerun", "mail", "--function", module, "--name", "again"}
	earlier := exec.CommandContext(t.Context(), release, slices.Concat(rerun, []string{"--home", firm.home})...)
	earlier.Env = append(os.Environ(), "CAPLINE_TOKEN=")
	id, err := earlier.Output()
	noError(t, err)
	if now := firm.run(exitOK, rerun...); now != string(id) {
		t.Errorf("the repeat of %s is %s", id, now)
	}
	if said := colleague.run(exitHeld, rerun...); !strings.Contains(said, "from another profile") {
		t.Error(said)
	}
	if said := firm.run(exitHeld, append(rerun, "--result-bytes", "100")...); strings.Contains(said, "from another profile") {
		t.Errorf("sizes that were asked for: %s", said)
	}
}
