package main

import (
	"strings"
	"testing"

	"capline/client"
)

func TestAPlacerThatNobodyCanReachKeepsTheClusterFromBeingWhole(t *testing.T) {
	t.Parallel()
	p := newPerson(t)
	up, servers := p.upServers()
	token := p.ok("invite", "--role", "customer", "firm")
	up.interrupt()
	// The second placer listens where its metrics were, and so not at the address in the tokens.
	astray := servers[len(servers)-1]
	for _, s := range servers[:len(servers)-1] {
		role, _, _ := strings.Cut(s.Name, "-")
		p.start(role, "--config", s.Config)
	}
	p.start("placer", "--config", astray.Config, "--listen", astray.Metrics, "--metrics", "")
	withConfig := []string{"--config", servers[0].Config}
	for asker, flags := range map[*person][]string{&p: nil, new(newPerson(t)): withConfig} {
		eventually(t, func() (bool, any) {
			status := asker.run(append([]string{"cluster", "status"}, flags...)...)
			return status.code == 1 && strings.Contains(status.stdout, "no placer answers at "+astray.Addr), status
		})
	}

	// A gateway that only outsiders can pass brings it a customer.
	outsider, err := client.New(token, client.Options{Placers: []string{astray.Metrics}})
	must(t, err)
	defer outsider.Close()
	_, err = outsider.WhoAmI(t.Context())
	must(t, err)
	p.ok(append([]string{"cluster", "forget", astray.Addr}, withConfig...)...)
	p.wholeStatus(withConfig...)
}
