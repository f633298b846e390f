package layout

import (
	"slices"

	"capline/internal/proto/ident"
)

// Refound lays the cluster out anew, on ledgers at places that ParsePlace reads. Every ready shard keeps its number.
// The number of any other stays used, since it may have a mark, and machines may have its stamps.
func (l Layout) Refound(places []string, replicas int) (Layout, error) {
	next, err := Spread(places, replicas, len(l.ReadyShards()))
	if err != nil {
		return Layout{}, err
	}
	for _, group := range l.Groups {
		if group.Creating {
			next.Groups = slices.Insert(next.Groups, int(group.ID), Group{Creating: true})
		}
	}
	for i := range next.Groups {
		next.Groups[i].ID = ident.Shard(i)
	}
	next.Groups = next.Groups[:min(len(next.Groups), maxGroups)]
	next.AddedPlacers, next.Mirrors = l.AddedPlacers, l.Mirrors
	return next, nil
}

// Existing lists the groups that have members: the directory, the ready shards and those that are being made.
func (l Layout) Existing() []Group { return slices.DeleteFunc(slices.Clone(l.Groups), Group.Abandoned) }
