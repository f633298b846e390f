package autostart

import (
	"path/filepath"
	"regexp"
	"strings"

	"capline/deploy"
)

var execStart = regexp.MustCompile(`(?m)^ExecStart=.*\n`)

// unitWord quotes one as systemd.syntax(7) has it.
func unitWord(word string) string {
	return `"` + strings.NewReplacer(`\`, `\\`, `"`, `\"`, `%`, `%%`).Replace(word) + `"`
}

func systemd(w Worker, u User) Service {
	program := unitWord(w.Program)
	if strings.ContainsAny(w.Program, `'"\*?[`) { // systemd takes these in an argument, and in no program's path.
		program = `/bin/sh -c 'exec "$0" "$@"' ` + program
	}
	lines := "ExecStart=:" + program + " worker --dir " + unitWord(w.Dir) + "\n" // The colon keeps a $ as it is.
	for _, variable := range w.Env {
		lines += "Environment=" + unitWord(variable) + "\n"
	}
	unit := w.Name + ".service"
	return Service{
		Path: filepath.Join(u.Config, "systemd", "user", unit), content: []byte(execStart.ReplaceAllLiteralString(deploy.WorkerUnit, lines)),
		enable: []step{
			run("systemctl", "--user", "daemon-reload"), run("systemctl", "--user", "enable", unit), run("systemctl", "--user", "restart", unit),
			{command: []string{"loginctl", "--no-ask-password", "enable-linger"}, caveat: "It runs only while you are logged in"},
		},
		disable: []step{run("systemctl", "--user", "disable", "--now", unit)},
		Starts:  "with the machine", Log: "journalctl --user -u " + w.Name,
	}
}
