package policy

import "capline/internal/kernel"

// entryBytes of commands leave most of an entry to machines' requests and customers' calls.
const entryBytes = 1 << 20

// An outbox keeps the policy's commands, in order, until an entry takes them. A decision about many tasks takes several.
type outbox struct {
	// commands come after those in full, each of which is one entry's worth.
	commands *kernel.Commands
	full     []kernel.Commands
	// given went into the last entry.
	given kernel.Commands
}

// spill must come between the commands of any rule whose work has no bound, and between those of different jobs.
func (o *outbox) spill() {
	if o.commands.Size() >= entryBytes {
		o.full, *o.commands = append(o.full, *o.commands), kernel.Commands{}
	}
}

// take returns the next entry's commands, which are valid until the next call.
func (o *outbox) take() kernel.Commands {
	if len(o.full) > 0 {
		o.given, o.full[0], o.full = o.full[0], kernel.Commands{}, o.full[1:]
	} else {
		o.given, *o.commands = *o.commands, o.given.Reset()
	}
	return o.given
}
