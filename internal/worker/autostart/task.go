package autostart

import (
	"errors"
	"path/filepath"
	"strings"
	"text/template"

	"golang.org/x/text/encoding/unicode"
)

// Left to itself Windows would end a task after three days, and on battery. A headless console shows no window that could be closed.
// The task has its user's own environment, so it needs no Worker.Env.
var taskTemplate = template.Must(template.New("").Parse(`<?xml version="1.0" encoding="UTF-16"?>
<Task version="1.2" xmlns="http://schemas.microsoft.com/windows/2004/02/mit/task">
	<Triggers><LogonTrigger><UserId>{{html .User}}</UserId></LogonTrigger></Triggers>
	<Principals><Principal id="Volunteer"><UserId>{{html .User}}</UserId><LogonType>InteractiveToken</LogonType></Principal></Principals>
	<Settings>
		<MultipleInstancesPolicy>IgnoreNew</MultipleInstancesPolicy>
		<DisallowStartIfOnBatteries>false</DisallowStartIfOnBatteries>
		<StopIfGoingOnBatteries>false</StopIfGoingOnBatteries>
		<ExecutionTimeLimit>PT0S</ExecutionTimeLimit>
		<Priority>5</Priority>
		<RestartOnFailure><Interval>PT1M</Interval><Count>3</Count></RestartOnFailure>
	</Settings>
	<Actions Context="Volunteer"><Exec><Command>%SystemRoot%\System32\conhost.exe</Command><Arguments>{{html .Arguments}}</Arguments></Exec></Actions>
</Task>
`))

// windowsPath quotes one. It has no quote of its own, but may end with a backslash.
func windowsPath(path string) string {
	if strings.HasSuffix(path, `\`) {
		path += `\`
	}
	return `"` + path + `"`
}

func scheduledTask(w Worker, u User) (Service, error) {
	if strings.Count(w.Program+w.Dir, "%") > 1 {
		return Service{}, errors.New("a scheduled task takes what stands between two % for a variable: move the program or the worker's folder to a path without them")
	}
	arguments := "--headless " + windowsPath(w.Program) + " worker --dir " + windowsPath(w.Dir)
	content, err := unicode.UTF16(unicode.LittleEndian, unicode.UseBOM).NewEncoder().Bytes(render(taskTemplate, struct{ User, Arguments string }{u.Name, arguments}))
	path := filepath.Join(u.Config, "capline", w.Name+".xml")
	end := try("schtasks", "/End", "/TN", w.Name)
	return Service{
		Path: path, content: content,
		enable:  []step{end, run("schtasks", "/Create", "/F", "/TN", w.Name, "/XML", path), run("schtasks", "/Run", "/TN", w.Name)},
		disable: []step{end, run("schtasks", "/Delete", "/F", "/TN", w.Name)},
		Starts:  "when you log in",
	}, err
}
