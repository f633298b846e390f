package cli

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/spf13/cobra"

	"capline/client"
	"capline/internal/base/must"
	"capline/internal/cli/localcluster"
	"capline/internal/lab/clustertest"
	"capline/internal/ledger/setup"
	"capline/internal/proto/api"
	"capline/internal/proto/pki"
)

// A lossyOperator reaches its cluster through a relay, which can lose the answer to a call that has taken effect.
type lossyOperator struct {
	idleCustomer
	cluster *localcluster.Cluster
	// losing names the call whose answers are lost, and lost counts them.
	losing atomic.Value
	lost   atomic.Int64
}

func newLossyOperator(t *testing.T) *lossyOperator {
	o := &lossyOperator{cluster: clustertest.Start(t, localcluster.Options{})}
	o.idleCustomer = idleCustomer{t, t.TempDir(), must.Get(client.New(o.cluster.OperatorToken, client.Options{}))}
	t.Cleanup(o.operator.Close)
	o.losing.Store("")
	vault := must.Get(setup.LoadLedger(o.cluster.Ledgers[0].Config)).Vault()
	relay := pki.Server{Credential: must.Get(vault.Authority().Credential(pki.Placer)), Logger: slog.New(slog.DiscardHandler)}
	relay.HTTP = http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		w.WriteHeader(http.StatusProcessing)
		sealed, _ := io.ReadAll(r.Body) // One that is cut short does not open.
		call, key, err := api.OpenCall(vault.EnvelopeKey(), sealed)
		var reply []byte
		if err == nil {
			reply, err = o.pass(sealed)
		}
		if err == nil && call.Method == o.losing.Load() {
			if api.CodeOf(key.Open(reply, new(json.RawMessage))) != api.Unavailable { // Otherwise it may have had no effect.
				o.lost.Add(1)
			}
			err = errors.New("the answer is lost")
		}
		if err != nil {
			http.Error(w, err.Error(), http.StatusBadGateway)
			return
		}
		_, _ = w.Write(reply) // The caller may have left.
	})
	listener := must.Get(net.Listen("tcp", "127.0.0.1:0"))
	go func() { _ = relay.Serve(t.Context(), listener) }()
	for _, text := range []string{o.cluster.OperatorToken, o.cluster.CustomerToken} {
		token := must.Get(api.ParseToken(text))
		token.Addrs = []string{listener.Addr().String()}
		noError(t, os.WriteFile(filepath.Join(o.home, string(token.Role)+".token"), []byte(token.Encode()), 0o600))
	}
	return o
}

func (o *lossyOperator) pass(sealed []byte) ([]byte, error) {
	request := must.Get(http.NewRequestWithContext(o.t.Context(), http.MethodPost, "https://"+o.cluster.Placers[0].Addr+api.CallPath, bytes.NewReader(sealed)))
	response, err := o.operator.Caller().HTTP().Do(request)
	if err != nil {
		return nil, err
	}
	defer func() { _ = response.Body.Close() }()
	if response.StatusCode != http.StatusOK {
		return nil, errors.New(response.Status)
	}
	return io.ReadAll(response.Body)
}

// try runs a command once, and returns its exit code and what it said.
func (o *lossyOperator) try(stdout io.Writer, args ...string) (int, string) {
	var errs strings.Builder
	return Run(o.t.Context(), slices.Concat(args, []string{"--home", o.home}), strings.NewReader(""), stdout, &errs), errs.String()
}

// insist repeats a command while it exits with 5, as a script does, and returns all that it printed.
// A change of ledgers exits with 6 during a long election.
func (o *lossyOperator) insist(want int, args ...string) string {
	o.t.Helper()
	var out strings.Builder
	code, said := o.try(&out, args...)
	for tries := 0; (code == exitUnreachable || code == exitHeld) && tries < 10; tries++ {
		code, said = o.try(&out, args...)
	}
	if code != want {
		o.t.Fatalf("%.200s: code %d, %.2000s", fmt.Sprint(args), code, said)
	}
	return out.String()
}

// loseAnswer runs a command until its call has taken effect unanswered, and returns all that it printed.
func (o *lossyOperator) loseAnswer(method string, args ...string) string {
	o.t.Helper()
	o.losing.Store(method)
	defer o.losing.Store("")
	var out strings.Builder
	for before, tries := o.lost.Load(), 0; o.lost.Load() == before; tries++ {
		if code, said := o.try(&out, slices.Concat(args, []string{"--patience", "1ns"})...); code != exitUnreachable || tries == 1000 {
			o.t.Fatalf("%v, whose answer is lost: code %d, %s", args, code, said)
		}
	}
	return out.String()
}

type closedOutput struct{}

func (closedOutput) Write([]byte) (int, error) { return 0, os.ErrClosed }

// repeats has the commands that change a cluster, in an order in which they can run. The first try of each takes effect and does not
// say so: the answer to a call is lost, or, where no call is named, what it prints.
var repeats = []struct{ line, call string }{
	{"invite ann bob cy --tag nda", api.Invite.Name},
	{"invite --role customer firm", api.Invite.Name},
	{"invite --role operator night", api.Invite.Name},
	{"invite --role placer spare", api.Invite.Name},
	{"owners reissue ann bob", api.Reissue.Name},
	{"customers reissue firm", api.Reissue.Name},
	{"operators reissue night", api.Reissue.Name},
	{"placers reissue spare", api.Reissue.Name},
	{"owners tag eu ann", api.SetTags.Name},
	{"owners untag eu ann", api.SetTags.Name},
	{"customers quota firm --share 2", api.SetQuota.Name},
	{"cluster slicing --groups 7", ""},
	{"cluster vouch", ""},
	{"owners suspend ann", api.SetStanding.Name},
	{"owners unsuspend ann", api.SetStanding.Name},
	{"owners revoke ann", api.SetStanding.Name},
	{"machines suspend MACHINE", api.SetStanding.Name},
	{"machines unsuspend MACHINE", api.SetStanding.Name},
	{"machines revoke MACHINE", api.SetStanding.Name},
	{"customers suspend firm", api.SetStanding.Name},
	{"customers unsuspend firm", api.SetStanding.Name},
	{"customers revoke firm", api.SetStanding.Name},
	{"operators suspend night", api.SetStanding.Name},
	{"operators unsuspend night", api.SetStanding.Name},
	{"operators revoke night", api.SetStanding.Name},
	{"placers suspend spare", api.SetStanding.Name},
	{"placers unsuspend spare", api.SetStanding.Name},
	{"placers revoke spare", api.SetStanding.Name},
	{"owners merge bob cy", api.Merge.Name},
	{"cancel mail", api.Cancel.Name},
	{"login --share", ""},
	{"deposit --all", ""},
	{"delete mail --yes", api.Delete.Name},
	{"cluster add-mirror https://mirror.invalid/data --config CONFIG", ""},
	{"cluster remove-mirror https://mirror.invalid/data --config CONFIG", ""},
	{"cluster add-placer PLACER --config CONFIG", ""},
	{"cluster remove-placer PLACER --config CONFIG", ""},
	{"cluster forget PLACER --config CONFIG", ""},
	{"cluster replicas 3 --config CONFIG", ""},
	{"cluster witness none --config CONFIG", ""},
	{"cluster zones a=1 b=2 c=3 --config CONFIG", ""},
	{"cluster add a=SPARE FOLDER --config CONFIG", ""},
	{"cluster remove 4 --config CONFIG", ""},
	{"cluster replace 3 OTHER FOLDER --config CONFIG", ""},
}

// notRepeatedHere has every other command, by the reason.
var notRepeatedHere = map[string]string{
	"it changes nothing in a cluster": "audit, backup, cluster fill-mirror, cluster status, cluster try-store, cluster use-secret, console, customers list, " +
		"demo, drill, given, init, jobs, ledger, machines list, operators list, owners hints, owners list, owners merges, placer, placers list, " +
		"plan, readers, restore, results, status, try, up, usage, verify, worker",
	"TestSuccessMeansAWholeJobWhereverACommandWasInterrupted repeats it":     "submit, finish, rerun",
	"TestAStoppedLocalClusterIsRotatedTwiceAndRestoredFromBefore repeats it": "cluster rotate-secret",
	"its repeat is untested, since it needs a held job or a signed release":  "resume, cluster publish",
}

func TestEveryCommandIsRepeatedOrSaysWhyNot(t *testing.T) {
	var listed []string
	for _, commands := range notRepeatedHere {
		listed = append(listed, strings.Split(commands, ", ")...)
	}
	for _, r := range repeats {
		listed = append(listed, r.line)
	}
	var check func(*cobra.Command)
	check = func(parent *cobra.Command) {
		for _, cmd := range parent.Commands() {
			name := strings.TrimPrefix(cmd.CommandPath(), "capline ")
			if cmd.HasSubCommands() && !slices.Contains(listed, name) {
				check(cmd)
			} else if !slices.ContainsFunc(listed, func(line string) bool { return strings.HasPrefix(line+" ", name+" ") }) {
				t.Errorf("no test repeats `capline %s`", name)
			}
		}
	}
	check(newApp(nil, io.Discard, io.Discard).rootCommand())
}

func TestARepeatFinishesWhatACommandLeftUnconfirmed(t *testing.T) {
	t.Parallel()
	o := newLossyOperator(t)
	owner := api.NewCaller(must.Get(o.operator.Invite(t.Context(), client.Owner, "lender"))[0].Token)
	defer owner.Close()
	must.Get(api.Enroll.Call(t.Context(), owner, api.MachineOf(api.NewSecret())))
	machine := must.Get(o.operator.Machines(t.Context(), "lender"))[0]
	o.insist(exitOK, "submit", batchOf(t, 0, 20, "", 0), "--cap", "100%", "--name", "mail", "--token", o.cluster.CustomerToken)
	fill := strings.NewReplacer("MACHINE", api.Number{Value: uint32(machine.ID), Check: machine.Check}.String(),
		"PLACER", o.cluster.Placers[1].Addr, "CONFIG", o.cluster.Ledgers[0].Config, "SPARE", must.Get(o.cluster.FreeAddr()), "OTHER", must.Get(o.cluster.FreeAddr()))
	for _, r := range repeats {
		// A folder is written only after the cluster's answer, so exit code 5 leaves it empty.
		args := func() []string {
			return strings.Fields(strings.Replace(fill.Replace(r.line), "FOLDER", t.TempDir(), 1))
		}
		if strings.HasPrefix(r.line, "cluster forget") {
			o.cluster.Placers[1].Kill()
		}
		if r.call != "" {
			o.loseAnswer(r.call, args()...)
		}
		for tries, said := 0, ""; r.call == "" && !strings.Contains(said, os.ErrClosed.Error()); tries++ {
			if _, said = o.try(closedOutput{}, args()...); tries == 10 {
				t.Fatalf("%s: %s", r.line, said)
			}
		}
		o.insist(exitOK, args()...)
	}
	o.insist(exitFailed, "invite", "ann", "bob", "cy", "--tag", "nda")
	o.insist(exitUsage, "owners", "untag", "nba", "bob")
	o.insist(exitUsage, "cluster", "remove-placer", o.cluster.Placers[0].Addr, "--config", o.cluster.Ledgers[0].Config)
}

func TestALongListIsCheckedFirstAndTakesEffectWhole(t *testing.T) {
	t.Parallel()
	o, names, tooMany := newLossyOperator(t), []string(nil), []string{"invite", "ann"}
	for i := range api.MaxBatch + 2 {
		names = append(names, fmt.Sprint("volunteer-", i))
	}
	for i := range 17 {
		tooMany = append(tooMany, "--tag", fmt.Sprint("tag-", i))
	}
	with := func(line string, last ...string) []string { return slices.Concat(strings.Fields(line), names, last) }
	expect := func(after string, owners, tagged, active int) {
		t.Helper()
		all := must.Get(o.operator.Accounts(t.Context(), client.Owner))
		got := [3]int{len(all)}
		for _, owner := range all {
			if owner.Tags == "nda" {
				got[1]++
			}
			if owner.Standing == client.Active {
				got[2]++
			}
		}
		if want := [3]int{owners, tagged, active}; got != want {
			t.Fatalf("after %s the owners, the tagged and the active are %v, and should be %v", after, got, want)
		}
	}
	o.insist(exitOK, "invite", "taken")
	o.insist(exitUsage, tooMany...)
	o.insist(exitUsage, with("invite --tag nda", "Jean\u00a0Dupont")...)
	o.insist(exitFailed, with("invite --tag nda", "taken")...)
	expect("bad input", 1, 0, 1)

	n := len(names)
	printed := o.loseAnswer(api.Invite.Name, with("invite --tag nda")...) + o.insist(exitOK, with("invite --tag nda")...)
	expect("a repeat", n+1, n, n+1)
	tokens := map[string]string{}
	for line := range strings.Lines(printed) {
		tokens[strings.Fields(line)[0]] = strings.Fields(line)[1]
	}
	if o.insist(exitUsage, "owners", "reissue", names[0], "Jean\u00a0Dupont") != "" || len(tokens) != n {
		t.Errorf("%d tokens were printed, or a reissue went ahead of a bad name", len(tokens))
	}
	for _, name := range []string{names[0], names[n-1]} {
		token := must.Get(api.ParseToken(tokens[name]))
		must.Get(api.Enroll.Call(t.Context(), o.operator.Caller().As(token), api.MachineOf(api.NewSecret())))
	}

	o.insist(exitNotFound, with("owners untag nda", "nobody")...)
	o.insist(exitNotFound, with("owners suspend", "nobody")...)
	expect("an unknown name", n+1, n, n+1)
	o.loseAnswer(api.SetTags.Name, with("owners untag nda")...)
	o.loseAnswer(api.SetStanding.Name, with("owners suspend")...)
	expect("lost answers", n+1, 0, 1)
}
