package cli

import (
	"encoding/json"
	"errors"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"capline/client"
	"capline/internal/proto/job"
)

func runHere(t *testing.T, args ...string) (code int, stdout, stderr string) {
	var out, errs strings.Builder
	code = Run(t.Context(), append(args, "--home", t.TempDir()), strings.NewReader(""), &out, &errs)
	return code, out.String(), errs.String()
}

func TestEveryCommandHasExamplesWhoseFlagsExist(t *testing.T) {
	var check func(cmd *cobra.Command)
	check = func(cmd *cobra.Command) {
		if cmd.Short == "" || cmd.Example == "" && !cmd.HasSubCommands() && !cmd.Hidden {
			t.Errorf("%s lacks a description or an example", cmd.CommandPath())
		}
		checkCommandLines(t, cmd.Example)
		for _, sub := range cmd.Commands() {
			check(sub)
		}
	}
	check(new(app).rootCommand())
}

func TestTheManualsUseCommandsAndFlagsThatExist(t *testing.T) {
	for _, name := range strings.Fields("../README ../drills/README customer volunteer inputs functions reference " +
		"operator recovery blob-stores guarantees scheduling testing") {
		text, err := os.ReadFile("../../docs/" + name + ".md")
		if err != nil || checkCommandLines(t, string(text)) == 0 {
			t.Errorf("%s.md has no commands: %v", name, err)
		}
	}
}

var commandLine = regexp.MustCompile("(?m)(?:^ *|`)capline ([^`\n]+)")

func checkCommandLines(t *testing.T, text string) int {
	lines := commandLine.FindAllStringSubmatch(text, -1)
	for _, line := range lines {
		cmd, args, err := new(app).rootCommand().Find(strings.Fields(line[1]))
		if err == nil {
			err = cmd.ParseFlags(args)
		}
		// Prose may name a flag without a value.
		if _, bare := errors.AsType[*pflag.ValueRequiredError](err); err != nil && !bare {
			t.Errorf("capline %s: %v", line[1], err)
		}
	}
	return len(lines)
}

func TestTryDoesNotOverwriteItsInput(t *testing.T) {
	path, input := filepath.Join(t.TempDir(), "mail.csv"), "id,text\na,hello\n"
	if err := os.WriteFile(path, []byte(input), 0o600); err != nil {
		t.Fatal(err)
	}
	code, _, _ := runHere(t, "try", path, "-o", path)
	if kept, _ := os.ReadFile(path); code != exitUsage || string(kept) != input {
		t.Errorf("code %d, and the input is now %q", code, kept)
	}
}

func TestMistypedCommandLinesAreUsageErrors(t *testing.T) {
	for line, cause := range map[string]string{
		"sumbit": "try submit;", "owners lsit": "lsit", "status": "takes JOB, and got 0", "try my mail": "takes PATH, and got 2", "jobs extra": "extra",
		"jobs --frob": "--frob", "try x -o a --summary": "summary", "console --tls-cert a": "tls-key", "plan --groups 9 --merge-margin 0": "at least 1",
		"worker set": "give a setting",
	} {
		code, stdout, stderr := runHere(t, strings.Fields(line)...)
		if code != exitUsage || stdout != "" || strings.Count(stderr, "--help") != 1 || !strings.Contains(stderr, cause) {
			t.Errorf("capline %s: code %d, %q, %q", line, code, stdout, stderr)
		}
	}
}

func TestUpRefusesAClusterThatCannotBe(t *testing.T) {
	for _, flag := range []string{"--placers=0", "--ledgers=0", "--ledgers=2", "--replicas=4", "--replicas=5"} {
		if code, _, stderr := runHere(t, "up", flag); code != exitUsage {
			t.Errorf("%s: code %d, %q", flag, code, stderr)
		}
	}
}

func TestTheCapThatPlanSuggestsWorks(t *testing.T) {
	for _, size := range [][2]string{{"1210", "8"}, {"600000", "400"}, {"7", "5"}, {"9999999", "33"}, {"30", "4"}} {
		args := []string{"plan", "--json", "--groups", size[0], "--owners", size[1]}
		code, stdout, _ := runHere(t, args...)
		var report planReport
		if err := json.Unmarshal([]byte(stdout), &report); err != nil || code != exitHeld {
			t.Fatalf("%v: code %d, %q: %v", size, code, stdout, err)
		}
		if code, stdout, _ := runHere(t, append(args, "--cap", report.SmallestCap.String())...); code != exitOK {
			t.Errorf("%v: the suggested %s gives %s", size, &report.SmallestCap, stdout)
		}
	}
}

func TestAPercentageIsTheSameCapAsItsShare(t *testing.T) {
	for text, want := range map[string]uint32{"0.5%": 500, "0.005": 500, "29%": 29_000, "0.07%": 70, "100%": 100_000, "0.0099": 990} {
		var s share
		err := s.Set(text)
		if got, _ := job.CapGroups(float64(s), 100_000); err != nil || got != want {
			t.Errorf("%s gives %d groups, want %d: %v", text, got, want, err)
		}
	}
	for _, text := range []string{"", "%", "0", "-1%", "101%", "0,5%", "Inf", "half", "0.01", "1e-2", "0.05", ".5", "1", "5"} {
		if new(share).Set(text) == nil {
			t.Errorf("%q is taken for a cap", text)
		}
	}
}

func TestAJobIsNamedOnlyWithoutDoubt(t *testing.T) {
	jobs := []client.JobStatus{{ID: client.JobID{0xab, 0xcd, 1}, Name: "mail"}, {ID: client.JobID{0xab, 0xcd, 2}}, {ID: client.JobID{0x12}, Name: "abcd02"}}
	for arg, want := range map[string]int{"mail": exitOK, "ABCD01": exitOK, "abcd": exitUsage, "abcd02": exitUsage, "12": exitNotFound, "": exitNotFound} {
		id, err := matchJob(jobs, nil, arg)
		if err == nil && (want != exitOK || id != jobs[0].ID) || err != nil && exitCode(err) != want {
			t.Errorf("%q gives %v, %v", arg, id, err)
		}
	}
}
