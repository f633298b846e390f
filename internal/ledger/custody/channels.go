package custody

import (
	"context"
	"sync/atomic"
	"time"

	"capline/internal/base/sleep"
	"capline/internal/proto/ident"
	"capline/internal/proto/keys"
)

const (
	channelsInPage = 1 << 16
	// A machine's channel goes after it has been silent for one to two times silentFor. Its agreement for replies has lapsed by then.
	silentFor = 15 * time.Minute
)

// A channelCache has a place for every machine's number, since a machine that lost its place would cost a new agreement.
// Machines are numbered densely, and only those that are enrolled get in, so it grows with the fleet that is online.
type channelCache [1 << 32 / channelsInPage]atomic.Pointer[channelPage]

type channelPage [channelsInPage]atomic.Pointer[cachedChannel]

type cachedChannel struct {
	enrollment ident.Enrollment
	// silent is set by each pass of ForgetSilent, and cleared by a request.
	silent  atomic.Bool
	channel keys.Channel
}

// ForgetSilent frees the channels of machines that have gone, until ctx ends.
func (v *Vault) ForgetSilent(ctx context.Context) {
	for sleep.For(ctx, silentFor) {
		for i := range v.channels {
			if page := v.channels[i].Load(); page != nil {
				page.forgetSilent()
			}
		}
	}
}

func (p *channelPage) forgetSilent() {
	for i := range p {
		if cached := p[i].Load(); cached != nil && cached.silent.Swap(true) {
			p[i].CompareAndSwap(cached, nil)
		}
	}
}

func (c *channelCache) load(machine ident.Machine) *cachedChannel {
	page := c[machine/channelsInPage].Load()
	if page == nil {
		return nil
	}
	return page[machine%channelsInPage].Load()
}

func (c *channelCache) store(machine ident.Machine, channel *cachedChannel) {
	page := &c[machine/channelsInPage]
	if page.Load() == nil {
		page.CompareAndSwap(nil, new(channelPage))
	}
	page.Load()[machine%channelsInPage].Store(channel)
}

func (v *Vault) channel(machine ident.Machine, enrollment ident.Enrollment) (channel keys.Channel, cached bool) {
	if hit := v.channels.load(machine); hit != nil && hit.enrollment == enrollment {
		if hit.silent.Load() {
			hit.silent.Store(false)
		}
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
// Only a request that opens enters the cache, so forged ones evict nobody and take no memory.
func (v *Vault) OpenRequest(dst []byte, machine ident.Machine, enrollment ident.Enrollment, shard ident.Shard, sealed []byte) ([]byte, error) {
	channel, cached := v.channel(machine, enrollment)
	plaintext, err := channel.OpenRequest(dst, shard, sealed)
	if err == nil && !cached {
		v.channels.store(machine, &cachedChannel{enrollment: enrollment, channel: channel})
	}
	return plaintext, err
}
