package main

import (
	"os"
	"slices"
	"strings"
	"testing"
)

type invitations struct {
	Invitations []struct{ Name, Token string }
}

func TestNoHeaderAndNoSecondSpellingBecomesAnOwner(t *testing.T) {
	t.Parallel()
	p := newCluster(t)
	table := fileOf(t, "signups", "\ufeffName;Email\r\n\"Lee; Ann\";ann@example.com\r\nZoë;zoe@example.com\r\n;\r\n")
	for _, path := range []string{table, fileOf(t, "list.txt", "Full name\nann\n"), fileOf(t, "one.csv", "Wer\nann\n")} {
		p.exits(2, "--names-column", "invite", "--names-from", path)
	}
	p.exits(2, "two caps", "invite", "--names-from", fileOf(t, "list.txt", "ann\nbob\nANN\n"))
	p.ok("invite", "--names-from", table, "--names-column", "name")
	p.ok("invite", "--names-from", fileOf(t, "firms.txt", "Acme, Inc.\n"), "--whole-lines")
	for _, name := range []string{"ZOË", "zoe\u0308", "Lee;  Ann"} {
		if e := p.run("invite", "new", name); e.code == 0 || !strings.Contains(e.stderr, "differs only in case or spacing") {
			t.Errorf("%q: %+v", name, e)
		}
	}
	var names []string
	for _, owner := range ask[struct{ Owners []struct{ Name string } }](p, "owners", "list").Owners {
		names = append(names, owner.Name)
	}
	if !slices.Equal(names, []string{"Lee; Ann", "Zoë", "Acme, Inc."}) {
		t.Errorf("the owners are %q", names)
	}
}

func TestInvitationsThatCouldNotBeWrittenAreReissuedUntilTheyAreUsed(t *testing.T) {
	t.Parallel()
	full, err := os.OpenFile("/dev/full", os.O_WRONLY, 0)
	if err != nil {
		t.Skip(err)
	}
	defer func() { must(t, full.Close()) }()
	p, list := newCluster(t), fileOf(t, "owners.txt", "ann\nbob\n")
	var said strings.Builder
	invite := p.command(t.Context(), "invite", "--names-from", list)
	if invite.Stdout, invite.Stderr = full, &said; invite.Run() == nil || !strings.Contains(said.String(), "`capline owners reissue`") {
		t.Fatalf("invite said %q", said.String())
	}
	replaced := ask[invitations](p, "owners", "reissue", "--names-from", list).Invitations
	p.ok("owners", "reissue", "bob")
	newPerson(t).exits(3, "", "worker", replaced[1].Token)
	ann := newPerson(t)
	ann.start("worker", replaced[0].Token)
	eventually(t, func() (bool, any) {
		machines := p.ok("machines", "list")
		return strings.Contains(machines, "ann"), machines
	})
	if e := p.run("owners", "reissue", "ann", "bob"); e.code == 0 || !strings.Contains(e.stderr, "machines have joined") || !strings.HasPrefix(e.stdout, "bob") {
		t.Errorf("got %+v", e)
	}
}
