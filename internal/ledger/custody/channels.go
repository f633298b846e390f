package custody

import (
	"sync/atomic"

	"capline/internal/proto/ident"
	"capline/internal/proto/keys"
)

// channelSlots bounds the cache at about 400 MB, which only a fleet of that size reaches.
// Machines are numbered densely, so in a smaller fleet no two share a slot.
const channelSlots = 1 << 19

type channelCache [channelSlots]atomic.Pointer[cachedChannel]

type cachedChannel struct {
	machine    ident.Machine
	enrollment ident.Enrollment
	channel    keys.Channel
}

func (c *channelCache) slot(machine ident.Machine) *atomic.Pointer[cachedChannel] {
	return &c[machine%channelSlots]
}

func (v *Vault) channel(machine ident.Machine, enrollment ident.Enrollment) (channel keys.Channel, cached bool) {
	if hit := v.channels.slot(machine).Load(); hit != nil && hit.machine == machine && hit.enrollment == enrollment {
		return hit.channel, true
	}
	return v.MachineSecret(machine, enrollment).Channel(), false
}

// Channel returns the cipher between the ledger and a machine.
func (v *Vault) Channel(machine ident.Machine, enrollment ident.Enrollment) keys.Channel {
	channel, _ := v.channel(machine, enrollment)
	return channel
}

// OpenRequest authenticates a machine's request and appends its plaintext to dst.
// Only a request that opens enters the cache, so forged ones evict nobody.
func (v *Vault) OpenRequest(dst []byte, machine ident.Machine, enrollment ident.Enrollment, shard ident.Shard, sealed []byte) ([]byte, error) {
	channel, cached := v.channel(machine, enrollment)
	plaintext, err := channel.OpenRequest(dst, shard, sealed)
	if err == nil && !cached {
		v.channels.slot(machine).Store(&cachedChannel{machine, enrollment, channel})
	}
	return plaintext, err
}
