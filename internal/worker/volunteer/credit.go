package volunteer

import (
	"context"
	"sync"
	"time"

	"capline/internal/proto/api"
	"capline/internal/worker/agent"
)

const (
	// A status waits creditWithin for the cluster's word, and creditPatience if no placer can be reached.
	creditWithin, creditPatience = 2 * time.Second, 200 * time.Millisecond
	// creditLasts spares the cluster a program that watches the status.
	creditLasts = 5 * time.Second
)

// askCredit returns the work that the cluster has recorded for a machine's owner, or nil if it does not say.
func askCredit(ctx context.Context, identity agent.Identity) (credit *api.Work) {
	ctx, cancel := context.WithTimeout(ctx, creditWithin)
	defer cancel()
	_ = identity.Call(func(caller *api.Caller) error { // The rest of the status is still worth showing.
		caller.Patience = creditPatience
		work, err := api.OwnWork.Call(ctx, caller, api.None{})
		if err == nil {
			credit = &work
		}
		return err
	})
	return credit
}

// A knownCredit is what a running worker last heard of that.
type knownCredit struct {
	mu      sync.Mutex
	work    *api.Work
	askedAt time.Time
}

func (c *knownCredit) get(ctx context.Context, identity agent.Identity, connected bool) *api.Work {
	c.mu.Lock()
	defer c.mu.Unlock()
	if connected && time.Since(c.askedAt) >= creditLasts {
		if work := askCredit(ctx, identity); work != nil {
			c.work = work
		}
		c.askedAt = time.Now()
	}
	return c.work
}
