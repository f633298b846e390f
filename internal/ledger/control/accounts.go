package control

import (
	"cmp"
	"context"
	"slices"
	"strconv"
	"strings"

	"capline/internal/base/words"
	"capline/internal/kernel/roster"
	"capline/internal/ledger/directory"
	"capline/internal/ledger/dirlog"
	"capline/internal/ledger/presence"
	"capline/internal/proto/api"
	"capline/internal/proto/ident"
	"capline/internal/proto/job"
)

var (
	apiStandings = []api.Standing{
		directory.Active: api.Active, directory.Suspended: api.Suspended, directory.Revoked: api.Revoked, directory.Left: api.Left,
	}
	presenceWords = []string{roster.Absent: "absent", roster.Seen: "seen", roster.Reachable: "reachable"}
)

func roleOf(role api.Role) (directory.Role, error) {
	i := slices.Index(apiRoles, role)
	if i < 0 {
		return 0, api.Errorf(api.Invalid, "%.40q is not a role: use one of %v", role, apiRoles)
	}
	return directory.Role(i), nil
}

// checkBatch keeps what goes in the log within bounds.
func checkBatch(names []string, others int) error {
	if len(names)+others == 0 || len(names) > api.MaxBatch {
		return api.Errorf(api.Invalid, "the call names %d accounts, but must name 1 to %d", len(names), api.MaxBatch)
	}
	for _, name := range names {
		if err := directory.CheckName(name); err != nil {
			return err
		}
	}
	return nil
}

func inviteCommand(request api.InviteRequest) (invite directory.Invite, err error) {
	invite.Unlike = true
	if invite.Role, err = roleOf(request.Role); err != nil {
		return invite, err
	}
	if invite.Tags, err = tagsOf(request.Tags); err != nil {
		return invite, err
	} else if invite.Tags != "" && invite.Role != directory.Owner {
		return invite, api.Errorf(api.Invalid, "only owners have tags")
	}
	var names []string
	for _, invitee := range request.Invitees {
		invite.Invitees, names = append(invite.Invitees, directory.Invitee(invitee)), append(names, invitee.Name)
	}
	return invite, checkBatch(names, 0)
}

// checkInvite waits for the commands before it, since one may be an earlier try's, which its caller has given up on.
func (c *caller) checkInvite(ctx context.Context, request api.InviteRequest) (unmade []string, refusal error) {
	invite, err := inviteCommand(request)
	if err == nil {
		err = c.directory.Drain(ctx, func(state *directory.State) { unmade, refusal = state.Unmade(&invite) })
	}
	return unmade, cmp.Or(err, refusal)
}

func (c *caller) invite(ctx context.Context, request api.InviteRequest) (api.InviteReply, error) {
	invite, err := inviteCommand(request)
	if err != nil {
		return api.InviteReply{}, err
	}
	outcome, err := c.commitInvite(ctx, invite)
	if err == nil {
		c.Logger.Info("accounts invited", "by", c.name, "role", invite.Role, "count", len(invite.Invitees), "first", invite.Invitees[0].Name, "tags", invite.Tags)
		err = c.enforce(ctx, invite.Role)
	}
	return api.InviteReply{IDs: outcome.IDs}, err
}

func (c *caller) accounts(_ context.Context, request api.AccountsRequest) (list api.AccountList, err error) {
	role, err := roleOf(request.Role)
	if err != nil {
		return list, err
	}
	if len(request.Search) > directory.MaxName {
		return list, api.Errorf(api.Invalid, "the search has %d bytes, and no name has more than %d", len(request.Search), directory.MaxName)
	}
	number, _ := strconv.Atoi(strings.TrimPrefix(strings.ToLower(request.Search), "owner ")) // No account has the number 0.
	c.directory.Inspect(func(state *directory.State) {
		all, ownersTags := state.Accounts(role), map[ident.Enrollment]job.Tags{}
		for i := int(request.After); i < len(all); i++ {
			if all[i].Vacant() || request.Search != "" && !words.Mentions(request.Search, all[i].Name) && i+1 != number && !all[i].Tags.Has(strings.ToLower(request.Search)) {
				continue
			}
			if len(list.Accounts) == api.MaxPage {
				list.Next = uint32(i)
				return
			}
			account := api.Account{ID: uint32(i + 1), Name: all[i].Name, Standing: apiStandings[all[i].Standing]}
			account.Unclaimed = role == directory.Customer && all[i].Standing != directory.Revoked && all[i].Unclaimed()
			if role == directory.Owner {
				account.Machines, account.Presence = int(all[i].Machines), presenceWords[all[i].Presence]
				account.Outvoted = state.OutvotedOf(ident.Enrollment(account.ID))
				account.Results, account.Tags = state.ResultsOf(ident.Enrollment(account.ID))-account.Outvoted, all[i].Tags
				owner := state.OwnerOf(ident.Enrollment(account.ID))
				if account.Tags != "" {
					if _, known := ownersTags[owner]; !known {
						ownersTags[owner] = state.CommonTags(state.Union([]ident.Enrollment{owner}))
					}
					account.VoidTags = account.Tags.Without(ownersTags[owner])
				}
				if uint32(owner) != account.ID {
					account.MergedInto = all[owner-1].Name
				}
			}
			list.Accounts = append(list.Accounts, account)
		}
	})
	if role == directory.Customer {
		c.Room.AddQuotas(c.directory, list.Accounts)
	}
	return list, nil
}

func (c *caller) inspectFleet(read func(*directory.State, presence.Sightings)) {
	c.directory.Inspect(func(state *directory.State) {
		c.Presence.Look(func(sightings presence.Sightings) { read(state, sightings) })
	})
}

func (c *caller) machines(_ context.Context, request api.MachinesRequest) (list api.MachineList, err error) {
	c.inspectFleet(func(state *directory.State, sightings presence.Sightings) {
		var only []uint32
		if request.Owner != "" {
			if only, err = state.Find(directory.Owner, []string{request.Owner}, c.seen); err != nil {
				return
			}
		}
		for i, all := int(request.After), state.Machines(); i < len(all); i++ {
			id, owner := ident.Machine(i+1), uint32(all[i].Enrollment)
			if all[i].Vacant() || only != nil && owner != only[0] {
				continue
			}
			if len(list.Machines) == api.MaxPage {
				list.Next = id - 1
				return
			}
			machine := api.Machine{
				ID: id, Owner: state.Account(directory.Owner, owner).Name, Standing: apiStandings[all[i].Standing],
				Online: all[i].Standing == directory.Active && sightings.Online(id), Outdated: sightings.Outdated(id), Version: sightings.Version(id),
				GPU: sightings.GPU(id),
			}
			machine.Unheard = sightings.Unsure() && all[i].Standing == directory.Active && !machine.Online && !machine.Outdated
			list.Machines = append(list.Machines, machine)
		}
	})
	c.inspectNumbers(func(n numbering) {
		for i, machine := range list.Machines {
			list.Machines[i].Check = n.machine(machine.ID).Check
		}
	})
	return list, err
}

func (c *caller) hints(context.Context, api.None) (api.HintList, error) {
	return c.Presence.Hints(c.directory), nil
}

func (c *caller) fleet(ctx context.Context, _ api.None) (summary api.FleetSummary, _ error) {
	c.directory.AwaitFirstSave(ctx)
	summary.MachinesOutdated = c.Presence.Outdated()
	c.inspectFleet(func(state *directory.State, sightings presence.Sightings) {
		summary.Owners, summary.OwnersSeen, summary.OwnersReachable = state.Census()
		summary.Enrollments, summary.Customers = state.Enrollments(), len(state.Accounts(directory.Customer))
		for _, owner := range state.Accounts(directory.Owner) {
			if owner.Standing != directory.Active {
				summary.Barred++
			}
		}
		for i, machine := range state.Machines() {
			if machine.Standing == directory.Active || machine.Standing == directory.Suspended {
				summary.Machines++
			}
			if machine.Standing == directory.Active && sightings.Online(ident.Machine(i+1)) {
				summary.MachinesOnline++
			}
		}
		summary.Listening = sightings.Unsure() && summary.MachinesOnline < summary.Machines
		for _, record := range state.MergeRecords() {
			summary.Merges++
			if !dirlog.Acknowledged(state, record.Version) {
				summary.MergesPending++
			}
		}
	})
	return summary, nil
}

func (c *caller) setStanding(ctx context.Context, request api.StandingRequest) (reply api.StandingReply, _ error) {
	command, names, err := c.standingCommand(request)
	if err == nil && len(request.Machines) > 0 {
		c.inspectNumbers(func(n numbering) { err = n.checkMachines(request) })
	}
	if err != nil {
		return reply, err
	}
	outcome, err := c.directory.Commit(ctx, directory.Command{Standing: command}, nil)
	if err != nil {
		return reply, err
	}
	c.logNames("standing set", names, "standing", command.Standing, "role", command.Role, "machines", command.Machines)
	command.Names = names
	c.directory.Inspect(func(state *directory.State) {
		reply.Merged, reply.Unmoved = state.AlsoSet(command), map[string]api.Standing{}
		for name, standing := range state.Unmoved(command) {
			reply.Unmoved[name] = apiStandings[standing]
		}
	})
	return reply, c.awaitInForce(ctx, outcome.Version, command.Role)
}

// awaitInForce returns once every shard obeys a change to a role's accounts, and a restore would keep it.
func (c *caller) awaitInForce(ctx context.Context, version uint64, role directory.Role) error {
	behind, err := c.directory.AwaitAcknowledged(ctx, version)
	switch {
	case behind == nil && err == nil:
		err = c.enforce(ctx, role)
	case behind == nil:
	case behind.Unsaved && len(behind.Shards) == 0:
		err = c.directory.ErrUnsaved()
	default:
		err = api.Errorf(api.Unavailable, "the change is recorded, but shards %v have not applied it yet: see `capline cluster status`", behind.Shards)
	}
	return err
}

func (c *caller) standingCommand(request api.StandingRequest) (command *directory.SetStanding, names []string, err error) {
	standing := slices.Index(apiStandings[:directory.Left], request.Standing)
	if standing < 0 {
		return nil, nil, api.Errorf(api.Invalid, "%.40q is not a standing: use one of %v", request.Standing, apiStandings[:directory.Left])
	}
	command = &directory.SetStanding{By: c.id, Seen: c.seen, Standing: directory.Standing(standing), Names: request.Names, Machines: request.Machines}
	if len(request.Names) > 0 || request.Numbered != nil {
		command.Role, err = roleOf(request.Role)
		if err != nil {
			return nil, nil, err
		}
	}
	names, command.Numbered, err = c.spell(command.Role, request.Names, request.Numbered, len(request.Machines))
	return command, names, err
}

func (c *caller) setQuota(ctx context.Context, request api.QuotaRequest) (api.None, error) {
	command := directory.SetQuota{By: c.id, Seen: c.seen, Name: request.Customer, Memory: request.Memory, Stored: request.Stored, Share: request.Share}
	if request.Customer != "" {
		if err := directory.CheckName(request.Customer); err != nil {
			return api.None{}, err
		}
	}
	outcome, err := c.directory.Commit(ctx, directory.Command{Quota: &command}, nil)
	if err != nil {
		return api.None{}, err
	}
	c.Logger.Info("quota set", "by", c.name, "customer", request.Customer)
	if saved, err := c.directory.AwaitSaved(ctx, outcome.Version); saved || err != nil {
		return api.None{}, err
	}
	return api.None{}, c.directory.ErrUnsaved()
}
