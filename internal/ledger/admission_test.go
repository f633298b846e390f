package ledger_test

import (
	"errors"
	"net/http"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	"capline/client"
	"capline/internal/base/must"
	"capline/internal/cli/localcluster"
	"capline/internal/ledger/setup"
	"capline/internal/proto/api"
	"capline/internal/proto/pki"
)

func (r *rig) awaitReadiness(placer *localcluster.Process, ready bool) {
	r.t.Helper()
	r.await("a change in "+placer.Name+"'s readiness", func() bool {
		response, err := http.Get("http://" + placer.MetricsAddr + "/readyz")
		return err == nil && response.Body.Close() == nil && (response.StatusCode == http.StatusOK) == ready
	})
}

// certify returns the certificate that a token gets, or nil if it is refused.
func (r *rig) certify(token string) (credential *pki.Credential) {
	config := must.Get(setup.LoadPlacer(r.Placers[0].Config))
	r.await("a verdict on the token", func() bool {
		var err error
		credential, err = pki.PlacerCredential(r.t.Context(), config.Root, token, func() []string { return config.Ledgers })
		return err == nil || errors.Is(err, pki.ErrTokenRefused)
	})
	return credential
}

func TestARevokedPlacerLosesItsLinksAndStaysOutAfterAColdStartAndARestore(t *testing.T) {
	r := newRig(t, localcluster.Options{})
	good, stolen, backup := r.Placers[0], r.Placers[1], r.backUp()
	token, asOperator := must.Get(setup.LoadPlacer(stolen.Config)).Token, "--token="+r.OperatorToken
	r.capline("placers", "suspend", stolen.Name, asOperator)
	r.awaitReadiness(stolen, false)
	r.capline("placers", "unsuspend", stolen.Name, asOperator)
	r.awaitReadiness(stolen, true)

	held := r.certify(token).Client()
	r.Ledgers[2].Kill()
	r.capline("placers", "revoke", stolen.Name, asOperator, "--patience", patience.String())
	if reply, err := held.HTTP(pki.Ledger).Get("https://" + r.Ledgers[0].Addr); err == nil {
		t.Errorf("its certificate still gets the answer %s (%v)", reply.Status, reply.Body.Close())
	}
	r.awaitReadiness(stolen, false)
	r.await("the other placer to refuse it", func() bool {
		reply, err := held.HTTP(pki.Placer).Get("https://" + good.Addr)
		return err != nil || reply.Body.Close() != nil
	})
	if out, code := r.try("placers", "revoke", good.Name, asOperator); code == 0 || !strings.Contains(out, "would leave no placer") {
		t.Errorf("revoking the last placer exits with %d: %s", code, out)
	}
	invited := must.Get(r.operator.Invite(t.Context(), api.Placer, "third"))[0].Token.Encode()

	expectOnlyTheInvited := func(when string) {
		if r.certify(token) != nil || r.certify(r.OperatorToken) != nil || r.certify(invited) == nil {
			t.Errorf("%s the wrong tokens get certificates", when)
		}
	}
	for _, p := range r.Ledgers {
		p.Kill()
	}
	mend := r.block("marks")
	check(t, errors.Join(r.Ledgers[1].Start(), r.Ledgers[2].Start()))
	expectOnlyTheInvited("with no leader,")
	mend()

	good.Kill()
	r.startRestored(r.writeRestored(backup))
	expectOnlyTheInvited("after the restore")
	config := filepath.Join(t.TempDir(), setup.ConfigName)
	editConfig(t, good.Config, config, map[string]any{"token": invited})
	r.serve("placer", config)
	if accounts := must.Get(r.operator.Accounts(t.Context(), api.Placer)); len(accounts) != 3 || accounts[1].Standing != api.Revoked {
		t.Errorf("the placers are %+v", accounts)
	}
	r.awaitReadiness(stolen, false)
	r.capline("placers", "reissue", "third", "--config", r.Ledgers[0].Config)
	if r.certify(invited) != nil {
		t.Error("a replaced token gets a certificate")
	}
}

// A placer keeps its certificate while it runs, and a restored ledger starts with no list to refuse that by.
func TestASuspendedPlacerIsCutOffBeforeARestoredClusterAnswers(t *testing.T) {
	if testing.Short() {
		t.Skip("it restores a cluster")
	}
	r := newRig(t, localcluster.Options{})
	stolen, backup := r.Placers[1], r.backUp()
	held := r.certify(must.Get(setup.LoadPlacer(stolen.Config)).Token).Client()
	r.capline("placers", "suspend", stolen.Name, "--token="+r.OperatorToken)
	restored := r.writeRestored(backup)
	for _, p := range r.Ledgers {
		p.Kill()
	}
	var calling sync.WaitGroup
	defer calling.Wait()
	calling.Go(func() {
		eager := must.Get(client.New(r.OperatorToken, client.Options{Patience: time.Millisecond}))
		for began := time.Now(); time.Since(began) < patience; time.Sleep(5 * time.Millisecond) {
			if _, err := eager.WhoAmI(t.Context()); err != nil {
				continue
			}
			for _, addr := range must.Get(setup.LoadPlacer(stolen.Config)).Ledgers {
				if reply, err := held.HTTP(pki.Ledger).Get("https://" + addr); err == nil {
					t.Errorf("its certificate still gets the answer %s (%v)", reply.Status, reply.Body.Close())
				}
			}
			return
		}
		t.Error("the restored cluster answers no call")
	})
	r.startRestored(restored)
}
