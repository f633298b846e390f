package cli

import (
	"io/fs"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"
)

var advice = regexp.MustCompile("(?:`|<code>)capline ([a-z][^`<\n]*)[`<]")

// The tests that start real processes are read as text: one of their lines must have the command's name and flags.
func TestEveryCommandThatAMessageAdvisesExistsAndIsRunByATest(t *testing.T) {
	var tried []string
	advised := map[string]string{}
	err := filepath.WalkDir("../..", func(path string, _ fs.DirEntry, err error) error {
		if kind := filepath.Ext(path); err != nil || kind != ".go" && kind != ".html" || strings.Contains(path, "experiments") {
			return err
		}
		text, err := os.ReadFile(path)
		for line := range strings.Lines(string(text)) {
			if strings.HasSuffix(path, "_test.go") {
				tried = append(tried, line)
			} else if !strings.HasPrefix(strings.TrimSpace(line), "//") {
				for _, found := range advice.FindAllStringSubmatch(line, -1) {
					advised[found[1]] = path
				}
			}
		}
		return err
	})
	if err != nil || len(advised) < 30 {
		t.Fatalf("found %d commands: %v", len(advised), err)
	}
	for line, path := range advised {
		cmd, args, err := new(app).rootCommand().Find(strings.Fields(line))
		if err != nil || cmd.HasSubCommands() && !cmd.Runnable() {
			t.Errorf("%s advises `capline %s`, which is no command: %v", path, line, err)
			continue
		}
		words := []string{cmd.Name()}
		for _, arg := range args {
			if name, isFlag := strings.CutPrefix(arg, "--"); isFlag && name != "help" {
				if words = append(words, arg); cmd.Flag(name) == nil {
					t.Errorf("%s advises `capline %s`, which has no %s", path, line, arg)
				}
			}
		}
		runs := func(test string) bool {
			return !slices.ContainsFunc(words, func(word string) bool { return !strings.Contains(test, `"`+word+`"`) })
		}
		if !slices.ContainsFunc(tried, runs) {
			t.Errorf("%s advises `capline %s`, and no test runs %q", path, line, words)
		}
	}
}
