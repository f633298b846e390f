package replica

import "capline/internal/ledger/replica/internal/store"

// HoldsState reports whether a group's folder has a log or a snapshot, sound or not.
func HoldsState(dir string, group GroupID) bool {
	return store.HoldsState(store.Dir(groupPath(dir, group)))
}
