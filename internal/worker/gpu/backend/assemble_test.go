package backend

import (
	"flag"
	"os"
	"os/exec"
	"path/filepath"
	"testing"

	"capline/internal/base/must"
	"capline/internal/lab/tensortrial"
	"capline/internal/worker/gpu/ptx"
)

var assembler = flag.String("ptxas", "", "the path of NVIDIA's assembler, which PyPI's nvidia-cuda-nvcc-cu12 has")

// The simulator takes much that NVIDIA's tools would refuse.
func TestNVIDIAsAssemblerTakesEveryKernel(t *testing.T) {
	if *assembler == "" {
		t.Skip("it takes -ptxas")
	}
	for arch, targets := range map[ptx.Arch][]string{ptx.Turing: {"sm_75"}, ptx.Ampere: {"sm_86", "sm_120"}} {
		source, kernels := filepath.Join(t.TempDir(), "kernel.ptx"), 0
		g := simulated(arch, func(text string) string {
			kernels++
			must.Get(0, os.WriteFile(source, []byte(text), 0o600))
			for _, target := range targets {
				said, err := exec.Command(*assembler, "--warn-on-spills", "-arch", target, "-o", os.DevNull, source).CombinedOutput()
				if err != nil {
					t.Errorf("%s: %v: %s", target, err, said)
				} else if len(said) > 0 {
					t.Logf("%s, kernel %d of %d bytes: %s", target, kernels, len(text), said)
				}
			}
			return text
		})
		for _, kind := range tensortrial.Kinds {
			for seed := range *trials {
				must.Get(0, try(t, g, kind, seed))
			}
		}
		for _, s := range []stack{tinyDecoder, tinyEncoder} {
			must.Get(0, s.build(200).compare(t, g, 5, 130, 3, 70))
		}
		t.Logf("%d kernels for %v", kernels, targets)
	}
}
