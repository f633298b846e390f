package autostart

import (
	"bytes"
	"path/filepath"
	"strings"
	"text/template"

	"capline/internal/base/must"
)

// launchd cannot tell exit codes apart. So it also starts a revoked worker again, which exits at once, each ThrottleInterval.
var agentTemplate = template.Must(template.New("").Parse(`<?xml version="1.0" encoding="UTF-8"?>
<!DOCTYPE plist PUBLIC "-//Apple//DTD PLIST 1.0//EN" "http://www.apple.com/DTDs/PropertyList-1.0.dtd">
<plist version="1.0">
<dict>
	<key>Label</key><string>{{html .Name}}</string>
	<key>ProgramArguments</key>
	<array><string>{{html .Program}}</string><string>worker</string><string>--dir</string><string>{{html .Dir}}</string></array>
	<key>EnvironmentVariables</key>
	<dict>{{range $name, $value := .Variables}}<key>{{html $name}}</key><string>{{html $value}}</string>{{end}}</dict>
	<key>RunAtLoad</key><true/>
	<key>KeepAlive</key><dict><key>SuccessfulExit</key><false/></dict>
	<key>ThrottleInterval</key><integer>60</integer>
	<key>ExitTimeOut</key><integer>20</integer>
	<key>HardResourceLimits</key><dict><key>Core</key><integer>0</integer></dict>
	<key>StandardErrorPath</key><string>{{html .Log}}</string>
</dict>
</plist>
`))

func render(t *template.Template, data any) []byte {
	var text bytes.Buffer
	must.Get(0, t.Execute(&text, data))
	return text.Bytes()
}

func launchd(w Worker, u User) Service {
	variables := map[string]string{}
	for _, variable := range w.Env {
		name, value, _ := strings.Cut(variable, "=")
		variables[name] = value
	}
	path, log := filepath.Join(u.Home, "Library", "LaunchAgents", w.Name+".plist"), filepath.Join(u.Home, "Library", "Logs", w.Name+".log")
	domain := "gui/" + u.ID
	unload := try("launchctl", "bootout", domain+"/"+w.Name)
	return Service{
		Path: path,
		content: render(agentTemplate, struct {
			Worker
			Variables map[string]string
			Log       string
		}{w, variables, log}),
		enable: []step{unload, run("launchctl", "bootstrap", domain, path)}, disable: []step{unload},
		Starts: "when you log in", Log: log,
	}
}
