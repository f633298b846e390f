package agent

import (
	"errors"

	"capline/internal/proto/api"
	"capline/internal/proto/pki"
)

// follow pins the successor that an error has proved for the present pin, and reports whether there was one.
// The earlier authority is then trusted no more, since its secret may be why the cluster left it.
func (id *Identity) follow(err error) bool {
	rotated, is := errors.AsType[*pki.RotatedError](err)
	if !is {
		return false
	}
	token, err := id.token()
	if err != nil || token.Cluster.CA != rotated.From {
		return false
	}
	id.Successor = api.Identity(rotated.To)
	return true
}

// authority returns the one that placers must show.
func (a *Agent) authority() pki.Root {
	a.loop.Lock()
	defer a.loop.Unlock()
	if pinned := a.identity.Successor; pinned != (api.Identity{}) {
		return pinned.CA
	}
	return a.token.Cluster.CA
}

// followSuccessor takes a handshake's error. The ledger will refuse the machine's secret next, which has it enroll again.
func (a *Agent) followSuccessor(err error) {
	a.loop.Lock()
	defer a.loop.Unlock()
	if a.identity.follow(err) {
		a.log.Info("the cluster's secret was rotated, and this machine now trusts only the new one", "authority", a.identity.Successor.CA)
		a.saveSoon()
	}
}
