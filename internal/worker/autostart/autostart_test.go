//go:build unix

package autostart

import (
	"bytes"
	"encoding/xml"
	"errors"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"golang.org/x/text/encoding/unicode"

	"capline/internal/base/must"
)

var awkward = Worker{Name: "capline-worker", Program: "/opt/Zoë & Co/capline", Dir: `/data/100% <"$HOME">`, Env: []string{"HTTPS_PROXY=http://a:b%40c@proxy:3128"}}

// standIns leaves nothing on the PATH but service managers that only note their arguments. One call of theirs may fail.
func standIns(t *testing.T, failing string) (u User, calls func() []string) {
	tools, home := t.TempDir(), t.TempDir()
	noted := filepath.Join(tools, "calls")
	script := "#!/bin/sh\necho \"${0##*/} $*\" >>'" + noted + "'\ncase \"$*\" in *'" + failing + "'*) echo refused; exit 1;; esac\n"
	for _, name := range []string{"systemctl", "loginctl", "launchctl", "schtasks"} {
		must.Get(0, os.WriteFile(filepath.Join(tools, name), []byte(script), 0o700))
	}
	t.Setenv("PATH", tools)
	return User{Name: `PC\Zoë`, ID: "501", Home: home, Config: filepath.Join(home, "config")}, func() []string {
		text := strings.ReplaceAll(string(must.Get(os.ReadFile(noted))), home, "~")
		must.Get(0, os.Remove(noted))
		return strings.Split(strings.TrimSpace(text), "\n")
	}
}

// texts returns all that stands between the tags of a file that must be well formed.
func texts(t *testing.T, content []byte) (found []string) {
	decoder := xml.NewDecoder(bytes.NewReader(content))
	decoder.CharsetReader = func(_ string, r io.Reader) (io.Reader, error) { return r, nil }
	for {
		token, err := decoder.Token()
		if errors.Is(err, io.EOF) {
			return found
		} else if err != nil {
			t.Fatal(err)
		}
		if text, is := token.(xml.CharData); is {
			found = append(found, string(text))
		}
	}
}

func TestAServiceIsInstalledAndRemovedOnEachSystem(t *testing.T) {
	for system, c := range map[string]struct {
		path            string
		parts           func([]byte) []string
		has             []string
		enable, disable string
	}{
		"linux": {
			"config/systemd/user/capline-worker.service", func(unit []byte) []string { return strings.Split(string(unit), "\n") },
			[]string{`ExecStart=:"/opt/Zoë & Co/capline" worker --dir "/data/100%% <\"$HOME\">"`, `Environment="HTTPS_PROXY=http://a:b%%40c@proxy:3128"`, "Restart=on-failure"},
			"systemctl --user enable capline-worker.service", "systemctl --user disable --now capline-worker.service",
		},
		"darwin": {
			"Library/LaunchAgents/capline-worker.plist", func(plist []byte) []string { return texts(t, plist) },
			[]string{awkward.Program, awkward.Dir, "HTTPS_PROXY", "http://a:b%40c@proxy:3128", "RunAtLoad"},
			"launchctl bootstrap gui/501 ~/Library/LaunchAgents/capline-worker.plist", "launchctl bootout gui/501/capline-worker",
		},
		"windows": {
			"config/capline/capline-worker.xml", func(task []byte) []string {
				return texts(t, must.Get(unicode.UTF16(unicode.LittleEndian, unicode.ExpectBOM).NewDecoder().Bytes(task)))
			},
			[]string{`--headless "` + awkward.Program + `" worker --dir "` + awkward.Dir + `"`, `PC\Zoë`, "PT0S"},
			"schtasks /Create /F /TN capline-worker /XML ~/config/capline/capline-worker.xml", "schtasks /Delete /F /TN capline-worker",
		},
	} {
		u, calls := standIns(t, "no call has this")
		s, path := must.Get(For(system, awkward, u)), filepath.Join(u.Home, c.path)
		for range 2 {
			if caveats, err := s.Install(t.Context()); err != nil || len(caveats) > 0 || !slices.Contains(calls(), c.enable) {
				t.Errorf("%s: installing gives %v, %v, or did not call %s", system, caveats, err, c.enable)
			}
		}
		parts := c.parts(must.Get(os.ReadFile(path)))
		for _, part := range c.has {
			if !slices.Contains(parts, part) {
				t.Errorf("%s: its file lacks %q: %q", system, part, parts)
			}
		}
		if mode := must.Get(os.Stat(path)).Mode(); mode != 0o600 {
			t.Errorf("%s: its file has the mode %v", system, mode)
		}
		if err := s.Uninstall(t.Context()); err != nil || !slices.Contains(calls(), c.disable) || !errors.Is(s.Uninstall(t.Context()), ErrNotInstalled) {
			t.Errorf("%s: removing gives %v, did not call %s, or left the file", system, err, c.disable)
		}
	}
}

func TestAnInstallationSaysWhatTheServiceManagerRefused(t *testing.T) {
	u, _ := standIns(t, "enable-linger")
	if caveats, err := must.Get(For("linux", awkward, u)).Install(t.Context()); err != nil || len(caveats) != 1 || !strings.Contains(caveats[0], "logged in") {
		t.Errorf("without lingering it gives %v, %v", caveats, err)
	}
	u, _ = standIns(t, "daemon-reload")
	s := must.Get(For("linux", awkward, u))
	_, err := s.Install(t.Context())
	if _, absent := os.Stat(s.Path); err == nil || !strings.Contains(err.Error(), "refused") || absent == nil {
		t.Errorf("without systemd it gives %v, or leaves its file", err)
	}
	if _, err := For("linux", Worker{Dir: "/a\nExecStartPre=b"}, u); err == nil {
		t.Error("a path with a line's end was taken")
	}
}

func TestSystemdTakesTheUnitOfAProgramAtAnyPath(t *testing.T) {
	if _, err := exec.LookPath("systemd-analyze"); err != nil {
		t.Skip(err)
	}
	u, w := User{Config: t.TempDir()}, awkward
	for _, folder := range []string{"Zoë & 100% $CO", "o'brien"} {
		w.Program = filepath.Join(t.TempDir(), folder, "capline")
		service := systemd(w, u)
		for path, content := range map[string][]byte{w.Program: []byte("#!/bin/sh\n"), service.Path: service.content} {
			must.Get(0, errors.Join(os.MkdirAll(filepath.Dir(path), 0o700), os.WriteFile(path, content, 0o700)))
		}
		if said, err := exec.CommandContext(t.Context(), "systemd-analyze", "verify", "--man=no", service.Path).CombinedOutput(); err != nil && bytes.Contains(said, []byte(w.Name)) {
			t.Errorf("in %s: %s", folder, said)
		}
	}
}
