package directory

import (
	"testing"

	"capline/internal/proto/ident"
)

func TestACommandIsRefusedIfItsTokenHasEndedWhenItApplies(t *testing.T) {
	enroll := Command{Enroll: &Enroll{Enrollment: 1, Key: hashOf("key")}}
	for _, call := range []struct {
		role    Role
		command func(*State) Command
	}{
		{Owner, func(*State) Command { return enroll }},
		{Customer, func(*State) Command { return binding(2, 10) }},
		{Customer, func(*State) Command { return Command{Delete: &Delete{Job: ident.Job{1}}} }},
		{Operator, func(*State) Command { return invitation(Owner, "friend") }},
		{Operator, func(s *State) Command { return merging(s, ownerName(1), ownerName(2)) }},
		{Operator, func(s *State) Command { return setting(s, Revoked, Owner, ownerName(2)) }},
	} {
		name, token := []string{ownerName(1), "default", "leaver"}[call.role], hashOf(Owner, ownerName(1))
		if call.role != Owner {
			token = []ident.Hash{Customer: hashOf("acme"), Operator: hashOf(Operator, name)}[call.role]
		}
		for _, ending := range []struct {
			refusal error
			command func(*State) Command
		}{
			{nil, func(s *State) Command { return setting(s, Active, call.role, name) }},
			{ErrBarred, func(s *State) Command { return setting(s, Suspended, call.role, name) }},
			{ErrBarred, func(s *State) Command { return setting(s, Revoked, call.role, name) }},
			{ErrNoToken, func(s *State) Command {
				return Command{Reissue: &Reissue{By: admin, Seen: s.Version(), Role: call.role, Name: name, Hash: hashOf("new"), Unused: true}}
			}},
		} {
			s := founded(t, 2)
			do(t, s, invitation(Operator, "leaver"))
			do(t, s, binding(1, 10))
			late := call.command(s)
			late.Token = token
			if do(t, s, ending.command(s)); ending.refusal == nil {
				do(t, s, late)
			} else {
				refused(t, s, ending.refusal, late)
			}
		}
	}
}
