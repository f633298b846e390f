package control

import (
	"context"
	"crypto/sha256"
	"fmt"
	"strings"

	"capline/internal/ledger/directory"
	"capline/internal/proto/api"
	"capline/internal/proto/ident"
)

// No gap is long enough for every lost history. So a number that follows one shuts somebody out only with its check,
// for as long as the cluster may have lost a history. People who noted a lost number are then refused, and not misunderstood.

// A numbering says which numbers need their checks: those after the last sure ones.
type numbering struct {
	state        *directory.State
	sureOwners   uint32
	sureMachines uint32
}

func (c *caller) inspectNumbers(read func(numbering)) {
	unsure := len(c.gaps()) > 0
	c.directory.Inspect(func(state *directory.State) {
		n := numbering{state, uint32(ident.MaxEnrollment), uint32(ident.MaxMachine)}
		if unsure || state.HasLostHistory() {
			n.sureOwners, n.sureMachines = state.NumbersBeforeGaps()
		}
		read(n)
	})
}

// checkOf is made from a hash that the holder keeps for good, and does not give that away.
func checkOf(holder ident.Hash) string {
	sum := sha256.Sum256(holder[:])
	return fmt.Sprintf("%x", sum[:4])
}

func ownerCheck(state *directory.State, e ident.Enrollment) string {
	return checkOf(state.OwnerHash(e))
}

func (n numbering) owner(e ident.Enrollment) api.Number {
	if uint32(e) <= n.sureOwners {
		return api.Number{Value: uint32(e)}
	}
	return api.Number{Value: uint32(e), Check: ownerCheck(n.state, e)}
}

// machine takes the number of one that exists.
func (n numbering) machine(id ident.Machine) api.Number {
	if uint32(id) <= n.sureMachines {
		return api.Number{Value: uint32(id)}
	}
	return api.Number{Value: uint32(id), Check: checkOf(n.state.Machines()[id-1].Key)}
}

// checkExcluded refuses the text that named an owner, if it is a number that lacks its check.
func (n numbering) checkExcluded(text string, e ident.Enrollment) error {
	given, isNumber := api.ParseNumber(strings.TrimPrefix(text, api.OwnerNumber))
	full := n.owner(e)
	if !isNumber || given.Value != full.Value || given.Check != "" || full.Check == "" || n.state.Names([]ident.Enrollment{e})[0] == text {
		return nil
	}
	return api.Errorf(api.Invalid, "the cluster may have lost part of its history, in which number %d was another owner's. "+
		"Give the owner's name. If you have only just read the number, in a job of this cluster, write %s%s", e, api.OwnerNumber, full)
}

// checkMachines leaves numbers that nobody has to the directory, which refuses them.
func (n numbering) checkMachines(request api.StandingRequest) error {
	all := n.state.Machines()
	for _, id := range request.Machines {
		if id == 0 || int(id) > len(all) || all[id-1].Vacant() {
			continue
		}
		switch check := request.Checks[id]; {
		case check == "" && n.machine(id).Check != "":
			return api.Errorf(api.Invalid, "nothing was changed, since the cluster may have lost part of its history, in which number %d was another machine's: "+
				"find the machine in `capline machines list`, and give its number as it stands there, with the check after the hyphen", id)
		case check != "" && check != checkOf(all[id-1].Key):
			return api.Errorf(api.NotFound, "nothing was changed, since there is no machine %d-%.20s: find the machine in `capline machines list`", id, check)
		}
	}
	return nil
}

func (c *caller) numberOwner(_ context.Context, name string) (number api.Number, err error) {
	c.inspectNumbers(func(n numbering) {
		var e ident.Enrollment
		if e, err = n.excluded(name, c.seen); err == nil {
			number = n.owner(e)
		}
	})
	return number, err
}

// excluded finds the owner whom a customer means to shut out.
func (n numbering) excluded(text string, seen uint64) (ident.Enrollment, error) {
	e, err := ownerNamed(n.state, text, seen)
	if api.CodeOf(err) == api.NotFound {
		return 0, api.Errorf(api.Invalid, "no owner has the name or number %.140q: give each owner by itself, with its whole name just as the operator spells it", text)
	} else if err != nil {
		return 0, err
	}
	return e, n.checkExcluded(text, e)
}
