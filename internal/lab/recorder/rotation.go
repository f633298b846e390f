//go:build linux

package main

import (
	"context"
	"fmt"
	"os"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"capline/client"
	"capline/internal/lab/childtest"
	"capline/internal/proto/api"
)

// An account is the operator's or a customer's, which logs in anew after each rotation.
type account struct {
	atomic.Pointer[login]
	patience time.Duration
}

type login struct {
	token string
	*client.Client
}

func (a *account) logIn(token string) {
	c, err := client.New(token, client.Options{Patience: a.patience})
	must(err)
	a.Store(&login{token, c})
}

// rotate does as docs/recovery.md says. The command may be cut off first, and one ledger may get the secret late. An upload is always under way.
func rotate() {
	if !settled() {
		return
	}
	alone.Lock()
	defer alone.Unlock()
	keys := make([]api.Secret, len(customers))
	for i, c := range customers {
		keys[i] = c.key()
	}
	across := pick(customers).openHalfway(600, dice.IntN(2))
	defer across.goOn()
	began := now()
	folder, leaked := fmt.Sprintf("%s/rotated-%d", dir, began), fmt.Sprintf("%s/leaked-%d", dir, began)
	must(os.MkdirAll(leaked, 0o700))
	must(os.WriteFile(leaked+"/config.json", []byte(textOf(config()+"/config.json")), 0o600))
	command := []string{"cluster", "rotate-secret", folder, "--config", config()}
	for range dice.IntN(3) {
		cutOff(upTo(pick([]time.Duration{150 * time.Millisecond, 500 * time.Millisecond})), command)
	}
	var said string
	if !await(2*time.Minute, func() (done bool) { _, e, rc := cli(command...); said = e; return rc == 0 }) {
		bad("the secret can be rotated", said)
		return
	}
	stopped := now()
	nap(2, 6)
	rec("rotated", stopped, M{})

	servers := slices.Concat(shuffledLedgers(), some(false))
	late := servers[:dice.IntN(2)]
	each(servers[len(late):], (*server).kill)
	each(servers[len(late):], func(s *server) { s.useSecret(folder) })
	earlier := handOutTokens(folder, began, keys)
	across.goOn()
	if await(90*time.Second, func() bool { _, err := operator.Load().WhoAmI(bg); return err == nil }) {
		tryEarlier(earlier, leaked)
	} else {
		bad("a rotated cluster serves", "with most ledgers")
	}
	each(late, func(s *server) { s.kill(); s.useSecret(folder) })
	if !wholeWithVouch("90s") {
		bad("the cluster becomes whole", "after a rotation")
	}
}

// key is what a customer's profile would keep. A reissued token shows who read what only with that.
func (c *customer) key() api.Secret {
	var shared string
	var err error
	if !await(time.Minute, func() bool { shared, err = c.Load().SharedLogin(bg, c.home+"/jobs"); return err == nil }) {
		bad("a customer can share its login", err.Error())
		return api.Secret{}
	}
	token, err := api.ParseToken(shared)
	must(err)
	return token.Key
}

func textOf(path string) string {
	text, err := os.ReadFile(path)
	must(err)
	return strings.TrimSpace(string(text))
}

func cutOff(after time.Duration, args []string) {
	ctx, cancel := context.WithTimeout(bg, after)
	defer cancel()
	c := childtest.Command(ctx, bin, args...)
	c.Env = environment()
	say("cutting %s off after %v: %v", args[1], after, c.Run())
}

// useSecret also starts the server.
func (s *server) useSecret(folder string) {
	file := folder + "/ledger.json"
	if !s.ledger() {
		file = folder + "/placers/" + s.name() + ".json"
	}
	if _, e, rc := cli("cluster", "use-secret", file, "--config", s.folder); rc != 0 {
		bad("the secret can be rotated", e)
	}
	s.start()
}

// handOutTokens returns the operator's and the customers' earlier ones. Tenants keep trying theirs.
func handOutTokens(folder string, began int64, keys []api.Secret) (earlier []string) {
	earlier = append(earlier, operator.Load().token)
	for i := range tenants.Load() {
		name, n := fmt.Sprint("ten", i+1), now()
		rec("reissue?", began, M{"c": name, "n": n})
		rec("reissue", began, M{"c": name, "n": n})
		if token, err := os.ReadFile(folder + "/customers/" + name + ".token"); err == nil { // One who is revoked gets none.
			addPass(name, n, strings.TrimSpace(string(token)))
		}
	}
	operator.logIn(textOf(folder + "/operators/admin.token"))
	for i, c := range customers {
		token, err := api.ParseToken(textOf(folder + "/customers/" + c.name + ".token"))
		must(err)
		token.Key, earlier = keys[i], append(earlier, c.Load().token)
		c.logIn(token.Encode())
	}
	rec("logins", began, M{})
	return earlier
}

// tryEarlier records what the earlier tokens and config can do while the cluster serves under its new secret.
func tryEarlier(tokens []string, leaked string) {
	present, err := api.ParseToken(operator.Load().token)
	must(err)
	for _, text := range tokens {
		token, err := api.ParseToken(text)
		must(err)
		token.Cluster = present.Cluster // That is public. With its own, the client would refuse the cluster before the cluster could refuse it.
		c, err := client.New(token.Encode(), client.Options{Patience: 5 * time.Second})
		must(err)
		began := now()
		_, err = c.WhoAmI(bg)
		rec("earlier", began, outcome(M{"what": "a token", "works": err == nil}, err))
	}
	tries := map[string][]string{"a backup": {"backup", leaked + "/backup"}, "the stored logs": {"verify", storeURL(0)}}
	if backup := backUp(); backup != "" {
		tries["a later backup"] = []string{"verify", backup}
	}
	for what, args := range tries {
		began := now()
		_, e, rc := cli(append(args, "--config", leaked)...)
		rec("earlier", began, M{"what": what, "works": rc == 0, "said": e})
	}
}
