package main

import (
	"errors"
	"io"
	"net/http"
	"net/http/cookiejar"
	"net/url"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"capline/client"
	"capline/internal/proto/layout"
)

func TestAPlacerThatNobodyCanReachKeepsTheClusterFromBeingWhole(t *testing.T) {
	t.Parallel()
	p := newPerson(t)
	up, servers := p.upServers()
	token := p.ok("invite", "--role", "customer", "firm")
	up.interrupt()
	astray := servers[len(servers)-1]
	for _, s := range servers[:len(servers)-1] {
		role, _, _ := strings.Cut(s.Name, "-")
		p.start(role, "--config", s.Config)
	}
	withConfig := []string{"--config", servers[0].Config}
	awaitLinks := func(links int) {
		eventually(t, func() (bool, any) {
			status := p.run(append([]string{"cluster", "status", "--json"}, withConfig...)...)
			return status.stdout != "" && slices.ContainsFunc(decode[layout.Health](t, status.stdout).Placers(), func(placer layout.Placer) bool {
				return placer.Addr.String() == astray.Addr && len(placer.Ledgers) == links
			}), status
		})
	}
	// The ledgers may not have kept the second placer on their lists from so short a run. After its crash they are sure to expect it.
	crashing := p.start("placer", "--config", astray.Config)
	awaitLinks(3)
	crashing.kill()
	crashing.wait()
	awaitLinks(0)

	// It now listens where its metrics were, and so not at the address in the tokens.
	p.start("placer", "--config", astray.Config, "--listen", astray.Metrics, "--metrics", "")
	for asker, flags := range map[*person][]string{&p: nil, new(newPerson(t)): withConfig} {
		eventually(t, func() (bool, any) {
			status := asker.run(append([]string{"cluster", "status"}, flags...)...)
			return status.code == 1 && strings.Contains(status.stdout, "no placer answers at "+astray.Addr), status
		})
	}

	site := decode[struct{ URL string }](t, p.start("console", "--listen", "127.0.0.1:0", "--json").awaitOutput()).URL
	operator, err := os.ReadFile(filepath.Join(p.home, "operator.token"))
	must(t, err)
	jar, err := cookiejar.New(nil)
	must(t, err)
	eventually(t, func() (bool, any) {
		answer, err := (&http.Client{Jar: jar}).PostForm(site+"/login", url.Values{"token": {string(operator)}, "next": {"/cluster"}})
		must(t, err)
		page, err := io.ReadAll(answer.Body)
		must(t, errors.Join(err, answer.Body.Close()))
		return strings.Contains(string(page), "no placer answers at "+astray.Addr), string(page)
	})

	// A gateway that only outsiders can pass brings it a customer.
	outsider, err := client.New(token, client.Options{Placers: []string{astray.Metrics}})
	must(t, err)
	defer outsider.Close()
	_, err = outsider.WhoAmI(t.Context())
	must(t, err)
	p.ok(append([]string{"cluster", "forget", astray.Addr}, withConfig...)...)
	p.wholeStatus(withConfig...)
}
