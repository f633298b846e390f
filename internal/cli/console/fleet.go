package console

import (
	"cmp"
	"context"
	"net/http"
	"slices"
	"strconv"

	"golang.org/x/sync/errgroup"

	"capline/internal/base/words"
	"capline/internal/cli/visit"
	"capline/internal/proto/api"
	"capline/internal/proto/layout"
)

const (
	ownersPerPage = 100
	shownHints    = 50
)

type fleetPage struct {
	Summary api.FleetSummary
	Hints   head[api.Hint]
	// Unheard counts the machines that the hints leave out.
	Unheard int
	Merges  head[api.MergeRecord]
	Owners  []api.Account
	// Next is where the following page of owners starts, or zero.
	Next uint32
}

func loadFleet(ctx context.Context, caller *api.Caller, r *http.Request) (view, error) {
	after, err := strconv.ParseUint(cmp.Or(r.FormValue("after"), "0"), 10, 32)
	if err != nil {
		return view{}, api.Errorf(api.Invalid, "\"after\" must be an enrollment's number")
	}
	var page fleetPage
	search := searchOf(r)
	list, err := api.Accounts.Call(ctx, caller, api.AccountsRequest{Role: api.Owner, After: uint32(after), Search: search})
	if err != nil {
		return view{}, err
	}
	owners := headOf(list.Accounts, ownersPerPage)
	page.Owners = owners.Items
	if owners.More > 0 {
		page.Next = owners.Items[ownersPerPage-1].ID
	}
	// A search by number finds an owner whose name it does not mention.
	missed := func(names []string) bool {
		return !words.Mentions(search, names...) && !slices.ContainsFunc(page.Owners, func(o api.Account) bool { return slices.Contains(names, o.Name) })
	}
	calls, ctx := errgroup.WithContext(ctx)
	calls.Go(func() (err error) {
		page.Summary, err = api.Fleet.Call(ctx, caller, api.None{})
		return err
	})
	calls.Go(func() error {
		list, err := api.Hints.Call(ctx, caller, api.None{})
		page.showHints(list, missed)
		return err
	})
	calls.Go(func() error {
		list, err := api.Merges.Call(ctx, caller, api.None{})
		list.Merges = slices.DeleteFunc(list.Merges, func(m api.MergeRecord) bool { return missed(m.Names) })
		slices.Reverse(list.Merges)
		page.Merges = headOf(list.Merges, shownHints)
		return err
	})
	err = calls.Wait()
	return view{Template: "fleet", Title: "Fleet", Section: "fleet", Body: page}, err
}

// showHints keeps a hint that names nobody whatever the search, since it stands for hints about anyone.
func (p *fleetPage) showHints(list api.HintList, missed func(names []string) bool) {
	hints := slices.DeleteFunc(slices.Clone(list.Hints), func(h api.Hint) bool { return len(h.Names) > 0 && missed(h.Names) })
	p.Hints, p.Unheard = headOf(hints, shownHints), list.Unheard
}

type clusterPage struct {
	layout.Health
	Groups []groupRow
	// Stopped tells that some group cannot elect a leader because of its mark, or that the directory has none.
	Stopped bool
}

// A groupRow has a cell for each node, which is nil where the node holds no replica of the group.
type groupRow struct {
	layout.Group
	Cells []*layout.Replica
}

func loadCluster(ctx context.Context, caller *api.Caller, _ *http.Request) (view, error) {
	health, err := api.ClusterStatus.Call(ctx, caller, api.None{})
	health.Visits = visit.Placers(ctx, health, caller.Token().Cluster.CA, caller.Token().Addrs)
	page := clusterPage{Health: health, Stopped: health.Leader(layout.Directory) == 0}
	for _, group := range health.Layout.Groups {
		if _, halted := health.Halted(group.ID); halted {
			page.Stopped = true
		}
		row := groupRow{group, make([]*layout.Replica, len(health.Nodes))}
		for i, node := range health.Nodes {
			if replica, ok := health.Replica(node.ID, group.ID); ok {
				row.Cells[i] = &replica
			}
		}
		page.Groups = append(page.Groups, row)
	}
	return view{Template: "cluster", Title: "Cluster", Section: "cluster", Live: true, Body: page}, err
}
