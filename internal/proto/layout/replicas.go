package layout

import (
	"errors"
	"fmt"
)

// SetReplicas returns the layout in which each group has so many members. Those that it has stay, as far as zones and balance allow.
func (l Layout) SetReplicas(replicas int) (Layout, error) {
	switch {
	case replicas != 3 && replicas != 5:
		return Layout{}, fmt.Errorf("a cluster keeps 3 or 5 replicas, not %d", replicas)
	case replicas == l.Replicas:
		return l, nil
	case len(l.staying()) < replicas:
		return Layout{}, fmt.Errorf("%d replicas need at least %d ledgers, and there are %d: first add more with `capline cluster add`", replicas, replicas, len(l.staying()))
	case l.Changing():
		return Layout{}, errors.New("a ledger is still joining or leaving: wait until `capline cluster status` shows the cluster whole")
	}
	l = l.next()
	l.Replicas = replicas
	if err := l.checkZones(); err != nil {
		return Layout{}, err
	}
	for i := range l.Groups {
		group := &l.Groups[i]
		if group.Abandoned() {
			continue
		}
		var kept []NodeID
		for _, id := range group.Members {
			if len(kept) < replicas && l.admits(kept, id) {
				kept = append(kept, id)
			}
		}
		group.Members = kept
		l.fill(group)
	}
	l.even()
	return l, nil
}
