package crashlog

import (
	"fmt"
	"os"
	"os/exec"
	"regexp"
	"strings"
	"sync"
	"testing"
)

const secretWord = 0x5ec2e75ec2e75ec2

// crashes has the ways in which a process ends with a secret on its stack.
var crashes = map[string]func(){
	"panic": func() { byValue([2]uint64{secretWord}, func() { panic("broken") }) },
	"fatal": func() { byValue([2]uint64{secretWord}, new(sync.Mutex).Unlock) },
	// No call that is under way has been given the secret.
	"stale": func() {
		secret := uint64(secretWord)
		leaveOnStack(&secret)
		ignoresArguments(1, 2, 3)
	},
}

//go:noinline
func byValue(secret [2]uint64, crash func()) uint64 {
	crash()
	return secret[0]
}

//go:noinline
func leaveOnStack(secret *uint64) uint64 {
	var frame [64]uint64
	for i := range frame {
		frame[i] = *secret
	}
	return frame[*secret%64]
}

//go:noinline
func ignoresArguments(a, b, c uint64) { crashUnder(a, b, c) }

//go:noinline
func crashUnder(_, _, _ uint64) { panic("broken") }

func TestMain(m *testing.M) {
	if crash := crashes[os.Getenv("CRASH")]; crash != nil {
		if os.Getenv("FILTER") == "true" {
			if _, err := Filter(); err != nil {
				panic(err)
			}
		}
		fmt.Fprintln(os.Stderr, "the program's own 0x1f")
		crash()
	}
	os.Exit(m.Run())
}

func crashing(how string, filtered bool) *exec.Cmd {
	cmd := exec.Command(os.Args[0])
	cmd.Env = append(os.Environ(), "CRASH="+how, fmt.Sprint("FILTER=", filtered), "GOTRACEBACK=system")
	return cmd
}

var placeOfCrash = regexp.MustCompile(`crashlog\.TestMain\(\.\.\.\)\n\t.*crashlog_test\.go:\d+ \+0x`)

func TestACrashShowsWhereItWasAndNoValue(t *testing.T) {
	secret := fmt.Sprintf("%x", secretWord)
	for how := range crashes {
		if plain, _ := crashing(how, false).CombinedOutput(); !strings.Contains(string(plain), secret) && how != "stale" {
			t.Errorf("%s: Go no longer prints the secret, so the filter may be needless:\n%s", how, plain)
		} else {
			t.Logf("%s: without the filter the secret shows: %t", how, strings.Contains(string(plain), secret))
		}
		cmd := crashing(how, true)
		out, _ := cmd.CombinedOutput()
		if strings.Contains(string(out), secret) || !placeOfCrash.Match(out) || !strings.Contains(string(out), "own 0x1f") || cmd.ProcessState.ExitCode() != 2 {
			t.Errorf("%s: it exits with %d, and prints:\n%s", how, cmd.ProcessState.ExitCode(), out)
		}
	}
}

func TestTheFilterTakesOutRegistersAndDumpsAndLeavesEarlierOutput(t *testing.T) {
	const crash = `a row with 0x1f(0x2)
SIGQUIT: quit
main.(*T).f(0xc000012345, {0x5e, 0xc2?, ...}, _)
	/src/main.go:12 +0x1d fp=0xc0000a5e68
000000c0000a5e60: 5ec2e75ec2e75ec2  5ec2e75ec2e75ec2  .^..^..^
 *(object+8) = 0x5ec2e7 <==
rax    0x5ec2e7`
	const want = `a row with 0x1f(0x2)
SIGQUIT: quit
main.(*T).f(...)
	/src/main.go:12 +0x1d fp=_
 *(object+8) = _ <==
rax    _`
	var got strings.Builder
	filter(&got, strings.NewReader(crash))
	if got.String() != want {
		t.Errorf("it gives:\n%s", &got)
	}
}
