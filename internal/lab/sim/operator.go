package sim

import (
	"context"
	"os"
	"slices"
	"strings"
	"time"

	"capline/client"
	"capline/internal/base/must"
	"capline/internal/lab/drill/check"
	"capline/internal/lab/drill/history"
	"capline/internal/proto/ident"
	"capline/internal/worker/agent"
)

// visitor returns a process on a new host, which no fault touches.
func (w *world) visitor(name string) *process {
	return &process{network: w.network, host: w.network.addHost(name, 5*time.Millisecond)}
}

// connect returns a client that outlasts every fault, so that any error from it is the cluster's.
func (w *world) connect(name, tokenFile string) *client.Client {
	return must.Get(client.New(strings.TrimSpace(string(must.Get(os.ReadFile(tokenFile)))), client.Options{Dial: w.visitor(name).dial, Patience: 2 * calmLimit}))
}

// regulars lists the places of the owners who are not in the reserve.
func (w *world) regulars() (owners []uint32) {
	for place, enrollment := range w.cast.Enrollments {
		if w.cast.Fleet[enrollment.Class].Name != reserveClass {
			owners = append(owners, uint32(place))
		}
	}
	return owners
}

// enlist invites owners, and starts their machines.
func (w *world) enlist(ctx context.Context, owners ...uint32) error {
	names := make([]string, len(owners))
	for i, place := range owners {
		names[i] = w.cast.Enrollments[place].Name
	}
	invitations, err := w.operator.Invite(ctx, client.Owner, names...)
	if err != nil {
		invitations = w.madeAnyway(invitations)
	} else {
		err = w.tagNewcomers(ctx, invitations)
	}
	w.mu.Lock()
	defer w.mu.Unlock()
	for i, invitation := range invitations {
		if earlier, given := w.places[invitation.Enrollment]; given {
			w.failf("lasting: %s is given the number of %s", invitation.Name, w.cast.Enrollments[earlier].Name)
		}
		w.places[invitation.Enrollment] = owners[i]
		for _, m := range w.machines {
			if m.Enrollment == owners[i] {
				m.identity = must.Get(agent.NewIdentity(invitation.Token.Encode()))
				m.start()
			}
		}
	}
	return err
}

// madeAnyway numbers invitations that were not confirmed, which an operator may pass on all the same. They are made all or none.
func (w *world) madeAnyway(invitations []client.Invitation) []client.Invitation {
	ctx, cancel := context.WithTimeout(w.ctx, time.Second)
	defer cancel()
	accounts, _ := w.operator.Accounts(ctx, client.Owner)
	for i := range invitations {
		at := slices.IndexFunc(accounts, func(a client.Account) bool { return a.Name == invitations[i].Name })
		if at < 0 {
			return nil
		}
		invitations[i].Enrollment = ident.Enrollment(accounts[at].ID)
	}
	return invitations
}

// operate merges, suspends and revokes owners during the storm, one act after another, and keeps the evidence of each.
func (w *world) operate() {
	dice := w.plan.dice(streamOperator)
	owners := w.regulars()
	dice.Shuffle(len(owners), func(i, j int) { owners[i], owners[j] = owners[j], owners[i] })
	// A standing binds all who are merged, so the two kinds of act take different owners.
	merged, owners := owners[:1], owners[1:]
	began, acts := time.Now(), dice.IntN(5)
	for i, owner := range owners[:acts] {
		share := w.plan.storm / time.Duration(acts)
		time.Sleep(time.Until(began.Add(time.Duration(i)*share + between(dice, 0, share))))
		switch dice.IntN(5) {
		case 0:
			w.closures = append(w.closures, w.bar(owner, client.StandingRequest{Standing: client.Revoked}))
		case 1:
			closure := w.bar(owner, client.StandingRequest{Standing: client.Suspended})
			time.Sleep(between(dice, 0, 3*time.Second))
			closure.Until = time.Now().UnixNano()
			w.setStanding(owner, client.StandingRequest{Standing: client.Active})
			w.closures = append(w.closures, closure)
		default:
			w.merge(w.ctx, pick(dice, merged...), owner)
			merged = append(merged[:len(merged):len(merged)], owner)
		}
	}
}

func (w *world) merge(ctx context.Context, a, b uint32) {
	names := []string{w.cast.Enrollments[a].Name, w.cast.Enrollments[b].Name}
	sent := time.Now().UnixNano()
	w.say("the operator merges %v", names)
	if _, err := w.operator.Merge(ctx, names...); err != nil {
		w.demandUnlessOver(ctx, err, "merging")
		w.note("merges left unacknowledged", strings.Join(names, " "))
		return
	}
	w.note("merges acknowledged", strings.Join(names, " "))
	w.merges = append(w.merges, history.Merge{Sent: sent, Acked: time.Now().UnixNano(), Enrollments: []uint32{a, b}})
}

func (w *world) bar(owner uint32, request client.StandingRequest) check.Closure {
	for _, m := range w.machines {
		if m.Enrollment == owner {
			m.barred.Store(true)
		}
	}
	w.setStanding(owner, request)
	return w.noteCharges(check.Closure{Since: time.Now().UnixNano(), Enrollments: []uint32{owner}, Cause: "it was " + string(request.Standing)})
}

func (w *world) setStanding(owner uint32, request client.StandingRequest) {
	request.Role, request.Names = client.Owner, []string{w.cast.Enrollments[owner].Name}
	w.say("the operator makes %s %s", request.Names[0], request.Standing)
	w.demand(w.operator.SetStanding(w.ctx, request), "setting a standing")
	w.note("owners made "+string(request.Standing), request.Names[0])
}

// recruit enlists so many owners of the reserve, while it lasts. The storm never touches their machines.
func (w *world) recruit(ctx context.Context, count int) {
	var owners []uint32
	for _, m := range w.machines {
		if len(owners) < count && m.reserve && !m.recruited.Swap(true) {
			w.note("owners recruited", m.name)
			owners = append(owners, m.Enrollment)
		}
	}
	if len(owners) > 0 {
		w.demandUnlessOver(ctx, w.enlist(ctx, owners...), "recruiting")
	}
}
