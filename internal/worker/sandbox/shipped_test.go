package sandbox

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"encoding/json"
	"fmt"
	"os"
	"testing"

	"capline/internal/inference/shipped"
	"capline/internal/worker/tensorhost"
	simd "capline/internal/worker/tensorhost/vector"
	"capline/internal/worker/tensorop"
)

// shippedRows is the digest of all the rows that the tiny models give. It changes only with them, or with what the module computes.
const shippedRows = "d3cce2f21b0537eab1dffe6d9ad2e94b3a404e8586d9360b8a2e222e1ff6cdde"

const tinyModels = "../../inference/testdata/"

// .ci/run also runs this for arm64, under an emulator that can start no process. So the machines are in the test's own.
func TestTheModelsModuleGivesTheSameBytesOnEveryProcessor(t *testing.T) {
	t.Parallel()
	code := t.TempDir()
	for _, set := range simd.Sets() {
		t.Run(set.Name, func(t *testing.T) {
			checkShippedRows(t, settings{Instructions: set.Name, CodeDir: code, MayInterpret: true})
		})
	}
	t.Run("interpreted", func(t *testing.T) { checkShippedRows(t, settings{MustInterpret: true, MayInterpret: true}) })
}

func checkShippedRows(t *testing.T, s settings) {
	if testing.Short() {
		t.Skip("it compiles a large module")
	}
	var cases map[string]struct{ Outputs []struct{ Text string } }
	must(0, json.Unmarshal(must(os.ReadFile(tinyModels+"pytorch.json")), &cases))
	var rows []byte
	for _, model := range []struct{ task, params string }{
		{"classify", `{"scores": true, "token_checksum": true}`},
		{"embed", ""},
		{"prompt", `{"prompt": "{document}\nWell?", "labels": ["QZX", "QZJ", "Q"], "scores": true, "reason": true}`},
	} {
		s.MemoryLimit, s.DataPath = 256<<20, tinyModels+model.task+".model"
		s.DataBytes = must(os.Stat(s.DataPath)).Size()
		m := must(newMachine(s, t.Output()))
		parent := &parentInProcess{machine: m}
		m.ask = parent.answer
		must(0, m.compile(shipped.Module()))
		must(0, m.start([]byte(model.params)))
		parent.begin()
		for _, sample := range cases[model.task].Outputs {
			input := append(binary.LittleEndian.AppendUint32(nil, uint32(len(sample.Text))), sample.Text...)
			parent.fresh = true
			if rows = append(rows, must(m.call(RunLong, bytes.NewReader(input)))...); !m.rewind() {
				t.Fatal("it cannot undo a call")
			}
		}
	}
	if got := fmt.Sprintf("%x", sha256.Sum256(rows)); got != shippedRows {
		t.Errorf("the digest is %s, of\n%s", got, rows)
	}
}

// A parentInProcess answers a machine's questions with a back end of its own.
type parentInProcess struct {
	machine *machine
	model   tensorop.Model
	backend *tensorhost.Backend
	fresh   bool
}

// begin makes a back end whose calls begin after the lists so far.
func (p *parentInProcess) begin() {
	model := p.model
	p.backend, p.fresh = tensorhost.NewBackend(must(newTensorHost(p.machine.settings, &p.machine.data)), &model), true
}

func (p *parentInProcess) answer(kind byte, body []byte) ([]byte, error) {
	if kind == kindShape {
		p.model.Bounds = p.machine.recorder.Bounds()
		p.begin()
		return nil, nil
	}
	list, _, _ := tensorop.CutList(body)
	fetched, _, err := p.backend.Run(background, []tensorop.Work{{Fresh: p.fresh, List: list}})
	p.model.Start, p.fresh = append(p.model.Start, list), false
	return tensorop.AsBytes(must(fetched, err)[0]), nil
}
